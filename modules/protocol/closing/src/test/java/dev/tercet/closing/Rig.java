package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Feeds;
import dev.tercet.feed.Merge;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.SmallHeap;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Stage;
import dev.tercet.platform.tuning.Tuning;
import dev.tercet.store.Stores;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One duty of eight parts at site a, with real graphs and stand-ins for the lanes. Nodes a-1 to a-4 come first for two
 * parts each, and a-5 has a second replica of all. Node a-6 adds up the credits, and holds every epoch to a slow count.
 */
final class Rig implements AutoCloseable {
    static final List<String> LEADERS = List.of("a-1", "a-2", "a-3", "a-4");
    static final String SPARE = "a-5";

    /** Whenever it starts, it reads all credits from the beginning. */
    static final String READER = "a-6";

    private static final List<String> LANE_NODES = List.of(READER, "b-1");
    private static final int PARTS = 8;
    private static final int SUBSCRIBERS = 150;
    private static final int RECORDS = 12;

    /** No subscriber has this number. */
    private static final long WHOLE_GRAPH = 0;

    private record Counts(long triangles, long contacts) {
        Counts plus(Counts more) {
            return new Counts(triangles + more.triangles, contacts + more.contacts);
        }
    }

    final World world;

    /** A leader asks for its messages from this round on, in place of the next one that it needs. */
    Function<Listen, Optional<Round>> setback = _ -> Optional.empty();

    private final long seed;
    private final Tuning tuning;
    private final ClusterRecord record;
    private final Map<String, Membership> memberships = new HashMap<>();
    private final Map<Long, Set<Long>> contacts = new HashMap<>();
    private final Map<Long, Counts> expected = new HashMap<>();
    private final Map<Long, Counts> credited = new HashMap<>();
    private long checked;
    private long lastSealed = Long.MAX_VALUE;
    private long emptyAfter = Long.MAX_VALUE;
    private long emptyThrough = Long.MAX_VALUE;
    private int boots;

    Rig(long seed) {
        this(seed, Tuning.SHIPPED);
    }

    Rig(long seed, Tuning tuning) {
        this.tuning = tuning;
        Topology topology = Topologies.of(List.of(6, 1), new Settings(100, 1, null, 600, null).withParts(PARTS, 2));
        List<List<String>> hosts = IntStream.range(0, PARTS)
                .mapToObj(part -> List.of(LEADERS.get(part / 2), SPARE))
                .toList();
        this.seed = seed;
        world = new World(seed, topology);
        checked = topology.settings().epochAt(world.nowMillis());
        record = ClusterRecord.first(
                seed, checked, topology, Topologies.layout(List.of(hosts, Collections.nCopies(PARTS, List.of()))));
        world.machines().forEach(machine -> boot(machine.name()));
        world.runFor(3_000);
        assertCatchesUp();
        world.runFor(2_000);
    }

    void boot(String node) {
        Machine machine = world.machine(node);
        Platform plain = machine.boot(tuning);
        Platform platform = plain.withNetwork(withSetbacks(plain.network()));
        long first = record.firstEpoch();
        Membership membership = new Membership(
                platform,
                node,
                ++boots,
                record,
                new Progress(0, first, first, false, Schedule.FIRST.reaching(Long.MAX_VALUE)));
        memberships.put(node, membership);
        machine.run(() -> {
            membership.start();
            Feeds feeds = new Feeds(platform, membership);
            new Graphs(platform, membership, feeds, new Stores(platform, membership, feeds)).start();
            if (LANE_NODES.contains(node)) {
                serveLane(platform, membership, feeds, machine.site());
            }
            if (node.equals(READER)) {
                platform.scope().spawn("tally", () -> checkCredits(platform, feeds));
            }
        });
    }

    private Network withSetbacks(Network real) {
        return (Network) Proxy.newProxyInstance(
                Network.class.getClassLoader(), new Class<?>[] {Network.class}, (_, method, arguments) -> {
                    if (method.getName().equals("open") && arguments[2] instanceof Listen listen) {
                        return open(real, (String) arguments[0], listen);
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException thrown) {
                        throw thrown.getCause();
                    }
                });
    }

    /** A stream breaks when its setback changes. */
    private Network.Inbound<Listen.Letter> open(Network real, String node, Listen listen) {
        Optional<Round> from = setback.apply(listen);
        Network.Inbound<Listen.Letter> stream = real.open(
                node,
                Listen.RPC,
                new Listen(
                        listen.sender(),
                        listen.receiver(),
                        listen.node(),
                        from.orElse(listen.after()),
                        listen.calls()));
        return new Network.Inbound<>() {
            @Override
            public Listen.Letter next(long timeoutMillis) {
                if (!setback.apply(listen).equals(from)) {
                    throw new TercetException(ErrorCode.NOT_READY, "the stream has broken");
                }
                return stream.next(timeoutMillis);
            }

            @Override
            public void close() {
                stream.close();
            }
        };
    }

    Membership at(String node) {
        return memberships.get(node);
    }

    /** The lane of site b seals nothing more. Returns its last epoch. */
    long stallOneLane() {
        lastSealed = now();
        return lastSealed;
    }

    void resumeLane() {
        lastSealed = Long.MAX_VALUE;
    }

    void stopRecords() {
        emptyAfter = now();
    }

    void resumeRecords() {
        emptyThrough = now();
    }

    /** All credits through this epoch have come, and were right. */
    long checked() {
        return checked;
    }

    void assertCatchesUp() {
        long wanted = now();
        world.runUntil(() -> checked >= wanted, 15_000);
        assertThat(checked).isGreaterThanOrEqualTo(wanted);
        assertThat(credited.get(WHOLE_GRAPH).triangles).isPositive();
    }

    long count(Counter counter, List<String> nodes) {
        return nodes.stream()
                .mapToLong(node -> world.machine(node).platform().counters().get(counter))
                .sum();
    }

    /** Runs the world, and returns the stages in which these nodes' leaders spent any time. */
    Set<Stage> stagesDuring(long millis, List<String> nodes) {
        List<Long> before =
                Stream.of(Stage.values()).map(stage -> spent(stage, nodes)).toList();
        world.runFor(millis);
        Set<Stage> stages = EnumSet.allOf(Stage.class);
        stages.removeIf(stage -> spent(stage, nodes) == before.get(stage.ordinal()));
        return stages;
    }

    @Override
    public void close() {
        world.close();
    }

    private long spent(Stage stage, List<String> nodes) {
        return nodes.stream()
                .mapToLong(node -> world.machine(node).platform().counters().spentMillis(stage))
                .sum();
    }

    private long now() {
        return record.settings().epochAt(world.nowMillis());
    }

    private long sealed(int site) {
        return site == 0 ? now() : Math.min(now(), lastSealed);
    }

    private void serveLane(Platform platform, Membership membership, Feeds feeds, int site) {
        EdgeCodec codec = new EdgeCodec(membership.state().homes());
        membership
                .reporter()
                .lanes(() -> List.of(new LaneReport(
                        site, 0, 1, sealed(site), 0, 0, LANE_NODES.get(1 - site), true, List.of(), false)));
        feeds.offer(platform.scope(), FeedId.lane(site, 0), (after, tags, _) -> {
            assertThat(tags >>> SmallHeap.TAG & 1)
                    .as("a reader asks for the mark that decides its passes")
                    .isOne();
            if (after >= sealed(site)) {
                platform.scheduler().sleep(record.settings().epochMs());
            }
            long through = Math.max(after, sealed(site));
            List<Chunk.Item> items = LongStream.rangeClosed(after + 1, through)
                    .mapToObj(epoch -> new Chunk.Item(epoch, codec.encode(records(site, epoch))))
                    .toList();
            return new Chunk(through, items).select(tags);
        });
    }

    /** Every fifth epoch is empty, and the next has one record, so that most parts get none. */
    private Edges records(int site, long epoch) {
        int count =
                (epoch > emptyAfter && epoch <= emptyThrough) || epoch % 5 == 0 ? 0 : epoch % 5 == 1 ? site : RECORDS;
        Random random = new Random(31 * (2 * epoch + site) + seed);
        Edges records = new Edges(count);
        for (int i = 0; i < count; i++) {
            int one = random.nextInt(SUBSCRIBERS);
            records.add(number(one), number((one + 1 + random.nextInt(SUBSCRIBERS / 2)) % SUBSCRIBERS));
        }
        return records;
    }

    private static long number(int subscriber) {
        return (1 + subscriber % 2) * 1_000_000L + subscriber;
    }

    private void checkCredits(Platform platform, Feeds feeds) {
        List.of(contacts, expected, credited).forEach(Map::clear);
        checked = record.firstEpoch();
        Merge credits = feeds.merge(platform.scope(), checked);
        record.layout().partsOf(0).forEach(part -> credits.add(FeedId.credits(part), 0b11));
        while (true) {
            Merge.Step step = credits.next(Long.MAX_VALUE, 100);
            for (Merge.Epoch epoch : step.epochs()) {
                checkThrough(epoch.epoch() - 1);
                epoch.payloads().forEach(this::credit);
                checkThrough(epoch.epoch());
            }
            checkThrough(step.through());
        }
    }

    private void checkThrough(long epoch) {
        while (checked < epoch) {
            for (int site = 0; site < LANE_NODES.size(); site++) {
                Edges records = records(site, checked + 1);
                IntStream.range(0, records.size()).forEach(i -> count(records.first(i), records.second(i)));
            }
            assertThat(credited).as("epoch %d", checked + 1).isEqualTo(expected);
            checked++;
        }
    }

    private void credit(byte[] payload) {
        for (int region = 0; region < 2; region++) {
            CreditCodec.decode(payload, region, new CreditCodec.Sink() {
                @Override
                public void global(long triangles, long edges) {
                    credited.merge(WHOLE_GRAPH, new Counts(triangles, edges), Counts::plus);
                }

                @Override
                public void row(long subscriber, long closed, long opened, long gained) {
                    credited.merge(subscriber, new Counts(closed - opened, gained), Counts::plus);
                }
            });
        }
    }

    private void count(long one, long other) {
        Set<Long> ofOne = contacts.computeIfAbsent(one, _ -> new HashSet<>());
        Set<Long> ofOther = contacts.computeIfAbsent(other, _ -> new HashSet<>());
        if (ofOne.add(other) && ofOther.add(one)) {
            List<Long> thirds = ofOne.stream().filter(ofOther::contains).toList();
            thirds.forEach(third -> expected.merge(third, new Counts(1, 0), Counts::plus));
            Stream.of(one, other).forEach(end -> expected.merge(end, new Counts(thirds.size(), 1), Counts::plus));
            // Each of the two regions' tallies of each part is told the totals.
            expected.merge(WHOLE_GRAPH, new Counts(2L * PARTS * thirds.size(), 2 * PARTS), Counts::plus);
        }
    }
}
