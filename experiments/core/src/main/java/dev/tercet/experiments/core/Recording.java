package dev.tercet.experiments.core;

import dev.tercet.model.Edges;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A stream saved as pairs of longs, so that every contender reads the same records and none pays to generate them. */
public final class Recording {
    /** A tenth of a second at two million records a second. */
    public static final int EPOCH_RECORDS = 200_000;

    private static final long EPOCH_BYTES = 2L * Long.BYTES * EPOCH_RECORDS;

    private final Path file;

    public Recording(String file) {
        this.file = Path.of(file);
    }

    public int epochs() {
        return (int) (file.toFile().length() / EPOCH_BYTES);
    }

    public long records() {
        return (long) epochs() * EPOCH_RECORDS;
    }

    /** The epoch's records, smaller number first, without calls to oneself. */
    public Edges epoch(long epoch) {
        return share(epoch, 0, 1);
    }

    /** One of several equal shares of them. */
    public Edges share(long epoch, int share, int shares) {
        Edges edges = new Edges(EPOCH_RECORDS / shares + 1);
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined()) {
            MemorySegment ends = channel.map(FileChannel.MapMode.READ_ONLY, epoch * EPOCH_BYTES, EPOCH_BYTES, arena);
            for (int i = EPOCH_RECORDS * share / shares; i < EPOCH_RECORDS * (share + 1) / shares; i++) {
                long caller = ends.getAtIndex(ValueLayout.JAVA_LONG, 2L * i);
                long callee = ends.getAtIndex(ValueLayout.JAVA_LONG, 2L * i + 1);
                if (caller != callee) {
                    edges.add(Math.min(caller, callee), Math.max(caller, callee));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return edges;
    }
}
