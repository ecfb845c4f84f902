package dev.tercet.engine;

import dev.tercet.api.Alerts;
import dev.tercet.api.Privacy;
import dev.tercet.cluster.Peers;
import dev.tercet.ingest.Lanes;
import dev.tercet.model.Erasure;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.util.List;
import java.util.function.Supplier;

/**
 * Carries out an operator's erasure: in a lane, which reaches the graphs and tallies, in the alerts, and in the list.
 * Once the lane has it, the rest follows even if this node dies: see {@link InterruptedErasures}.
 * While a replay may have a batch on the way that would undo it, it is made once more: see {@link ReplayLease}.
 */
record Eraser(
        Platform platform,
        Peers peers,
        Lanes lanes,
        ErasureSteps stepCount,
        Alerts alerts,
        ErasureList list,
        ReplayLease replays,
        Settings settings) {
    private record Listed(Privacy.Receipt receipt, ErasureSteps.Timetable timetable, long savedMillis) {}

    Privacy.Receipt erase(List<Long> given) {
        long takenUpMillis = platform.scheduler().monotonicMillis();
        List<Long> numbers = given.stream().distinct().toList();
        if (numbers.isEmpty() || numbers.size() > Privacy.MAX_NUMBERS) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "an erasure takes 1 to " + Privacy.MAX_NUMBERS + " numbers");
        }
        Listed last = carryOut(numbers, () -> stepCount.of(numbers), takenUpMillis);
        try {
            for (long through = replays.through(); last.receipt.stamp() < through; ) {
                replays.awaitEnd(through);
                last = carryOut(numbers, last.timetable::repeated, takenUpMillis);
            }
        } catch (TercetException e) {
            throw new TercetException(
                    ErrorCode.IN_DOUBT, "the erasure is saved, but a replay may have undone it: " + e.getMessage());
        }
        // Lanes may give one stamp to a whole step, and a record that is sent after the reply should count.
        long waitedMillis = platform.scheduler().monotonicMillis() - last.savedMillis;
        platform.scheduler().sleep(Math.max(0, settings.stampOf(settings.stepEpochs()) - waitedMillis));
        return last.receipt;
    }

    private Listed carryOut(List<Long> numbers, Supplier<ErasureSteps.Timetable> timing, long takenUpMillis) {
        String salt;
        ErasureSteps.Timetable timetable;
        try {
            salt = list.salt();
            timetable = timing.get();
        } catch (TercetException e) {
            throw e.code().mayHaveLanded() ? new TercetException(ErrorCode.NOT_READY, e.getMessage()) : e;
        }
        int steps = timetable.steps();
        // Under a name, it can be tried again through a failover without being saved twice.
        String producer =
                "erasure-" + Long.toHexString(platform.scheduler().random().nextLong());
        List<Erasure> erasures =
                numbers.stream().map(number -> new Erasure(number, steps)).toList();
        Privacy.Order order;
        try {
            // It is stamped only now, so one that has waited would take records that came after its resend.
            peers.requireNotAbandoned(takenUpMillis);
            order = list.orderOf(
                    salt, erasures, lanes.erase(producer, 0, erasures).stamp());
        } catch (TercetException e) {
            if (!e.code().mayHaveLanded()) {
                platform.scope().spawn("cancel a booking", () -> stepCount.cancel(timetable));
            }
            throw e;
        }
        long savedMillis = platform.scheduler().monotonicMillis();
        try {
            peers.requireNotAbandoned(takenUpMillis);
            alerts.forget(numbers, order.done());
            list.addFinished(order, lanes.laneOf(producer, 0));
        } catch (TercetException e) {
            throw new TercetException(
                    ErrorCode.IN_DOUBT,
                    "the erasure is saved, but may not have reached its list or the alerts yet: " + e.getMessage());
        }
        return new Listed(new Privacy.Receipt(order.stamp(), steps == 1 ? null : order.done()), timetable, savedMillis);
    }
}
