package dev.tercet.backup;

import dev.tercet.alerts.FirstAlerts;
import dev.tercet.api.Privacy;
import dev.tercet.api.SavedBatches;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Revocation;
import dev.tercet.engine.Founding;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Homes;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Scheduler;
import dev.tercet.store.FirstFiles;
import dev.tercet.tally.FirstDays;
import dev.tercet.tally.FirstTally;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the empty disks of some or all nodes, so that the cluster which they found starts with a graph. Given the same
 * topology, seed and graph, every machine can fill its own.
 */
public final class Founder {
    private ClusterRecord record;
    private final Homes homes;
    private FirstFiles files;
    private final Map<String, Disk> disks = new TreeMap<>();

    /**
     * @param watermark the stamp at which the cluster's T begins
     * @param emptyDisks by the names of their nodes
     */
    public Founder(Topology topology, long seed, long watermark, Map<String, Disk> emptyDisks, Scheduler scheduler) {
        this(topology, seed, null, watermark, List.of(), emptyDisks, scheduler);
    }

    /** @param name see {@link ClusterRecord#name} */
    Founder(
            Topology topology,
            long seed,
            @Nullable Long name,
            long watermark,
            List<Revocation> revocations,
            Map<String, Disk> emptyDisks,
            Scheduler scheduler) {
        long firstEpoch = Math.max(FirstTally.LEAST_EPOCH, topology.settings().epochAt(watermark));
        record = Founding.record(topology, seed, firstEpoch, revocations).named(name);
        homes = new Homes(topology, seed);
        files = new FirstFiles(record, 0);
        emptyDisks.forEach((node, disk) -> {
            if (topology.node(node).isEmpty()) {
                throw new TercetException(ErrorCode.NOT_FOUND, "the configuration has no node " + node);
            }
            if (!disk.paths().isEmpty()) {
                throw new TercetException(ErrorCode.CONFLICT, "the data folder of " + node + " is not empty");
            }
            disks.put(node, Founding.labelled(disk, scheduler, record, node));
        });
    }

    /** For benchmarks: the fullest delta starts with changes to this share of its shard's entries. Must come before {@link #fill}. */
    public void fillDeltasUpTo(double share) {
        files = new FirstFiles(record, share);
    }

    public Sharding sharding() {
        return grouping().sharding();
    }

    Grouping grouping() {
        return files.grouping();
    }

    /** Those of which any of these nodes holds a replica. The graph may leave out whom none of their tallies keeps. */
    public List<Part> parts() {
        return record.layout().allParts().stream()
                .filter(part -> !disksOf(part).isEmpty())
                .toList();
    }

    public Part tallyOf(long number) {
        return record.layout().tallyOf(number, homes, record.seed());
    }

    Homes homes() {
        return homes;
    }

    /** Tells whether any of these nodes keeps a subscriber's counts. */
    LongPredicate subscribers() {
        boolean[][] isKept =
                new boolean[record.layout().duties()][record.layout().parts()];
        parts().forEach(part -> isKept[part.duty()][part.index()] = true);
        return number -> {
            Part tally = tallyOf(number);
            return isKept[tally.duty()][tally.index()];
        };
    }

    /** Those of which any of these nodes holds a replica. */
    public List<Integer> shards() {
        return IntStream.range(0, sharding().shards())
                .filter(shard -> !partsWith(shard).isEmpty())
                .boxed()
                .toList();
    }

    /** A bit for each class that any of these nodes keeps of the shard. The graph may leave the others out. */
    public long classesOf(int shard) {
        return partsWith(shard).stream()
                .mapToLong(part -> record.layout().plan().counted(part.duty()))
                .reduce(0, (some, more) -> some | more);
    }

    /** Must come before {@link #fill}. */
    FirstAlerts alerts(long takenMillis) {
        return new FirstAlerts(disks.values(), takenMillis);
    }

    /** Must come before {@link #fill}. */
    void inherit(List<SavedBatches.Piece> batches, List<Privacy.OrderPage> erasures) {
        for (Disk disk : disks.values()) {
            for (int number = 0; number < batches.size(); number++) {
                Founding.inherit(disk, number, batches.get(number));
            }
            for (int number = 0; number < erasures.size(); number++) {
                Founding.inherit(disk, number, erasures.get(number));
            }
        }
    }

    /** Uses all cores. Only once it has returned can the nodes found the cluster. */
    public void fill(FirstGraph graph, Progress progress) {
        graph.days().ifPresent(days -> record = record.andDaysFrom(days.began()));
        List<Part> parts = parts();
        progress.begin("writing the data folders", (long) shards().size() + parts.size());
        shards().parallelStream().forEach(shard -> {
            writeShard(graph, shard);
            progress.advance(1);
        });
        parts.parallelStream().forEach(part -> {
            disksOf(part).forEach(disk -> files.startLog(part, disk));
            writeTally(graph, part);
            graph.days().ifPresent(days -> writeDays(days, part));
            progress.advance(1);
        });
        disks.values().forEach(disk -> Founding.propose(disk, record));
    }

    private void writeShard(FirstGraph graph, int shard) {
        List<FirstFiles.Writer> writers = new ArrayList<>();
        try {
            partsWith(shard).forEach(part -> writers.add(files.open(part, shard, disksOf(part))));
            Sharding sharding = sharding();
            graph.entries(sharding, shard, (key, neighbour, lastSeen, date) -> {
                long epoch = Math.ceilDiv(lastSeen, record.settings().epochMs());
                long number = sharding.number(key);
                long classes = number == Excerpt.HUBS ? Sections.ALL : 1L << homes.edgeClass(number, neighbour);
                for (FirstFiles.Writer writer : writers) {
                    writer.add(key, neighbour, classes, epoch, date);
                }
            });
            writers.forEach(FirstFiles.Writer::finish);
        } finally {
            writers.forEach(FirstFiles.Writer::close);
        }
    }

    private void writeTally(FirstGraph graph, Part part) {
        FirstTally tally = new FirstTally(record, part);
        graph.subscribers((number, triangles, contacts) -> {
            if (isOf(part, number)) {
                tally.add(number, triangles, contacts);
            }
        });
        disksOf(part).forEach(disk -> tally.write(disk, graph.triangles(), graph.edges()));
    }

    private void writeDays(FirstGraph.Days days, Part part) {
        FirstDays first = new FirstDays(record, part, disksOf(part));
        days.closings()
                .forEach((day, closings) -> first.add(
                        day,
                        sink -> closings.accept((number, closed) -> {
                            if (isOf(part, number)) {
                                sink.add(number, closed);
                            }
                        })));
        first.finish();
    }

    private boolean isOf(Part part, long number) {
        return homes.of(number) == part.duty() && tallyOf(number).equals(part);
    }

    private List<Part> partsWith(int shard) {
        return IntStream.range(0, record.layout().duties())
                .mapToObj(duty -> new Part(duty, shard / record.settings().shardsPerPart()))
                .filter(part -> !disksOf(part).isEmpty())
                .toList();
    }

    private List<Disk> disksOf(Part part) {
        return disks.entrySet().stream()
                .filter(node -> record.replicas(part).contains(node.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }
}
