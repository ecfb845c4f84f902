package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;

/**
 * <b>The speed of one stage: the cluster's work in the epochs that it has finished, over its time with work at hand.</b>
 * A stage that waits for input has none at hand, so its speed does not fade.
 */
final class Meter {
    private record Mark(long epoch, long busyMillis) {}

    private final AdmissionTuning tuning;
    private final long epochMillis;
    private final Debts debts;

    /** The first begins the next stretch. The others wait for news of the work in their epochs. */
    private final Deque<Mark> marks = new ArrayDeque<>();

    private double perS;
    private double atMostPerS = Double.POSITIVE_INFINITY;
    private double usualMillis;
    private long lastOpenMillis;
    private boolean hasBeenBusy;

    Meter(AdmissionTuning tuning, long epochMillis, Debts debts, double firstPerS) {
        this.tuning = tuning;
        this.epochMillis = epochMillis;
        this.debts = debts;
        this.perS = firstPerS;
    }

    /**
     * @param epoch the last that the stage has finished
     * @param busyMillis all its time on the epochs up to that one
     * @param openMillis its time so far on the next
     * @param known the work is known up to this epoch
     * @param leastPerS no stretch lowers the speed further
     */
    void observe(long epoch, long busyMillis, long openMillis, long known, double leastPerS) {
        Mark last = marks.peekLast();
        if (last != null && (epoch < last.epoch || busyMillis < last.busyMillis)) {
            restart();
        } else if (last != null && isOverdue() && work(last.epoch + 1, epoch) > work(last.epoch, last.epoch + 1)) {
            // It was a pause if the epochs behind it have gone through at once, so only they are judged.
            long millis = Math.max(1, busyMillis - last.busyMillis - lastOpenMillis);
            perS = Math.min(perS, Math.max(leastPerS, 1_000.0 * work(last.epoch + 1, epoch) / millis));
            restart();
        } else if (last != null && busyMillis - last.busyMillis >= tuning.speedMillis) {
            // So long an epoch is judged alone, or the quick ones before it would hide a slowdown.
            marks.retainAll(Set.of(last));
        }
        lastOpenMillis = openMillis;
        if (marks.isEmpty() || (epoch > marks.getLast().epoch && marks.size() < tuning.maxQueuedBatches)) {
            marks.add(new Mark(epoch, busyMillis));
        }
        for (Mark to :
                marks.stream().skip(1).filter(mark -> mark.epoch <= known).toList()) {
            if (marks.getFirst().epoch < debts.knownAfter() || measure(marks.getFirst(), to, leastPerS)) {
                marks.removeIf(mark -> mark.epoch < to.epoch);
            }
        }
        long open = epoch < debts.knownAfter() ? 0 : debts.atMost(epoch + 1) - debts.atLeast(epoch);
        hasBeenBusy |= open >= tuning.firstPerS && openMillis >= tuning.stalledMillis;
        double dueMillis = 2 * Math.max(1_000 * open / perS, usualMillis);
        // The epoch is not over yet, so the bound falls faster than the speed that it has shown so far.
        atMostPerS = open > 0 && openMillis > dueMillis + tuning.hiccupMillis
                ? perS * dueMillis * dueMillis / openMillis / openMillis / 2
                : Double.POSITIVE_INFINITY;
    }

    /** Leaves the present stretch out, since its time has gone to something else than work. */
    void restart() {
        marks.clear();
        atMostPerS = Double.POSITIVE_INFINITY;
    }

    double perS() {
        return perS;
    }

    /** It is less while an epoch is taking much longer than its work explains. That may be a pause, or a slowdown. */
    double presentPerS() {
        return Math.min(perS, atMostPerS);
    }

    boolean isOverdue() {
        return atMostPerS < perS;
    }

    /** Until then, the speed is only what the stage has been asked for. */
    boolean hasBeenBusy() {
        return hasBeenBusy;
    }

    private long work(long after, long through) {
        return debts.atLeast(through) - debts.atLeast(after);
    }

    /** Returns false if the stretch must be longer. */
    private boolean measure(Mark from, Mark to, double leastPerS) {
        long work = work(from.epoch, to.epoch);
        double spanMillis = (double) (to.epoch - from.epoch) * epochMillis;
        double leastMillis = spanMillis / tuning.mostHeadroom;
        double busyMillis = Math.max(leastMillis, (double) (to.busyMillis - from.busyMillis));
        boolean endsUnclearly = debts.atMost(to.epoch) - debts.atLeast(to.epoch) > work / 4;
        // An epoch takes time even with few records, so it is judged together with the fuller ones beside it.
        boolean isSlight = busyMillis > leastMillis
                && spanMillis < tuning.speedMillis
                && Math.max(4 * 1_000 * work / perS, busyMillis) < tuning.speedMillis;
        if (endsUnclearly || isSlight) {
            return false;
        }
        usualMillis = epochMillis * Math.min(1, busyMillis / spanMillis);
        if (work > 0) {
            // A stage that was all but idle has shown only what it manages at least.
            double shownPerS = Math.max(1_000 * work / busyMillis, busyMillis > leastMillis ? 0 : perS);
            // A light load spends its time on each epoch's fixed work, so it weighs only as much as its records.
            double weight = Math.max(1_000 * work / perS, Math.min(busyMillis, 2 * busyMillis - spanMillis))
                    / tuning.speedMillis;
            perS = Math.max(leastPerS, perS * StrictMath.pow(shownPerS / perS, Math.min(1, weight)));
            hasBeenBusy |= busyMillis > leastMillis && 1_000 * work / spanMillis >= tuning.firstPerS;
        }
        return true;
    }
}
