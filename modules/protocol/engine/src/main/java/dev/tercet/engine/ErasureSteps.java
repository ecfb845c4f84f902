package dev.tercet.engine;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Membership;
import dev.tercet.engine.ErasureBookings.Booking;
import dev.tercet.model.Erasure;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ForgettingTuning;
import dev.tercet.query.Answerer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says how many steps an erasure takes, by its {@linkplain ErasurePrice price} and the {@linkplain ErasureBookings room} that
 * others leave it. A hub may have grown behind a frozen T, and must not leave in one epoch. A figure that is too low
 * makes a step longer, and never an answer wrong.
 */
record ErasureSteps(
        Platform platform, Membership membership, Answerer answerer, ErasurePrice price, ErasureBookings bookings) {
    private static final Logger LOG = LoggerFactory.getLogger(ErasureSteps.class);

    /** @param booking null for an erasure that is too small to need one */
    record Timetable(int steps, @Nullable Booking booking) {
        /** For the same numbers a moment later. With the same steps, each finds its edges gone, and so costs nothing. */
        Timetable repeated() {
            return new Timetable(steps, null);
        }
    }

    Timetable of(List<Long> numbers) {
        ForgettingTuning tuning = platform.tuning().forgetting();
        ClusterState state = membership.state();
        List<Answers.Subscriber> subscribers =
                answerer.subscribers(numbers, Moment.LATEST).subscribers();
        long epoch = state.progress().watermark();
        long tallied = Math.max(epoch, new Frontier(state, membership.peers()).tallied());
        if (tallied - epoch > state.record().epochs(platform.tuning().deadlines().lateMillis)) {
            epoch = tallied;
            subscribers = answerer.subscribersAt(numbers, epoch);
        }
        long steps = Math.max(
                Math.ceilDiv(ErasurePrice.contactsOf(subscribers), tuning.erasedPerStep),
                Math.ceilDiv(bytesPerhapsAfter(tallied), tuning.uncountedBytesPerStep));
        double workMillis = price.millis(subscribers, epoch);
        Booking booking = workMillis <= tuning.unbookedErasureMillis ? null : book(workMillis, tallied);
        if (booking != null) {
            steps = Math.max(steps, (long) Math.ceil(workMillis / booking.stepMillis()) - tuning.erasureBurstSteps);
        }
        return new Timetable(Math.clamp(steps, 1, Erasure.MAX_STEPS), booking);
    }

    /** For an erasure that was not saved. */
    void cancel(Timetable timetable) {
        try {
            if (timetable.booking != null) {
                bookings.cancel(timetable.booking);
            }
        } catch (TercetException e) {
            LOG.debug("An erasure's booking stays until it ends: {}", e.getMessage());
        }
    }

    /** Erasures go on while counting stands still, as batches do. */
    private Booking book(double workMillis, long tallied) {
        long now = membership.clock().nowMillis();
        long counted = Math.max(
                membership.state().record().settings().stampOf(tallied),
                now - platform.tuning().deadlines().freshMillis);
        return bookings.book(workMillis, counted, now);
    }

    /** While the lanes are far ahead of the tallies, nobody knows whose edges they hold. */
    private long bytesPerhapsAfter(long tallied) {
        long far = membership.state().record().epochs(platform.tuning().deadlines().freshMillis);
        return membership.peers().liveReports().stream()
                .flatMap(report -> report.lanes().stream())
                .filter(lane -> lane.sealed() > tallied + far)
                .mapToLong(LaneReport::backlogBytes)
                .sum();
    }
}
