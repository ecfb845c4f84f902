package dev.tercet.reads;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.feed.Feeds;
import dev.tercet.graph.Duty;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.HalfEpoch;
import dev.tercet.graph.Message;
import dev.tercet.graph.Pass;
import dev.tercet.graph.Shard;
import dev.tercet.graph.ShardGroup;
import dev.tercet.graph.Valuation;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import dev.tercet.store.PartStore;
import dev.tercet.store.Stores;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One duty's three parts on node a-1, fed random arrivals and departures, beside a plain list of the edges at each epoch.
 * The duty owns only some of the triples. A few subscribers have long rows, which become hubs and shrink again.
 */
final class Rig implements AutoCloseable {
    static final long ORIGIN = 1_000;
    static final int DUTY = 0;
    static final int PARTS = 3;
    static final int BUSY = 3;

    record Edge(long low, long high) {}

    final World world;
    final Machine machine;
    final Plan plan;
    final Homes homes;
    final long[] people;
    final GraphClient client;
    final Platform platform;

    /** By epoch: each edge, with the epoch in which it last arrived. */
    private final NavigableMap<Long, Map<Edge, Long>> graphs = new TreeMap<>(Map.of(ORIGIN, Map.of()));

    /** The most arrivals and departures that a part has reported for one row. */
    int mostEvents;

    /** The most entries that a part has put into one reply. */
    int mostEntries;

    private final SplittableRandom random;
    private final List<PartStore> stores = new ArrayList<>();
    private final Grouping grouping;

    Rig(long seed, int population, boolean cramped) {
        this(seed, population, cramped, _ -> {});
    }

    Rig(long seed, int population, boolean cramped, Consumer<Machine> beforeBoot) {
        Topology topology = Topologies.of(3, 1, new Settings(100, 1, null, 600, null).withParts(PARTS, 2));
        world = new World(seed, topology);
        machine = world.machine("a-1");
        beforeBoot.accept(machine);
        random = new SplittableRandom(seed);
        people = LongStream.generate(() -> random.nextLong(100_000_000_000_000L, 400_000_000_000_000L))
                .limit(population)
                .toArray();
        List<Integer> owners = IntStream.rangeClosed(0, Regions.triple(2, 2, 2))
                .mapToObj(triple -> triple % 3 == 1 ? 1 : DUTY)
                .toList();
        plan = new Plan(owners, List.of(0, 1, 2), List.of(1, 2, 0), List.of());
        List<List<String>> none = Collections.nCopies(PARTS, List.of());
        Layout layout = new Layout(plan, List.of(Collections.nCopies(PARTS, List.of("a-1")), none, none));
        ClusterRecord record = ClusterRecord.first(seed, ORIGIN, topology, layout);
        Platform booted = machine.boot(cramped ? Tuning.from(Draw.random(new Random(seed), true)) : Tuning.SHIPPED);
        platform = booted.withNetwork(new Tap(booted.network()));
        Membership membership = new Membership(
                platform,
                "a-1",
                1,
                record,
                new Progress(0, ORIGIN, ORIGIN, false, Schedule.FIRST.reaching(Long.MAX_VALUE)));
        homes = membership.state().homes();
        client = new GraphClient(platform, membership);
        machine.run(() -> {
            membership.start();
            Stores node = new Stores(platform, membership, new Feeds(platform, membership));
            new GraphReads(platform, membership, node::get).start();
            for (Part part : layout.partsOf(DUTY)) {
                stores.add(node.create(part, platform.scope(), HostedParts.folder(HostedParts.GRAPHS, part)));
                stores.getLast().makeWhole();
            }
        });
        grouping = new Grouping(stores.getFirst().sharding(), PARTS, 8, population / 4, 1 << 20);
    }

    long logged() {
        return stores.stream().mapToLong(PartStore::logged).min().orElseThrow();
    }

    Map<Edge, Long> graphAt(long epoch) {
        return graphs.get(Math.max(epoch, ORIGIN));
    }

    /** Each epoch has a date of its own, which has yet to fade. */
    static int dateOf(long epoch) {
        return 40_000_000 + (int) (epoch % 1_000_000);
    }

    /** Called by a task. In every tenth epoch, one of the busy subscribers loses nearly all of its edges. */
    void nextEpoch() {
        long epoch = graphs.lastKey() + 1;
        Map<Edge, Long> graph = new LinkedHashMap<>(graphs.lastEntry().getValue());
        long victim = epoch % 10 == 0 ? people[(int) (epoch / 10 % BUSY)] : 0;
        List<Edge> departing = graph.keySet().stream()
                .filter(edge -> random.nextInt(50) < (edge.low == victim || edge.high == victim ? 49 : 1))
                .toList();
        departing.forEach(graph::remove);
        List<Edge> arriving = Stream.generate(this::randomEdge)
                .limit(people.length / 2)
                .filter(edge -> edge.low != edge.high)
                .filter(edge -> (plan.counted(DUTY) >>> homes.edgeClass(edge.low, edge.high) & 1) != 0)
                .toList();
        arriving.forEach(edge -> graph.putIfAbsent(edge, epoch));
        graphs.put(epoch, graph);
        stage(HalfEpoch.departuresOf(epoch), departing);
        stage(HalfEpoch.arrivalsOf(epoch), arriving);
        stores.forEach(store -> store.commit(epoch));
    }

    /** Called by a task. */
    void seek(long epoch) {
        stores.forEach(store -> store.seek(epoch));
    }

    /** Called by a task. */
    long[] hubs() {
        return stores.getFirst()
                .read(shards -> shards.apply(grouping.shardOf(Excerpt.HUBS, 0)).neighbours(Excerpt.HUBS))
                .value();
    }

    @Override
    public void close() {
        world.close();
        stores.forEach(PartStore::close);
    }

    private final class Tap implements Network {
        private final Network network;

        Tap(Network network) {
            this.network = network;
        }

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
            network.serve(rpc, handler.andThen(reply -> {
                if (reply instanceof RowQuestion.Reply rows) {
                    rows.rows().forEach(row -> mostEvents = Math.max(mostEvents, row.events().length / 2));
                    mostEntries = Math.max(
                            mostEntries,
                            rows.rows().stream()
                                    .mapToInt(row -> row.neighbours().length)
                                    .sum());
                }
                return reply;
            }));
        }

        @Override
        public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
            network.serveStream(rpc, handler);
        }

        @Override
        public void learn(Topology topology) {
            network.learn(topology);
        }
    }

    private Edge randomEdge() {
        int first = random.nextInt(people.length);
        long a = people[first];
        long b = people[
                switch (random.nextInt(8)) {
                    case 0, 1, 2 -> (first + random.nextInt(6)) % people.length;
                    default -> random.nextInt(BUSY);
                }];
        return new Edge(Math.min(a, b), Math.max(a, b));
    }

    private void stage(HalfEpoch half, List<Edge> records) {
        Edges edges = new Edges(records.size());
        records.forEach(edge -> edges.add(edge.low, edge.high));
        List<Edges> dealt = grouping.deal(edges);
        List<Pass> passes = each((part, shards) -> group(part, shards).begin(half, Valuation.of(dateOf(half.epoch()))));
        List<List<Message>> sent = each((part, _) -> passes.get(part).deduplicate(dealt.get(part)));
        while (!sent.getFirst().isEmpty()) {
            List<List<Message>> last = sent;
            sent = each((part, _) -> passes.get(part)
                    .exchange(last.stream().map(outbox -> outbox.get(part)).toList()));
        }
        List<Pass.Outcome> outcomes = each((part, _) -> passes.get(part).finish());
        for (int part = 0; part < PARTS; part++) {
            stores.get(part).stage(outcomes.get(part).changes());
            platform.scheduler().sleep(random.nextInt(20));
        }
    }

    private ShardGroup group(int part, IntFunction<Shard> shards) {
        int each = grouping.shardsPerGroup();
        List<Shard> own =
                IntStream.range(part * each, (part + 1) * each).mapToObj(shards).toList();
        return new ShardGroup(grouping, part, new Duty(homes, plan, DUTY), own);
    }

    private <T> List<T> each(BiFunction<Integer, IntFunction<Shard>, T> step) {
        return IntStream.range(0, PARTS)
                .mapToObj(part -> stores.get(part)
                        .read(shards -> step.apply(part, shards))
                        .value())
                .toList();
    }
}
