package dev.tercet.alerts;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.cluster.Membership;
import dev.tercet.graph.Clue;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.AlertTuning;
import dev.tercet.reads.EdgeChanges.Place;
import dev.tercet.reads.GraphClient;
import dev.tercet.reads.Lowerings;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads from the parts' logs which dates earlier calls have lowered (journal/lowered-dates.md). Each scan lists those of
 * its own window. Their triangles cost more, so each part searches only for a second of each scan, and goes on in the
 * next. A part that fails does the same, and holds no scan up.
 */
final class LoweredDates {
    private static final Logger LOG = LoggerFactory.getLogger(LoweredDates.class);

    /** Of a part that has not answered, anything may have been lowered. */
    private static final Lowerings.Listed UNKNOWN = new Lowerings.Listed(new long[0], true, false);

    /**
     * @param ends of the edges that were lowered in the window, or null if not all are known
     * @param unsearched by part, the place after which edges are still to be searched
     */
    record Window(@Nullable Set<Long> ends, EarlierCalls found, Map<Part, Place> unsearched) {}

    private final Platform platform;
    private final AlertTuning tuning;
    private final ClusterState state;
    private final GraphClient client;
    private final FanOut fanOut;
    private final CountedGraph graph;

    LoweredDates(Platform platform, Membership membership, CountedGraph graph) {
        this.platform = platform;
        this.tuning = platform.tuning().alerts();
        this.state = membership.state();
        this.client = new GraphClient(platform, membership);
        this.fanOut = new FanOut(platform);
        this.graph = graph;
    }

    /** What is left for a node that takes the scans over, if every part has searched the epochs before this one. */
    Map<Part, Place> allFrom(long epoch) {
        Map<Part, Place> all = new LinkedHashMap<>();
        parts().forEach(part -> all.put(part, Place.endOf(epoch - 1)));
        return all;
    }

    /** @param unsearched as the last scan left it */
    Window between(long scanned, long stamp, Map<Part, Place> unsearched, Set<Long> watched) {
        if (state.record().format() < Dates.LOWERINGS_FORMAT) {
            return new Window(Set.of(), EarlierCalls.NONE, Map.of());
        }
        Place start = Place.endOf(Math.max(state.record().firstEpoch(), epochAt(scanned)));
        long through = epochAt(stamp);
        List<Part> parts = parts();
        int limit = Math.ceilDiv(tuning.listedLowerings, parts.size());
        List<Lowerings.Listed> listed =
                fanOut.each(parts, part -> list(new Lowerings.Stretch(part, start, through, limit)));
        Map<Part, Place> left = new LinkedHashMap<>(unsearched);
        IntStream.range(0, parts.size())
                .filter(i -> listed.get(i).hasLive() || !listed.get(i).isWhole())
                .forEach(i -> left.putIfAbsent(parts.get(i), start));
        EarlierCalls found = left.isEmpty() ? EarlierCalls.NONE : search(left, stamp, watched);
        return new Window(listed.stream().allMatch(Lowerings.Listed::isWhole) ? endsOf(listed) : null, found, left);
    }

    private Lowerings.Listed list(Lowerings.Stretch stretch) {
        try {
            return client.lowered(stretch);
        } catch (TercetException e) {
            LOG.debug("Could not list the lowered dates of {}: {}", stretch.part(), e.getMessage());
            return UNKNOWN;
        }
    }

    private Set<Long> endsOf(List<Lowerings.Listed> listed) {
        Set<Long> ends = new HashSet<>();
        if (listed.stream().anyMatch(some -> some.ends().length > 0)) {
            platform.scheduler()
                    .offload(() ->
                            listed.forEach(some -> Arrays.stream(some.ends()).forEach(ends::add)));
        }
        return ends;
    }

    /** Moves the places on, and removes those that have reached the stamp. */
    private EarlierCalls search(Map<Part, Place> left, long stamp, Set<Long> watched) {
        long through = epochAt(stamp);
        long epoch = graph.epochForDates(stamp);
        long[] ascending = watched.stream().mapToLong(number -> number).sorted().toArray();
        int clues = Math.min(2 * tuning.clues, Math.ceilDiv(8 * tuning.clues, left.size()));
        List<Part> parts = List.copyOf(left.keySet());
        List<Lowerings.Found> found = fanOut.each(
                left.entrySet(),
                part -> search(new Lowerings.Search(
                        new Lowerings.Stretch(part.getKey(), part.getValue(), through, tuning.searchedLowerings),
                        epoch,
                        ascending,
                        tuning.hubContacts,
                        clues)));
        IntStream.range(0, parts.size())
                .forEach(i -> left.put(parts.get(i), found.get(i).through()));
        left.values().removeIf(place -> place.epoch() > through);
        return platform.scheduler().offload(() -> joined(found));
    }

    private Lowerings.Found search(Lowerings.Search ask) {
        try {
            return client.searchLowered(ask);
        } catch (TercetException e) {
            Lowerings.Stretch stretch = ask.stretch();
            LOG.debug("Could not search the lowered dates of {}: {}", stretch.part(), e.getMessage());
            Place next = stretch.after();
            if (e.code() == ErrorCode.HISTORY_GONE) {
                // Only the replicas know where their logs start.
                next = Place.endOf((next.epoch() + stretch.through() + 1) / 2);
                platform.counters().increment(Counter.ALERT_SCAN_GAPS);
            }
            return new Lowerings.Found(List.of(), new long[0], new long[0], 0, next);
        }
    }

    private static EarlierCalls joined(List<Lowerings.Found> found) {
        Map<Link.Ends, Clue> clues = new LinkedHashMap<>();
        Set<Long> watched = new TreeSet<>();
        Set<Link.Ends> watchedEdges = new HashSet<>();
        for (Lowerings.Found some : found) {
            some.clues().forEach(clue -> clues.merge(Lead.endsOf(clue), clue, Clues::joined));
            Arrays.stream(some.watched()).forEach(watched::add);
            long[] ends = some.watchedEnds();
            for (int at = 0; at < ends.length; at += 2) {
                watchedEdges.add(Link.Ends.of(ends[at], ends[at + 1]));
            }
        }
        long edges = found.stream().mapToLong(Lowerings.Found::edges).sum();
        return new EarlierCalls(List.copyOf(clues.values()), watched, watchedEdges, edges);
    }

    private List<Part> parts() {
        int parts = state.record().layout().parts();
        return IntStream.range(0, state.record().layout().duties() * parts)
                .mapToObj(i -> new Part(i / parts, i % parts))
                .toList();
    }

    private long epochAt(long stamp) {
        return state.record().settings().epochAt(stamp);
    }
}
