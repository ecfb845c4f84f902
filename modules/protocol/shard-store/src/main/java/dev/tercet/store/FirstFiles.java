package dev.tercet.store;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FirstLog;
import dev.tercet.graph.Calendar;
import dev.tercet.graph.FileIdentity;
import dev.tercet.graph.FirstRenewals;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.ShardWriter;
import dev.tercet.model.Dates;
import dev.tercet.model.Numbers;
import dev.tercet.model.Part;
import dev.tercet.model.Sweep;
import dev.tercet.model.Workers;
import dev.tercet.platform.Disk;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Writes the files of a cluster that is founded on a graph, before any of its nodes runs. They look like those of a
 * cluster that got the graph in the epoch after the origin, and has trimmed that from its logs. Calls block on the disk.
 */
public final class FirstFiles {
    private final ClusterRecord record;
    private final double mostRenewed;
    /** The files'. If there are renewals, each shard of a part has an epoch of its own for them after this one. */
    private final long epoch;

    private final Map<Part, Map<Long, Chunk.Item>> logs = new ConcurrentHashMap<>();

    /**
     * @param mostRenewed each shard starts with a random share of its entries in its delta, as if the cluster had long
     *     been running. That goes up to this, or to twice this if the shard has the highest threshold for a rewrite.
     *     It is 0 except in benchmarks, and needs retention, since those changes are ages.
     */
    public FirstFiles(ClusterRecord record, double mostRenewed) {
        this.record = record;
        long earlier = record.firstEpoch() - record.settings().shardsPerPart();
        this.mostRenewed = record.settings().retentionS() > 0 && earlier > record.origin() + 1 ? mostRenewed : 0;
        epoch = this.mostRenewed > 0 ? earlier : record.firstEpoch();
    }

    public Grouping grouping() {
        return PartShape.of(record, new Part(0, 0), Tuning.SHIPPED.store()).grouping();
    }

    /** Must come after the part's shards. */
    public void startLog(Part part, Disk disk) {
        FirstLog.write(
                disk,
                folder(part) + Replica.CHANGES,
                record.origin() + 1,
                (int) PartShape.of(record, part, Tuning.SHIPPED.store()).hash(),
                List.copyOf(logs.getOrDefault(part, Map.of()).values()));
    }

    /** @param disks of the part's replicas, which all get the same file */
    public Writer open(Part part, int shard, List<Disk> disks) {
        return new Writer(part, shard, disks);
    }

    private static String folder(Part part) {
        return HostedParts.folder(HostedParts.GRAPHS, part);
    }

    /** One shard's file. */
    public final class Writer implements AutoCloseable {
        private final Part part;
        private final long classes;
        private final Calendar calendar;
        private final Dates kept;
        private final FileIdentity identity;
        private final ShardWriter writer;
        private final List<Draft> drafts;
        private final FirstRenewals renewals = new FirstRenewals();
        /** Of the entries that have ages, which are half of all. */
        private final double renewedShare;

        private final long period;

        private Writer(Part part, int shard, List<Disk> disks) {
            this.part = part;
            String path = folder(part) + Replica.SHARDS + "/" + StoredFile.name(shard, epoch);
            List<Draft> files =
                    disks.stream().map(disk -> new Draft(disk.open(path))).toList();
            drafts = files;
            PartShape shape = PartShape.of(record, part, Tuning.SHIPPED.store());
            identity = shape.identity(shard, epoch);
            writer = new ShardWriter(identity, page -> files.forEach(draft -> draft.append(page)));
            calendar = new Calendar(record.newestRules().retention(), record.settings(), shape.grouping());
            classes = record.layout().plan().counted(part.duty());
            kept = Dates.keptAt(record.settings().stampOf(epoch));
            renewedShare =
                    2 * mostRenewed * RewriteRule.thresholdFactor(shard, shape.hash()) * fraction(shard, shape.hash());
            period = Sweep.of(record.settings().retentionS(), record.settings()).period();
        }

        /**
         * Entries must ascend. One is left out unless the part holds any of its classes.
         *
         * @param lastSeen an epoch
         */
        public void add(long key, long neighbour, long ofClasses, long lastSeen, int date) {
            if ((classes & ofClasses) == 0) {
                return;
            }
            long value = calendar.firstValueOf(key, neighbour, lastSeen, kept.fade(date));
            if (renewedShare > 0 && fraction(neighbour, key) < renewedShare) {
                long before = calendar.firstValueOf(key, neighbour, lastSeen - period, kept.fade(date));
                renewals.add(key, neighbour, before, value);
                value = before;
            }
            writer.add(key, neighbour, value);
        }

        public void finish() {
            long renewedAt = epoch + 1 + identity.shard() % record.settings().shardsPerPart();
            renewals.after(identity, writer.finish(), renewedAt)
                    .ifPresent(changes -> logs.computeIfAbsent(part, _ -> new ConcurrentSkipListMap<>())
                            .put(
                                    renewedAt,
                                    new Chunk.Item(renewedAt, ChangeCodec.encode(List.of(changes), Workers.ONE))));
            drafts.forEach(Draft::finish);
        }

        private static double fraction(long value, long salt) {
            return (Numbers.hash(value, salt) >>> 11) * 0x1p-53;
        }

        @Override
        public void close() {
            drafts.forEach(draft -> draft.file.close());
        }
    }
}
