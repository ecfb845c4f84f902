package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.platform.Read;
import dev.tercet.reads.GraphCalls;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tightly knit groups in a small graph of suspects.
 *
 * <p>Only triangles that closed in the window count. Those that share edges form a cluster. The member with the fewest
 * links is dropped from it, again and again, until everyone left is linked to most of the others. So is anyone for whom
 * the group is a tiny share of their contacts, such as a voicemail number that all members call. The rest is a ring if
 * at least half of its triangles closed in the window. Otherwise it is an old group that has gained a link or two.
 *
 * <p>A dense graph can take minutes, so the search is a job of small steps, each about one edge or one member.
 */
final class DenseGroups implements Read.Job {
    private static final int MIN_MEMBERS = 5;
    /** Five strangers who all call each other close ten triangles. Households often close fewer than that. */
    private static final long MIN_CLOSED = 10;

    private static final double MIN_SHARE_OF_GROUP = 0.6;
    private static final double MIN_SHARE_OF_CONTACTS = 0.01;

    /** What looking at one edge or member counts for in a slice. */
    private static final int VISIT_BYTES = 16;

    private final long[] numbers;
    private final long[] contacts;
    private final long[] restarts;
    private final BitSet[] linked;
    private final BitSet[] recent;
    private final List<GraphCalls.Flip> newestFirst;
    private final List<Answers.Ring> rings = new ArrayList<>();

    /** The clusters that have not been peeled yet. */
    private final Deque<BitSet> open = new ArrayDeque<>();

    /** Does one step of the present stage, and starts the next stage when that was the last. */
    private @Nullable Runnable stage;

    /** About how much the present step has gone through. */
    private long bytes;

    /** @param numbers ascending, with each one's number of contacts beside it, and the epoch from which its closings count */
    DenseGroups(
            long[] numbers,
            long[] contacts,
            long[] restarts,
            List<GraphCalls.Edge> edges,
            List<GraphCalls.Flip> flips) {
        // An epoch's arrivals come after its departures.
        this.newestFirst = flips.stream()
                .sorted(Comparator.comparingLong(GraphCalls.Flip::epoch)
                        .thenComparing(GraphCalls.Flip::arrived)
                        .reversed())
                .toList();
        this.numbers = numbers;
        this.contacts = contacts;
        this.restarts = restarts;
        this.linked = Stream.generate(BitSet::new).limit(numbers.length).toArray(BitSet[]::new);
        this.recent = Stream.generate(BitSet::new).limit(numbers.length).toArray(BitSet[]::new);
        for (GraphCalls.Edge edge : edges) {
            int a = Arrays.binarySearch(numbers, edge.low());
            int b = Arrays.binarySearch(numbers, edge.high());
            linked[a].set(b);
            linked[b].set(a);
            recent[a].set(b, edge.recent());
            recent[b].set(a, edge.recent());
        }
        BitSet everyone = new BitSet();
        everyone.set(0, numbers.length);
        stage = new Clustering(everyone);
    }

    @Override
    public long step(int threads) {
        bytes = VISIT_BYTES;
        Objects.requireNonNull(stage).run();
        return bytes;
    }

    @Override
    public boolean isDone() {
        return stage == null;
    }

    /** Once it is done. Most triangles closed first. */
    List<Answers.Ring> rings() {
        rings.sort(Comparator.comparingLong(Answers.Ring::closed)
                .reversed()
                .thenComparing(ring -> ring.members().getFirst()));
        return rings.stream().distinct().toList();
    }

    /**
     * The group's triangles that closed in the window, and that a departure has opened since, less all that a member
     * closed before its erasure. It undoes the window.
     */
    private long reopened(BitSet group) {
        BitSet[] then = Stream.of(linked).map(row -> both(row, group)).toArray(BitSet[]::new);
        BitSet[] lasting = Stream.of(then).map(BitSet::clone).toArray(BitSet[]::new);
        BitSet counting = (BitSet) group.clone();
        Queue<Integer> restarted = new PriorityQueue<>(
                Comparator.<Integer>comparingLong(member -> restarts[member]).reversed());
        group.stream().forEach(restarted::add);
        long reopened = 0;
        bytes += (long) VISIT_BYTES * newestFirst.size();
        for (GraphCalls.Flip flip : newestFirst) {
            int a = Arrays.binarySearch(numbers, flip.low());
            int b = Arrays.binarySearch(numbers, flip.high());
            if (group.get(a) && group.get(b)) {
                if (flip.arrived()) {
                    while (!restarted.isEmpty() && restarts[restarted.element()] > flip.epoch()) {
                        counting.clear(restarted.remove());
                    }
                    reopened += (counting.get(a) && counting.get(b)
                                    ? both(both(then[a], then[b]), counting).cardinality()
                                    : 0)
                            - (lasting[a].get(b) ? both(lasting[a], lasting[b]).cardinality() : 0);
                    lasting[a].clear(b);
                    lasting[b].clear(a);
                }
                then[a].flip(b);
                then[b].flip(a);
            }
        }
        return reopened;
    }

    private void peelNext() {
        stage = open.isEmpty() ? null : new Peeling(open.pop());
    }

    /** Opens the members of each set of newly closed triangles that are connected through shared edges. */
    private final class Clustering implements Runnable {
        private final BitSet within;
        private final BitSet[] seen =
                Stream.generate(BitSet::new).limit(numbers.length).toArray(BitSet[]::new);
        private final Deque<int[]> edges = new ArrayDeque<>();
        private BitSet cluster = new BitSet();

        /** The edge from which the present cluster began. */
        private int low;

        private int high;

        Clustering(BitSet within) {
            this.within = within;
            low = within.nextSetBit(0);
            high = low;
            bytes += (long) VISIT_BYTES * numbers.length;
        }

        @Override
        public void run() {
            if (!edges.isEmpty()) {
                int[] edge = edges.pop();
                cluster.set(edge[0]);
                cluster.set(edge[1]);
                BitSet apexes = apexes(edge[0], edge[1], within);
                // Otherwise a large group would take a step for each of its triangles, and never end in time.
                apexes.andNot(both(seen[edge[0]], seen[edge[1]]));
                apexes.stream().forEach(apex -> {
                    visit(edge[0], apex);
                    visit(edge[1], apex);
                });
            } else if (!cluster.isEmpty()) {
                if (cluster.cardinality() >= MIN_MEMBERS) {
                    open.add(cluster);
                }
                cluster = new BitSet();
            } else if (low < 0) {
                peelNext();
            } else {
                high = linked[low].nextSetBit(high + 1);
                if (high < 0) {
                    low = within.nextSetBit(low + 1);
                    high = low;
                } else if (within.get(high)) {
                    visit(low, high);
                }
            }
        }

        private void visit(int a, int b) {
            bytes += VISIT_BYTES;
            if (!seen[a].get(b)) {
                seen[a].set(b);
                seen[b].set(a);
                edges.push(new int[] {a, b});
            }
        }
    }

    /** Drops one member of a cluster in each step, until its core is left. */
    private final class Peeling implements Runnable {
        private final BitSet cluster;
        private final BitSet core;
        private final int[] ties = new int[numbers.length];
        private final NavigableSet<Long> loosestFirst = new TreeSet<>();

        Peeling(BitSet cluster) {
            this.cluster = cluster;
            core = (BitSet) cluster.clone();
            core.stream().forEach(member -> {
                ties[member] = both(linked[member], core).cardinality();
                loosestFirst.add(rank(member));
            });
        }

        @Override
        public void run() {
            if (loosestFirst.size() < MIN_MEMBERS) {
                peelNext();
                return;
            }
            int loosest = loosestFirst.first().intValue();
            if (!isThin(loosest) && ties[loosest] >= MIN_SHARE_OF_GROUP * (loosestFirst.size() - 1)) {
                stage = new Judging(cluster, core);
                return;
            }
            loosestFirst.pollFirst();
            core.clear(loosest);
            both(linked[loosest], core).stream().forEach(other -> {
                bytes += 16 * VISIT_BYTES;
                loosestFirst.remove(rank(other));
                ties[other]--;
                loosestFirst.add(rank(other));
            });
        }

        /** The member itself is in the lower half. */
        private long rank(int member) {
            return (isThin(member) ? 0 : 1L + ties[member]) << Integer.SIZE | member;
        }

        private boolean isThin(int member) {
            return ties[member] < MIN_SHARE_OF_CONTACTS * contacts[member];
        }
    }

    /** Counts a core's triangles, one member in each step, and then clusters what is left beside it. */
    private final class Judging implements Runnable {
        private final BitSet cluster;
        private final BitSet core;
        private int member;

        /** Each triangle is counted six times. */
        private long closed;

        private long all;

        Judging(BitSet cluster, BitSet core) {
            this.cluster = cluster;
            this.core = core;
            member = core.nextSetBit(0);
        }

        @Override
        public void run() {
            if (member >= 0) {
                BitSet near = both(linked[member], core);
                near.stream().forEach(other -> {
                    closed += apexes(member, other, core).cardinality();
                    all += both(near, linked[other]).cardinality();
                });
                member = core.nextSetBit(member + 1);
                return;
            }
            if (closed / 6 >= MIN_CLOSED && 2 * closed >= all) {
                rings.add(new Answers.Ring(
                        core.stream().mapToObj(index -> numbers[index]).toList(), closed / 6 + reopened(core)));
            }
            cluster.andNot(core);
            stage = new Clustering(cluster);
        }
    }

    /** The third members of the triangles on this edge that closed in the window. */
    private BitSet apexes(int a, int b, BitSet within) {
        BitSet apexes = both(linked[a], linked[b]);
        apexes.and(within);
        if (!recent[a].get(b)) {
            BitSet newlyTied = (BitSet) recent[a].clone();
            newlyTied.or(recent[b]);
            apexes.and(newlyTied);
        }
        return apexes;
    }

    private BitSet both(BitSet a, BitSet b) {
        bytes += a.size() / Byte.SIZE;
        BitSet both = (BitSet) a.clone();
        both.and(b);
        return both;
    }
}
