package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.reads.GraphCalls;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Finds the tightly knit groups in a small graph of suspects.
 *
 * <p>Only triangles that closed in the window count. Those that share edges form a cluster. The member with the fewest
 * links is dropped from it, again and again, until everyone left is linked to most of the others. So is anyone for whom
 * the group is a tiny share of their contacts, such as a voicemail number that all members call. The rest is a ring if
 * at least half of its triangles closed in the window. Otherwise it is an old group that has gained a link or two.
 */
final class DenseGroups {
    private static final int MIN_MEMBERS = 5;
    /** Five strangers who all call each other close ten triangles. Households often close fewer than that. */
    private static final long MIN_CLOSED = 10;

    private static final double MIN_SHARE_OF_GROUP = 0.6;
    private static final double MIN_SHARE_OF_CONTACTS = 0.01;

    private final long[] numbers;
    private final long[] contacts;
    private final BitSet[] linked;
    private final BitSet[] recent;
    private final List<GraphCalls.Flip> newestFirst;

    /** @param numbers ascending, with each one's number of contacts beside it */
    DenseGroups(long[] numbers, long[] contacts, List<GraphCalls.Edge> edges, List<GraphCalls.Flip> flips) {
        // An epoch's arrivals come after its departures.
        this.newestFirst = flips.stream()
                .sorted(Comparator.comparingLong(GraphCalls.Flip::epoch)
                        .thenComparing(GraphCalls.Flip::arrived)
                        .reversed())
                .toList();
        this.numbers = numbers;
        this.contacts = contacts;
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
    }

    /** Most triangles closed first. */
    List<Answers.Ring> rings() {
        List<Answers.Ring> rings = new ArrayList<>();
        BitSet everyone = new BitSet();
        everyone.set(0, numbers.length);
        Deque<BitSet> open = new ArrayDeque<>(clusters(everyone));
        while (!open.isEmpty()) {
            BitSet cluster = open.pop();
            BitSet core = core(cluster);
            if (core.cardinality() >= MIN_MEMBERS) {
                long closed = count(core, (a, b) -> apexes(a, b, core));
                if (closed >= MIN_CLOSED
                        && 2 * closed >= count(core, (a, b) -> both(both(linked[a], linked[b]), core))) {
                    rings.add(new Answers.Ring(
                            core.stream().mapToObj(member -> numbers[member]).toList(), closed + reopened(core)));
                }
                cluster.andNot(core);
                open.addAll(clusters(cluster));
            }
        }
        rings.sort(Comparator.comparingLong(Answers.Ring::closed)
                .reversed()
                .thenComparing(ring -> ring.members().getFirst()));
        return rings.stream().distinct().toList();
    }

    /** The group's triangles that closed in the window, and that a departure has opened since. It undoes the window. */
    private long reopened(BitSet group) {
        BitSet[] then = Stream.of(linked).map(row -> both(row, group)).toArray(BitSet[]::new);
        BitSet[] lasting = Stream.of(then).map(BitSet::clone).toArray(BitSet[]::new);
        long reopened = 0;
        for (GraphCalls.Flip flip : newestFirst) {
            int a = Arrays.binarySearch(numbers, flip.low());
            int b = Arrays.binarySearch(numbers, flip.high());
            if (group.get(a) && group.get(b)) {
                if (flip.arrived()) {
                    reopened += both(then[a], then[b]).cardinality()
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

    /** The members of each set of newly closed triangles that are connected through shared edges. */
    private List<BitSet> clusters(BitSet within) {
        List<BitSet> clusters = new ArrayList<>();
        BitSet[] seen = Stream.generate(BitSet::new).limit(numbers.length).toArray(BitSet[]::new);
        within.stream()
                .forEach(a -> both(linked[a], within).stream()
                        .filter(b -> b > a)
                        .forEach(b -> {
                            BitSet cluster = new BitSet();
                            Deque<int[]> edges = new ArrayDeque<>();
                            visit(a, b, seen, edges);
                            while (!edges.isEmpty()) {
                                int[] edge = edges.pop();
                                cluster.set(edge[0]);
                                cluster.set(edge[1]);
                                apexes(edge[0], edge[1], within).stream().forEach(apex -> {
                                    visit(edge[0], apex, seen, edges);
                                    visit(edge[1], apex, seen, edges);
                                });
                            }
                            if (cluster.cardinality() >= MIN_MEMBERS) {
                                clusters.add(cluster);
                            }
                        }));
        return clusters;
    }

    private static void visit(int a, int b, BitSet[] seen, Deque<int[]> edges) {
        if (!seen[Math.min(a, b)].get(Math.max(a, b))) {
            seen[Math.min(a, b)].set(Math.max(a, b));
            edges.push(new int[] {a, b});
        }
    }

    private BitSet core(BitSet cluster) {
        BitSet core = (BitSet) cluster.clone();
        int[] ties = new int[numbers.length];
        core.stream()
                .forEach(member -> ties[member] = both(linked[member], core).cardinality());
        while (!core.isEmpty()) {
            int loosest = core.stream()
                    .filter(member -> ties[member] < MIN_SHARE_OF_CONTACTS * contacts[member])
                    .findFirst()
                    .orElseGet(() -> core.stream()
                            .reduce((a, b) -> ties[b] < ties[a] ? b : a)
                            .orElseThrow());
            if (ties[loosest]
                    >= Math.max(
                            MIN_SHARE_OF_GROUP * (core.cardinality() - 1), MIN_SHARE_OF_CONTACTS * contacts[loosest])) {
                break;
            }
            core.clear(loosest);
            linked[loosest].stream().forEach(other -> ties[other]--);
        }
        return core;
    }

    /** The triangles of the group, given their third members on each of its edges. */
    private long count(BitSet group, BiFunction<Integer, Integer, BitSet> thirds) {
        return group.stream()
                        .mapToLong(a -> both(linked[a], group).stream()
                                .mapToLong(b -> thirds.apply(a, b).cardinality())
                                .sum())
                        .sum()
                / 6;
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

    private static BitSet both(BitSet a, BitSet b) {
        BitSet both = (BitSet) a.clone();
        both.and(b);
        return both;
    }
}
