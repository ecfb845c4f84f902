package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Lead;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.cluster.TallyReport;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.FeedSource;
import dev.tercet.feed.Feeds;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Caller;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Owner;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.PackedEdgeList;
import dev.tercet.tally.Tallies;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Three sites of three nodes with real tallies and answers. The graphs are stand-ins that serve {@link Traffic} and keep
 * two seconds of it before what is archived. Each duty has two parts, on its own site's nodes 2 and 3 and on one of those
 * at the next site. Each site's first node hosts no part; a-1 publishes T.
 */
final class Rig implements AutoCloseable {
    static final int HISTORY_S = 12;
    static final int EPOCH_MILLIS = 100;
    private static final long SEED = 77;
    private static final int KEPT_EPOCHS = 20;

    final World world;
    final Traffic traffic;
    private final Map<String, Answerer> answerers = new TreeMap<>();
    private final Map<String, Membership> memberships = new TreeMap<>();
    private final boolean hasLabels;
    private ClusterRecord record;
    private int boots;
    private boolean isFrozen;
    private boolean races;
    private String miscounting = "";
    private long missedEpoch;
    private Tuning tuning = Tuning.SHIPPED;

    /** Its files have no labels, so that damage anywhere in one hits the tally's own bytes. */
    Rig(long seed) {
        this(seed, false);
    }

    Rig(long seed, boolean hasLabels) {
        this.hasLabels = hasLabels;
        Topology topology =
                Topologies.of(3, 3, new Settings(EPOCH_MILLIS, null, null, HISTORY_S, null).withParts(2, 1));
        world = new World(seed, topology);
        long firstEpoch = topology.settings().epochAt(world.nowMillis());
        record = ClusterRecord.first(SEED, firstEpoch, topology, layout());
        traffic = new Traffic(seed, firstEpoch);
        world.machines().forEach(machine -> boot(machine.name()));
        world.runFor(3_000);
    }

    void boot(String node) {
        Platform raw = world.machine(node).boot(tuning);
        Platform platform = hasLabels ? raw.withDisk(new LabelledDisk(raw, new Owner(SEED, node))) : raw;
        Membership membership = new Membership(platform, node, ++boots, record, Progress.initial(record));
        Feeds feeds = new Feeds(platform, membership);
        memberships.put(node, membership);
        answerers.put(node, new Answerer(platform, membership));
        membership
                .reporter()
                .graphs(() -> record.partsOf(node).stream()
                        .map(part -> new GraphReport(
                                part,
                                GraphReport.State.READY,
                                sealed(),
                                sealed(),
                                sealed(),
                                0,
                                0,
                                0,
                                0,
                                leadOf(part, node)))
                        .toList());
        record.layout()
                .allParts()
                .forEach(
                        part -> feeds.offer(platform.scope(), FeedId.credits(part), graph(platform, membership, part)));
        membership.start();
        new Tallies(platform, membership, feeds, _ -> {}).start();
        if (node.equals("a-1")) {
            platform.scope().spawn("publisher", () -> publish(platform, membership));
        }
    }

    /** Nodes that boot from now on keep their tallies in scratch files. */
    void spill() {
        tuning = Tuning.from(Draw.random(new Random(1), true));
        world.machines().forEach(machine -> machine.setMemoryBytes(1));
    }

    /** Gives each part of duty b these replicas. */
    void move(String... nodes) {
        List<List<List<String>>> hosts = new ArrayList<>(record.layout().hosts());
        hosts.set(1, List.of(List.of(nodes), List.of(nodes)));
        record = record.with(new Layout(record.layout().plan(), hosts));
        memberships.forEach((node, membership) ->
                world.machine(node).run(() -> membership.state().learn(record)));
    }

    /** The node's graphs leave out the credits of an epoch that is about to end. */
    void miscount(String node) {
        miscounting = node;
        missedEpoch = sealed() + 2;
    }

    /** From now on both replicas at each duty's home say that they compute. */
    void race() {
        races = true;
    }

    private Lead leadOf(Part part, String node) {
        return races && record.topology().siteOf(node) == part.duty()
                ? new Lead(Lead.Role.BOTH_SITES, 0, 0)
                : Lead.NONE;
    }

    /** The tallies go on, as they do while a site is away. */
    void freezeWatermark(boolean frozen) {
        isFrozen = frozen;
    }

    /** Makes a site's nodes answer searches of its graph in this way. */
    void serveGraph(int site, Function<GraphCalls.ListEdges, GraphCalls.EdgeList> handler) {
        world.machines(site)
                .forEach(machine -> memberships
                        .get(machine.name())
                        .network()
                        .serve(GraphCalls.PACKED_EDGES, ask -> PackedEdgeList.of(ask, handler.apply(ask))));
    }

    /** Makes every search of a graph take this long, and find nothing. */
    void slowGraphs(long millis) {
        memberships.forEach((node, membership) -> membership.network().serve(GraphCalls.PACKED_EDGES, ask -> {
            world.machine(node).platform().scheduler().sleep(millis);
            return PackedEdgeList.of(ask, new GraphCalls.EdgeList(List.of(), List.of()));
        }));
    }

    /** Makes every node take such calls and never answer. Returns their callers, as they come. */
    <Q, R> List<Caller> stall(Rpc<Q, R> rpc) {
        List<Caller> callers = new ArrayList<>();
        memberships.forEach((node, membership) -> membership.network().serve(rpc, _ -> {
            Scheduler scheduler = world.machine(node).platform().scheduler();
            callers.add(scheduler.caller());
            return scheduler.await(new CompletableFuture<>());
        }));
        return callers;
    }

    <T> CompletableFuture<T> start(String node, Caller client, Function<Answers, T> question) {
        return start(node, answers -> {
            world.machine(node).platform().scheduler().workFor(client);
            return question.apply(answers);
        });
    }

    <T> T ask(String node, Function<Answers, T> question) {
        return world.await(start(node, question));
    }

    <T> CompletableFuture<T> start(String node, Function<Answers, T> question) {
        return world.machine(node).start(() -> question.apply(answerers.get(node)));
    }

    Progress progress() {
        return Progress.of(world.document(Progress.KEY), record);
    }

    String clusterName() {
        return Operations.Identity.nameOf(record.seed());
    }

    long watermark() {
        return record.settings().stampOf(progress().watermark());
    }

    List<TallyReport> reports(String node) {
        return memberships.get(node).peers().report(node).orElseThrow().tallies();
    }

    /** Asks every kind of question, and holds each answer to the slow count at its own watermark. */
    void checkAnswers(String node, Moment moment) {
        Answers.Count count = ask(node, answers -> answers.count(moment));
        assertThat(List.of(count.triangles(), count.edges())).isEqualTo(counts(0, count.watermark()));

        Answers.Subscribers rows = ask(node, answers -> answers.subscribers(Traffic.NUMBERS, moment));
        assertThat(rows.subscribers().stream().map(row -> List.of(row.triangles(), row.contacts())))
                .isEqualTo(Traffic.NUMBERS.stream()
                        .map(number -> counts(number, rows.watermark()))
                        .toList());

        Answers.Surges surges = ask(node, answers -> answers.surges(2, 7, moment));
        assertThat(surges.watermark() - surges.since()).isBetween(2_000L, 2_099L);
        assertThat(surges.subscribers())
                .isEqualTo(traffic.surges(epochAt(surges.since()), epochAt(surges.watermark()), 7));
    }

    void checkExport(String node, Moment moment) {
        List<List<Long>> rows = new ArrayList<>();
        Answers.ExportPage page = ask(node, answers -> answers.export(ExportTable.SUBSCRIBERS, 7, null, moment));
        long stamp = page.watermark();
        while (true) {
            Arrays.stream(page.rows()).forEach(row -> rows.add(List.of(row[0], row[1], row[2])));
            String cursor = page.next();
            if (cursor == null) {
                break;
            }
            page = ask(node, answers -> answers.export(ExportTable.SUBSCRIBERS, 7, cursor, moment));
        }
        assertThat(rows)
                .containsExactlyInAnyOrderElementsOf(Traffic.NUMBERS.stream()
                        .map(number -> List.of(
                                number,
                                counts(number, stamp).get(0),
                                counts(number, stamp).get(1)))
                        .filter(row -> row.get(2) > 0)
                        .toList());
    }

    List<Long> counts(long number, long stamp) {
        return traffic.counts(number, epochAt(stamp));
    }

    @Override
    public void close() {
        world.close();
    }

    private long epochAt(long stamp) {
        return record.settings().epochAt(stamp);
    }

    private long sealed() {
        return epochAt(world.nowMillis());
    }

    private FeedSource graph(Platform platform, Membership membership, Part part) {
        CreditCodec codec = new CreditCodec(membership.state().homes(), SEED, 2);
        return (after, tags, _) -> {
            if (after >= sealed()) {
                platform.scheduler().sleep(record.settings().stampOf(after + 1) - world.nowMillis());
            }
            if (after < membership.state().progress().archived() - KEPT_EPOCHS) {
                throw new TercetException(ErrorCode.TRIMMED, "those credits are gone");
            }
            List<Chunk.Item> items = LongStream.rangeClosed(after + 1, sealed())
                    .filter(epoch ->
                            epoch != missedEpoch || !membership.state().self().equals(miscounting))
                    .mapToObj(epoch -> new Chunk.Item(
                            epoch,
                            codec.sum(IntStream.range(0, Traffic.SHARES)
                                    .filter(share -> share % 3 == part.duty())
                                    .mapToObj(share -> codec.split(
                                                    traffic.arrivals(epoch, share), traffic.departures(epoch, share))
                                            .get(part.index()))
                                    .toList())))
                    .toList();
            return new Chunk(sealed(), items).select(tags);
        };
    }

    private void publish(Platform platform, Membership membership) {
        Scheduler scheduler = platform.scheduler();
        while (true) {
            scheduler.sleep(50);
            try {
                Progress old = Progress.of(scheduler.await(platform.registry().read(Progress.KEY)), record);
                Peers peers = membership.peers();
                long watermark = isFrozen || !peers.missingSites().isEmpty()
                        ? old.watermark()
                        : Math.max(old.watermark(), least(peers, TallyReport::applied, 1));
                long archived = Math.clamp(least(peers, TallyReport::durable, 2), old.archived(), watermark);
                Progress next =
                        new Progress(old.version() + 1, watermark, archived, false, Schedule.FIRST.reaching(watermark));
                if (scheduler.await(platform.registry().write(Progress.KEY, Json.write(next), old.registryVersion()))) {
                    membership.state().learn(next);
                }
            } catch (TercetException noQuorum) {
                // T stands still until the quorum is back.
            }
        }
    }

    /** The epoch that every part has reached at so many sites. */
    private long least(Peers peers, ToLongFunction<TallyReport> epoch, int sites) {
        long least = Long.MAX_VALUE;
        for (Part part : record.layout().allParts()) {
            Map<Character, Long> bySite = new HashMap<>();
            peers.tallies(part)
                    .forEach(heard ->
                            bySite.merge(heard.node().charAt(0), epoch.applyAsLong(heard.report()), Math::max));
            List<Long> reached = bySite.values().stream().sorted().toList();
            least = Math.min(least, reached.size() < sites ? 0 : reached.get(reached.size() - sites));
        }
        return least;
    }

    private static Layout layout() {
        Plan plan = new Plan(List.of(), List.of(0, 1, 2), List.of(1, 2, 0), List.of());
        return new Layout(plan, List.of(hosts("a", "b"), hosts("b", "c"), hosts("c", "a")));
    }

    private static List<List<String>> hosts(String home, String shadow) {
        return List.of(
                List.of(home + "-2", home + "-3", shadow + "-2"), List.of(home + "-3", home + "-2", shadow + "-3"));
    }
}
