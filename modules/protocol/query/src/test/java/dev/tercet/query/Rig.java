package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Membership;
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
import dev.tercet.model.Credits;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.reads.GraphCalls;
import dev.tercet.tally.Tallies;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Three sites of three nodes with real tallies and answers. The slices are stand-ins that serve {@link Traffic} and
 * keep two seconds of it before what is tallied. Each site's first node hosts no part; a-1 publishes T.
 */
final class Rig implements AutoCloseable {
    static final int HISTORY_S = 12;
    private static final long SEED = 77;
    private static final int KEPT_EPOCHS = 20;

    final World world;
    final Traffic traffic;
    private final Map<String, Answerer> answerers = new TreeMap<>();
    private final Map<String, Membership> memberships = new TreeMap<>();
    private ClusterRecord record;
    private int boots;

    Rig(long seed) {
        Topology topology = Topologies.of(3, 3, new Settings(null, null, null, HISTORY_S, null));
        world = new World(seed, topology);
        long firstEpoch = topology.settings().epochAt(world.nowMillis());
        record = ClusterRecord.first(SEED, firstEpoch, topology, layout(0));
        traffic = new Traffic(seed, firstEpoch);
        world.machines().forEach(machine -> boot(machine.name()));
        world.runFor(3_000);
    }

    void boot(String node) {
        Platform platform = world.machine(node).boot();
        Membership membership = new Membership(platform, node, ++boots, record, Progress.initial(record));
        Feeds feeds = new Feeds(platform, membership);
        memberships.put(node, membership);
        answerers.put(node, new Answerer(platform, membership));
        membership
                .reporter()
                .graphs(() -> record.partsOf(node).stream()
                        .map(part -> new GraphReport(
                                part, GraphReport.State.READY, sealed(), sealed(), sealed(), 0, 0, 0, 0))
                        .toList());
        record.layout()
                .allParts()
                .forEach(
                        part -> feeds.offer(platform.scope(), FeedId.credits(part), slice(platform, membership, part)));
        membership.start();
        new Tallies(platform, membership, feeds).start();
        if (node.equals("a-1")) {
            platform.scope().spawn("publisher", () -> publish(platform, membership));
        }
    }

    /** Swaps the order of every part's replicas. */
    void replan() {
        record = record.with(layout(1));
        memberships.forEach((node, membership) ->
                world.machine(node).run(() -> membership.state().learn(record)));
        world.runFor(3_000);
    }

    /** Makes a site's nodes answer searches of its graph in this way. */
    void serveGraph(int site, Function<GraphCalls.ListEdges, GraphCalls.EdgeList> handler) {
        world.machines(site)
                .forEach(machine -> memberships.get(machine.name()).network().serve(GraphCalls.EDGES, handler));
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

    private FeedSource slice(Platform platform, Membership membership, Part part) {
        CreditCodec codec = new CreditCodec(membership.state().homes(), SEED, 2);
        return (after, tags, _) -> {
            if (after >= sealed()) {
                platform.scheduler().sleep(record.settings().stampOf(after + 1) - world.nowMillis());
            }
            if (after < membership.state().progress().archived() - KEPT_EPOCHS) {
                throw new TercetException(ErrorCode.TRIMMED, "those credits are gone");
            }
            List<Chunk.Item> items = LongStream.rangeClosed(after + 1, sealed())
                    .mapToObj(epoch -> new Chunk.Item(
                            epoch,
                            codec.sum(IntStream.range(0, Traffic.SHARES)
                                    .filter(share -> share % 3 == part.duty())
                                    .mapToObj(share -> codec.split(traffic.credits(epoch, share), Credits.NONE)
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
                long watermark = Math.max(old.watermark(), least(membership, TallyReport::applied));
                long tallied = Math.max(old.archived(), least(membership, TallyReport::durable));
                Progress next = new Progress(old.version() + 1, watermark, tallied, false, Schedule.FIRST);
                if (scheduler.await(platform.registry().write(Progress.KEY, Json.write(next), old.registryVersion()))) {
                    membership.state().learn(next);
                }
            } catch (TercetException noQuorum) {
                // T stands still until the quorum is back.
            }
        }
    }

    private long least(Membership membership, ToLongFunction<TallyReport> epoch) {
        return record.layout().allParts().stream()
                .mapToLong(part -> membership.peers().tallies(part).stream()
                        .mapToLong(heard -> epoch.applyAsLong(heard.report()))
                        .max()
                        .orElse(0))
                .min()
                .orElseThrow();
    }

    private static Layout layout(int turn) {
        Plan plan = new Plan(List.of(), List.of(0, 1, 2), List.of(1, 2, 0), List.of());
        return new Layout(
                plan,
                Stream.of("a", "b", "c")
                        .map(site -> List.of(List.of(site + "-2", site + "-3"), List.of(site + "-3", site + "-2")))
                        .map(parts -> turn == 0 ? parts : parts.reversed())
                        .toList());
    }
}
