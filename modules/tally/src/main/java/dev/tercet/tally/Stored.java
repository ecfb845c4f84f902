package dev.tercet.tally;

/** An entry and its place in the log. Reading blocks, and is safe from any thread. */
record Stored(Entry entry, Segment segment, long offset) {
    long epoch() {
        return entry.epoch();
    }

    /** The whole entry as it is stored, verified. */
    byte[] copy() {
        byte[] bytes = segment.file.read(offset, entry.bytes());
        Entry.decode(bytes).blocks(bytes);
        return bytes;
    }

    /** A shard that did not change has null. */
    Block[] read(int firstShard, int shards) {
        int start = entry.start(firstShard);
        int length = entry.start(firstShard + shards) - start;
        return length == 0
                ? new Block[shards]
                : entry.blocks(segment.file.read(offset + start, length), start, firstShard, shards);
    }
}
