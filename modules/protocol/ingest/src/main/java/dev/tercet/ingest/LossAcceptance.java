package dev.tercet.ingest;

import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.LaneWait;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.TallyReport;
import dev.tercet.feed.Lull;
import dev.tercet.log.Loss;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up records of a lane that have no copy left, on an operator's word.
 *
 * <p>An epoch must never have two contents. So the lost epochs are divided at the newest one that any node still has in a
 * log or a buffer. Those after it are empty from now on. Those through it keep their edges, and the lane never
 * serves them again: a replica that lacks them copies them from another. That needs every duty to have counted them.
 * Epochs that are known to have been empty all along may lie on either side.
 *
 * <p>This node takes the log over while the others stand back. Whoever serves the lane next has taken it over later, and
 * so either knows of the loss or has kept it from being saved.
 */
record LossAcceptance(
        Platform platform,
        ClusterState state,
        Peers peers,
        AgreedClock clock,
        LaneReaders readers,
        Leadership.Logs logs) {
    private static final Logger LOG = LoggerFactory.getLogger(LossAcceptance.class);
    private static final ReplicatedLog.Rolling NEVER = new ReplicatedLog.Rolling(Integer.MAX_VALUE, Long.MAX_VALUE);

    Loss accept(LaneId id) {
        if (peers.laneWait(id.site(), id.index()).filter(LaneWait::isLost).isEmpty()) {
            throw refusal("status shows no loss in lane " + name(id));
        }
        try (Scope scope = platform.scope().child()) {
            Loss loss = platform.scheduler()
                    .await(
                            scope.async(() -> giveUp(id, scope)),
                            platform.tuning().ingest().standBackMillis);
            LOG.error("An operator has accepted that lane {} has lost {}", name(id), stamps(loss));
            return loss;
        } finally {
            readers.ask(
                    members(), id, LaneReaders.Order.RESUME, platform.tuning().ingest().confirmMillis);
        }
    }

    private Loss giveUp(LaneId id, Scope scope) {
        long lostSegment = askAll(id, LaneReaders.Order.STAND_BACK).stream()
                .mapToLong(LaneReaders.Answer::lostSegment)
                .reduce(0, Math::max);
        while (true) {
            try {
                return takeOverAndGiveUp(id, scope, lostSegment);
            } catch (TercetException failed) {
                // A takeover that had begun before its node stood back may fence this one.
                if (failed.code() != ErrorCode.FENCED) {
                    throw failed;
                }
                platform.scheduler().sleep(platform.tuning().deadlines().retryMillis);
            }
        }
    }

    private Loss takeOverAndGiveUp(LaneId id, Scope scope, long lostSegment) {
        long counted = peers.readFromLanesThrough();
        List<Loss> accepted = new ArrayList<>();
        ReplicatedLog log = logs.takeOver(scope, id.logKey(), NEVER, _ -> {}, end -> {
            accepted.clear();
            if (readers.isShort(id, end, counted)) {
                accepted.add(lossOfEnd(id, end));
            }
            return accepted.stream().findFirst();
        });
        if (!accepted.isEmpty()) {
            return accepted.getFirst();
        }
        return log.giveUp(lostSegment, stretch -> lossOf(id, stretch)).orElseThrow(() -> nothingNew(id, log.losses()));
    }

    /** An earlier loss holds T back again if a duty has since forgotten the epochs that it had counted. */
    private TercetException nothingNew(LaneId id, List<Loss> earlier) {
        earlier.stream().filter(Loss::wasRead).forEach(loss -> requireCounted(id, loss.after()));
        return refusal("lane " + name(id) + " has no loss to accept"
                + (earlier.isEmpty() ? "" : "; the last one was that of " + stamps(earlier.getLast())));
    }

    private Loss lossOf(LaneId id, ReplicatedLog.Stretch stretch) {
        // A batch belongs to the epoch after its record's mark.
        long through = stretch.toMark() + 1;
        long seen = seenThrough(id, stretch.fromMark(), through);
        return new Loss(seen, through, seen > stretch.fromMark(), stretch.nodes());
    }

    private Loss lossOfEnd(LaneId id, ReplicatedLog.End end) {
        if (!clock.isKnown()) {
            throw new TercetException(ErrorCode.NOT_READY, "the sites have not agreed on the time yet");
        }
        long seen = seenThrough(id, end.mark(), Long.MAX_VALUE);
        long present = state.record().settings().epochAt(clock.nowMillis()) + 1;
        return new Loss(seen, Math.max(present, seen), seen > end.mark(), end.nodes());
    }

    /**
     * The epoch at which the lost ones are divided. Buffers may hold later ones that some duty can never get, and are then
     * emptied. They fill each other, so that is done again until no node has seen any of those since the time before.
     */
    private long seenThrough(LaneId id, long intactThrough, long lostThrough) {
        LaneReaders.Order order = LaneReaders.Order.STAND_BACK;
        while (true) {
            Collection<LaneReaders.Answer> answers = askAll(id, order);
            long counted = Math.clamp(countedThrough(answers), intactThrough, lostThrough);
            long seen = Math.clamp(
                    answers.stream().mapToLong(LaneReaders.Answer::lane).reduce(0, Math::max), counted, lostThrough);
            Frontier frontier = new Frontier(state, peers);
            if (frontier.dutyBefore(seen).isEmpty()) {
                return seen;
            }
            List<Lull> lulls =
                    answers.stream().flatMap(answer -> answer.lulls().stream()).toList();
            long kept = frontier.dutyBefore(counted).isEmpty()
                    ? counted
                    : Math.max(intactThrough, Lull.lastOutside(lulls, counted));
            if (kept > intactThrough) {
                requireCounted(id, kept);
            }
            if (seen == counted) {
                return kept;
            }
            order = LaneReaders.Order.FORGET;
        }
    }

    private long countedThrough(Collection<LaneReaders.Answer> answers) {
        long counted =
                answers.stream().mapToLong(LaneReaders.Answer::counted).reduce(peers.readFromLanesThrough(), Math::max);
        for (Part part : state.record().layout().allParts()) {
            for (String node : state.record().replicas(part)) {
                counted = Math.max(counted, reachedBy(part, node));
            }
        }
        return counted;
    }

    /** A replica that is still opening its files may hold more than it has said. One that is filling has only copies. */
    private long reachedBy(Part part, String node) {
        Optional<Long> graph = of(node, peers.graphs(part))
                .filter(report -> report.state() != GraphReport.State.LOADING)
                .map(report -> Math.max(report.logged(), report.credited()));
        Optional<Long> tally = of(node, peers.tallies(part))
                .map(TallyReport::applied)
                .filter(applied -> applied >= state.progress().archived());
        if ((graph.isEmpty() || tally.isEmpty()) && !state.record().isFilling(part, node)) {
            throw refusal(
                    node + " has not loaded part " + state.record().nameOf(part)
                            + " yet, so it is not known what it has counted; try again, and if it never does, restore a backup");
        }
        return Math.max(graph.orElse(0L), tally.orElse(0L));
    }

    private static <T> Optional<T> of(String node, List<From<T>> replicas) {
        return replicas.stream()
                .filter(replica -> replica.node().equals(node))
                .map(From::report)
                .findFirst();
    }

    private void requireCounted(LaneId id, long epoch) {
        new Frontier(state, peers).dutyBefore(epoch).ifPresent(duty -> {
            throw refusal("some of the lost batches of lane " + name(id) + " have been counted elsewhere, but duty "
                    + state.record().topology().siteName(duty) + " has not counted them, so the sites would"
                    + " disagree for ever. If it is still catching up, try again. Otherwise put a disk back, or restore"
                    + " a backup with `tercet restore`");
        });
    }

    private Collection<LaneReaders.Answer> askAll(LaneId id, LaneReaders.Order order) {
        List<String> members = members();
        Map<String, LaneReaders.Answer> answers =
                readers.ask(members, id, order, platform.tuning().deadlines().lateMillis);
        List<String> silent =
                members.stream().filter(node -> !answers.containsKey(node)).toList();
        if (!silent.isEmpty()) {
            throw refusal(String.join(", ", silent) + " may have counted the lost batches, and did not answer;"
                    + " start them, on empty folders if their disks are lost, or retire their site");
        }
        return answers.values();
    }

    private List<String> members() {
        ClusterRecord record = state.record();
        return record.topology().nodeNames().stream()
                .filter(node -> !record.isGone(node))
                .toList();
    }

    private String stamps(Loss loss) {
        Settings settings = state.record().settings();
        return "the batches with stamps after " + settings.stampOf(loss.after()) + ", through "
                + settings.stampOf(loss.through());
    }

    private String name(LaneId id) {
        return id.name(state.record().topology());
    }

    private static TercetException refusal(String why) {
        return new TercetException(ErrorCode.CONFLICT, why);
    }
}
