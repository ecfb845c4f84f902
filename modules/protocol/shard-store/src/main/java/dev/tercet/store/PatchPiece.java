package dev.tercet.store;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.Gap;
import dev.tercet.feed.Patch;
import dev.tercet.model.Crc;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A patch whose last epoch may be cut, because an epoch can be larger than any message.
 *
 * @param wholeBytes of that epoch if it is cut, or else 0
 * @param crc of all those bytes, since the other replica's log may be replaced between two pieces
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record PatchPiece(Patch patch, int wholeBytes, int crc) {
    /** @param offset into the epoch that is cut */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Ask(Calls.Epochs epochs, int offset) {}

    /** Ends with a stretch of the first epoch that has more than so many bytes. */
    static PatchPiece of(Patch patch, int offset, int mostBytes) {
        List<Chunk.Item> items = patch.chunk().items();
        for (int i = 0; i < items.size(); i++) {
            byte[] whole = items.get(i).payload();
            if (whole.length > mostBytes) {
                int from = Math.min(offset, whole.length);
                byte[] stretch = Arrays.copyOfRange(whole, from, from + Math.min(mostBytes, whole.length - from));
                return new PatchPiece(endingWith(patch, i, stretch), whole.length, Crc.of(whole));
            }
        }
        return new PatchPiece(patch, 0, 0);
    }

    /** Empty if the source fails, or changes meanwhile. */
    static Optional<Patch> fetch(Calls.Epochs epochs, Function<Ask, Optional<PatchPiece>> source) {
        return source.apply(new Ask(epochs, 0))
                .flatMap(first -> first.wholeBytes == 0 ? Optional.of(first.patch) : first.completed(epochs, source));
    }

    private Optional<Patch> completed(Calls.Epochs asked, Function<Ask, Optional<PatchPiece>> source) {
        var epochs = new Calls.Epochs(asked.part(), new Gap(last().epoch() - 1, last().epoch()), asked.burstBytes());
        ByteBuffer whole = ByteBuffer.allocate(wholeBytes).put(last().payload());
        while (whole.hasRemaining()) {
            Optional<PatchPiece> next = source.apply(new Ask(epochs, whole.position()))
                    .filter(piece -> piece.wholeBytes == wholeBytes && piece.crc == crc);
            if (next.isEmpty()) {
                return Optional.empty();
            }
            whole.put(next.get().last().payload());
        }
        return Optional.of(endingWith(patch, patch.chunk().items().size() - 1, whole.array()));
    }

    private Chunk.Item last() {
        return patch.chunk().items().getLast();
    }

    private static Patch endingWith(Patch patch, int index, byte[] payload) {
        List<Chunk.Item> items = new ArrayList<>(patch.chunk().items().subList(0, index + 1));
        long epoch = items.removeLast().epoch();
        items.add(new Chunk.Item(epoch, payload));
        return new Patch(patch.after(), new Chunk(epoch, items));
    }
}
