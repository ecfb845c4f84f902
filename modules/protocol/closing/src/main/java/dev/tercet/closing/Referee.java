package dev.tercet.closing;

import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Signal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the messages that two racing leaders of one part have sent. A wrong first copy reaches every leader of the
 * receiving part, so that their logs would agree. Nobody can tell which copy is right, and so a difference opens a dispute.
 */
final class Referee {
    /** A message as one node has sent it. */
    static final class Copy {
        final int part;
        final Round round;
        final String node;
        private final byte[] body;
        private @Nullable BiPredicate<byte[], byte[]> haveSameEffect;

        Copy(int part, Round round, String node, byte[] body) {
            this.part = part;
            this.round = round;
            this.node = node;
            this.body = body;
        }

        /** Only whoever uses a message knows what kind it is. */
        byte[] use(BiPredicate<byte[], byte[]> rule) {
            haveSameEffect = rule;
            return body;
        }
    }

    private record Key(int part, Round round) {}

    private final Platform platform;
    private final KeptLetters kept;
    private final Signal used;
    private final Consumer<String> dispute;
    private final LinkedHashMap<Key, Copy> firsts = new LinkedHashMap<>();
    private long bytes;

    /** @param used is fired when copies have been used */
    Referee(Platform platform, KeptLetters kept, Signal used, Consumer<String> dispute) {
        this.platform = platform;
        this.kept = kept;
        this.used = used;
        this.dispute = dispute;
    }

    /** Keeps a first copy until the second comes, or for as long as there is room. */
    void keep(Copy first) {
        while (bytes > kept.mostBytes) {
            bytes -= KeptLetters.heapBytes(firsts.pollFirstEntry().getValue().body);
        }
        firsts.put(new Key(first.part, first.round), first);
        bytes += KeptLetters.heapBytes(first.body);
        kept.noteReceived(bytes, KeptLetters.heapBytes(first.body));
    }

    /** If the bytes differ, this waits until the first copy has been used. */
    void compare(Copy second) {
        Copy first = firsts.remove(new Key(second.part, second.round));
        if (first == null) {
            return;
        }
        bytes -= KeptLetters.heapBytes(first.body);
        kept.noteReceived(bytes, 0);
        platform.counters().increment(Counter.GRAPH_LETTERS_COMPARED);
        if (Arrays.equals(first.body, second.body)) {
            return;
        }
        used.await(() -> first.haveSameEffect != null);
        BiPredicate<byte[], byte[]> haveSameEffect = Objects.requireNonNull(first.haveSameEffect);
        if (!platform.scheduler().offload(() -> haveSameEffect.test(first.body, second.body))) {
            dispute.accept(first.node + " and " + second.node + " have sent it different messages from part "
                    + first.part + " in epoch " + first.round.epoch());
        }
    }
}
