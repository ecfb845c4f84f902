package dev.tercet.engine;

import dev.tercet.closing.PartCosts;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Diagnosis;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Schedule;
import dev.tercet.model.Assignment;
import dev.tercet.model.TercetException;
import dev.tercet.model.Transfer;
import dev.tercet.planner.Room;
import dev.tercet.planner.Stages;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.EngineTuning;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the cluster through the {@link Stages} to its plan's triples, by appending rules. Every site leader does this,
 * and the first to write wins. It asks no replica how far it has got: whatever the rules demand through the horizon will
 * have been done before any later rules hold.
 */
final class Reassigner {
    private static final Logger LOG = LoggerFactory.getLogger(Reassigner.class);

    /** After a pause, a transfer goes on at this fraction of its full pace, which then doubles. */
    private static final int SLOW_START = 4;

    /**
     * Beyond memory or on slow machines, the pace grows only by this factor, or by what the leaders have to spare. A
     * pause begins at the horizon, 13 s after a T that has just become late, so work that takes twice its time would
     * make T stale.
     */
    private static final double CAUTIOUS_GROWTH = 1.4;

    private final Platform platform;
    private final EngineTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Diagnosis diagnosis;
    private final RecordEditor editor;
    private final ClassSizes sizes;
    private final Pace pace;
    private final PartCosts costs;
    private final Leaps leaps;
    private final LaneTime time;
    private final TransferRest rests;

    private @Nullable Room room;
    private long sampledMillis;
    private @Nullable Transfer sampledCopy;
    private double[] edgesByClass = {};

    Reassigner(
            Platform platform, Membership membership, RecordEditor editor, ClassSizes sizes, Pace pace, Leaps leaps) {
        this.platform = platform;
        this.tuning = platform.tuning().engine();
        this.state = membership.state();
        this.peers = membership.peers();
        this.diagnosis = membership.diagnosis();
        this.editor = editor;
        this.sizes = sizes;
        this.pace = pace;
        this.costs = new PartCosts(platform, membership);
        this.leaps = leaps;
        this.time = new LaneTime(state, peers, membership.clock());
        this.rests = TransferRest.of(platform.tuning());
    }

    void run() {
        while (!state.isRemoved()) {
            try {
                if (peers.isSettled() && peers.isSiteLeader() && !state.record().isRetired(state.site())) {
                    advance(state.record(), state.progress().schedule());
                }
            } catch (TercetException e) {
                LOG.debug("Could not go on to the next stage of the plan: {}", e.getMessage());
            }
            platform.scheduler().sleep(tuning.reconcileMillis);
        }
    }

    private void advance(ClusterRecord record, Schedule schedule) {
        if (schedule.newest() != record.newestRules().number()) {
            return;
        }

        Assignment present = record.newestRulesIn(schedule).assignment();
        Transfer transfer = present.transfer();
        if (transfer == null && isLate()) {
            return;
        }
        Assignment rest = transfer == null
                ? present
                : present.with(
                        transfer.restAfter(schedule.horizon(), record.settings().stepEpochs()));
        long now = time.now(state.progress());
        if (rests.isNeeded(record, schedule, now)) {
            restUntil(now, record, schedule, rest);
            return;
        }
        Stages stages = new Stages(record.layout().plan(), record.historyEpochs(), fits(record));
        Assignment next = paced(record, stages.next(rest, schedule.horizon()), transfer);

        if (!next.equals(rest) && editor.compareAndSet(record, record.withRules(rules -> rules.with(next), schedule))) {

            note(present, next);
        }
    }

    /** It is paused, so nothing is skipped even if these rules should begin after that epoch. */
    private void restUntil(long now, ClusterRecord record, Schedule schedule, Assignment rest) {
        Assignment next =
                rest.with(Objects.requireNonNull(rest.transfer()).withStride(0).startingAt(now));
        if (leaps.mayMove(schedule, now)
                && editor.compareAndSet(record, record.withRules(rules -> rules.with(next), schedule))) {
            LOG.info("The change of plan rests until T has crossed the stop");
            platform.counters().increment(Counter.TRANSFER_PAUSES);
        }
    }

    /** A sample is taken only if there is something to copy, and is used for a while if that has to wait for room. */
    private Predicate<List<Long>> fits(ClusterRecord record) {
        return held -> {
            long now = platform.scheduler().monotonicMillis();
            if (room == null
                    || !room.present().equals(record.newestRules().assignment())
                    || now - sampledMillis > tuning.horizonMillis) {
                room = sizes.room(record, sizes.edgesByClass());
                sampledMillis = platform.scheduler().monotonicMillis();
            }
            return room.fits(held);
        };
    }

    /** It stops at once when T is late or a disk is short, but speeds up only after T has seen the present pace. */
    private Assignment paced(ClusterRecord record, Assignment stage, @Nullable Transfer before) {
        Transfer transfer = stage.transfer();
        if (transfer == null) {
            return stage;
        }
        if (isLate() || fillsADisk(record, transfer)) {
            return stage.with(transfer.withStride(0));
        }
        int full = Math.min(pace.fullStride(record, stage, transfer), linkStride(record, transfer));
        int measured = pace.measuredStride(record, stage, costs);
        boolean isBeyondMemory = pace.isBeyondMemory(record, stage);
        int first = Math.min(
                measured, isBeyondMemory ? Math.min(full, pace.cautiousStride(record, stage, transfer)) : full);
        if (before == null) {
            return stage.with(transfer.withStride(first));
        }
        boolean isTried = state.progress().watermark()
                >= before.since() + (transfer.stride() == 0 ? 0 : record.epochs(tuning.horizonMillis));
        boolean isCautious = isBeyondMemory || measured < full;
        double growth = isCautious ? Math.max(CAUTIOUS_GROWTH, 100.0 / pace.busyPercent(record, stage)) : 2;
        int least = Math.min(first, Math.ceilDiv(full, SLOW_START));
        int faster = Math.clamp((long) Math.ceil(growth * transfer.stride()), least, full);
        // The full pace drifts with the size of the parts, and a small gain is not worth new rules.
        double leastGain = isCautious ? (1 + CAUTIOUS_GROWTH) / 2 : 1.5;
        return isTried && faster > leastGain * transfer.stride() ? stage.with(transfer.withStride(faster)) : stage;
    }

    /** The classes are sampled once for each copy. */
    private int linkStride(ClusterRecord record, Transfer transfer) {
        if (transfer.drops()) {
            return Transfer.PLACES;
        }
        Transfer copy = Transfer.of(transfer.source(), transfer.gains());
        if (!copy.equals(sampledCopy)) {
            edgesByClass = sizes.edgesByClass();
            sampledCopy = copy;
        }
        return pace.linkStride(record, transfer, edgesByClass);
    }

    private boolean isLate() {
        return diagnosis.lagMillis() > platform.tuning().deadlines().lateMillis;
    }

    private boolean fillsADisk(ClusterRecord record, Transfer transfer) {
        return record.layout().allParts().stream()
                .filter(part -> transfer.copiesTo(part.duty()))
                .flatMap(part -> record.replicas(part).stream())
                .anyMatch(node -> peers.isAlive(node) && sizes.disks().freeBytes(node) < 0);
    }

    private void note(Assignment before, Assignment after) {
        Transfer was = before.transfer();
        Transfer is = after.transfer();
        if (!after.owners().equals(before.owners())) {
            LOG.info("Triples change their owners, to {}", after.owners());
            platform.counters().increment(Counter.TRIPLE_SWITCHES);

        } else if (is != null && is.stride() == 0) {
            LOG.info("The change of plan pauses, since T is late or a disk is nearly full");
            platform.counters().increment(Counter.TRANSFER_PAUSES);
        } else if (is != null && was == null) {
            LOG.info("The change of plan goes on with {}", is);
        }
    }
}
