package dev.tercet.tally;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.PackedReader;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the table, taken a few thousand records at a time while it goes on changing. Each record says when it last
 * changed, so replaying the log from the epoch at which the copy began makes the table whole again.
 *
 * <p>Each shard has a {@link Section} that stands by itself, so a snapshot can be put together from several replicas.
 * A section consists of {@link Frames}, each of which begins with its kind:
 *
 * <pre>
 * HEAD       | shard | the epoch at which it began
 * RECORDS    | four numbers for each, in the order of their ids
 * TOMBSTONES | three numbers for each
 * END        | the number of records | the epoch at which it ended
 * </pre>
 */
final class Snapshot {
    static final int HEAD = 0;
    static final int RECORDS = 1;
    private static final int TOMBSTONES = 2;
    static final int END = 3;

    /** Its number, triangles, contacts, and the epoch of its last change. */
    static final int RECORD_FIELDS = 4;

    /** It is usable with a log that has all entries in (began, ended]. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Section(int shard, long began, long ended) {}

    private Snapshot() {}

    /** Runs in a task, and passes each frame to {@code out}. The log must then be synced before the section is used. */
    static Section take(Store store, int shard, Scheduler scheduler, Consumer<byte[]> out) {
        record Start(long epoch, int size) {}
        Shard source = store.table().shard(shard);
        int frameRecords = store.tuning().snapshotFrameRecords;
        Start start = store.settled(
                () -> new Start(store.lastEntryEpoch(), source.records().size()));
        out.accept(Frames.encode(HEAD, shard, start.epoch));
        for (int next = 0; next < start.size; next += frameRecords) {
            int first = next;
            int count = Math.min(frameRecords, start.size - first);
            long[] fields = store.settled(() -> copy(source.records(), first, count));
            out.accept(scheduler.offload(() -> Frames.encode(fields)));
        }
        long tombstones = source.tombstones().added();
        // A commit under way may have made some of those tombstones.
        long ended = store.settled(store::lastEntryEpoch);
        for (long first = source.tombstones().firstKept(); first < tombstones; first += frameRecords) {
            List<Tombstones.Tombstone> some =
                    source.tombstones().range(first, Math.min(tombstones, first + frameRecords));
            if (!some.isEmpty()) {
                out.accept(encode(some));
            }
        }
        out.accept(Frames.encode(END, start.size, ended));
        return new Section(shard, start.epoch, ended);
    }

    /** Fills an empty table. Blocks on the disk. */
    static List<Section> load(Disk.File file, Table table) {
        Frames frames = new Frames(file, 0);
        List<Section> sections = new ArrayList<>();
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            sections.add(requireShard(shard, read(frames, table.shard(shard))));
        }
        return sections;
    }

    /** Called by a task. Fails with CORRUPT if {@link #load} would. */
    static void verify(Disk.File file, Scheduler scheduler, LongConsumer throttle) {
        Frames frames = new Frames(file, 0);
        scheduler.offload(file::dropCache);
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            long start = frames.offset();
            requireShard(shard, scheduler.offload(() -> skip(frames)));
            throttle.accept(frames.offset() - start);
        }
    }

    /** Verifies the next section, and steps over it. */
    static Section skip(Frames frames) {
        return read(frames, null);
    }

    private static Section read(Frames frames, @Nullable Shard into) {
        PackedReader head = frames.next();
        if (head.varint() != HEAD) {
            throw Checksums.corrupt("a section of the tally's snapshot has no head");
        }
        int shard = (int) head.varint();
        long began = head.varint();
        long records = 0;
        while (true) {
            PackedReader in = frames.next();
            long kind = in.varint();
            if (kind == RECORDS) {
                for (; in.hasMore(); records++) {
                    readRecord(in, into);
                }
            } else if (kind == TOMBSTONES) {
                while (into != null && in.hasMore()) {
                    into.tombstones().add(new Tombstones.Tombstone(in.varint(), (int) in.varint(), in.varint()));
                }
            } else if (kind == END && in.varint() == records) {
                return new Section(shard, began, in.varint());
            } else {
                throw Checksums.corrupt("a section of the tally's snapshot lacks some of its frames");
            }
        }
    }

    private static void readRecord(PackedReader in, @Nullable Shard into) {
        long number = in.varint();
        long triangles = in.varint();
        long contacts = in.varint();
        long changed = in.varint();
        if (into != null) {
            into.records().credit(into.records().add(number), changed, triangles, contacts);
        }
    }

    private static Section requireShard(int shard, Section section) {
        if (section.shard != shard) {
            throw Checksums.corrupt("the tally's snapshot lacks shard " + shard);
        }
        return section;
    }

    private static long[] copy(Records records, int first, int count) {
        long[] fields = new long[1 + count * RECORD_FIELDS];
        fields[0] = RECORDS;
        for (int id = first, at = 1; at < fields.length; id++) {
            fields[at++] = records.number(id);
            fields[at++] = records.triangles(id);
            fields[at++] = records.contacts(id);
            fields[at++] = records.changed(id);
        }
        return fields;
    }

    private static byte[] encode(List<Tombstones.Tombstone> tombstones) {
        LongStream fields = tombstones.stream()
                .flatMapToLong(tombstone -> LongStream.of(tombstone.number(), tombstone.id(), tombstone.changed()));
        return Frames.encode(
                LongStream.concat(LongStream.of(TOMBSTONES), fields).toArray());
    }
}
