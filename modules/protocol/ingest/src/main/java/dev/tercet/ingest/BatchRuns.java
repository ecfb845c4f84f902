package dev.tercet.ingest;

import dev.tercet.api.SavedBatches;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Some of a lane's batches, in the form that backups keep.
 *
 * <pre>
 * runs = (producer (8) | first sequence (8) | last sequence (8))*
 * </pre>
 */
final class BatchRuns {
    /** In place of the first sequence, it says that the run is of all producers with the same low 16 bits. */
    static final long WHOLE_SLOT = Long.MIN_VALUE;

    private static final int RUN_BYTES = 24;

    /** A piece must fit into one document of the registry. */
    private static final int PIECE_BYTES = RUN_BYTES << 12;

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    void add(long producer, long first, long last) {
        bytes.writeBytes(ByteBuffer.allocate(RUN_BYTES)
                .putLong(producer)
                .putLong(first)
                .putLong(last)
                .array());
    }

    List<SavedBatches.Piece> pieces(SavedBatches.Origin origin) {
        byte[] all = bytes.toByteArray();
        return IntStream.iterate(0, from -> from < all.length, from -> from + PIECE_BYTES)
                .mapToObj(from -> new SavedBatches.Piece(
                        origin, Arrays.copyOfRange(all, from, Math.min(all.length, from + PIECE_BYTES))))
                .toList();
    }

    static boolean include(byte[] runs, long producer, long sequence, boolean byName) {
        for (ByteBuffer in = ByteBuffer.wrap(runs); in.hasRemaining(); ) {
            long owner = in.getLong();
            long first = in.getLong();
            long last = in.getLong();
            boolean isOwn = first == WHOLE_SLOT ? !byName && (char) owner == (char) producer : owner == producer;
            if (isOwn && first <= sequence && sequence <= last) {
                return true;
            }
        }
        return false;
    }
}
