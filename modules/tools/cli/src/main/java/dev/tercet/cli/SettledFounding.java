package dev.tercet.cli;

import dev.tercet.backup.FirstGraph;
import dev.tercet.backup.Founder;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Dates;
import dev.tercet.model.Numbers;
import dev.tercet.model.PairSort;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.workload.FirstRows;
import dev.tercet.workload.Lift;
import dev.tercet.workload.Settled;
import dev.tercet.workload.Workload.Totals;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The graph of {@code settled}, as some nodes need it. It keeps 4 bytes for each subscriber in their shards, and 4 for each in their tallies. */
final class SettledFounding implements FirstGraph {
    /** A number has 50 bits, which leaves 13 for its edge's age. */
    private static final int AGE_BITS = 13;

    private static final int AGES_PER_PERIOD = 256;
    private static final int THE_LIST_OF_HUBS = -1;

    private final Settled workload;
    private final Lift graph;
    private final Lift.Counts counts;
    private final Founder founder;
    private final Grouping grouping;
    private final long stamp;
    private final double millisPerAge;
    /** The places of the hubs whose rows are sliced over the parts. */
    private final int[] sliced;
    /** By shard: the places of the others. */
    private final int[][] places;
    /** The places of those whom these nodes' tallies keep. */
    private final int[] tallied;

    private final Map<Long, FirstRows> rowsByClasses = new ConcurrentHashMap<>();

    SettledFounding(Settled workload, Founder founder, Topology topology, long stamp) {
        this.workload = workload;
        this.founder = founder;
        this.stamp = stamp;
        graph = workload.graph();
        counts = graph.counts();
        Sharding sharding = founder.sharding();
        grouping = Grouping.ofParts(
                sharding, sharding.shards() / topology.settings().shardsPerPart());
        millisPerAge = 1_000.0 * topology.settings().retentionS() / Settled.PERIODS_PER_WINDOW / AGES_PER_PERIOD;
        sliced = graph.hubs().filter(this::isSliced).toArray();
        places = placesByShard(sharding);
        boolean[][] isHeld = new boolean[topology.regions()][grouping.groups()];
        founder.parts().forEach(part -> isHeld[part.duty()][part.index()] = true);
        tallied = placesOf(number -> {
            Part part = founder.tallyOf(number);
            return isHeld[part.duty()][part.index()];
        });
    }

    @Override
    public long triangles() {
        return counts.ofGraph().triangles();
    }

    @Override
    public long edges() {
        return graph.edges();
    }

    @Override
    public void subscribers(SubscriberSink sink) {
        IntStream.of(tallied).forEach(place -> {
            Totals totals = counts.of(place);
            sink.add(graph.number(place), totals.triangles(), totals.edges());
        });
    }

    @Override
    public void entries(Sharding sharding, int shard, EntrySink sink) {
        int group = shard / grouping.shardsPerGroup();
        IntStream slices = IntStream.concat(IntStream.of(THE_LIST_OF_HUBS), IntStream.of(sliced))
                .filter(place -> grouping.shardOf(numberAt(place), group) == shard);
        long[] keysAndPlaces = IntStream.concat(IntStream.of(places[shard]), slices)
                .asLongStream()
                .flatMap(place -> LongStream.of(sharding.key(numberAt((int) place)), place))
                .toArray();
        PairSort.sort(keysAndPlaces, keysAndPlaces.length / 2);
        FirstRows rows = rowsByClasses.computeIfAbsent(founder.classesOf(shard), workload::firstRows);
        for (int i = 0; i < keysAndPlaces.length; i += 2) {
            long key = keysAndPlaces[i];
            int place = (int) keysAndPlaces[i + 1];
            if (place == THE_LIST_OF_HUBS) {
                IntStream.of(sliced).mapToLong(graph::number).sorted().forEach(hub -> sink.add(key, hub, stamp));
            } else {
                boolean isWhole = !isSliced(place);
                long own = sharding.number(key);
                for (long contact : row(rows, place, own, number -> isWhole || grouping.groupOf(number) == group)) {
                    long age = contact & (1 << AGE_BITS) - 1;
                    long number = contact >>> AGE_BITS;
                    if (number < own) {
                        sink.add(key, number, stamp);
                    } else {
                        sink.add(key, number, stamp - Math.round(age * millisPerAge), firstCall(key, number));
                    }
                }
            }
        }
    }

    private int[][] placesByShard(Sharding sharding) {
        boolean[] isHeld = new boolean[sharding.shards()];
        founder.shards().forEach(shard -> isHeld[shard] = true);
        List<IntStream.Builder> found =
                Stream.generate(IntStream::builder).limit(isHeld.length).toList();
        for (int place : placesOf(number -> isHeld[sharding.shardOfNumber(number)])) {
            if (!isSliced(place)) {
                found.get(sharding.shardOfNumber(graph.number(place))).add(place);
            }
        }
        return found.stream().map(ofShard -> ofShard.build().toArray()).toArray(int[][]::new);
    }

    /** Ascending. */
    private int[] placesOf(LongPredicate numbers) {
        return graph.subscribers()
                .parallel()
                .filter(place -> numbers.test(graph.number(place)))
                .toArray();
    }

    /** Ascending numbers, each followed by the bits of its age. Those below the subscriber's own need none. */
    private long[] row(FirstRows rows, int place, long own, LongPredicate isHere) {
        long[] row = new long[graph.contacts(place)];
        int[] size = {0};
        rows.contacts(place, own, (number, periods) -> {
            if (isHere.test(number)) {
                row[size[0]++] = number << AGE_BITS | (long) (periods * AGES_PER_PERIOD);
            }
        });
        Arrays.sort(row, 0, size[0]);
        return Arrays.copyOf(row, size[0]);
    }

    /** Dates take room in the files, so three edges in four are young enough to have one. None is recent enough for an alert. */
    private int firstCall(long key, long neighbour) {
        int daysAgo = 1 + Math.floorMod(Numbers.hash(neighbour, key), Dates.DAYS_KNOWN * 4 / 3);
        return Dates.of(stamp) - daysAgo * Dates.DAY;
    }

    private boolean isSliced(int place) {
        return graph.contacts(place) > grouping.hubRow();
    }

    private long numberAt(int place) {
        return place == THE_LIST_OF_HUBS ? Excerpt.HUBS : graph.number(place);
    }
}
