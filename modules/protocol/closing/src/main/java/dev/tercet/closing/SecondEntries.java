package dev.tercet.closing;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.EpochBuffer;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Merge;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.ClosingTuning;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The letters that one part's {@link Tracer} has for the duty's other parts at this site, as a feed of its latest epochs.
 * An epoch has a section for each receiver, whose tag is its index modulo 64, and whose body begins with that index.
 */
final class SecondEntries {
    private final Surroundings node;
    private final ClosingTuning tuning;
    private final Part part;
    private final EpochBuffer sent;
    private final LongConsumer heap;
    /** The last epoch that had letters. */
    private long latest;

    SecondEntries(Surroundings node, Part part, Scope scope) {
        this.node = node;
        this.tuning = node.platform().tuning().closing();
        this.part = part;
        this.sent = new EpochBuffer(node.platform(), 0);
        this.heap = node.platform().heap().gauge(scope);
        node.feeds().offer(scope, FeedId.secondEntries(part), sent);
    }

    long through() {
        return sent.through();
    }

    /** Tells the readers that any letters which are missing through this epoch will never come. */
    void skipTo(long epoch) {
        if (epoch > sent.through()) {
            sent.append(Chunk.empty(epoch));
            sent.dropThrough(epoch);
        }
    }

    /** @param letters by receiver, or none. There are none for the epochs since the last call. */
    void send(long epoch, List<byte[]> letters) {
        if (epoch <= sent.through()) {
            return;
        }
        List<Integer> receivers = IntStream.range(0, letters.size())
                .filter(receiver -> receiver != part.index())
                .boxed()
                .toList();
        ByteBuffer payload = ByteBuffer.allocate(receivers.stream()
                .mapToInt(receiver -> Sections.HEADER_BYTES + Short.BYTES + letters.get(receiver).length)
                .sum());
        for (int receiver : receivers) {
            byte[] letter = letters.get(receiver);
            payload.put((byte) (receiver % Long.SIZE))
                    .putInt(Short.BYTES + letter.length)
                    .putShort((short) receiver)
                    .put(letter);
        }
        if (!receivers.isEmpty()) {
            // A part that needs letters is at most one epoch ahead of the slowest, so the one before must stay.
            sent.shrink(tuning.dealtBytes, latest - 1);
            latest = epoch;
        }
        sent.append(
                new Chunk(epoch, receivers.isEmpty() ? List.of() : List.of(new Chunk.Item(epoch, payload.array()))));
        heap.accept(sent.bytes());
    }

    /** Lets the letters of long ago go. To be called several times a second. */
    void forgetOld(long slowest) {
        sent.shrink(0, slowest);
        heap.accept(sent.bytes());
    }

    /** The other parts' letters to this one. */
    Merge readOthers(Scope scope, long after) {
        Merge merge = node.feeds().merge(scope, after);
        IntStream.range(0, node.state().record().settings().parts())
                .filter(sender -> sender != part.index())
                .forEach(sender ->
                        merge.add(FeedId.secondEntries(new Part(part.duty(), sender)), 1L << part.index() % Long.SIZE));
        return merge;
    }

    /** This part's own letter, and those in the payloads of one epoch of {@link #readOthers}. Any thread may call this. */
    List<byte[]> open(byte[] own, List<byte[]> payloads) {
        List<byte[]> letters = new ArrayList<>(List.of(own));
        for (byte[] payload : payloads) {
            Sections.forEach(payload, Sections.ALL, (_, bytes, offset, length) -> {
                if (ByteBuffer.wrap(bytes).getShort(offset) == part.index()) {
                    letters.add(Arrays.copyOfRange(bytes, offset + Short.BYTES, offset + length));
                }
            });
        }
        return letters;
    }
}
