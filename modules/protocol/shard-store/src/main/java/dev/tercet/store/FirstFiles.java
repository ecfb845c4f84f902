package dev.tercet.store;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.graph.Calendar;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.ShardWriter;
import dev.tercet.model.Dates;
import dev.tercet.model.Part;
import dev.tercet.platform.Disk;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;

/**
 * Writes the files of a cluster that is founded on a graph, before any of its nodes runs. They look like those of a
 * cluster that got the graph in the epoch after the origin, and has trimmed that from its logs. Calls block on the disk.
 */
public final class FirstFiles {
    private final ClusterRecord record;

    public FirstFiles(ClusterRecord record) {
        this.record = record;
    }

    public Grouping grouping() {
        return PartShape.of(record, new Part(0, 0), Tuning.SHIPPED.store()).grouping();
    }

    public void startLog(Part part, Disk disk) {
        try (Disk.File file = disk.open(folder(part) + Replica.CHANGES + "/" + (record.origin() + 1))) {
            file.sync();
        }
    }

    /** @param disks of the part's replicas, which all get the same file */
    public Writer open(Part part, int shard, List<Disk> disks) {
        String path = folder(part) + Replica.SHARDS + "/" + StoredFile.name(shard, record.firstEpoch());
        List<Draft> drafts =
                disks.stream().map(disk -> new Draft(disk.open(path))).toList();
        PartShape shape = PartShape.of(record, part, Tuning.SHIPPED.store());
        ShardWriter writer = new ShardWriter(
                shape.identity(shard, record.firstEpoch()), page -> drafts.forEach(draft -> draft.append(page)));
        Calendar calendar = new Calendar(record.newestRules().retention(), record.settings(), shape.grouping());
        return new Writer(
                record.layout().plan().counted(part.duty()),
                calendar,
                shape.datesKeptAt(record.firstEpoch()),
                writer,
                drafts);
    }

    private static String folder(Part part) {
        return HostedParts.folder(HostedParts.GRAPHS, part);
    }

    /** One shard's file. */
    public static final class Writer implements AutoCloseable {
        private final long classes;
        private final Calendar calendar;
        private final Dates kept;
        private final ShardWriter writer;
        private final List<Draft> drafts;

        private Writer(long classes, Calendar calendar, Dates kept, ShardWriter writer, List<Draft> drafts) {
            this.kept = kept;
            this.calendar = calendar;
            this.classes = classes;
            this.writer = writer;
            this.drafts = drafts;
        }

        /**
         * Entries must ascend. One is left out unless the part holds any of its classes.
         *
         * @param lastSeen an epoch
         */
        public void add(long key, long neighbour, long ofClasses, long lastSeen, int date) {
            if ((classes & ofClasses) != 0) {
                writer.add(key, neighbour, calendar.firstValueOf(key, neighbour, lastSeen, kept.fade(date)));
            }
        }

        public void finish() {
            writer.finish();
            drafts.forEach(Draft::finish);
        }

        @Override
        public void close() {
            drafts.forEach(draft -> draft.file.close());
        }
    }
}
