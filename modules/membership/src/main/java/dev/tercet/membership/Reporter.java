package dev.tercet.membership;

import dev.tercet.model.Topology;
import dev.tercet.runtime.Platform;
import dev.tercet.runtime.Scrubber;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Composes this node's {@link Report} from what its roles say. */
public final class Reporter {
    private static final long DISK_CHECK_MILLIS = 500;

    private final Platform platform;
    private final Scrubber scrubber;
    private final String node;
    private final int boot;
    private Supplier<List<LaneReport>> lanes = List::of;
    private Supplier<List<LaneWait>> laneWaits = List::of;
    private Supplier<List<SliceReport>> slices = List::of;
    private Supplier<List<TallyReport>> tallies = List::of;
    private long sequence;
    private long diskFreeBytes = Long.MAX_VALUE;

    Reporter(Platform platform, Scrubber scrubber, String node, int boot) {
        this.scrubber = scrubber;
        this.platform = platform;
        this.node = node;
        this.boot = boot;
    }

    /** The supplier, like the others, must not wait. */
    public void lanes(Supplier<List<LaneReport>> supplier) {
        lanes = supplier;
    }

    public void laneWaits(Supplier<List<LaneWait>> supplier) {
        laneWaits = supplier;
    }

    public void slices(Supplier<List<SliceReport>> supplier) {
        slices = supplier;
    }

    public void tallies(Supplier<List<TallyReport>> supplier) {
        tallies = supplier;
    }

    long memoryBytes() {
        return Report.memoryBytes(slices.get(), tallies.get());
    }

    void watchDisk() {
        while (true) {
            diskFreeBytes = platform.scheduler().offload(() -> platform.disk().freeBytes());
            platform.scheduler().sleep(DISK_CHECK_MILLIS);
        }
    }

    Report next(
            Topology topology, AgreedClock clock, int brokenSites, List<Integer> slowSites, Report.Lookout lookout) {
        Map<String, Long> sent = platform.bytesSent().get();
        List<Long> sentBySite = topology.sites().stream()
                .map(site -> sent.getOrDefault(site.name(), 0L))
                .toList();
        List<LaneReport> ownLanes = lanes.get();
        long sealed = ownLanes.stream().mapToLong(LaneReport::sealed).max().orElse(0);
        return new Report(
                node,
                boot,
                ++sequence,
                ownLanes,
                laneWaits.get(),
                slices.get(),
                tallies.get(),
                scrubber.results(),
                platform.memoryBytes(),
                diskFreeBytes,
                platform.scheduler().wallMillis() - clock.nowMillis(),
                clock.state(topology.settings().stampOf(sealed + 1)),
                sentBySite,
                brokenSites,
                slowSites,
                lookout);
    }
}
