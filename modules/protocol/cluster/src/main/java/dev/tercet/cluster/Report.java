package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.platform.Scrubber;
import java.util.List;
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
        @Nullable String version) {

    /** @param roundTripsMillis by site; negative while the direct link is down */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record SiteSummary(List<String> downNodes, List<Integer> roundTripsMillis) {}

    public long memoryBytes() {
        return memoryBytes(graphs, tallies);
    }

    /** If so, whatever is catching up on the node has stopped, for lack of memory. */
    public boolean hasFilledItsBudget() {
        return memoryBytes() >= memoryBudgetBytes;
    }

    /** Whether the scrubber reports no problem with the item of that name. */
    public boolean isVerified(String name) {
        return scrubbed.stream().noneMatch(result -> result.name().equals(name) && result.problem() != null);
    }

    static long memoryBytes(List<GraphReport> graphs, List<TallyReport> tallies) {
        return graphs.stream().mapToLong(GraphReport::memoryBytes).sum()
                + tallies.stream().mapToLong(TallyReport::memoryBytes).sum();
    }

    boolean isNewerThan(Report other) {
        return boot != other.boot ? boot > other.boot : sequence > other.sequence;
    }
}
