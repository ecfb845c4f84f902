package dev.tercet.workload;

import dev.tercet.workload.BaseGraph.Fate;
import dev.tercet.workload.History.Batch;
import dev.tercet.workload.Workload.Totals;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The true counts of a {@link Settled} graph and of its watched subscribers. When an edge arrives, and when it departs,
 * follow from its name. So each edge that changes finds its triangles by itself, and no graph is kept in memory.
 *
 * <p>A triangle lives from the last arrival among its edges to the first departure. Equal stamps are ordered by the
 * edges' names, so exactly one edge credits it, and one debits it.
 */
final class SettledCounts {
    private static final long NEVER = Departures.NEVER;
    private static final long FROM_THE_START = Long.MIN_VALUE;

    private final Settled workload;
    private final Lift graph;
    private final BaseGraph base;
    private final List<RecordStamps> arrivals;
    private final @Nullable Departures departures;
    private final @Nullable ErasedEdges erased;
    private final long[] stamps;
    private final int[] watched;
    /** By vertex: its index in {@link #watched}, or -1. At most one copy of a vertex is watched. */
    private final int[] watchedAt;

    private final List<Long> numbers;
    private final Changes sums;

    /**
     * @param forgetting null if no edge leaves
     * @param asked the stamps at which counts will be wanted
     */
    SettledCounts(Settled workload, List<Batch> saved, History.@Nullable Forgetting forgetting, LongStream asked) {
        this.workload = workload;
        departures = forgetting == null ? null : new Departures(forgetting, LongStream.empty());
        erased = forgetting == null ? null : new ErasedEdges(workload, saved, forgetting);
        graph = workload.graph();
        base = graph.base;
        arrivals = IntStream.range(0, base.homes)
                .mapToObj(site -> new RecordStamps(
                        saved.stream().filter(batch -> batch.site() == site).toList()))
                .toList();
        stamps = LongStream.concat(LongStream.of(0), asked).sorted().distinct().toArray();
        watched = workload.watchedPlaces().toArray();
        watchedAt = new int[base.size];
        Arrays.fill(watchedAt, -1);
        IntStream.range(0, watched.length).forEach(i -> watchedAt[graph.vertex(watched[i])] = i);
        numbers = LongStream.concat(IntStream.of(watched).mapToLong(graph::number), LongStream.of(Recount.GRAPH))
                .boxed()
                .toList();
        sums = allChanges();
        Lift.Counts atStart = graph.counts();
        for (int subject = 0; subject <= watched.length; subject++) {
            Totals first = subject == watched.length ? atStart.ofGraph() : atStart.of(watched[subject]);
            sums.triangles[subject][0] += first.triangles();
            sums.edges[subject][0] += first.edges();
            Arrays.parallelPrefix(sums.triangles[subject], Long::sum);
            Arrays.parallelPrefix(sums.edges[subject], Long::sum);
        }
        Arrays.parallelPrefix(sums.departed, Long::sum);
    }

    /** @param number a watched subscriber, or {@link Recount#GRAPH} */
    Totals at(long number, long stamp) {
        int subject = numbers.indexOf(number);
        return new Totals(sums.triangles[subject][firstFrom(stamp)], sums.edges[subject][firstFrom(stamp)]);
    }

    /** Between two stamps that were asked for. */
    Verdict.Turnover turnover(long after, long through) {
        long departed = sums.departed[firstFrom(through)] - sums.departed[firstFrom(after)];
        long grown =
                at(Recount.GRAPH, through).edges() - at(Recount.GRAPH, after).edges();
        return new Verdict.Turnover(grown + departed, departed);
    }

    /** Neighbouring arcs cost about the same, so each core takes every so-manyth. */
    private Changes allChanges() {
        int cores = Runtime.getRuntime().availableProcessors();
        return IntStream.range(0, cores)
                .parallel()
                .mapToObj(core -> {
                    Changes changes = new Changes();
                    for (int arc = core; arc < base.arcs(); arc += cores) {
                        if (base.from(arc) < base.to(arc) && mayChange(arc)) {
                            changes.addCopiesOf(arc);
                        }
                    }
                    return changes;
                })
                .reduce(Changes::plus)
                .orElseThrow();
    }

    private boolean mayChange(int arc) {
        return base.fate(arc) != Fate.ACTIVE
                || erased != null && (erased.hasCopyOf(base.from(arc)) || erased.hasCopyOf(base.to(arc)));
    }

    /** Null unless an end was erased. */
    private long @Nullable [] livesIfErased(int arc, int place, int other) {
        return erased == null || !erased.has(place, other)
                ? null
                : erased.lives(place, other, arrival(arc, place, other), departure(arc, place, other));
    }

    private int firstFrom(long stamp) {
        int found = Arrays.binarySearch(stamps, stamp);
        return found >= 0 ? found : -found - 1;
    }

    /** The first stamp with the edge, erasures aside. */
    private long arrival(int arc, int place, int other) {
        if (base.fate(arc) != Fate.COMING) {
            return FROM_THE_START;
        }
        long edge = graph.edge(arc, place, other);
        Settled.Arrival arrival = workload.arrival((int) (edge / base.copies), (int) (edge % base.copies));
        return arrivals.get(arrival.site()).of(arrival.record());
    }

    /** The first stamp without it. */
    private long departure(int arc, int place, int other) {
        return base.fate(arc) != Fate.SILENT || departures == null
                ? NEVER
                : departures.endOfOverdue(graph.number(place), graph.number(other));
    }

    /** By subject, the whole graph last, and then by the first stamp that shows the change. */
    private final class Changes {
        final long[][] triangles = new long[watched.length + 1][stamps.length];
        final long[][] edges = new long[watched.length + 1][stamps.length];
        final long[] departed = new long[stamps.length];

        void addCopiesOf(int arc) {
            IntStream.Builder found = IntStream.builder();
            base.corners(arc, (fromLower, fromHigher) -> found.add(fromLower).add(fromHigher));
            int[] sides = found.build().toArray();
            for (int copy = 0; copy < base.copies; copy++) {
                int lower = graph.place(base.from(arc), copy);
                int higher = graph.across(arc, copy);
                long[] lives = livesIfErased(arc, lower, higher);
                if (lives != null) {
                    for (int i = 0; i < lives.length; i++) {
                        addChange(arc, copy, sides, i % 2 == 0 ? 1 : -1, lives[i]);
                    }
                } else if (base.fate(arc) == Fate.COMING) {
                    addChange(arc, copy, sides, 1, arrival(arc, lower, higher));
                } else {
                    addChange(arc, copy, sides, -1, departure(arc, lower, higher));
                }
            }
        }

        private void addChange(int arc, int copy, int[] sides, int sign, long stamp) {
            if (stamp == FROM_THE_START || stamp > stamps[stamps.length - 1]) {
                return;
            }
            int lower = graph.place(base.from(arc), copy);
            int higher = graph.across(arc, copy);
            long edge = graph.edge(arc, lower, higher);
            int at = firstFrom(stamp);
            long changed = 0;
            for (int i = 0; i < sides.length; i += 2) {
                int third = graph.across(sides[i], copy);
                if (leavesItTo(edge, sign, stamp, sides[i], lower, third)
                        && leavesItTo(edge, sign, stamp, sides[i + 1], higher, third)) {
                    changed += sign;
                    add(third, at, sign, 0);
                }
            }
            add(lower, at, changed, sign);
            add(higher, at, changed, sign);
            triangles[watched.length][at] += changed;
            edges[watched.length][at] += sign;
            departed[at] += sign < 0 ? 1 : 0;
        }

        Changes plus(Changes other) {
            for (int at = 0; at < stamps.length; at++) {
                for (int subject = 0; subject <= watched.length; subject++) {
                    triangles[subject][at] += other.triangles[subject][at];
                    edges[subject][at] += other.edges[subject][at];
                }
                departed[at] += other.departed[at];
            }
            return this;
        }

        /** Whether one side of a triangle is there as the edge changes. */
        private boolean leavesItTo(long edge, int sign, long stamp, int side, int place, int third) {
            boolean isFirst = graph.edge(side, place, third) < edge;
            long[] lives = livesIfErased(side, place, third);
            if (lives == null) {
                return precedes(arrival(side, place, third), 1, isFirst, stamp, sign)
                        && !precedes(departure(side, place, third), -1, isFirst, stamp, sign);
            }
            int past = 0;
            while (past < lives.length && precedes(lives[past], past % 2 == 0 ? 1 : -1, isFirst, stamp, sign)) {
                past++;
            }
            return past % 2 == 1;
        }

        /** An epoch's departures come before its arrivals, and each of those go by their names. */
        private static boolean precedes(long stamp, int sign, boolean isNamedFirst, long otherStamp, int otherSign) {
            return stamp != otherStamp ? stamp < otherStamp : sign != otherSign ? sign < otherSign : isNamedFirst;
        }

        private void add(int place, int at, long moreTriangles, long moreEdges) {
            int subject = watchedAt[graph.vertex(place)];
            if (subject >= 0 && watched[subject] == place) {
                triangles[subject][at] += moreTriangles;
                edges[subject][at] += moreEdges;
            }
        }
    }
}
