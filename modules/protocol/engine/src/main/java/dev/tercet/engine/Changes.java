package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Revocation;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Generation;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import dev.tercet.planner.Planner;
import dev.tercet.planner.Traffic;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes to the {@link ClusterRecord}. A lost site, new nodes and a better plan all come down to a new generation. */
final class Changes {
    private static final Logger LOG = LoggerFactory.getLogger(Changes.class);
    private static final long TIDY_MILLIS = 2_000;

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final RecountBudget budget;

    Changes(Platform platform, Membership membership, RecountBudget budget) {
        this.budget = budget;
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
    }

    void retire(String siteName) {
        change(record -> {
            int site = record.topology().site(siteName);
            if (record.isRetired(site)) {
                return record;
            }
            List<Integer> retired = Stream.concat(record.retired().stream(), Stream.of(site))
                    .sorted()
                    .toList();
            Optional<String> obstacle = record.obstacleToRetiring();
            refuseIf(obstacle.isPresent(), obstacle.orElse(""));
            return withGeneration(record, record.topology(), retired, Traffic.expected(record.topology()));
        });
        LOG.info("Site {} is retired", siteName);
    }

    void restore(String siteName) {
        change(record -> {
            int site = record.topology().site(siteName);
            List<Integer> retired =
                    record.retired().stream().filter(other -> other != site).toList();
            return record.isRetired(site)
                    ? withGeneration(record, record.topology(), retired, Traffic.expected(record.topology()))
                    : record;
        });
    }

    /** @param measured records by site and class */
    int replan(Topology wanted, long[][] measured) {
        boolean hasTraffic =
                Arrays.stream(measured).flatMapToLong(Arrays::stream).sum() > 0;
        return change(record -> {
                    Topology topology = wanted == null ? record.topology() : wanted;
                    checkChange(record.topology(), topology);
                    if (!record.topology().nodesMovedIn(topology).isEmpty()) {
                        return moved(record, topology);
                    }
                    refuseIf(!record.hasRoomForAGeneration(), "earlier changes of plan are still under way");
                    budget.check(record, topology);
                    return withGeneration(
                            record,
                            topology,
                            record.retired(),
                            hasTraffic ? Traffic.measured(measured) : Traffic.expected(topology));
                })
                .newest()
                .id();
    }

    void revoke(List<Revocation> revocations) {
        change(record -> record.revoking(revocations));
    }

    /** Drops generations that no longer answer, and starts a recount if the newest cannot go on. */
    void keepTidy() {
        while (true) {
            // Read before the pause, so that questions already put to the old generation can finish.
            int answering = membership.progress().generation();
            scheduler.sleep(TIDY_MILLIS);
            ClusterRecord seen = membership.record();
            try {
                if (!membership.spokesman().equals(membership.self())) {
                    continue;
                }
                if (seen.generations().getFirst().id() < answering) {
                    change(record -> record.generations().getFirst().id() < answering
                            ? record.withoutGenerationsBefore(answering)
                            : record);
                } else if (new Frontier(membership.peers(), seen.newest()).isStuck()) {
                    LOG.warn(
                            "A tally of generation {} is lost on every replica; recounting",
                            seen.newest().id());
                    change(record -> record.version() == seen.version()
                            ? withGeneration(
                                    record, record.topology(), record.retired(), Traffic.expected(record.topology()))
                            : record);
                }
            } catch (TercetException noQuorum) {
                LOG.debug("Could not tidy the cluster record: {}", noQuorum.getMessage());
            }
        }
    }

    private ClusterRecord withGeneration(
            ClusterRecord record, Topology topology, List<Integer> retired, Traffic traffic) {
        Generation generation = scheduler.offload(
                () -> Planner.generation(record.newest().id() + 1, topology, new TreeSet<>(retired), traffic));
        return record.with(topology, retired, generation);
    }

    /** Applies the edit to the latest record. An edit that returns its argument writes nothing. */
    private ClusterRecord change(UnaryOperator<ClusterRecord> edit) {
        Registry registry = platform.registry();
        while (true) {
            ClusterRecord present =
                    Json.read(scheduler.await(registry.read(ClusterRecord.KEY)).bytes(), ClusterRecord.class);
            ClusterRecord next = edit.apply(present);
            if (next == present
                    || scheduler.await(registry.write(ClusterRecord.KEY, Json.write(next), present.version()))) {
                membership.learn(next);
                return next;
            }
        }
    }

    /** New addresses move no data, so they need no recount, and no room for one. */
    private static ClusterRecord moved(ClusterRecord record, Topology wanted) {
        refuseIf(
                !record.topology().withAddressesOf(wanted).equals(wanted),
                "the configuration changes addresses and more; change only the addresses first");
        return record.with(wanted);
    }

    private static void checkChange(Topology present, Topology wanted) {
        TopologyFile.validate(wanted);
        refuseIf(
                !present.settings().epochMs().equals(wanted.settings().epochMs())
                        || !present.settings()
                                .lanesPerSite()
                                .equals(wanted.settings().lanesPerSite()),
                "epoch_ms and lanes_per_site are fixed for the cluster's life");
        refuseIf(present.sites().size() != wanted.sites().size(), "the sites are fixed for the cluster's life");
        for (int site = 0; site < present.sites().size(); site++) {
            Topology.Site before = present.sites().get(site);
            Topology.Site after = wanted.sites().get(site);
            refuseIf(
                    !before.name().equals(after.name()) || !before.prefix().equals(after.prefix()),
                    "the sites' names, prefixes and order are fixed for the cluster's life");
            refuseIf(
                    after.nodes().size() < before.nodes().size()
                            || !wanted.nodeNames(site)
                                    .subList(0, before.nodes().size())
                                    .equals(present.nodeNames(site)),
                    "nodes can only be added, at the end of a site's list");
        }
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new TercetException(ErrorCode.CONFLICT, why);
        }
    }
}
