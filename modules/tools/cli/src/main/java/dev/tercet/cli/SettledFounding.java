package dev.tercet.cli;

import dev.tercet.backup.FirstGraph;
import dev.tercet.backup.Founder;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Dates;
import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.PairSort;
import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import dev.tercet.workload.Lift;
import dev.tercet.workload.Settled;
import dev.tercet.workload.Workload.Totals;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The graph of {@code settled}, as some nodes need it. It takes 4 bytes of heap for each subscriber in their shards. */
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
    private final Homes homes;
    private final long stamp;
    private final double millisPerAge;
    /** The places of the hubs whose rows are sliced over the parts. */
    private final int[] sliced;
    /** By shard: the places of the others. */
    private final int[][] places;

    SettledFounding(Settled workload, Founder founder, Topology topology, long stamp) {
        this.workload = workload;
        this.founder = founder;
        this.stamp = stamp;
        graph = workload.graph();
        counts = graph.counts();
        Sharding sharding = founder.sharding();
        grouping = Grouping.ofParts(
                sharding, sharding.shards() / topology.settings().shardsPerPart());
        homes = new Homes(topology, sharding.seed());
        millisPerAge = 1_000.0 * topology.settings().retentionS() / Settled.PERIODS_PER_WINDOW / AGES_PER_PERIOD;
        sliced = graph.hubs().filter(this::isSliced).toArray();
        IntStream.@Nullable Builder[] found = new IntStream.Builder[sharding.shards()];
        founder.shards().forEach(shard -> found[shard] = IntStream.builder());
        graph.subscribers().forEach(place -> {
            IntStream.Builder ofShard = found[sharding.shardOfNumber(graph.number(place))];
            if (ofShard != null && !isSliced(place)) {
                ofShard.add(place);
            }
        });
        places = new int[found.length][];
        for (int shard = 0; shard < found.length; shard++) {
            IntStream.Builder ofShard = found[shard];
            places[shard] = ofShard == null ? new int[0] : ofShard.build().toArray();
            found[shard] = null;
        }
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
        graph.subscribers().forEach(place -> {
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
        long classes = founder.classesOf(shard);
        for (int i = 0; i < keysAndPlaces.length; i += 2) {
            long key = keysAndPlaces[i];
            int place = (int) keysAndPlaces[i + 1];
            if (place == THE_LIST_OF_HUBS) {
                IntStream.of(sliced).mapToLong(graph::number).sorted().forEach(hub -> sink.add(key, hub, stamp));
            } else {
                boolean isWhole = !isSliced(place);
                for (long contact : row(place, classes, number -> isWhole || grouping.groupOf(number) == group)) {
                    long age = contact & (1 << AGE_BITS) - 1;
                    long number = contact >>> AGE_BITS;
                    sink.add(key, number, stamp - Math.round(age * millisPerAge), firstCall(key, number));
                }
            }
        }
    }

    /** Ascending numbers, each followed by the bits of its age. */
    private long[] row(int place, long classes, LongPredicate isHere) {
        int home = homes.of(graph.number(place));
        long[] row = new long[graph.contacts(place)];
        int[] size = {0};
        workload.contacts(place, other -> (classes >>> Regions.edgeClass(home, other) & 1) != 0, (number, periods) -> {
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
