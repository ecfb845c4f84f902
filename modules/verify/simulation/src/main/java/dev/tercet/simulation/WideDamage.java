package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Report;
import dev.tercet.cluster.TallyReport;
import dev.tercet.fakes.Machine;
import dev.tercet.platform.FolderCheck;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Damages groups of machines as widely as it can while one good copy of everything remains. That copy is of one of two
 * kinds, drawn for each graph and each tally:
 *
 * <ul>
 *   <li>One replica is spared, and every file of the others is damaged. It has on its device, and not just in
 *       its cache, whatever the lanes may have dropped.
 *   <li>No replica is spared. Each group's logs are damaged in a period of its own, and each shard's file or snapshot is damaged
 *       at all replicas but one.
 * </ul>
 */
final class WideDamage {
    /** Bytes that are written this far apart belong to different records, on whichever replica. */
    private static final long APART_MILLIS = 4_000;

    /** The sizes of a machine's files at both ends of its group's period. */
    private record Period(int group, Map<String, Integer> from, Map<String, Integer> to) {}

    private final Cluster cluster;
    private final DiskHarm harm;
    private final List<Machine> survivors;
    private final Map<Machine, Period> periods = new HashMap<>();
    private final Map<String, Boolean> isScattered = new HashMap<>();
    private final Map<String, Machine> keepers = new TreeMap<>();

    /** @param survivors the machines whose disks will outlast the act */
    WideDamage(Cluster cluster, List<Machine> survivors) {
        this.cluster = cluster;
        this.harm = new DiskHarm(cluster);
        this.survivors = survivors;
    }

    void strike(List<List<Machine>> groups, int bitsPerFile) {
        for (int group = 0; group < groups.size(); group++) {
            observe(group, groups.get(group));
        }
        // The lanes drop those records meanwhile, or else they would be a further copy.
        cluster.sleep(cluster.random.nextLong(60_000));
        groups.stream().flatMap(List::stream).forEach(machine -> flipBits(machine, bitsPerFile));
        keepers.forEach(this::writeBackIfBehind);
    }

    /**
     * The archived epoch may rest on the syncs of two other replicas, which have just been damaged. If the spared one has
     * not synced that far, a power cut would take the last good copy.
     */
    private void writeBackIfBehind(String record, Machine keeper) {
        Optional<Long> durable = cluster.membershipOf(keeper)
                .flatMap(node -> node.peers().report(keeper.name()))
                .flatMap(report -> durable(report, record));
        if (durable.isPresent() && durable.get() < Math.min(archivable(), durableAtTwoSites(record))) {
            keeper.disk().files().stream()
                    .filter(path -> StoredFiles.recordOf(path).equals(Optional.of(record)))
                    .forEach(keeper.disk()::writeBack);
            announce(keeper.name() + " writes back " + record + ", of which it has the only good copy");
        }
    }

    /** The newest epoch that any node could publish as archived. The registry would not show a write on its way. */
    private long archivable() {
        long slack = cluster.record().epochs(cluster.scenario.tuning().engine().laneSlackMillis);
        return cluster.liveMachines().stream()
                .flatMap(machine -> cluster.membershipOf(machine).stream())
                .mapToLong(node -> new Frontier(node.state(), node.peers()).durable() - slack)
                .max()
                .orElse(0);
    }

    /**
     * The best that any node has heard of two sites. It does not rest on {@link Frontier}, so that a wrong frontier loses
     * the copy, as it would in earnest.
     */
    private long durableAtTwoSites(String record) {
        Map<Integer, Long> bySite = new HashMap<>();
        for (Machine holder : cluster.world.machines()) {
            cluster.liveMachines().stream()
                    .flatMap(machine -> cluster.membershipOf(machine).stream())
                    .flatMap(node -> node.peers().report(holder.name()).stream())
                    .flatMap(report -> durable(report, record).stream())
                    .forEach(epoch -> bySite.merge(holder.site(), epoch, Math::max));
        }
        return bySite.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0L);
    }

    /** Empty unless the name is that of a whole graph or tally. */
    private static Optional<Long> durable(Report report, String record) {
        return Stream.concat(
                        report.graphs().stream()
                                .filter(graph -> record.equals(HostedParts.folder(HostedParts.GRAPHS, graph.part())))
                                .map(GraphReport::durable),
                        report.tallies().stream()
                                .filter(tally -> record.equals(HostedParts.folder(HostedParts.TALLIES, tally.part())))
                                .map(TallyReport::durable))
                .findFirst();
    }

    /** The first period reaches back to the start of each file. */
    private void observe(int group, List<Machine> machines) {
        List<Map<String, Integer>> before = machines.stream()
                .map(machine -> group == 0 ? Map.<String, Integer>of() : harm.sizes(machine))
                .toList();
        cluster.sleep(APART_MILLIS);
        for (int i = 0; i < machines.size(); i++) {
            periods.put(machines.get(i), new Period(group, before.get(i), harm.sizes(machines.get(i))));
        }
        cluster.sleep(APART_MILLIS);
    }

    private void flipBits(Machine machine, int bitsPerFile) {
        Period period = Objects.requireNonNull(periods.get(machine));
        Map<String, Integer> from = new TreeMap<>();
        Map<String, Integer> to = new TreeMap<>();
        harm.sizes(machine).forEach((path, size) -> {
            Optional<String> record = StoredFiles.recordOf(path);
            Optional<String> piece = StoredFiles.pieceOf(path);
            if (record.isPresent() && !isScattered(record.get())) {
                to.put(path, keeps(machine, record.get(), record.get()) ? 0 : size);
            } else if (record.isPresent() && piece.isPresent()) {
                to.put(path, keeps(machine, record.get(), piece.get()) ? 0 : size);
            } else {
                from.put(path, period.from.getOrDefault(path, 0));
                to.put(path, period.to.getOrDefault(path, 0));
            }
        });
        if (to.keySet().stream().allMatch(path -> StoredFiles.recordOf(path).isEmpty())) {
            // A node without replicas has only a few tiny files, and rightly refuses a folder in which no label is
            // left.
            to.remove(FolderCheck.IDENTITY);
        }
        announce(harm.flipBits(machine, from, to, bitsPerFile));
    }

    /** With a short history, one replica's log may not reach back to another's file. */
    private boolean isScattered(String record) {
        return isScattered.computeIfAbsent(
                record,
                _ -> !Shapes.hasShortHistory(cluster.topology())
                        && holders(record).stream().allMatch(periods::containsKey)
                        && holders(record).stream()
                                        .map(periods::get)
                                        .map(Period::group)
                                        .distinct()
                                        .count()
                                > 1
                        && !cluster.oneIn(3));
    }

    private boolean keeps(Machine machine, String record, String piece) {
        List<Machine> holders = holders(record);
        return holders.stream().allMatch(periods::containsKey)
                && machine == keepers.computeIfAbsent(piece, _ -> cluster.pick(holders));
    }

    private List<Machine> holders(String record) {
        return survivors.stream()
                .filter(machine -> machine.disk().files().stream().anyMatch(path -> path.startsWith(record + "/")))
                .toList();
    }
}
