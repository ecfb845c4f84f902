package dev.tercet.feed;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Cuts chunks into small messages, and joins them again. On a narrow link a large message looks like silence, and a
 * reader that gives up on it has gained nothing. A piece is itself a chunk: if its last item is of an epoch after {@code through}, that item continues in the next piece.
 */
final class Pieces {
    private final List<byte[]> unfinished = new ArrayList<>();

    /**
     * Makes each piece only when the one before has been taken, since a chunk may be large.
     *
     * @param after the epoch that the reader has reached
     */
    static void split(Chunk chunk, long after, int pieceBytes, Consumer<Chunk> out) {
        List<Chunk.Item> items = new ArrayList<>();
        long finished = after;
        int room = pieceBytes;
        for (Chunk.Item item : chunk.items()) {
            byte[] payload = item.payload();
            int from = 0;
            for (; payload.length - from > room; from += room, room = pieceBytes) {
                if (room > 0) {
                    items.add(new Chunk.Item(item.epoch(), Arrays.copyOfRange(payload, from, from + room)));
                }
                out.accept(new Chunk(finished, items));
                items = new ArrayList<>();
            }
            items.add(
                    from == 0 ? item : new Chunk.Item(item.epoch(), Arrays.copyOfRange(payload, from, payload.length)));
            room -= payload.length - from;
            finished = item.epoch();
        }
        out.accept(new Chunk(chunk.through(), items));
    }

    /** Returns the whole epochs that this piece completes. */
    Chunk join(Chunk piece) {
        List<Chunk.Item> whole = new ArrayList<>();
        for (Chunk.Item item : piece.items()) {
            boolean ends = item.epoch() <= piece.through();
            if (ends && !isMidEpoch()) {
                whole.add(item);
                continue;
            }
            unfinished.add(item.payload());
            if (ends) {
                whole.add(new Chunk.Item(item.epoch(), takeUnfinished()));
            }
        }
        return new Chunk(piece.through(), whole);
    }

    static byte[] concatenate(List<byte[]> pieces) {
        ByteBuffer whole = ByteBuffer.allocate(
                Math.toIntExact(pieces.stream().mapToLong(piece -> piece.length).sum()));
        pieces.forEach(whole::put);
        return whole.array();
    }

    boolean isMidEpoch() {
        return !unfinished.isEmpty();
    }

    private byte[] takeUnfinished() {
        byte[] whole = concatenate(unfinished);
        unfinished.clear();
        return whole;
    }
}
