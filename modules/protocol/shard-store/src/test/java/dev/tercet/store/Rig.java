package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.feed.Feeds;
import dev.tercet.graph.Changes;
import dev.tercet.graph.HalfEpoch;
import dev.tercet.graph.Message;
import dev.tercet.graph.Pass;
import dev.tercet.graph.Valuation;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Owner;
import dev.tercet.platform.Platform;
import dev.tercet.platform.RetryingDisk;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * One part with four shards on a-1, a-2 and b-1. The leaders, a-1 and b-1, compute ten epochs a second from a formula that
 * stands in for the lanes, and which they may not use for epochs that are archived.
 */
final class Rig implements AutoCloseable {
    static final Part PART = new Part(0, 0);
    static final Part SECOND_PART = new Part(1, 0);
    static final String FOLDER = "graphs/0-0";
    static final List<String> REPLICAS = List.of("a-1", "a-2", "b-1");
    static final long ORIGIN = 1_000;
    private static final int PEOPLE = 400;

    final World world;
    final Set<String> leaders = new HashSet<>(Set.of("a-1", "b-1"));
    final Set<String> storing = new HashSet<>();
    /** This node computes one edge more than the others, from now on. */
    String miscounting = "";
    /** This node gives its new edges a date, which the others do not. */
    String misdating = "";

    boolean isDisputed;

    /** Changes the platform of each node that boots from now on. */
    UnaryOperator<Platform> adapt = UnaryOperator.identity();

    private final Set<String> paused = new HashSet<>();
    private final ClusterRecord record;
    private final Tuning tuning;
    private final Map<String, PartStore> stores = new TreeMap<>();
    private final Map<String, Stores> nodes = new TreeMap<>();
    private final Map<String, Membership> memberships = new TreeMap<>();
    private Progress progress;
    private long sealed = ORIGIN;
    private boolean isFlowing = true;
    private boolean isArchiving = true;

    /** @param cramped whether files are rewritten and logs are trimmed within seconds */
    Rig(long seed, boolean cramped) {
        this(seed, cramped, List.of());
    }

    /** @param secondReplicas those of {@link #SECOND_PART}, which the test must create */
    Rig(long seed, boolean cramped, List<String> secondReplicas) {
        Topology topology = Topologies.of(3, 2, new Settings(100, 1, null, 2, null).withParts(1, 4));
        world = new World(seed, topology);
        tuning = cramped ? Tuning.from(Draw.random(new Random(seed), true)) : Tuning.SHIPPED;
        List<Integer> sites = List.of(0, 1, 2);
        Plan plan = new Plan(
                Collections.nCopies(Regions.triple(2, 2, 2) + 1, 0),
                sites,
                List.of(1, 2, 0),
                List.of(List.of(1, 2), List.of(2, 0), List.of(0, 1)));
        Layout layout = new Layout(plan, List.of(List.of(REPLICAS), List.of(secondReplicas), List.of(List.of())));
        record = ClusterRecord.first(7, ORIGIN, topology, layout);
        progress = Progress.initial(record);
        world.scope().spawn("clock", this::keepTime);
    }

    Rig start() {
        world.machines().forEach(machine -> boot(machine.name()));
        return this;
    }

    void boot(String name) {
        Machine machine = world.machine(name);
        Platform raw = adapt.apply(machine.boot(tuning));
        Platform retrying = raw.withDisk(new RetryingDisk(raw));
        Platform platform = retrying.withDisk(new LabelledDisk(retrying, new Owner(1, name)));
        PartStore old = stores.remove(name);
        machine.run(() -> {
            Membership membership = new Membership(platform, name, (int) world.elapsedMillis(), record, progress);
            membership.start();
            memberships.put(name, membership);
            Stores all = new Stores(platform, membership, new Feeds(platform, membership));
            nodes.put(name, all);
            if (REPLICAS.contains(name)) {
                PartStore store = all.create(PART, platform.scope(), FOLDER);
                stores.put(name, store);
                membership.reporter().graphs(() -> List.of(report(store)));
                platform.scope().spawn("replica", () -> run(name, platform, store));
            }
        });
        if (old != null) {
            old.close();
        }
    }

    PartShape shape() {
        return PartShape.of(record, PART, tuning.store());
    }

    PartStore store(String name) {
        return stores.get(name);
    }

    Stores node(String name) {
        return nodes.get(name);
    }

    Machine machine(String name) {
        return world.machine(name);
    }

    long count(String name, Counter counter) {
        return machine(name).platform().counters().get(counter);
    }

    long sealed() {
        return sealed;
    }

    long archived() {
        return progress.archived();
    }

    boolean isVerified(String name) {
        return memberships.get(name).scrubber().results().stream()
                .anyMatch(result -> result.name().equals(FOLDER) && result.problem() == null);
    }

    List<String> shardFiles(String name) {
        return machine(name).disk().files().stream()
                .filter(path -> path.matches(FOLDER + "/shards/\\d+-\\d+"))
                .toList();
    }

    List<String> logFiles(String name) {
        return machine(name).disk().files().stream()
                .filter(path -> path.matches(FOLDER + "/changes/\\d+"))
                .toList();
    }

    /** Keeps an idle leader from computing, so that a test may move its shards. */
    void pause(String leader) {
        paused.add(leader);
    }

    void resume(String leader) {
        paused.remove(leader);
    }

    void setFlowing(boolean flowing) {
        isFlowing = flowing;
    }

    void setArchiving(boolean archiving) {
        isArchiving = archiving;
    }

    void await(String what, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, 300_000)).as(what).isTrue();
    }

    /** Stops the flow, waits until every replica has all of it on a verified disk, and checks every row of each. */
    void assertAllExact() {
        isFlowing = false;
        for (String name : REPLICAS) {
            await(name + " is whole, current and verified", () -> {
                PartStore store = store(name);
                return store.isWhole() && store.position() == sealed && store.durable() > 0 && isVerified(name);
            });
            assertExact(name);
        }
        REPLICAS.forEach(name -> assertThat(store(name).disagrees()).isFalse());
        isFlowing = true;
    }

    /** A read may meet damage, and is then refused until that has been repaired. */
    void assertExact(String name) {
        PartStore store = store(name);
        for (int attempt = 0; ; attempt++) {
            try {
                PartStore.Reading<Map<Long, Set<Long>>> reading = machine(name).call(() -> readRows(store));
                if (reading.staged().isEmpty()) {
                    assertThat(reading.value()).as("the rows on " + name).isEqualTo(rowsAt(reading.position()));
                    return;
                }
            } catch (TercetException refused) {
                assertThat(attempt).as(refused.getMessage()).isLessThan(100);
                world.runFor(1_000);
            }
        }
    }

    static PartStore.Reading<Map<Long, Set<Long>>> readRows(PartStore store) {
        return store.read(shards -> {
            Map<Long, Set<Long>> rows = new TreeMap<>();
            for (int person = 0; person < PEOPLE; person++) {
                long number = number(person);
                long[] row =
                        shards.apply(store.sharding().shardOfNumber(number)).neighbours(number);
                if (row.length > 0) {
                    rows.put(number, new TreeSet<>(LongStream.of(row).boxed().toList()));
                }
            }
            return rows;
        });
    }

    static Map<Long, Set<Long>> rowsAt(long position) {
        Map<Long, Set<Long>> rows = new TreeMap<>();
        for (long epoch = ORIGIN + 1; epoch <= position; epoch++) {
            Edges edges = records(epoch);
            for (int i = 0; i < edges.size(); i++) {
                rows.computeIfAbsent(edges.first(i), _ -> new TreeSet<>()).add(edges.second(i));
                rows.computeIfAbsent(edges.second(i), _ -> new TreeSet<>()).add(edges.first(i));
            }
        }
        return rows;
    }

    /** Computes and commits the epoch after the position. */
    static void close(PartStore store, Edges records) {
        store.stage(changesOf(store, records));
        store.commit(store.position() + 1);
    }

    /** For the epoch after the position. */
    static List<Changes> changesOf(PartStore store, Edges records) {
        return changesOf(store, records, Dates.NONE);
    }

    private static List<Changes> changesOf(PartStore store, Edges records, int date) {
        long epoch = store.position() + 1;
        return store.compute(group -> {
            Pass pass = group.begin(HalfEpoch.arrivalsOf(epoch), Valuation.of(date));
            List<Message> messages = pass.deduplicate(records);
            while (!messages.isEmpty()) {
                messages = pass.exchange(messages);
            }
            return pass.finish().changes();
        });
    }

    /** Every fifth epoch is empty. The numbers are far apart, so that a few thousand edges fill several pages. */
    static Edges records(long epoch) {
        Random random = new Random(epoch * 1_000_003);
        Edges edges = new Edges(0);
        for (int i = 0; i < (epoch % 5 == 0 ? 0 : 20); i++) {
            int low = random.nextInt(PEOPLE - 1);
            edges.add(number(low), number(random.nextInt(low + 1, PEOPLE)));
        }
        return edges;
    }

    @Override
    public void close() {
        world.close();
        stores.values().forEach(PartStore::close);
    }

    static long number(int person) {
        return 100_000_000_000L + 200_000_033L * person;
    }

    private void run(String name, Platform platform, PartStore store) {
        BooleanSupplier leads = () -> leaders.contains(name) && store.logged() >= progress.archived();
        while (true) {
            try {
                if (storing.contains(name)) {
                    store.store(() -> storing.contains(name));
                }
                store.makeWhole();
                store.follow(() -> !leads.getAsBoolean() && !storing.contains(name));
                while (leads.getAsBoolean() && store.isWhole()) {
                    if (store.position() >= sealed || paused.contains(name)) {
                        platform.scheduler().sleep(100);
                        continue;
                    }
                    Edges records = records(store.position() + 1);
                    if (name.equals(miscounting)) {
                        records.add(number(PEOPLE), number(PEOPLE + 1));
                    }
                    store.stage(changesOf(store, records, name.equals(misdating) ? Dates.MINUTE : Dates.NONE));
                    store.commit(store.position() + 1);
                }
            } catch (TercetException e) {
                platform.scheduler().sleep(500);
            }
        }
    }

    private void keepTime() {
        while (true) {
            world.scheduler().sleep(100);
            sealed += isFlowing ? 1 : 0;
            long durable = Math.min(Math.max(durable("a-1"), durable("a-2")), durable("b-1"));
            long archived = Math.max(progress.archived(), isArchiving ? durable - 20 : 0);
            progress = new Progress(progress.version() + 1, sealed, archived, isDisputed, Schedule.FIRST);
            memberships.forEach((name, membership) -> {
                if (machine(name).isRunning()) {
                    machine(name).start(() -> {
                        membership.state().learn(progress);
                        return true;
                    });
                }
            });
        }
    }

    private long durable(String name) {
        return machine(name).isUp() && stores.containsKey(name) ? store(name).durable() : 0;
    }

    private static GraphReport report(PartStore store) {
        GraphReport.State state = store.isWhole() ? GraphReport.State.READY : GraphReport.State.LOADING;
        return new GraphReport(PART, state, store.logged(), 0, store.durable(), 0, 0, 0, 0);
    }
}
