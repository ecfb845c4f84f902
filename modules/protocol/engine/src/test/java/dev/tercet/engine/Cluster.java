package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Assignment;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Whole engines on the simulated runtime: by default four sites of two nodes, and a random graph whose counts are known. */
final class Cluster implements AutoCloseable {
    static final long LITTLE_MEMORY_BYTES = 1 << 20;

    /** Two parts of two shards each, so that even a small graph has files of many pages. */
    static final Settings FEW_SHARDS = Settings.DEFAULT.withParts(2, 2);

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

    private final List<Edges> saved = new ArrayList<>();
    private Tuning tuning = Tuning.SHIPPED;
    private String entrance = "a-1";
    private long triangles;
    private long edges;
    private long lastStamp;

    Cluster() {
        this(5);
    }

    Cluster(long seed) {
        this(seed, Topologies.of(4, 2, FEW_SHARDS));
    }

    Cluster(long seed, Topology topology) {
        this.topology = topology;
        this.world = new World(seed, topology);
    }

    /** With so little memory, graphs spill to their files as they grow. It takes effect at each node's next start. */
    Cluster withLittleMemory() {
        world.machines().forEach(machine -> machine.setMemoryBytes(LITTLE_MEMORY_BYTES));
        return this;
    }

    Cluster with(Tuning other) {
        tuning = other;
        return this;
    }

    Cluster startAll() {
        world.machines().forEach(this::start);
        world.runFor(8_000);
        return this;
    }

    /** Kills what ran there before. */
    void start(Machine machine) {
        start(machine, configurationOf(machine));
    }

    Topology configurationOf(Machine machine) {
        return topology.node(machine.name()).isPresent() ? topology : record().topology();
    }

    void start(Machine machine, Topology configured) {
        start(machine.name(), machine.boot(tuning), configured);
    }

    void start(String name, Platform platform, Topology configured) {
        Engine engine = new Engine(platform, configured, name);
        engines.put(name, engine);
        platform.scope().spawn("start", engine::start);
    }

    /** Starts a node that must refuse to start, and returns its reason. */
    String refusalOf(Machine machine) {
        Engine engine = new Engine(machine.boot(tuning), topology, machine.name());
        TercetException refusal = catchThrowableOfType(TercetException.class, () -> machine.run(engine::start));
        assertThat(refusal).as("the refusal of %s", machine.name()).isNotNull();
        assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
        machine.kill();
        return refusal.getMessage();
    }

    void sendBatchesTo(String node) {
        entrance = node;
    }

    /** Saves batches one after another, by default at site a. A lane with coarse stamps may date a later one earlier. */
    void grow(int batches) {
        for (int batch = 0; batch < batches; batch++) {
            lastStamp = Math.max(lastStamp, world.await(saveBatch()));
            truth.put(lastStamp, List.of(triangles, edges, (long)
                    neighbours.get(1).cardinality()));
            world.runFor(100);
        }
    }

    /** Returns at the moment of the acknowledgement, when only the lane has the batch. */
    void saveOneBatch() {
        lastStamp = Math.max(lastStamp, world.await(saveBatch()));
    }

    /** Saves batches, and waits until the lanes have dropped them, so that only the replicas have their edges. */
    void fill(int batches) {
        grow(batches);
        world.runFor(20_000);
        awaitWhole();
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
        Ingest ingest = engines.get(entrance).ingest();
        return world.machine(entrance).start(() -> {
            long stamp = ingest.save(new Ingest.Batch(null, 0, records)).stamp();
            saved.add(records);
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

    /** For tasks of the world, which cannot run it. Status never waits. */
    Optional<Status> statusIfUp() {
        try {
            return world.machine("a-1").isUp()
                    ? Optional.of(engines.get("a-1").operations().status())
                    : Optional.empty();
        } catch (TercetException notJoined) {
            return Optional.empty();
        }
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

    /** T must have passed the moment of the call, so that status cannot be from before a change. */
    void awaitWhole() {
        long sinceMillis = world.nowMillis();
        await(
                status -> status.watermark() >= sinceMillis
                        && status.moves().isEmpty()
                        && status.redundant()
                        && status.state() == Status.State.FRESH,
                120_000);
    }

    /** The totals, and every subscriber's counts, have every acknowledged edge. */
    void assertExact() {
        Moment moment = Moment.atLeast(lastStamp);
        Answers.Count count = call(asked(), engine -> engine.answers().count(moment));
        assertThat(count)
                .extracting(Answers.Count::triangles, Answers.Count::edges)
                .containsExactly(triangles, edges);
        for (int first = 0; first < SUBSCRIBERS; first += SUBSCRIBERS / 2) {
            int[] some = IntStream.range(first, first + SUBSCRIBERS / 2).toArray();
            List<Long> numbers = Arrays.stream(some).mapToObj(Cluster::number).toList();
            assertThat(call(asked(), engine -> engine.answers().subscribers(numbers, moment))
                            .subscribers())
                    .map(row -> List.of(row.contacts(), row.triangles()))
                    .isEqualTo(Arrays.stream(some)
                            .mapToObj(one -> List.of((long) neighbours.get(one).cardinality(), trianglesOf(one)))
                            .toList());
        }
    }

    private String asked() {
        return engines.containsKey("a-2") ? "a-2" : "a-1";
    }

    /** Sends every record again. An edge that a graph had lost would pass for a new one, and be counted twice. */
    void assertGraphsHoldEveryEdge() {
        repeatEveryBatch();
        grow(2);
        assertExact();
    }

    void repeatEveryBatch() {
        saved.forEach(records -> call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records))));
    }

    /** The same after a power cut, so that only what is on the disks counts. */
    void assertDisksHoldEveryEdge() {
        List<Machine> running = world.machines().stream().filter(Machine::isUp).toList();
        running.forEach(Machine::losePower);
        running.forEach(this::start);
        world.runFor(8_000);
        awaitWhole();
        assertGraphsHoldEveryEdge();
    }

    ClusterRecord record() {
        return Json.read(world.document(ClusterRecord.KEY).bytes(), ClusterRecord.class);
    }

    List<Machine> replicas(Part part) {
        return record().replicas(part).stream().map(world::machine).toList();
    }

    /** Starts more nodes at a site, and orders the change. */
    List<Machine> addNodes(int site, int count) {
        List<Topology.Node> added = IntStream.range(0, count)
                .mapToObj(i -> Topologies.node(site, world.machines(site).size() + i))
                .toList();
        Topology larger = withNodes(site, Stream.concat(nodesAt(site), added.stream()));
        List<Machine> machines =
                added.stream().map(node -> world.addMachine(node.name(), site)).toList();
        machines.forEach(machine ->
                machine.setMemoryBytes(world.machine("a-1").platform().memoryBytes()));
        machines.forEach(machine -> start(machine, larger));
        operate(operations -> operations.replan(larger));
        return machines;
    }

    void remove(Machine machine) {
        Topology smaller = withNodes(
                machine.site(),
                nodesAt(machine.site()).filter(node -> !node.name().equals(machine.name())));
        operate(operations -> operations.replan(smaller));
    }

    private Stream<Topology.Node> nodesAt(int site) {
        return record().topology().sites().get(site).nodes().stream();
    }

    private Topology withNodes(int site, Stream<Topology.Node> nodes) {
        Topology present = record().topology();
        List<Topology.Site> sites = new ArrayList<>(present.sites());
        sites.set(site, sites.get(site).withNodes(nodes.toList()));
        return new Topology(sites, present.links(), present.settings());
    }

    /** Over the latest process of each machine. */
    long count(Counter counter) {
        return world.machines().stream()
                .mapToLong(machine -> machine.platform().counters().get(counter))
                .sum();
    }

    void assertListsTriangles(String node) {
        assertThat(listTriangles(node, 0)).isNotEmpty().hasSize((int) trianglesOf(0));
    }

    private long trianglesOf(int subscriber) {
        return neighbours.get(subscriber).stream()
                        .mapToLong(other -> common(subscriber, other))
                        .sum()
                / 2;
    }

    /** Subscribers 0 to 3 live at sites a to d. */
    List<Answers.Triangle> listTriangles(String node, int subscriber) {
        Moment moment = Moment.atLeast(lastStamp);
        List<Answers.Triangle> listed = new ArrayList<>();
        String next = null;
        do {
            String cursor = next;
            Answers.TrianglePage page =
                    call(node, engine -> engine.answers().triangles(number(subscriber), 1_000, cursor, moment));
            listed.addAll(page.triangles());
            next = page.next();
        } while (next != null);
        return listed;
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

    /** Returns about two seconds after T has reached such a stage. */
    void awaitInForce(Predicate<Assignment> stage) {
        await(_ -> stage.test(record().newestRules().assignment()), 120_000);
        long dueMillis = world.nowMillis() + 11_000;
        await(status -> status.watermark() >= dueMillis, 120_000);
    }

    void assertExports(List<List<Long>> expected, Moment moment) {
        List<List<Long>> rows = new ArrayList<>();
        String cursor = null;
        do {
            String from = cursor;
            Answers.ExportPage page =
                    call("a-2", engine -> engine.answers().export(ExportTable.EDGES, 100_000, from, moment));
            for (long[] row : page.rows()) {
                rows.add(LongStream.of(row).boxed().toList());
            }
            cursor = page.next();
        } while (cursor != null);
        assertThat(rows).hasSameSizeAs(expected);
        assertThat(Set.copyOf(rows).equals(Set.copyOf(expected))).isTrue();
    }

    /** Forgets the batches so far too, since sending them again would bring the edges back. */
    void erase(int subscriber) {
        lastStamp = call("a-1", engine -> engine.privacy().erase(List.of(number(subscriber))))
                .end();
        triangles -= trianglesOf(subscriber);
        edges -= neighbours.get(subscriber).cardinality();
        neighbours.forEach(row -> row.clear(subscriber));
        neighbours.get(subscriber).clear();
        saved.clear();
        world.runFor(1_000);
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
