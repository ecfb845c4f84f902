package dev.tercet.tally;

import dev.tercet.model.PackedReader;
import dev.tercet.model.PackedWriter;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Scheduler;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * A copy of the table, taken a few thousand records at a time while it goes on changing. Each record says when it last
 * changed, so replaying the log from the epoch at which the copy began makes the table whole again.
 *
 * <pre>
 * frame = length of the rest (4) | varints | checksum (4)
 * first frame:  version | the epoch at which it began | each shard's size then
 * each next:    records, four varints each, shard by shard and in the order of their ids
 * last frame:   the epoch at which it ended, which the log must reach
 * </pre>
 */
record Snapshot(long began, long ended) {
    private static final int VERSION = 1;
    private static final int VERIFIED_AT_ONCE = 1 << 18;

    /**
     * Runs in a task, and passes each frame to {@code out}. The log must then be synced before the snapshot is used.
     */
    static Snapshot take(Store store, Scheduler scheduler, Consumer<byte[]> out) {
        Table table = store.table();
        int frameRecords = store.tuning().snapshotFrameRecords;
        int[] sizes = new int[Table.SHARDS];
        long began = store.settled(() -> {
            Arrays.setAll(sizes, shard -> table.shard(shard).records().size());
            return store.lastEntryEpoch();
        });
        out.accept(frame(LongStream.concat(
                        LongStream.of(VERSION, began), Arrays.stream(sizes).asLongStream())
                .toArray()));
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            Records records = table.shard(shard).records();
            for (int next = 0; next < sizes[shard]; next += frameRecords) {
                int first = next;
                int count = Math.min(frameRecords, sizes[shard] - first);
                long[] fields = store.settled(() -> copy(records, first, count));
                out.accept(scheduler.offload(() -> frame(fields)));
            }
        }
        long ended = store.lastEntryEpoch();
        out.accept(frame(ended));
        return new Snapshot(began, ended);
    }

    /** Fills an empty table. Blocks on the disk. */
    static Snapshot load(Disk.File file, Table table) {
        Frames frames = new Frames(file);
        PackedReader header = frames.next();
        if (header.varint() != VERSION) {
            throw Checksums.corrupt("the tally's snapshot is in an unknown format");
        }
        long began = header.varint();
        for (int index = 0; index < Table.SHARDS; index++) {
            Shard shard = table.shard(index);
            long size = header.varint();
            while (shard.records().size() < size) {
                for (PackedReader in = frames.next(); in.hasMore(); ) {
                    int id = shard.records().add(in.varint());
                    for (int field = Records.NUMBER + 1; field < Records.FIELDS; field++) {
                        shard.records().set(id, field, in.varint());
                    }
                }
            }
            shard.indexNewRecords();
        }
        return new Snapshot(began, frames.next().varint());
    }

    /** Called by a task. Fails with CORRUPT if {@link #load} would. */
    static void verify(Disk.File file, Scheduler scheduler, LongConsumer throttle) {
        Frames frames = new Frames(file);
        scheduler.offload(file::dropCache);
        PackedReader header = scheduler.offload(frames::next);
        header.varint();
        header.varint();
        long fields = 0;
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            fields += header.varint() * Records.FIELDS;
        }
        // One more number ends the file.
        for (long left = fields + 1; left > 0; ) {
            long start = frames.offset;
            long wanted = Math.min(left, VERIFIED_AT_ONCE);
            left -= scheduler.offload(() -> frames.skipNumbers(wanted));
            throttle.accept(frames.offset - start);
        }
    }

    private static long[] copy(Records records, int first, int count) {
        long[] fields = new long[count * Records.FIELDS];
        Arrays.setAll(fields, i -> records.get(first + i / Records.FIELDS, i % Records.FIELDS));
        return fields;
    }

    private static byte[] frame(long... values) {
        PackedWriter body = new PackedWriter(5 * values.length);
        for (long value : values) {
            body.varint(value);
        }
        byte[] checked = Checksums.withChecksum(body.fixed(0, Checksums.BYTES).toArray());
        return ByteBuffer.allocate(Integer.BYTES + checked.length)
                .putInt(checked.length)
                .put(checked)
                .array();
    }

    private static final class Frames {
        private static final int MAX_BYTES = 1 << 20;

        private final Disk.File file;
        private long offset;

        Frames(Disk.File file) {
            this.file = file;
        }

        /** Reads whole frames until they have held at least this many numbers, and returns how many they held. */
        long skipNumbers(long atLeast) {
            long count = 0;
            while (count < atLeast) {
                for (PackedReader in = next(); in.hasMore(); in.varint()) {
                    count++;
                }
            }
            return count;
        }

        PackedReader next() {
            int length = ByteBuffer.wrap(file.read(offset, Integer.BYTES)).getInt();
            if (length < 0 || length > MAX_BYTES) {
                throw Checksums.corrupt("the tally's snapshot has a frame of " + length + " bytes");
            }
            byte[] checked = file.read(offset + Integer.BYTES, length);
            Checksums.verify(checked, 0, length, "the tally's snapshot");
            offset += Integer.BYTES + length;
            return new PackedReader(checked, 0, length - Checksums.BYTES);
        }
    }
}
