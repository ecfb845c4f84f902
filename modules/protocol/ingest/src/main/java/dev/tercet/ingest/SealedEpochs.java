package dev.tercet.ingest;

import dev.tercet.feed.Chunk;
import dev.tercet.log.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A stretch of a lane's log in memory, gathered by epoch. */
final class SealedEpochs {
    /** @param place where the bookies keep it, or null if that is not one place */
    record Piece(byte[] edges, LogRecord.@Nullable Place place) {}

    private static final int PIECE_OVERHEAD_BYTES = 128;

    private final TreeMap<Long, List<Piece>> pieces = new TreeMap<>();
    private long start;
    private long sealed;
    private long bytes;

    /** It will hold the whole of each epoch after {@code start}. */
    SealedEpochs(long start, long sealed) {
        this.start = start;
        this.sealed = sealed;
    }

    long start() {
        return start;
    }

    long sealed() {
        return sealed;
    }

    long bytes() {
        return bytes;
    }

    void seal(long epoch) {
        sealed = Math.max(sealed, epoch);
    }

    void add(long epoch, byte[] edges, LogRecord.@Nullable Place place) {
        if (epoch > start && edges.length > 0) {
            pieces.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(new Piece(edges, place));
            bytes += edges.length + PIECE_OVERHEAD_BYTES;
        }
    }

    void dropThrough(long epoch) {
        while (!pieces.isEmpty() && pieces.firstKey() <= epoch) {
            for (Piece piece : pieces.pollFirstEntry().getValue()) {
                bytes -= piece.edges.length + PIECE_OVERHEAD_BYTES;
            }
        }
        start = Math.max(start, epoch);
    }

    void shrink(long maxBytes) {
        while (bytes > maxBytes) {
            dropThrough(pieces.firstKey());
        }
    }

    long emptyEpochs(long through) {
        return through > sealed || through <= start
                ? 0
                : through - Objects.requireNonNullElse(pieces.floorKey(through), start);
    }

    /** The next sealed epochs. A chunk is cut by the size of the edges, even if it carries only references to them. */
    Chunk chunk(long after, int chunkBytes, Function<List<Piece>, byte[]> toPayload) {
        long through = Math.max(after, sealed);
        List<Chunk.Item> items = new ArrayList<>();
        long size = 0;
        for (Map.Entry<Long, List<Piece>> epoch :
                pieces.subMap(after, false, through, true).entrySet()) {
            byte[] payload = toPayload.apply(epoch.getValue());
            if (payload.length > 0) {
                items.add(new Chunk.Item(epoch.getKey(), payload));
            }
            size += epoch.getValue().stream()
                    .mapToLong(piece -> piece.edges.length)
                    .sum();
            if (size >= chunkBytes) {
                return new Chunk(epoch.getKey(), items);
            }
        }
        return new Chunk(through, items);
    }
}
