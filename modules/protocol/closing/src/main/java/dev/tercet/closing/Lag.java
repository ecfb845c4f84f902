package dev.tercet.closing;

import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Lead;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Compares one replica with the part's best one at another site, to tell whether turning to that site would help.
 *
 * <p>A count of epochs does not tell. Refusals leave runs of empty epochs, and a site that finishes a large epoch a moment
 * sooner leaps over them. Nor does the delay alone, since in an overload the slightly slower site has the whole backlog.
 * So this also compares how long both take for the same epochs.
 */
final class Lag {
    /**
     * The other site had reached an epoch.
     *
     * @param sinceMillis when it was last known not to have
     * @param busyMillis how long it had worked by then
     */
    private record Sighting(long epoch, long sinceMillis, long busyMillis) {}

    private final Scheduler scheduler;
    private final ClosingTuning tuning;

    /** Of the epochs that this replica lacks, oldest first. */
    private final List<Sighting> lacking = new ArrayList<>();

    private Optional<From<GraphReport>> other = Optional.empty();
    private Lead own = Lead.NONE;
    private long applied;
    private long observedMillis;
    private long heardMillis;
    private long advancedMillis;
    private long otherBusyMillis;
    private long comparedBusyMillis;

    /** What each has taken for this replica's latest epochs, and for the one at hand. */
    private double takenHereMillis;

    private double takenThereMillis;

    Lag(Scheduler scheduler, ClosingTuning tuning) {
        this.scheduler = scheduler;
        this.tuning = tuning;
        this.observedMillis = scheduler.monotonicMillis();
        this.advancedMillis = observedMillis;
        this.heardMillis = observedMillis - tuning.fallenBehindMillis - 1;
    }

    /** To be called several times a second. */
    void observe(long newApplied, Lead newOwn, Optional<From<GraphReport>> newOther) {
        long now = scheduler.monotonicMillis();
        // To wait for records that the other site has already counted is to be slow too.
        takenHereMillis += lacking.isEmpty() ? newOwn.busyMillis() - own.busyMillis() : now - observedMillis;
        boolean bothLead = own.leads()
                && newOwn.leads()
                && leadOf(other).leads()
                && leadOf(newOther).leads()
                && other.map(From::node).equals(newOther.map(From::node));
        if (bothLead) {
            otherBusyMillis += leadOf(newOther).busyMillis() - leadOf(other).busyMillis();
        }
        newOther.ifPresent(best -> sight(best.report().applied(), now));
        lacking.removeIf(sighting -> sighting.epoch <= newApplied);

        if (newApplied > applied) {
            double kept = (double) tuning.comparedMillis / (tuning.comparedMillis + now - advancedMillis);
            takenHereMillis *= kept;
            takenThereMillis *= kept;
            advancedMillis = now;
        }
        long busyMillis = lacking.isEmpty() ? otherBusyMillis : lacking.getFirst().busyMillis;
        takenThereMillis += busyMillis - comparedBusyMillis;
        comparedBusyMillis = busyMillis;
        if (!bothLead) {
            takenHereMillis = 0;
            takenThereMillis = 0;
        }
        other = newOther;
        own = newOwn;
        applied = newApplied;
        observedMillis = now;
    }

    /**
     * For how long at most another replica has had this one's next epoch. It is exact only up to the limit for leading,
     * and nothing bounds it unless that replica is at the other site.
     */
    long delayMillis() {
        return lacking.isEmpty() ? Long.MAX_VALUE : scheduler.monotonicMillis() - lacking.getFirst().sinceMillis;
    }

    /** Whether the other site is ahead because it is much the faster. If not, this site is at worst <i>merely late</i>. */
    boolean isOutrun() {
        return !lacking.isEmpty()
                && takenHereMillis > Math.max(tuning.slowerFactor * takenThereMillis, tuning.caughtUpMillis / 2.0);
    }

    private void sight(long epoch, long now) {
        if (lacking.isEmpty() || lacking.getLast().epoch < epoch) {
            lacking.add(new Sighting(epoch, heardMillis, otherBusyMillis));
        }
        // A replica that was further may have died.
        lacking.removeIf(sighting -> sighting.epoch > epoch);
        while (lacking.size() > 1 && now - lacking.get(1).sinceMillis > tuning.fallenBehindMillis) {
            lacking.removeFirst();
        }
        heardMillis = now;
    }

    private static Lead leadOf(Optional<From<GraphReport>> replica) {
        return replica.map(from -> from.report().lead()).orElse(Lead.NONE);
    }
}
