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
     * @param agreedMillis null while the time is in doubt
     * @param bounds only from a site leader that hears a quorum of clocks, and only for its own site
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Time(List<Long> clocksMillis, @Nullable Long agreedMillis, ClockReadings.@Nullable Bounds bounds) {}

    private final Scheduler scheduler;
    private final ClusterState state;
    private final AgreedClock clock;
    private final ClockReadings readings;

    ClockSync(Platform platform, ClusterState state, AgreedClock clock) {
        this.scheduler = platform.scheduler();
        this.state = state;
        this.clock = clock;
        this.readings = new ClockReadings(scheduler, platform.tuning().cluster(), state.site());
    }

    Time timeFor(int callerSite, boolean isSiteLeader) {
        boolean isNeighbour = callerSite == state.site();
        return new Time(
                isNeighbour ? List.of(scheduler.wallMillis()) : readings.ownSiteMillis(),
                clock.isTrusted() ? clock.nowMillis() : null,
                isNeighbour && isSiteLeader ? readings.bounds(state.record()).orElse(null) : null);
    }

    void heard(String node, int site, Time time, long roundTripMillis) {
        if (site == state.site()) {
            readings.heardNeighbour(node, time.clocksMillis.getFirst(), roundTripMillis);
        } else {
            readings.heardSite(site, time.clocksMillis, roundTripMillis);
        }
        if (time.agreedMillis != null) {
            clock.adopt(time.agreedMillis, roundTripMillis);
        }
        if (time.bounds != null) {
            clock.keepWithin(time.bounds.after(roundTripMillis));
        }
    }

    /** For the site leader, in every round of gossip. */
    void correctClock() {
        readings.bounds(state.record()).ifPresent(clock::keepWithin);
    }
}
