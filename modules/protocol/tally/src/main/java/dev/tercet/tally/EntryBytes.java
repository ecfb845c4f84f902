package dev.tercet.tally;

import dev.tercet.platform.Disk;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** An entry, wherever its blocks lie. A large one is never on the heap as a whole. Reading may block on the disk. */
interface EntryBytes {
    /** A larger entry is read a block at a time. */
    int AT_ONCE = 4 << 20;

    Entry entry();

    /** @param from counts from the start of the header, and lies beyond it */
    byte[] bytes(int from, int length);

    /** @param offset where the header lies, or would if the file had one */
    static EntryBytes in(Disk.File file, long offset, Entry entry) {
        return new EntryBytes() {
            @Override
            public Entry entry() {
                return entry;
            }

            @Override
            public byte[] bytes(int from, int length) {
                return file.read(offset + from, length);
            }
        };
    }

    /** Fails with CORRUPT unless a whole entry lies there intact. */
    static EntryBytes verifiedIn(Disk.File file, long offset) {
        EntryBytes found = in(file, offset, Entry.decode(file.read(offset, Entry.HEADER_BYTES)));
        found.verify();
        return found;
    }

    /** Verifies them. A shard that did not change has null. */
    default Block[] read(int firstShard, int shards) {
        int start = entry().start(firstShard);
        int length = entry().start(firstShard + shards) - start;
        return length == 0 ? new Block[shards] : entry().blocks(bytes(start, length), start, firstShard, shards);
    }

    /** Passes on the blocks by shard, all at once or in turn. */
    default void forEachRun(Consumer<Block[]> action) {
        if (entry().bytes() <= AT_ONCE) {
            action.accept(read(0, Table.SHARDS));
            return;
        }
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            Block[] one = new Block[Table.SHARDS];
            one[shard] = read(shard, 1)[0];
            action.accept(one);
        }
    }

    default void verify() {
        forEachRun(_ -> {});
    }

    /** All after the header, unverified. Each piece is read only when its supplier is asked. */
    default Stream<Supplier<byte[]>> pieces(int pieceBytes) {
        int end = entry().bytes();
        return LongStream.iterate(Entry.HEADER_BYTES, from -> from < end, from -> from + pieceBytes)
                .mapToObj(from -> () -> bytes((int) from, (int) Math.min(pieceBytes, end - from)));
    }

    default void appendTo(Disk.File file) {
        file.append(entry().header(), 0, Entry.HEADER_BYTES);
        pieces(AT_ONCE).map(Supplier::get).forEach(piece -> file.append(piece, 0, piece.length));
    }
}
