package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.cluster.Progress;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.Lulls;
import dev.tercet.model.Edges;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shadow sites copy once the graph has left memory, and compute again when they are needed. */
@Tag("slow")
class StandbyTest {
    private static final int SITE_B = 1;
    private static final Tuning CRAMPED = Tuning.from(Draw.random(new Random(1), true));

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS)).with(CRAMPED);
    private final World world = cluster.world;
    private boolean losesRecords;

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aQuietDutyIsComputedAtBothSites() {
        cluster.with(Tuning.SHIPPED).startAll().grow(50);

        assertThat(cluster.count(Counter.GRAPH_STANDBYS)).isZero();
    }

    @Test
    void theShadowTracesAYoungGraphFromSketchesAndStillComputesSamples() {
        cluster.startAll().grow(20);
        long work = work();
        long traced = countAtShadowOfB(Counter.GRAPH_TRACED_EPOCHS);
        long samples = countAtShadowOfB(Counter.GRAPH_SAMPLES);
        for (int batch = 0; batch < 40; batch++) {
            cluster.grow(1);
            world.runFor(400);
        }
        cluster.assertExact();

        assertThat(countAtShadowOfB(Counter.GRAPH_SAMPLES)).isGreaterThan(samples);
        assertThat(countAtShadowOfB(Counter.GRAPH_TRACED_EPOCHS) - traced).isGreaterThan(2 * 35);
        assertThat(cluster.count(Counter.GRAPH_TRACE_FAILURES)).isZero();
        assertThat((work() - work) / 40.0 / workOfABatchAtBothSites()).isBetween(0.5, 0.65);
        cluster.assertDisksHoldEveryEdge();
    }

    @Test
    void theShadowCopiesWhileRecordsAreRepeatsAndStillComputesSamples() {
        cluster.startAll().grow(20);
        repeatFor(15_000);
        assertThat(countAtShadowOfB(Counter.GRAPH_STANDBYS)).isPositive();

        long before = work();
        int rounds = repeatFor(20_000);
        double whileCopying = (double) (work() - before) / (20 * rounds);
        assertThat(countAtShadowOfB(Counter.GRAPH_SAMPLES)).isPositive();
        assertThat(whileCopying / workOfABatchAtBothSites()).isBetween(0.5, 0.65);

        cluster.grow(90);
        // With the question's own wait, that makes the promised 15 s.
        world.runFor(10_000);
        cluster.assertExact();
    }

    @Test
    void answersAreExactAfterAFloodOfNewEdgesEndsTheCopying() {
        cluster.startAll().grow(20);
        repeatFor(15_000);
        assertThat(countAtShadowOfB(Counter.GRAPH_STANDBYS)).isPositive();
        repeatFor(20_000);

        cluster.grow(60);
        cluster.grow(30);

        cluster.assertExact();
    }

    @Test
    void theShadowTakesOverFromAHomeThatIsStuckButStillGossips() {
        outgrowMemory();
        long starts = startsAtShadowOfB();

        world.machines(SITE_B).forEach(machine -> machine.setSlowness(100_000));
        cluster.saveOneBatch();
        world.runFor(8_000);

        assertThat(startsAtShadowOfB()).isGreaterThan(starts);
        assertThat(cluster.status().watermark()).isGreaterThanOrEqualTo(cluster.lastStamp());
        cluster.assertExact();
    }

    /** The home site misses some of its records. Its logs are sound and its shadow copies them, so only a sample can tell. */
    @Test
    void aSampleFindsAHomeSiteThatComputesWrongly() {
        world.machines().forEach(machine -> machine.setMemoryBytes(64 << 10));
        cluster.startAll();
        for (Machine machine : world.machines(SITE_B)) {
            Platform platform = machine.boot(CRAMPED);
            cluster.start(machine.name(), platform.withNetwork(losingRecords(platform.network())), cluster.topology);
        }
        world.runFor(8_000);
        cluster.grow(50);
        assertThat(countAtShadowOfB(Counter.GRAPH_STANDBYS)).isPositive();

        world.runFor(2_000);
        losesRecords = true;
        Ingest ingest = cluster.call("a-1", Engine::ingest);
        Random random = new Random(9);
        for (int batch = 0; batch < 300 && !isDisputed(); batch++) {
            Edges records = Edges.wrap(random.longs(40, 2_000_000, 2_001_500).toArray());
            var _ = world.machine("a-1").start(() -> ingest.save(new Ingest.Batch(null, 0, records)));
            world.runFor(100);
        }

        assertThat(isDisputed()).isTrue();
        world.runFor(5_000);
        assertThatThrownBy(() -> cluster.operate(Operations::endDispute)).hasMessageContaining("restore a backup");
    }

    @Test
    void andFromOneThatIsLost() {
        outgrowMemory();

        cluster.saveOneBatch();
        world.machines(SITE_B).forEach(Machine::wipe);
        world.runFor(15_000);
        cluster.operate(operations -> operations.retire("b"));

        cluster.assertGraphsHoldEveryEdge();
    }

    private boolean isDisputed() {
        return Json.read(world.document(Progress.KEY).bytes(), Progress.class).disputed();
    }

    /** It empties the shares of duty b that one node deals to the other. */
    private Network losingRecords(Network network) {
        long classes = cluster.record().newestRules().assignment().held().get(SITE_B);
        return new Network() {
            @Override
            public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
                return network.call(node, rpc, request, timeoutMillis);
            }

            @Override
            public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
                return network.open(node, rpc, request);
            }

            @Override
            public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
                network.serve(rpc, handler);
            }

            @Override
            @SuppressWarnings("unchecked")
            public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
                network.serveStream(rpc, (request, out) -> {
                    boolean isOfDuty = request.toString().contains("Share[classes=" + classes + ",");
                    handler.accept(
                            request,
                            reply -> out.accept(
                                    losesRecords && isOfDuty && reply instanceof Lulls.Piece piece
                                            ? (R) new Lulls.Piece(emptied(piece.chunk()), piece.emptyEpochs())
                                            : reply));
                });
            }

            @Override
            public void learn(Topology topology) {
                network.learn(topology);
            }
        };
    }

    /** A share's first two bytes say that it has no erasures, and how many passes it needs. */
    private static Chunk emptied(Chunk shares) {
        return new Chunk(
                shares.through(),
                shares.items().stream()
                        .map(item -> new Chunk.Item(item.epoch(), Arrays.copyOf(item.payload(), 2)))
                        .toList());
    }

    private int repeatFor(long millis) {
        int rounds = 0;
        for (long end = world.elapsedMillis() + millis; world.elapsedMillis() < end; rounds++) {
            cluster.repeatEveryBatch();
        }
        return rounds;
    }

    /** With the shipped tuning, these few records are too few for a shadow to stand by. */
    private static double workOfABatchAtBothSites() {
        try (Cluster quiet = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS))) {
            quiet.startAll().grow(10);
            quiet.world.runFor(3_000);
            return workOf(quiet) / 10.0;
        }
    }

    private long work() {
        return workOf(cluster);
    }

    private static long workOf(Cluster cluster) {
        return cluster.status().nodes().stream().mapToLong(Status.Node::work).sum();
    }

    private void outgrowMemory() {
        world.machines().forEach(machine -> machine.setMemoryBytes(64 << 10));
        cluster.startAll();
        cluster.grow(50);
        assertThat(countAtShadowOfB(Counter.GRAPH_STANDBYS)).isPositive();
    }

    private long startsAtShadowOfB() {
        return countAtShadowOfB(Counter.GRAPH_LEADER_STARTS);
    }

    private long countAtShadowOfB(Counter counter) {
        return world.machines(cluster.record().layout().plan().shadow(SITE_B)).stream()
                .mapToLong(machine -> machine.platform().counters().get(counter))
                .sum();
    }
}
