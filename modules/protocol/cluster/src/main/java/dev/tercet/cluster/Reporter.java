package dev.tercet.cluster;

import dev.tercet.model.Build;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scrubber;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Composes this node's {@link Report} from what its roles say. */
public final class Reporter {
    private final Platform platform;
    private final ClusterState state;
    private final AgreedClock clock;
    private final LinkHealth links;
    private final Scrubber scrubber;
    private final int boot;
    private final Map<Part, Long> talliedByPart = new HashMap<>();
    private Supplier<List<LaneReport>> lanes = List::of;
    private Supplier<List<LaneWait>> laneWaits = List::of;
    private Supplier<List<GraphReport>> graphs = List::of;
    private Supplier<List<TallyReport>> tallies = List::of;
    private Supplier<Usage> usage = () -> Usage.NONE;
    private Supplier<Fitness> fitness = () -> Fitness.FIT;
    private Supplier<Pulse> pulse = () -> Pulse.UNKNOWN;
    private long sequence;
    private long diskFreeBytes = Long.MAX_VALUE;

    Reporter(Platform platform, ClusterState state, AgreedClock clock, LinkHealth links, Scrubber scrubber, int boot) {
        this.platform = platform;
        this.state = state;
        this.clock = clock;
        this.links = links;
        this.scrubber = scrubber;
        this.boot = boot;
    }

    /** The supplier, like the others, must not wait. */
    public void lanes(Supplier<List<LaneReport>> supplier) {
        lanes = supplier;
    }

    public void laneWaits(Supplier<List<LaneWait>> supplier) {
        laneWaits = supplier;
    }

    public void graphs(Supplier<List<GraphReport>> supplier) {
        graphs = supplier;
    }

    public void tallies(Supplier<List<TallyReport>> supplier) {
        tallies = supplier;
    }

    public void usage(Supplier<Usage> supplier) {
        usage = supplier;
    }

    public void fitness(Supplier<Fitness> supplier) {
        fitness = supplier;
    }

    void pulse(Supplier<Pulse> supplier) {
        pulse = supplier;
    }

    /** Lets gossip pass the news on at once. */
    public void noteTallied(Part part, long epoch) {
        talliedByPart.put(part, epoch);
        talliedByPart.values().removeIf(other -> other < state.progress().watermark());
        state.changed().fire();
    }

    /** How far each of this node's tallies has got. It is much cheaper than a report, and may omit those behind T. */
    Map<Part, Long> tallied() {
        return talliedByPart;
    }

    List<Object> laneRoles() {
        return Peers.laneRoles(lanes.get(), laneWaits.get());
    }

    long diskFreeBytes() {
        return diskFreeBytes;
    }

    void watchDisk() {
        while (true) {
            diskFreeBytes = platform.scheduler().offload(() -> platform.disk().freeBytes());
            platform.scheduler().sleep(platform.tuning().cluster().diskCheckMillis);
        }
    }

    Report next(Report.@Nullable SiteSummary siteSummary) {
        Topology topology = state.record().topology();
        Map<String, Long> sent = platform.bytesSent().get();
        List<Long> sentBySite = topology.sites().stream()
                .map(site -> sent.getOrDefault(site.name(), 0L))
                .toList();
        List<LaneReport> ownLanes = lanes.get();
        long sealed = ownLanes.stream().mapToLong(LaneReport::sealed).max().orElse(0);
        long comparedFrom = state.progress().watermark() - platform.tuning().cluster().comparedEpochsBeforeT;
        return new Report(
                state.self(),
                boot,
                ++sequence,
                ownLanes,
                laneWaits.get(),
                graphs.get(),
                tallies.get().stream().map(tally -> tally.since(comparedFrom)).toList(),
                scrubber.results(),
                platform.memoryBytes(),
                diskFreeBytes,
                platform.scheduler().wallMillis() - clock.nowMillis(),
                clock.state(topology.settings().stampOf(sealed + 1)),
                sentBySite,
                links.brokenSites(),
                links.slowSites(),
                siteSummary,
                Build.VERSION,
                usage.get(),
                platform.heapBytes(),
                fitness.get(),
                pulse.get());
    }
}
