package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.model.Generation;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the {@link Progress} document, and with it T, forward.
 *
 * <p>Any node may do so safely, since each write is a compare-and-set that only raises fields to what replicas have
 * reported. To avoid collisions the most central site's spokesman does, and each other site steps in after a longer
 * wait.
 */
final class Publisher {
    private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);
    private static final long STEP_IN_MILLIS = 700;
    private static final long LANE_SLACK_MILLIS = 10_000;
    private static final long REPLICA_SLACK_MILLIS = 5_000;

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private long ownVersion = Long.MIN_VALUE;

    Publisher(Platform platform, Membership membership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
    }

    void run() {
        while (true) {
            membership.changed().await(() -> membership.spokesman().equals(membership.self()));
            Progress present = membership.progress();
            if (next(present).isEmpty()) {
                scheduler.sleep(20);
            } else if (present.version() == ownVersion
                    || !membership.changed().await(() -> membership.progress() != present, rank() * STEP_IN_MILLIS)) {
                next(present).ifPresent(next -> publish(present, next));
            }
        }
    }

    private void publish(Progress present, Progress next) {
        Registry registry = platform.registry();
        try {
            if (scheduler.await(registry.write(Progress.KEY, Json.write(next), present.registryVersion()))) {
                if (next.generation() > membership.progress().generation()) {
                    LOG.info("Generation {} has caught up and now answers", next.generation());
                }
                next.disputed().stream().filter(id -> !present.isDisputed(id)).forEach(this::noteDispute);
                ownVersion = next.version();
                membership.learn(next);
                // A stand-in leaves gaps, so that a better placed site can take the job back.
                scheduler.sleep(rank() == 0 ? 0 : STEP_IN_MILLIS / 2);
            } else {
                membership.learn(Progress.of(scheduler.await(registry.read(Progress.KEY)), membership.record()));
            }
        } catch (TercetException noQuorum) {
            scheduler.sleep(100);
        }
    }

    private void noteDispute(int id) {
        platform.counters().increment(Counter.TALLY_DISPUTES);
        LOG.error(
                "Tallies of generation {} disagree, so it gives no more answers. The odd ones out are on {}",
                id,
                membership
                        .record()
                        .generation(id)
                        .map(disputed -> new Frontier(membership.peers(), disputed).oddOnesOut())
                        .orElse(List.of()));
    }

    private Optional<Progress> next(Progress present) {
        ClusterRecord record = membership.record();
        Frontier answering = null;
        Map<Integer, Long> tallied = new TreeMap<>(present.tallied());
        Set<Integer> disputed = new TreeSet<>(present.disputed());
        for (Generation generation : record.generations()) {
            Frontier frontier = new Frontier(membership.peers(), generation);
            if (generation.id() == present.generation() || answering != null && hasCaughtUp(frontier, present)) {
                answering = frontier;
            }
            tallied.merge(generation.id(), frontier.tallied(), Math::max);
            if (frontier.isDisputed(present)) {
                disputed.add(generation.id());
            }
        }
        if (answering == null) {
            return Optional.empty();
        }
        int id = answering.generation().id();
        tallied.keySet().removeIf(other -> other < id);
        disputed.removeIf(other -> record.generation(other).isEmpty() && other < id);
        long watermark =
                disputed.contains(id) ? present.watermark() : Math.max(present.watermark(), answering.finished());
        long archived = Math.max(
                present.archived(), Math.min(watermark, answering.archived()) - record.epochs(LANE_SLACK_MILLIS));
        Progress next = new Progress(present.version(), watermark, id, archived, tallied, List.copyOf(disputed));
        return next.equals(present)
                ? Optional.empty()
                : Optional.of(new Progress(present.version() + 1, watermark, id, archived, tallied, next.disputed()));
    }

    /** Once it answers, the older generations are deleted, so it must hold all that the lanes no longer do. */
    private boolean hasCaughtUp(Frontier frontier, Progress present) {
        return frontier.finished() >= Math.max(1, present.watermark())
                && frontier.archived() >= present.archived()
                && !shouldWaitForReplicas(frontier, present.watermark())
                && !frontier.isDisputed(present);
    }

    /** Slower replicas are waited for only while the older generation keeps T moving. */
    private boolean shouldWaitForReplicas(Frontier frontier, long watermark) {
        long slack = membership.record().epochs(REPLICA_SLACK_MILLIS);
        return frontier.finishedByAll() < watermark - slack && frontier.finished() < watermark + slack;
    }

    /** How many reachable sites are more central than this one. */
    private int rank() {
        Topology topology = membership.record().topology();
        int sites = topology.sites().size();
        return IntStream.range(0, sites)
                .filter(membership::isReachable)
                .boxed()
                .sorted(Comparator.comparingDouble(site -> IntStream.range(0, sites)
                        .mapToDouble(other -> topology.roundTripMs(site, other))
                        .sum()))
                .toList()
                .indexOf(membership.site());
    }
}
