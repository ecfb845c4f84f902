package dev.tercet.engine;

import dev.tercet.cluster.Agreement;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Milestone;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.EngineTuning;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the {@link Progress} document, and with it T, forward.
 *
 * <p>Any node may do so safely, since each write is a compare-and-set that only raises fields to what replicas have
 * reported. To avoid collisions the speaker of the most central site does it. If that one is silent, another site's
 * speaker takes over, and the less central it is, the longer it waits first.
 */
final class Publisher {
    private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final EngineTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Horizon horizon;
    private long ownVersion = Long.MIN_VALUE;

    Publisher(Platform platform, Membership membership, Leaps leaps, Pacer pacer) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().engine();
        this.state = membership.state();
        this.peers = membership.peers();
        this.horizon = new Horizon(
                state,
                new LaneTime(state, peers, membership.clock()),
                leaps,
                pacer,
                TransferRest.of(platform.tuning()),
                tuning.horizonMillis);
    }

    void run() {
        while (true) {
            state.changed().await(() -> peers.speaker().equals(state.self()));
            Progress present = state.progress();
            Optional<Progress> due = next(present);
            if (due.isEmpty()) {
                pause(present);
            } else if (present.version() == ownVersion) {
                publish(present, due.get());
            } else if (!state.changed()
                    .await(
                            () -> state.progress().version() != present.version(),
                            rank() * tuning.publisherFailoverMillis)) {
                next(present).ifPresent(next -> publish(present, next));
            }
        }
    }

    /**
     * Only the tallies' progress ends it early, since comparing all replicas takes far longer. A speaker that has not
     * published the present version is only watching for a failure.
     */
    private void pause(Progress present) {
        if (present.disputed() || (present.version() != ownVersion && rank() > 0)) {
            scheduler.sleep(tuning.publishReviewMillis);
            return;
        }
        Frontier frontier = new Frontier(state, peers);
        long lateMillis = platform.tuning().deadlines().lateMillis;
        state.changed()
                .await(
                        () -> frontier.hasFinishedAfter(present.watermark(), lateMillis)
                                && finished() > present.watermark(),
                        tuning.publishReviewMillis);
    }

    /** T stands still on purpose while a site is out of reach, although the shadows go on counting its duty. */
    private long finished() {
        Frontier frontier = new Frontier(state, peers);
        return peers.missingSites().isEmpty()
                ? Math.min(
                        frontier.witnessed(),
                        frontier.finished(platform.tuning().deadlines().lateMillis))
                : 0;
    }

    private void publish(Progress present, Progress next) {
        Registry registry = platform.registry();
        try {
            if (scheduler.await(registry.write(Progress.KEY, Json.write(next), present.registryVersion()))) {
                if (next.disputed() && !present.disputed()) {
                    noteDispute();
                }
                if (present.version() != ownVersion && rank() > 0) {
                    platform.counters().increment(Counter.PUBLISHER_FAILOVERS);
                }
                Milestone.PUBLISHED.pass(next.watermark(), state.self());
                ownVersion = next.version();
                state.learn(next);
                // A less central site pauses between writes, so that a more central one can take the job back.
                scheduler.sleep(rank() == 0 ? 0 : tuning.publisherFailoverMillis / 2);
            } else {
                state.learn(Progress.of(scheduler.await(registry.read(Progress.KEY)), state.record()));
            }
        } catch (TercetException noQuorum) {
            scheduler.sleep(platform.tuning().deadlines().pollMillis);
        }
    }

    private void noteDispute() {
        platform.counters().increment(Counter.TALLY_DISPUTES);
        LOG.error(
                "Tallies disagree, so there are no more answers. The odd ones out are on {}",
                new Agreement(state, peers).oddOnesOut());
    }

    private Optional<Progress> next(Progress present) {
        Frontier frontier = new Frontier(state, peers);
        boolean disputed = present.disputed() || new Agreement(state, peers).isBroken();
        long watermark = disputed ? present.watermark() : Math.max(present.watermark(), finished());
        long slack = state.record().epochs(tuning.laneSlackMillis);
        long archived = Math.max(present.archived(), Math.min(watermark, frontier.durable()) - slack);
        // While T moves, the archived epoch goes along with it. A write of its own would make the next T wait.
        boolean isArchivedDue =
                archived > present.archived() && state.watermarkStillMillis() >= tuning.archiveAloneMillis;
        boolean isSame = watermark == present.watermark() && !isArchivedDue && disputed == present.disputed();
        return isSame && !horizon.isDue(present)
                ? Optional.empty()
                : Optional.of(present.next(watermark, archived, disputed, horizon.next(present)));
    }

    /** How many reachable sites are more central than this one. */
    private int rank() {
        Topology topology = state.record().topology();
        int sites = topology.sites().size();
        return IntStream.range(0, sites)
                .filter(peers::isReachable)
                .boxed()
                .sorted(Comparator.comparingDouble(site -> IntStream.range(0, sites)
                        .mapToDouble(other -> topology.roundTripMs(site, other))
                        .sum()))
                .toList()
                .indexOf(state.site());
    }
}
