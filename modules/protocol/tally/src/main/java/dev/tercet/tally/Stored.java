package dev.tercet.tally;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import java.util.List;
import java.util.Optional;

/** An entry and its place in the log. Reading blocks, and is safe from any thread. */
record Stored(Entry entry, Segment segment, long offset) {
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

    /** The whole entry as it is stored, verified. */
    byte[] copy() {
        return intactIn(segment.file())
                .orElseThrow(() -> Checksums.corrupt(segment.path + " is damaged at epoch " + epoch()));
    }

    /** The whole entry, if this handle of its segment has it intact. */
    Optional<byte[]> intactIn(Disk.File file) {
        return file.size() < offset + entry.bytes()
                ? Optional.empty()
                : Optional.of(file.read(offset, entry.bytes())).filter(this::isEncodedBy);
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

    /** A shard that did not change has null. */
    Block[] read(int firstShard, int shards) {
        int start = entry.start(firstShard);
        int length = entry.start(firstShard + shards) - start;
        return length == 0
                ? new Block[shards]
                : entry.blocks(segment.file().read(offset + start, length), start, firstShard, shards);
    }
}
