package dev.tercet.platform;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * A node's own files, named by relative paths such as {@code graphs/3-0/log/17}. Calls block, so they belong
 * inside {@link Scheduler#offload}. They are thread-safe, but only one thread at a time may append to a file.
 *
 * <p>A write may fail with DISK_FULL, and an append may then have written some of its bytes. CORRUPT means only that
 * the file, or that part of it, does not exist. Every other failure is a {@link DiskError}, which protocol code never
 * sees, because it is given a {@link LabelledDisk} on top of a {@link RetryingDisk}.
 */
public interface Disk {
    int BLOCK_BYTES = 4096;

    /** The offset, and the address and size of the native memory, are multiples of {@link #BLOCK_BYTES}. */
    record Block(File file, long offset, MemorySegment into) {}

    /** A power cut may lose or tear whatever was appended after the last {@link #sync}. */
    interface File extends AutoCloseable {
        long size();

        void append(byte[] bytes, int offset, int length);

        /** Fails with CORRUPT if the file is shorter than that. */
        byte[] read(long offset, int length);

        void truncate(long size);

        /** Makes the content and the name durable. */
        void sync();

        /** Asks that the next reads come from the device. A scrub of cached pages would say nothing about the disk. */
        default void dropCache() {}

        @Override
        void close();
    }

    /** Zeroed memory that the disk backs, and that no restart sees again. Use it through Cells, which check each read. */
    interface Scratch extends AutoCloseable {
        MemorySegment bytes();

        @Override
        void close();
    }

    /** Creates the file and its folders if need be. An open file can still be read after it is deleted. */
    File open(String path);

    /** The names of the files and folders directly in a folder, sorted; none if it does not exist. */
    List<String> list(String folder);

    /** The paths of all files, sorted. */
    List<String> paths();

    /** Renames a file, atomically and durably. Replaces the target. */
    void rename(String from, String to);

    /** Durably deletes a file, or a folder with everything in it, if it exists. */
    void delete(String path);

    long freeBytes();

    /**
     * It never fails, but gives nothing if the disk has no room or cannot be mapped.
     *
     * @param spareBytes what must stay free, since a full disk stops T
     */
    default Optional<Scratch> scratch(long bytes, long spareBytes) {
        return Optional.empty();
    }

    /**
     * Tries to read many blocks at once, past the operating system's cache, and returns the places in the list of those
     * that it has read. It never fails. The caller gets the others from {@link File#read}, so errors have one path.
     */
    default BitSet tryRead(List<Block> blocks) {
        return new BitSet();
    }

    /** Only such files are laid out and opened for {@link #tryRead}, since that costs a block and a descriptor. */
    static boolean holdsBlocks(String path) {
        return path.contains("/shards/");
    }

    /** The whole of a small file; nothing if it did not exist. */
    default byte[] readAll(String path) {
        try (File file = open(path)) {
            return file.read(0, Math.toIntExact(file.size()));
        }
    }

    /** Gives a file new content, atomically and durably. */
    default void replace(String path, byte[] bytes) {
        String draft = path + ".new";
        try (File file = open(draft)) {
            file.truncate(0);
            file.append(bytes, 0, bytes.length);
            file.sync();
        }
        rename(draft, path);
    }
}
