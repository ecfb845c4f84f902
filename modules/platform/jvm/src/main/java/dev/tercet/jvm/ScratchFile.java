package dev.tercet.jvm;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tercet.platform.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A mapped file that has no name, so that it goes with the process however that ends. */
record ScratchFile(Arena arena, MemorySegment bytes) implements Disk.Scratch {
    private static final Logger LOG = LoggerFactory.getLogger(ScratchFile.class);
    private static final int CHUNK_BYTES = 64 << 10;

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the scratch file.
    static Optional<Disk.Scratch> create(Path folder, long bytes) {
        Path path = folder.resolve("scratch-" + UUID.randomUUID());
        try (FileChannel file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
            // Every block is written now, because a full disk would later show only as a crash at some store.
            ByteBuffer zeros = ByteBuffer.allocate(CHUNK_BYTES);
            for (long written = 0; written < bytes; ) {
                written += file.write(zeros.clear().limit((int) Math.min(CHUNK_BYTES, bytes - written)));
            }
            Arena arena = Arena.ofShared();
            return Optional.of(new ScratchFile(arena, file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena)));
        } catch (IOException e) {
            LOG.warn("Could not make a scratch file of {} bytes in {}: {}", bytes, folder, e.toString());
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        arena.close();
    }
}
