package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link AgreedClock} right, using the replies to gossip. Every node reads its neighbours' clocks. The site
 * leader also collects the other sites' readings, works out the bounds, and passes those on to its neighbours.
 */
final class ClockSync {
    /**
     * @param clocksMillis the node's wall clock, and for a caller at another site, also those of its neighbours
     * @param ageMillis how long ago the oldest of those clocks was read
     * @param agreedMillis null while the time is in doubt, unless that is because most clocks have leapt ahead
     * @param bounds only from a site leader that hears a quorum of clocks, and only for its own site
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Time(
            List<Long> clocksMillis,
            long ageMillis,
            @Nullable Long agreedMillis,
            ClockReadings.@Nullable Bounds bounds) {}

    /** A time that a quorum of clocks has shown since that moment, as an offset from the monotonic clock. */
    private record Proposal(long offsetMillis, long sinceMillis) {}

    private final Scheduler scheduler;
    private final long agreementMillis;
    private final ClusterState state;
    private final AgreedClock clock;
    private final ClockReadings readings;
    private @Nullable Proposal proposal;

    ClockSync(Platform platform, ClusterState state, AgreedClock clock) {
        this.scheduler = platform.scheduler();
        this.agreementMillis = platform.tuning().cluster().clockAgreementMillis;
        this.state = state;
        this.clock = clock;
        this.readings = new ClockReadings(scheduler, platform.tuning().cluster(), state.site());
    }

    Time timeFor(int callerSite, boolean isSiteLeader) {
        boolean isNeighbour = callerSite == state.site();
        return new Time(
                isNeighbour ? List.of(scheduler.wallMillis()) : readings.ownSiteMillis(),
                isNeighbour ? 0 : readings.ownSiteAgeMillis(),
                clock.mayBeTold() ? clock.nowMillis() : null,
                isNeighbour && isSiteLeader ? readings.bounds(state.record()).orElse(null) : null);
    }

    void heard(String node, int site, Time time, long roundTripMillis) {
        if (site == state.site()) {
            readings.heardNeighbour(node, time.clocksMillis.getFirst(), roundTripMillis);
        } else {
            readings.heardSite(site, time.clocksMillis, time.ageMillis, roundTripMillis);
        }
        if (time.agreedMillis != null) {
            clock.told(time.agreedMillis, roundTripMillis);
        }
        clock.reached(state.watermarkMillis());
        if (time.bounds != null && clock.isKnown()) {
            clock.keepWithin(time.bounds.after(roundTripMillis));
        }
    }

    /** For the site leader, in every round of gossip. */
    void correctClock() {
        ClockReadings.Bounds bounds = readings.bounds(state.record()).orElse(null);
        if (bounds != null && clock.isKnown()) {
            clock.keepWithin(bounds);
        } else if (bounds != null && bounds.latestMillis() - bounds.earliestMillis() <= agreementMillis) {
            propose(bounds.earliestMillis());
        } else {
            proposal = null;
        }
    }

    /**
     * The readings of a quorum are taken at different moments, so its clocks may never have agreed all at once. The first
     * time is therefore set only when every reading has been taken again, or has expired, and the quorum still stands.
     */
    private void propose(long millis) {
        long now = scheduler.monotonicMillis();
        if (proposal == null || Math.abs(millis - now - proposal.offsetMillis) > agreementMillis) {
            proposal = new Proposal(millis - now, now);
        } else if (readings.ageMillis() < now - proposal.sinceMillis) {
            clock.adopt(millis, 0);
        }
    }
}
