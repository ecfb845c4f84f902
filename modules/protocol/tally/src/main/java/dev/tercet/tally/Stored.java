package dev.tercet.tally;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** An entry and its place in the log. Reading blocks, and is safe from any thread. */
record Stored(Entry entry, Segment segment, long offset) implements EntryBytes {
    /** A read from the page cache takes about as long as decoding this much. */
    private static final int READ_COST_BYTES = 1 << 10;

    static long bytes(List<Stored> entries) {
        return entries.stream().mapToLong(stored -> stored.entry.bytes()).sum();
    }

    /** The first entries, up to and including the one that reaches the given size. */
    static List<Stored> firstBytes(List<Stored> entries, long maxBytes) {
        int count = 0;
        for (long bytes = 0; count < entries.size() && bytes < maxBytes; count++) {
            bytes += entries.get(count).entry.bytes();
        }
        return entries.subList(0, count);
    }

    long epoch() {
        return entry.epoch();
    }

    @Override
    public byte[] bytes(int from, int length) {
        byte[] held = segment.held(offset);
        return held != null
                ? Arrays.copyOfRange(held, from, from + length)
                : segment.file().read(offset + from, length);
    }

    /** Appends the entry's bytes, damaged or not. Those that cannot be read become zeros. */
    void appendAsItLies(Disk.File draft) {
        for (long from = 0; from < entry.bytes(); from += AT_ONCE) {
            int length = (int) Math.min(AT_ONCE, entry.bytes() - from);
            draft.append(readOrNone(from, length).orElseGet(() -> new byte[length]), 0, length);
        }
    }

    /** Whether it is still only in memory. */
    boolean isHeld() {
        return segment.held(offset) != null;
    }

    /** The whole entry, unless it is damaged. */
    Optional<byte[]> intact() {
        return Optional.ofNullable(segment.held(offset))
                .or(() -> readOrNone(0, entry.bytes()).filter(this::isEncodedBy));
    }

    boolean isIntact() {
        return isHeld() || isIntactIn(segment.file());
    }

    /** Whether this handle of its segment has it intact. */
    boolean isIntactIn(Disk.File file) {
        try {
            return EntryBytes.verifiedIn(file, offset).entry().isSameAs(entry);
        } catch (TercetException damaged) {
            return false;
        }
    }

    private Optional<byte[]> readOrNone(long from, int length) {
        try {
            return Optional.of(segment.file().read(offset + from, length));
        } catch (TercetException cutShortOrUnreadable) {
            return Optional.empty();
        }
    }

    /** Whether the bytes are intact, and have this entry's header. */
    boolean isEncodedBy(byte[] bytes) {
        try {
            entry.blocks(bytes);
            return Entry.decode(bytes).isSameAs(entry);
        } catch (TercetException damaged) {
            return false;
        }
    }

    /** What reading one shard's block counts for in a slice of a read. */
    long cost(int shard) {
        return (long) READ_COST_BYTES + entry.start(shard + 1) - entry.start(shard);
    }

    @Override
    public Block[] read(int firstShard, int shards) {
        byte[] held = segment.held(offset);
        return held != null ? entry.blocks(held, 0, firstShard, shards) : EntryBytes.super.read(firstShard, shards);
    }
}
