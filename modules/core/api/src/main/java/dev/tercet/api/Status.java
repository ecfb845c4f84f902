package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one node sees it.
 *
 * @param now the time that the sites agree on
 * @param heldBackBy what keeps T from being fresh; empty when nothing does
 * @param repairs what has fewer verified copies than it should; empty when redundancy is whole
 * @param shortages the disks, buffers, machines and speed for lack of which batches are refused
 * @param moves the replicas that are being copied, or are waiting for their turn
 * @param scannedThrough how far the search for rings has got, as this node last read it; null before the first scan
 */
public record Status(
        long watermark,
        long now,
        State state,
        String node,
        String site,
        List<Cause> heldBackBy,
        boolean redundant,
        List<String> repairs,
        List<String> shortages,
        List<Move> moves,
        List<Site> sites,
        List<Node> nodes,
        List<Buffer> buffers,
        List<Link> links,
        Headroom headroom,
        @Nullable Long scannedThrough) {
    public Status {
        // An older release does not report it.
        headroom = Objects.requireNonNullElse(headroom, Headroom.UNKNOWN);
    }

    /** The shortage of an overload is these words and a site's name. Unlike the others, it is no fault of the cluster. */
    public static final String OVERLOAD = "more than can be counted is being sent to ";

    /** Scans trail T by under 10 s, and a node reads their position every 10 s. */
    private static final long SEARCH_BEHIND_MILLIS = 60_000;

    /** How far the search for rings is behind T, if that is so far that a quiet inbox is not a current one. */
    public Optional<Duration> searchBehind() {
        return Optional.ofNullable(scannedThrough)
                .filter(through -> watermark - through > SEARCH_BEHIND_MILLIS)
                .map(through -> Duration.ofMillis(watermark - through));
    }

    /** The percent of its time that the busiest leader is idle. The cluster falls behind when there is none left. */
    public OptionalInt reservePercent() {
        return nodes.stream()
                .map(node -> node.usage().leaderTime().get("idle"))
                .filter(Objects::nonNull)
                .mapToInt(Integer::intValue)
                .min();
    }

    public enum State {
        @JsonProperty("fresh")
        FRESH,
        @JsonProperty("lagging")
        LAGGING,
        @JsonProperty("frozen")
        FROZEN
    }

    /**
     * @param kind site, link, node, lane, quorum, clock, config or alarm
     * @param remedy what an operator can do to end the wait, or null if it ends by itself
     */
    public record Cause(
            String kind,
            String name,
            String detail,
            @Nullable String remedy) {
        /** The name of the cause of kind clock that {@link Privacy#acceptLeap} ends. */
        public static final String LEAP = "leap";

        /** How the detail begins if every copy of some of a lane's records is lost. */
        public static final String LOST_RECORDS = "has lost the end of the log of ";

        public Cause(String kind, String name, String detail) {
            this(kind, name, detail, null);
        }

        @JsonIgnore
        public boolean isLeap() {
            return kind.equals("clock") && name.equals(LEAP);
        }
    }

    /**
     * @param part such as oslo/1; or {@link #LANES}, for all else that a node that is leaving has to hand over; or
     *     {@link #TRIPLES}, for a change of plan, whose {@code from} and {@code to} are duties
     * @param from the node whose replica the new one replaces, or null if it replaces none
     * @param to the node that gets a new replica, or null if nothing is left to copy
     * @param started false while it waits for its turn
     * @param secondsLeft at the pace so far, or null if that is not known yet
     * @param waitsFor what must happen before it can go on, in words, or null if nothing must
     */
    public record Move(
            String part,
            @Nullable String from,
            @Nullable String to,
            boolean started,
            long bytes,
            long bytesLeft,
            @Nullable Long secondsLeft,
            @Nullable String waitsFor) {
        public static final String LANES = "lanes";
        public static final String TRIPLES = "triples";
    }

    /**
     * The newest moment at which all edges can be read, if that is before T for good. A duty that has forgotten its last
     * epochs cannot count them again once a lane has lost their records.
     */
    public Optional<Moment> lastReadableBeforeT() {
        long counted = sites.stream().mapToLong(Site::counted).min().orElse(watermark);
        boolean hasLostRecords = heldBackBy.stream().anyMatch(cause -> cause.detail.startsWith(Cause.LOST_RECORDS));
        return hasLostRecords && counted > 0 && counted < watermark
                ? Optional.of(Moment.asOf(counted))
                : Optional.empty();
    }

    /** @param regions those whose home it is */
    public record Site(
            String name, boolean reachable, boolean retired, long sealed, long counted, List<Region> regions) {}

    /** @param name that of the site at which it was founded */
    public record Region(String name, List<String> prefixes) {}

    /** @param version null while the node is down */
    public record Node(
            String name,
            String site,
            boolean up,
            List<String> roles,
            long lagMs,
            long memoryBytes,
            long memoryBudgetBytes,
            long diskFreeBytes,
            long clockSkewMs,
            long work,
            List<Scrub> scrubs,
            @Nullable String version,
            Usage usage) {
        public Node {
            // An older release does not report it.
            usage = Objects.requireNonNullElse(usage, Usage.NONE);
        }
    }

    /**
     * @param leaderTime how the recent time of the node's busiest leader divides among the stages of an epoch, in percent;
     *     empty if it leads no part
     * @param memory the node's {@code memoryBytes}, by what holds them
     */
    public record Usage(Map<String, Integer> leaderTime, Map<String, Long> memory) {
        public static final Usage NONE = new Usage(Map.of(), Map.of());
    }

    /**
     * One thing that a node stores, and reads back in the background.
     *
     * @param checked when its last successful check began, or null if there was none since it was opened
     * @param timesDamaged how often damage to it was found since the node started
     * @param problem why it does not count as a verified copy, or null if it does
     */
    public record Scrub(
            String name,
            @Nullable Long checked,
            int timesDamaged,
            @Nullable String problem) {}

    /** One lane. Its counters restart when it moves to another node. */
    public record Buffer(
            String lane, String node, String partner, long sealed, long bytes, long limitBytes, long records) {}

    /** @param roundTripMs as measured; -1 while the link is down */
    public record Link(String from, String to, long bytes, boolean up, long roundTripMs, double mbitS) {}
}
