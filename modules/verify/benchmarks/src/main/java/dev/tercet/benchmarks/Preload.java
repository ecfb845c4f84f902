package dev.tercet.benchmarks;

import dev.tercet.backup.FirstGraph;
import dev.tercet.backup.Founder;
import dev.tercet.backup.Progress;
import dev.tercet.graph.Sharding;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.PairSort;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import dev.tercet.node.DataFolder;
import dev.tercet.platform.Disk;
import dev.tercet.workload.Aged;
import dev.tercet.workload.Spec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the graph of the workload {@code aged} straight into empty data folders, as a restore would.
 *
 * <pre>
 * Preload CONFIG SUBSCRIBERS NODE DATA MS   one node's folder; run it on every machine, and then start the nodes
 * Preload CONFIG SUBSCRIBERS DIR            starts a local cluster on that graph
 * </pre>
 *
 * MS dates the files, in ms since 1970, and must be the same on all machines. Use the present, since old files are due for
 * a rewrite. Then run {@code tercet load --workload aged --subscribers SUBSCRIBERS}, and {@code tercet verify} on its histories.
 * Each subscriber stands for 100 edges. It needs up to 8 bytes of heap for each, and 25 for each that the node tallies.
 */
public final class Preload implements FirstGraph {
    private static final long CLUSTER_SEED = 0x5eed_0f_a9edL;

    private final Aged circle;
    private final Founder founder;
    /** By shard: the places of its subscribers in the circle. */
    private final int[][] places;

    private Preload(Aged circle, Founder founder) {
        this.circle = circle;
        this.founder = founder;
        Sharding sharding = founder.sharding();
        IntStream.@Nullable Builder[] found = new IntStream.Builder[sharding.shards()];
        founder.shards().forEach(shard -> found[shard] = IntStream.builder());
        for (int place = 0; place < Math.toIntExact(circle.subscribers()); place++) {
            IntStream.Builder ofShard = found[sharding.shardOfNumber(circle.number(place))];
            if (ofShard != null) {
                ofShard.add(place);
            }
        }
        places = Arrays.stream(found)
                .map(ofShard -> ofShard == null ? new int[0] : ofShard.build().toArray())
                .toArray(int[][]::new);
    }

    public static void main(String[] arguments) throws IOException {
        Topology topology = TopologyFile.read(Path.of(arguments[0]));
        long subscribers = Long.parseLong(arguments[1]);
        if (arguments.length == 5) {
            fill(topology, subscribers, Long.parseLong(arguments[4]), Map.of(arguments[2], Path.of(arguments[3])));
        } else {
            LocalCluster.up(
                    Path.of(arguments[2]),
                    topology,
                    new ClusterOptions(0, 0, 0, false, false, false, 0),
                    (planned, folders) -> fill(planned, subscribers, System.currentTimeMillis(), folders));
        }
    }

    private static void fill(Topology topology, long subscribers, long stamp, Map<String, Path> folders)
            throws IOException {
        long startNanos = System.nanoTime();
        Aged circle = new Aged(new Spec(Spec.Kind.AGED, 1, Spec.sitesOf(topology), 1, subscribers, 1, 1, true, 1));
        Map<String, Disk> disks = new TreeMap<>();
        for (Map.Entry<String, Path> node : folders.entrySet()) {
            try (DataFolder folder = new DataFolder(node.getValue())) {
                disks.put(node.getKey(), folder.disk());
            }
        }
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            Founder founder = new Founder(topology, CLUSTER_SEED, stamp, disks, scheduler);
            founder.fill(new Preload(circle, founder), new Progress());
        }
        System.out.printf(
                "%s: their share of %s, in %.1f s%n",
                folders.keySet(), circle.totalsWith(0), (System.nanoTime() - startNanos) / 1e9);
    }

    @Override
    public long triangles() {
        return circle.totalsWith(0).triangles();
    }

    @Override
    public long edges() {
        return circle.totalsWith(0).edges();
    }

    @Override
    public void subscribers(SubscriberSink sink) {
        for (long place = 0; place < circle.subscribers(); place++) {
            sink.add(circle.number(place), circle.trianglesEach(), Aged.CONTACTS);
        }
    }

    @Override
    public void entries(Sharding sharding, int shard, EntrySink sink) {
        int rows = places[shard].length;
        long[] keysAndPlaces = new long[2 * rows];
        for (int row = 0; row < rows; row++) {
            keysAndPlaces[2 * row] = sharding.key(circle.number(places[shard][row]));
            keysAndPlaces[2 * row + 1] = places[shard][row];
        }
        PairSort.sort(keysAndPlaces, rows);
        long[] contacts = new long[Aged.CONTACTS];
        long classes = founder.classesOf(shard);
        for (int row = 0; row < rows; row++) {
            int count = circle.contacts(keysAndPlaces[2 * row + 1], classes, contacts);
            Arrays.sort(contacts, 0, count);
            for (int i = 0; i < count; i++) {
                sink.add(keysAndPlaces[2 * row], contacts[i], Long.MAX_VALUE);
            }
        }
    }
}
