package dev.tercet.tally;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import java.util.List;
import java.util.Optional;

/** An entry and its place in the log. Reading blocks, and is safe from any thread. */
record Stored(Entry entry, Segment segment, long offset) {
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

    /** The entry's bytes, damaged or not. Zeros if they cannot be read. */
    byte[] asItLies() {
        return readFrom(segment.file()).orElseGet(() -> new byte[entry.bytes()]);
    }

    /** Whether it is still only in memory. */
    boolean isHeld() {
        return segment.held(offset) != null;
    }

    /** The whole entry, unless it is damaged. */
    Optional<byte[]> intact() {
        return Optional.ofNullable(segment.held(offset)).or(() -> intactIn(segment.file()));
    }

    /** The whole entry, if this handle of its segment has it intact. */
    Optional<byte[]> intactIn(Disk.File file) {
        return readFrom(file).filter(this::isEncodedBy);
    }

    private Optional<byte[]> readFrom(Disk.File file) {
        try {
            return Optional.of(file.read(offset, entry.bytes()));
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

    /** A shard that did not change has null. */
    Block[] read(int firstShard, int shards) {
        byte[] held = segment.held(offset);
        if (held != null) {
            return entry.blocks(held, 0, firstShard, shards);
        }
        int start = entry.start(firstShard);
        int length = entry.start(firstShard + shards) - start;
        return length == 0
                ? new Block[shards]
                : entry.blocks(segment.file().read(offset + start, length), start, firstShard, shards);
    }
}
