package dev.tercet.simulation;

import dev.tercet.model.Erasure;
import dev.tercet.model.Numbers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Draws numbers and edges. Most fall among a few recent numbers, so triangles keep closing, within and across regions.
 */
final class Traffic {
    private static final int CROWD = 14;
    private static final int MAX_EDGES = 6;
    private static final int GIANT_EDGES = 30_000;
    private static final int CRAMPED_GIANT_EDGES = 300;
    private static final int BALLAST_EDGES = 50_000;
    private static final long FIRST_BALLAST = 100_000_000_000_000L;
    private static final int GIANT_ONE_IN = 4_000;
    private static final int FAN_ONE_IN = 30;
    private static final int BULK_EDGES = 90;
    private static final int BULK_NUMBERS_PER_REGION = 50;
    private static final long FIRST_CALLER = 100_000;
    private static final long FIRST_CALLEE = 200_000;
    private static final int RING = 12;
    private static final long FIRST_IN_RING = 300_000;
    private static final long FIRST_MARKER = 1_000_000_000L;

    private final Cluster cluster;
    private final List<Long> numbers = new ArrayList<>();
    private final List<long[]> sent = new ArrayList<>();
    private long markers;

    Traffic(Cluster cluster) {
        this.cluster = cluster;
        numbers.add(Numbers.MAX);
        numbers.add(1L);
        while (numbers.size() < CROWD) {
            numbers.add(inAnyRegion(1_000 + numbers.size()));
        }
    }

    /** The first end is the batch's marker. */
    long[] nextBatch() {
        if (cluster.oneIn(3)) {
            numbers.add(inAnyRegion(1_000 + numbers.size()));
        }
        long[] ends = new long[2 * (1 + cluster.random.nextInt(MAX_EDGES))];
        ends[0] = inAnyRegion(FIRST_MARKER + markers++);
        ends[1] = anyNumber();
        for (int i = 2; i < ends.length; i += 2) {
            long[] edge =
                    !sent.isEmpty() && cluster.oneIn(4) ? cluster.pick(sent) : new long[] {anyNumber(), anyNumber()};
            sent.add(edge);
            int first = cluster.random.nextInt(2);
            ends[i] = edge[first];
            ends[i + 1] = edge[1 - first];
        }
        boolean isBulky = Shapes.hasShortHistory(cluster.topology()) || cluster.oneIn(15);
        if (cluster.scenario.forgets() && cluster.oneIn(FAN_ONE_IN)) {
            return LongStream.concat(LongStream.of(ends), fan()).toArray();
        }
        LongStream more = cluster.oneIn(GIANT_ONE_IN) ? giant() : isBulky ? bulk() : LongStream.empty();
        return LongStream.concat(LongStream.of(ends), more).toArray();
    }

    /** A batch with many edges among numbers of the first region that occur only once. */
    long[] ballast() {
        return LongStream.concat(
                        LongStream.of(nextBatch()),
                        cluster.random.longs(2L * BALLAST_EDGES, FIRST_BALLAST, 2 * FIRST_BALLAST))
                .toArray();
    }

    /** A batch in which numbers that were never seen all call each other. */
    long[] ring() {
        List<Long> members = LongStream.range(0, RING)
                .mapToObj(member -> inAnyRegion(FIRST_IN_RING + member))
                .toList();
        LongStream links = members.stream()
                .flatMapToLong(a -> members.stream().filter(b -> a < b).flatMapToLong(b -> LongStream.of(a, b)));
        return LongStream.concat(LongStream.of(nextBatch()), links).toArray();
    }

    /**
     * Enough bytes to be passed by reference and to fill logs. Callers only call callees, so the recount stays cheap.
     */
    private LongStream bulk() {
        return IntStream.range(0, 2 * BULK_EDGES)
                .mapToLong(end -> inAnyRegion((end % 2 == 0 ? FIRST_CALLER : FIRST_CALLEE)
                        + cluster.random.nextInt(BULK_NUMBERS_PER_REGION)));
    }

    /** Makes a number a hub for a while, so that its row is sliced, and joined again once those edges have left. */
    private LongStream fan() {
        long hub = anyNumber();
        return IntStream.range(0, BULK_EDGES)
                .mapToObj(_ -> inAnyRegion(FIRST_CALLEE + cluster.random.nextInt(BULK_NUMBERS_PER_REGION)))
                .flatMapToLong(callee -> LongStream.of(hub, callee));
    }

    /** Too large for one ledger entry. Its numbers are random and far apart, so that they do not compress well. */
    private LongStream giant() {
        return cluster.random.longs(
                2L * (cluster.scenario.cramped() ? CRAMPED_GIANT_EDGES : GIANT_EDGES), Numbers.MAX / 10, Numbers.MAX);
    }

    /** Often of numbers that are busy, so that records fall into the epoch of an erasure, and between its steps. */
    List<Erasure> nextErasures() {
        return Stream.generate(() -> new Erasure(anyNumber(), cluster.pick(List.of(1, 1, 2, 7, 30))))
                .limit(cluster.pick(List.of(1, 1, 3)))
                .toList();
    }

    /** The oldest of the numbers among which triangles close. */
    List<Long> crowd(int limit) {
        return numbers.stream().limit(limit).toList();
    }

    /** The first number is a hub, which everybody calls. */
    long anyNumber() {
        return switch (cluster.random.nextInt(12)) {
            // Ages lie with the smaller end, so where edges leave, the least number is a hub too.
            case 0 -> numbers.get(cluster.scenario.forgets() ? cluster.random.nextInt(2) : 0);
            case 1 ->
                cluster.oneIn(3)
                        ? inAnyRegion(FIRST_CALLER + cluster.random.nextInt(BULK_NUMBERS_PER_REGION))
                        : cluster.pick(numbers);
            default -> numbers.get(numbers.size() - 1 - cluster.random.nextInt(CROWD));
        };
    }

    /** One leading digit matches no site's prefix, so that some homes come from the hash. */
    private long inAnyRegion(long suffix) {
        return Long.parseLong("" + (1 + cluster.random.nextInt(cluster.sites() + 1)) + suffix);
    }
}
