package dev.tercet.tally;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.model.Part;
import dev.tercet.platform.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes the files of a tally whose cluster is founded on a graph, before any of its nodes runs. They look as if all
 * counts had been reached long ago, so that no surge shows them. Calls block on the disk.
 */
public final class FirstTally {
    /** The epoch of the one entry in its log, which has the whole graph's counts. */
    public static final long LEAST_EPOCH = 2;

    private static final long SNAPSHOT_EPOCH = LEAST_EPOCH - 1;
    private static final int FRAME_RECORDS = 4_096;

    private final Identity identity;
    private final long firstEpoch;
    private final long shardSeed;
    private final List<Section> sections;

    public FirstTally(ClusterRecord record, Part part) {
        identity = Identity.of(record, part, HostedParts.folder(HostedParts.TALLIES, part));
        firstEpoch = record.firstEpoch();
        shardSeed = Table.shardSeed(identity);
        sections = IntStream.range(0, Table.SHARDS).mapToObj(Section::new).toList();
    }

    /** Every replica must be given the subscribers in the same order, since that decides their ids. */
    public void add(long number, long triangles, long contacts) {
        sections.get(Table.shardOf(number, shardSeed)).add(number, triangles, contacts);
    }

    public void write(Disk disk, long triangles, long edges) {
        try (Disk.File file = disk.open(identity.tablePath(Store.SNAPSHOT))) {
            sections.forEach(section -> section.frames().forEach(frame -> file.append(frame, 0, frame.length)));
            file.sync();
        }
        byte[][] noBlocks = new byte[Table.SHARDS][0];
        try (Segment log = new Segment(disk, identity.tablePath(Store.LOG), LEAST_EPOCH)) {
            log.write(log.hold(
                    Entry.encode(LEAST_EPOCH, Entry.initial(SNAPSHOT_EPOCH), new Counts(triangles, edges), noBlocks)));
            log.file().sync();
        }
        new QuietMark(LEAST_EPOCH, firstEpoch).write(disk, identity);
        if (identity.keepsGlobalHistory()) {
            new GlobalHistory(disk, identity)
                    .add(List.of(new Interval(identity.origin(), LEAST_EPOCH, Counts.ZERO)), identity.retention(0));
        }
    }

    /** One shard's part of the {@link Snapshot}. */
    private static final class Section {
        private final List<byte[]> frames = new ArrayList<>();
        private final long[] fields = new long[1 + FRAME_RECORDS * Snapshot.RECORD_FIELDS];
        private int filled = 1;
        private long records;

        Section(int shard) {
            frames.add(Frames.encode(Snapshot.HEAD, shard, SNAPSHOT_EPOCH));
            fields[0] = Snapshot.RECORDS;
        }

        void add(long number, long triangles, long contacts) {
            if (filled == fields.length) {
                frames.add(Frames.encode(fields));
                filled = 1;
            }
            fields[filled++] = number;
            fields[filled++] = triangles;
            fields[filled++] = contacts;
            fields[filled++] = SNAPSHOT_EPOCH;
            records++;
        }

        List<byte[]> frames() {
            List<byte[]> all = new ArrayList<>(frames);
            all.add(Frames.encode(Arrays.copyOf(fields, filled)));
            all.add(Frames.encode(Snapshot.END, records, SNAPSHOT_EPOCH));
            return all;
        }
    }
}
