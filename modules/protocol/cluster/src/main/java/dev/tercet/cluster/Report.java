package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.platform.Scrubber;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports about itself, several times a second.
 *
 * @param boot grows with every start of the node
 * @param scrubbed what the node stores, and whether that is verified
 * @param brokenSites at how many sites there is a node that it can reach only through a relay
 * @param slowSites those to which it has found the link too slow, until a probe gets through
 * @param siteSummary only from the site leader
 * @param version null from a release that did not report it
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Report(
        String node,
        int boot,
        long sequence,
        List<LaneReport> lanes,
        List<LaneWait> laneWaits,
        List<GraphReport> graphs,
        List<TallyReport> tallies,
        List<Scrubber.Result> scrubbed,
        long memoryBudgetBytes,
        long diskFreeBytes,
        long clockSkewMillis,
        ClockState clock,
        List<Long> bytesSentBySite,
        int brokenSites,
        List<Integer> slowSites,
        @Nullable SiteSummary siteSummary,
        @Nullable String version,
        Usage usage,
        long heapBytes,
        Fitness fitness,
        Pulse pulse) {

    /** Earlier releases report no pulse. */
    public Report {
        pulse = Objects.requireNonNullElse(pulse, Pulse.UNKNOWN);
    }

    /** @param roundTripsMillis by site; negative while the direct link is down */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record SiteSummary(List<String> downNodes, List<Integer> roundTripsMillis) {}

    public long memoryBytes() {
        return graphs.stream().mapToLong(GraphReport::memoryBytes).sum()
                + tallies.stream().mapToLong(TallyReport::memoryBytes).sum();
    }

    /** Whether the scrubber has the item of that name, and reports no problem with it. */
    public boolean isVerified(String name) {
        return scrubbed.stream().anyMatch(result -> result.name().equals(name) && result.problem() == null);
    }

    Report with(List<GraphReport> otherGraphs, List<TallyReport> otherTallies, List<Scrubber.Result> otherScrubbed) {
        return new Report(
                node,
                boot,
                sequence,
                lanes,
                laneWaits,
                otherGraphs,
                otherTallies,
                otherScrubbed,
                memoryBudgetBytes,
                diskFreeBytes,
                clockSkewMillis,
                clock,
                bytesSentBySite,
                brokenSites,
                slowSites,
                siteSummary,
                version,
                usage,
                heapBytes,
                fitness,
                pulse);
    }
}
