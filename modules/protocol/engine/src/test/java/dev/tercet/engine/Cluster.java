package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Whole engines on the simulated runtime: by default four sites of two nodes, and a random graph whose counts are known. */
final class Cluster implements AutoCloseable {
    private static final int SUBSCRIBERS = 1_500;
    private static final int BATCH_RECORDS = 1_000;

    final Topology topology;
    final World world;
    private final Map<String, Engine> engines = new TreeMap<>();
    private final List<BitSet> neighbours =
            Stream.generate(BitSet::new).limit(SUBSCRIBERS).toList();
    private final Random random = new Random(3);

    /** By stamp: the triangles, the edges, and the contacts of a subscriber who lives at site b. */
    private final TreeMap<Long, List<Long>> truth = new TreeMap<>(Map.of(0L, List.of(0L, 0L, 0L)));

    private long triangles;
    private long edges;
    private long lastStamp;

    Cluster() {
        this(5);
    }

    Cluster(long seed) {
        this(seed, Topologies.of(4, 2));
    }

    Cluster(long seed, Topology topology) {
        this.topology = topology;
        this.world = new World(seed, topology);
    }

    Cluster startAll() {
        world.machines().forEach(this::start);
        world.runFor(8_000);
        return this;
    }

    /** Kills what ran there before. */
    void start(Machine machine) {
        start(machine, topology);
    }

    void start(Machine machine, Topology configured) {
        start(machine.name(), machine.boot(), configured);
    }

    void start(String name, Platform platform, Topology configured) {
        Engine engine = new Engine(platform, configured, name);
        engines.put(name, engine);
        platform.scope().spawn("start", engine::start);
    }

    /** Starts a node that must refuse to start, and returns its reason. */
    String refusalOf(Machine machine) {
        Engine engine = new Engine(machine.boot(), topology, machine.name());
        TercetException refusal = catchThrowableOfType(TercetException.class, () -> machine.run(engine::start));
        assertThat(refusal).as("the refusal of %s", machine.name()).isNotNull();
        assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
        machine.kill();
        return refusal.getMessage();
    }

    /** Saves batches at site a, one after another. */
    void grow(int batches) {
        for (int batch = 0; batch < batches; batch++) {
            lastStamp = world.await(saveBatch());
            truth.put(lastStamp, List.of(triangles, edges, (long)
                    neighbours.get(1).cardinality()));
            world.runFor(100);
        }
    }

    /** Returns at the moment of the acknowledgement, when only the lane has the batch. */
    void saveOneBatch() {
        lastStamp = world.await(saveBatch());
    }

    /** Does not wait for one batch before it sends the next, so that no epoch is empty. */
    void growInEveryEpoch(int batches) {
        List<CompletableFuture<Long>> stamps = new ArrayList<>();
        for (int batch = 0; batch < batches; batch++) {
            stamps.add(saveBatch());
            world.runFor(100);
        }
        stamps.forEach(stamp -> lastStamp = Math.max(lastStamp, world.await(stamp)));
    }

    private CompletableFuture<Long> saveBatch() {
        int[] ends = random.ints(2 * BATCH_RECORDS, 0, SUBSCRIBERS).toArray();
        Edges records =
                Edges.wrap(Arrays.stream(ends).mapToLong(Cluster::number).toArray());
        Ingest ingest = engines.get("a-1").ingest();
        return world.machine("a-1").start(() -> {
            long stamp = ingest.save(new Ingest.Batch(null, 0, records)).stamp();
            for (int i = 0; i < ends.length; i += 2) {
                count(ends[i], ends[i + 1]);
            }
            return stamp;
        });
    }

    <T> T call(String node, Function<Engine, T> request) {
        return world.machine(node).call(() -> request.apply(engines.get(node)));
    }

    void operate(Consumer<Operations> order) {
        world.machine("a-1").run(() -> order.accept(engines.get("a-1").operations()));
    }

    Status status() {
        return call("a-1", engine -> engine.operations().status());
    }

    Status.Node node(String name) {
        return status().nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Looks at status ten times a second. */
    void await(Predicate<Status> condition, long timeoutMillis) {
        long deadline = world.elapsedMillis() + timeoutMillis;
        for (Status status = status(); !condition.test(status); status = status()) {
            assertThat(world.elapsedMillis()).as("still waiting at %s", status).isLessThan(deadline);
            world.runFor(100);
        }
    }

    void awaitWhole(int generation) {
        await(
                status ->
                        status.generation() == generation && status.redundant() && status.state() == Status.State.FRESH,
                120_000);
    }

    /** The totals, and one subscriber's, have every acknowledged edge. */
    void assertExact() {
        Moment moment = Moment.atLeast(lastStamp);
        Answers.Count count = call("a-2", engine -> engine.answers().count(moment));
        assertThat(count)
                .extracting(Answers.Count::triangles, Answers.Count::edges)
                .containsExactly(triangles, edges);
        assertThat(call("a-2", engine -> engine.answers().subscribers(List.of(number(0)), moment))
                        .subscribers())
                .singleElement()
                .matches(row -> row.contacts() == neighbours.getFirst().cardinality());
    }

    void assertListsTriangles(String node) {
        BitSet own = neighbours.getFirst();
        long sides = own.stream().mapToLong(other -> common(0, other)).sum();
        assertThat(listTriangles(node, 0)).isNotEmpty().hasSize((int) sides / 2);
    }

    /** Subscribers 0 to 3 live at sites a to d. */
    List<Answers.Triangle> listTriangles(String node, int subscriber) {
        Moment moment = Moment.atLeast(lastStamp);
        return call(node, engine -> engine.answers().triangles(number(subscriber), 1_000, null, moment))
                .triangles();
    }

    /** Whatever the count that the node gives, it must be exact at its own watermark. Returns whether it gave one. */
    boolean answersExactlyIfAtAll(String node, Moment moment) {
        try {
            Answers.Count count = call(node, engine -> engine.answers().count(moment));
            assertThat(List.of(count.triangles(), count.edges()))
                    .as("%s at %s", count, node)
                    .isEqualTo(truth.floorEntry(count.watermark()).getValue().subList(0, 2));
            Answers.Subscribers rows = call(node, engine -> engine.answers().subscribers(List.of(number(1)), moment));
            assertThat(rows.subscribers().getFirst().contacts())
                    .as("%s at %s", rows, node)
                    .isEqualTo(truth.floorEntry(rows.watermark()).getValue().get(2));
            return true;
        } catch (TercetException refused) {
            return false;
        }
    }

    /** Number, triangles and contacts, for everybody who has a contact. */
    List<List<Long>> subscriberRows() {
        return IntStream.range(0, SUBSCRIBERS)
                .filter(one -> !neighbours.get(one).isEmpty())
                .mapToObj(one -> List.of(
                        number(one),
                        neighbours.get(one).stream()
                                        .mapToLong(other -> common(one, other))
                                        .sum()
                                / 2,
                        (long) neighbours.get(one).cardinality()))
                .toList();
    }

    List<List<Long>> edgeRows() {
        return IntStream.range(0, SUBSCRIBERS)
                .boxed()
                .flatMap(one -> neighbours.get(one).stream().mapToObj(other -> List.of(number(one), number(other))))
                .filter(edge -> edge.getFirst() < edge.getLast())
                .toList();
    }

    long lastStamp() {
        return lastStamp;
    }

    long edges() {
        return edges;
    }

    private static long number(int subscriber) {
        return (1 + subscriber % 4) * 1_000_000L + subscriber;
    }

    @Override
    public void close() {
        world.close();
    }

    private long common(int one, int other) {
        return neighbours.get(one).stream().filter(neighbours.get(other)::get).count();
    }

    private void count(int one, int other) {
        if (one != other && !neighbours.get(one).get(other)) {
            triangles += common(one, other);
            edges++;
            neighbours.get(one).set(other);
            neighbours.get(other).set(one);
        }
    }
}
