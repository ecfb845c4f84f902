package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterRecord.Pending;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Copies;
import dev.tercet.cluster.Territory;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Layout;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.planner.Planner;
import dev.tercet.planner.Stages;
import dev.tercet.planner.Traffic;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's changes to the cluster. Each only sets a new goal, which the {@link Reconciler} and the {@link Reassigner} work towards. */
final class PlanChanges {
    private static final Logger LOG = LoggerFactory.getLogger(PlanChanges.class);

    private final Scheduler scheduler;
    private final RecordEditor editor;
    private final ClusterState state;
    private final Goals goals;
    private final ClassSizes sizes;
    private final int seenVersion;

    PlanChanges(Scheduler scheduler, ClusterState state, RecordEditor editor, Goals goals, ClassSizes sizes) {
        this(scheduler, state, editor, goals, sizes, RecordEditor.ANY_VERSION);
    }

    private PlanChanges(
            Scheduler scheduler,
            ClusterState state,
            RecordEditor editor,
            Goals goals,
            ClassSizes sizes,
            int seenVersion) {
        this.seenVersion = seenVersion;
        this.state = state;
        this.sizes = sizes;
        this.scheduler = scheduler;
        this.editor = editor;
        this.goals = goals;
    }

    PlanChanges asDryRuns() {
        return new PlanChanges(scheduler, state, editor.forDryRuns(), goals, sizes);
    }

    /** See {@link RecordEditor#order}. */
    PlanChanges havingSeen(int version) {
        return new PlanChanges(scheduler, state, editor, goals, sizes, version);
    }

    /** The site's replicas leave the layout at once, so T waits for no copying. */
    ClusterRecord retire(String siteName, Copies copies) {
        ClusterRecord changed = editor.order(seenVersion, record -> {
            Topology topology = record.topology();
            int site = topology.site(siteName);
            if (record.isRetired(site)) {
                return record;
            }
            record.obstacleToRetiring(site)
                    .or(() -> copies.obstacleToRetiring(site))
                    .ifPresent(obstacle -> {
                        throw new TercetException(ErrorCode.CONFLICT, obstacle);
                    });
            List<Integer> retired = Stream.concat(record.retired().stream(), Stream.of(site))
                    .sorted()
                    .toList();
            Plan plan = scheduler.offload(() -> Planner.withoutSites(
                    record.layout().plan(), topology, Set.copyOf(retired), Traffic.expected(topology)));
            List<String> lost = topology.nodeNames(site);
            Layout layout = record.layout().with(plan).withReplicas(part -> without(record.replicas(part), lost));
            Pending pending =
                    record.pending().withGivenUp(without(record.pending().givenUp(), lost));
            return goals.revised(record, topology, retired, layout, pending);
        });
        LOG.info("Site {} is retired", siteName);
        return changed;
    }

    ClusterRecord restore(String siteName) {
        return editor.order(seenVersion, record -> {
            int site = record.topology().site(siteName);
            List<Integer> retired =
                    record.retired().stream().filter(other -> other != site).toList();
            requireLanesInUse(site);
            return record.isRetired(site)
                    ? withBetterSites(record, retired, Traffic.expected(record.topology()))
                    : record;
        });
    }

    /**
     * Chooses shadows and partners for the traffic, and evens out the nodes.
     *
     * @param measured records by site and class
     */
    ClusterRecord replan(long[][] measured) {
        return editor.order(
                seenVersion, record -> fitting(withBetterSites(record, record.retired(), traffic(record, measured))));
    }

    /** The same, and chooses the triples' owners too. */
    ClusterRecord reassign(long[][] measured) {
        double[] edges = sizes.edgesByClass();
        return editor.order(seenVersion, record -> {
            Plan plan = scheduler.offload(() -> Planner.withBetterOwners(
                    record.layout().plan(),
                    record.territory().seats(),
                    record.topology(),
                    Set.copyOf(record.retired()),
                    traffic(record, measured)));
            return reachable(
                    edges,
                    fitting(goals.revised(
                            record,
                            record.topology(),
                            record.retired(),
                            record.layout().with(plan),
                            record.pending())));
        });
    }

    /** @param named from the regions of triples, with commas between them, to the names of duties */
    ClusterRecord assign(Map<String, String> named) {
        double[] edges = sizes.edgesByClass();
        return editor.order(seenVersion, record -> {
            Topology topology = record.topology();
            List<Integer> owners = new ArrayList<>(record.layout().plan().owners());
            new TreeMap<>(named)
                    .forEach((triple, duty) -> owners.set(tripleOf(topology, triple), regionOf(topology, duty)));
            return reachable(edges, withOwners(record, owners));
        });
    }

    ClusterRecord keepOwners() {
        return editor.order(
                seenVersion,
                record -> withOwners(record, record.newestRules().assignment().owners()));
    }

    /** The region's duty moves as files, just as it does when its site is restored. */
    ClusterRecord moveRegion(String regionName, String siteName) {
        return editor.order(seenVersion, record -> {
            Topology topology = record.topology();
            Territory territory =
                    record.territory().withSeat(regionOf(topology, regionName), liveSite(record, siteName));
            if (territory.equals(record.territory())) {
                return record;
            }
            Plan plan = scheduler.offload(() -> Planner.atSeats(
                    record.layout().plan(),
                    territory.seats(),
                    topology,
                    Set.copyOf(record.retired()),
                    Traffic.expected(topology)));
            return fitting(goals.revised(
                            record, topology, record.retired(), record.layout().with(plan), record.pending()))
                    .and(territory);
        });
    }

    /** Adopts the configuration's nodes, addresses, links and settings. No duty changes its sites. */
    ClusterRecord adopt(Topology wanted) {
        return editor.order(seenVersion, record -> {
            TopologyChange change = TopologyChange.of(
                    record.topology(), record.newestRules().retention().seconds(), wanted);
            Pending pending = record.pending().withLeaving(change.leaving());
            if (change.topology().sites().size() > record.sites()) {
                return withNewSite(record, change.topology(), pending);
            }
            boolean hasSameNodes = pending.equals(record.pending())
                    && change.topology().nodeNames().equals(record.topology().nodeNames());
            return hasSameNodes
                    ? record.with(change.topology())
                    : fitting(goals.revised(record, change.topology(), record.retired(), record.layout(), pending));
        });
    }

    /**
     * The site begins as a retired one, so another site leads its lanes and seals their epochs empty. The graphs begin
     * to read those lanes at an agreed epoch, and only after that can the site be restored and take batches.
     */
    private ClusterRecord withNewSite(ClusterRecord record, Topology topology, ClusterRecord.Pending pending) {
        List<Integer> retired = Stream.concat(record.retired().stream(), Stream.of(record.sites()))
                .toList();
        Plan plan = Planner.withNewSite(record.layout().plan(), topology, Set.copyOf(retired));
        return fitting(goals.revised(record, topology, retired, record.layout().with(plan), pending));
    }

    private void requireLanesInUse(int site) {
        if (site >= state.record().topology().regions()
                && state.rulesAt(state.progress().watermark())
                        .filter(inForce -> site < inForce.rules().sites())
                        .isEmpty()) {
            throw new TercetException(
                    ErrorCode.NOT_READY, "the new site's lanes are not being read yet; try again in some seconds");
        }
    }

    private ClusterRecord withBetterSites(ClusterRecord record, List<Integer> retired, Traffic traffic) {
        Plan plan = scheduler.offload(() -> Planner.withBetterSites(
                record.layout().plan(), record.territory().seats(), record.topology(), Set.copyOf(retired), traffic));
        return goals.revised(record, record.topology(), retired, record.layout().with(plan), record.pending());
    }

    private ClusterRecord fitting(ClusterRecord next) {
        goals.overfilled(next).ifPresent(node -> {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the disk of " + node + " has no room for its share; add more nodes to its site");
        });
        return next;
    }

    /** @param edges sampled before the edit, which would otherwise take so long that the {@link Reassigner} always wrote first */
    private ClusterRecord reachable(double[] edges, ClusterRecord next) {
        Plan goal = next.layout().plan();
        Stages stages = new Stages(goal, next.historyEpochs(), sizes.room(next, edges)::fits);
        if (!stages.from(next.newestRules().assignment()).getLast().fulfils(goal)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the disks have no room to copy the edges for those triples, even a few at a time; add nodes first");
        }
        return next;
    }

    private static int liveSite(ClusterRecord record, String name) {
        int site = record.topology().site(name);
        if (record.isRetired(site)) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "site " + name + " is retired, or has not joined yet; restore it first");
        }
        return site;
    }

    private static ClusterRecord withOwners(ClusterRecord record, List<Integer> owners) {
        return record.with(record.layout().with(record.layout().plan().withOwners(List.copyOf(owners))));
    }

    private static int tripleOf(Topology topology, String names) {
        int[] regions = Arrays.stream(names.split(",", -1))
                .mapToInt(name -> regionOf(topology, name))
                .toArray();
        if (regions.length != 3) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "a triple is three sites with commas between, not " + names);
        }
        return Regions.triple(regions[0], regions[1], regions[2]);
    }

    private static int regionOf(Topology topology, String site) {
        if (topology.site(site) >= topology.regions()) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "no region or duty was founded at site " + site);
        }
        return topology.site(site);
    }

    private static Traffic traffic(ClusterRecord record, long[][] measured) {
        boolean hasTraffic =
                Arrays.stream(measured).flatMapToLong(Arrays::stream).sum() > 0;
        return hasTraffic ? Traffic.measured(measured) : Traffic.expected(record.topology());
    }

    private static List<String> without(List<String> nodes, List<String> lost) {
        return nodes.stream().filter(node -> !lost.contains(node)).toList();
    }
}
