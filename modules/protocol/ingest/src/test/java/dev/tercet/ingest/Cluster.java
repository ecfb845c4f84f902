package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.cluster.TallyReport;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Feeds;
import dev.tercet.feed.Merge;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Sections;
import dev.tercet.model.SmallHeap;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Real lanes, feeds and gossip on fake machines. In place of slices and tallies, every node reads every lane and notes
 * which batches it saw; the notes survive its restarts, and T follows them.
 */
final class Cluster implements AutoCloseable {
    private static final long FAR_END = 1_000_000_000L;
    private static final long EDGES = Sections.ALL & ~(1L << SmallHeap.TAG) & ~(1L << Erasure.TAG);

    record Node(Membership membership, Feeds feeds, Lanes lanes) {}

    record Sighting(long stamp, int edges) {}

    static final class Reader {
        final Map<Long, List<Sighting>> batches = new TreeMap<>();
        long cursor;
    }

    final World world;
    final Map<String, Node> nodes = new TreeMap<>();
    final Map<String, Reader> readers = new TreeMap<>();
    UnaryOperator<Platform> intercept = UnaryOperator.identity();
    long millisPerEpoch;
    long millisPerBatch;
    long millisPerEdge;
    long graphBytes;
    long worstLagMillis;
    private ClusterRecord record;
    private Progress progress;
    private int boots;

    Cluster(long seed, Topology topology) {
        world = new World(seed, topology).bootAll();
        int sites = topology.sites().size();
        List<List<Integer>> partners = IntStream.range(0, sites)
                .mapToObj(site -> IntStream.range(0, sites)
                        .filter(other -> other != site)
                        .boxed()
                        .sorted(Comparator.comparingDouble(other -> topology.roundTripMs(site, other)))
                        .toList())
                .toList();
        List<List<List<String>>> hosts = IntStream.range(0, sites)
                .mapToObj(site -> List.of(topology.nodeNames(site)))
                .toList();
        Layout layout = new Layout(
                new Plan(
                        List.of(),
                        IntStream.range(0, sites).boxed().toList(),
                        partners.stream().map(List::getFirst).toList(),
                        partners),
                hosts);
        publish(ClusterRecord.first(seed, topology.settings().epochAt(world.nowMillis()), topology, layout));
        progress = Progress.initial(record);
        world.machines().forEach(this::boot);
        world.scope().spawn("watermark", this::advanceWatermark);
        awaitFresh();
    }

    /** A batch is known by its number, which is the smaller end of all its edges. */
    static Ingest.Batch batch(String producer, long number, int edges) {
        SplittableRandom random = new SplittableRandom(number);
        Edges records = new Edges(edges);
        for (long i = 1; i <= edges; i++) {
            records.add(number, i * FAR_END + random.nextLong(FAR_END));
        }
        return new Ingest.Batch(producer, number, records);
    }

    void boot(Machine machine) {
        Platform platform = intercept.apply(machine.boot());
        Membership membership = new Membership(platform, machine.name(), ++boots, record, progress);
        membership.start();
        Feeds feeds = new Feeds(platform, membership);
        Lanes lanes = new Lanes(platform, membership, feeds);
        lanes.start();
        nodes.put(machine.name(), new Node(membership, feeds, lanes));
        Reader reader = readers.computeIfAbsent(machine.name(), _ -> new Reader());
        reader.cursor = Math.max(reader.cursor, record.firstEpoch());
        Part part = new Part(machine.site(), 0);
        membership
                .reporter()
                .graphs(() -> List.of(new GraphReport(
                        part,
                        GraphReport.State.READY,
                        reader.cursor,
                        reader.cursor,
                        reader.cursor,
                        1_000,
                        graphBytes,
                        0,
                        0)));
        membership
                .reporter()
                .tallies(() -> List.of(new TallyReport(part, reader.cursor, reader.cursor, false, 0, new byte[0])));
        platform.scope().spawn("reader", () -> {
            ErrorCode failure = failureOf(() -> read(platform, feeds, reader));
            assertThat(record.isRetired(machine.site()))
                    .as("only a retired site's reader may meet " + failure)
                    .isTrue();
        });
    }

    CompletableFuture<Ingest.Receipt> send(String node, Ingest.Batch batch) {
        Lanes lanes = nodes.get(node).lanes;
        return world.machine(node).start(() -> lanes.save(batch));
    }

    long save(String node, Ingest.Batch batch) {
        return world.await(send(node, batch)).stamp();
    }

    long stampOf(String node, String site, Ingest.Batch batch) {
        return world.machine(node).call(() -> nodes.get(node).lanes.stampOf(site, batch.producer(), batch.sequence()));
    }

    static ErrorCode failureOf(Runnable action) {
        try {
            action.run();
            return null;
        } catch (TercetException failure) {
            return failure.code();
        }
    }

    /** Of the lane that takes the producer's batch 0. With two lanes, that takes all its even batches. */
    String leaderOf(int site, String producer) {
        LaneId id =
                new LaneId(site, BatchId.laneOf(producer, 0, record.settings().lanesPerSite()));
        return id.leader(witness().peers()).orElseThrow();
    }

    List<LaneReport> lanes() {
        return LaneId.all(record).stream()
                .flatMap(id -> witness().peers().lane(id.site(), id.index()).stream())
                .map(From::report)
                .toList();
    }

    void setRetired(List<Integer> retired, List<Integer> lives) {
        publish(new ClusterRecord(
                record.format(),
                record.version() + 1,
                record.seed(),
                record.origin(),
                record.firstEpoch(),
                record.topology(),
                lives,
                retired,
                record.layout(),
                record.pending(),
                List.of(),
                record.rules(),
                record.territory(),
                record.lastOrder(),
                record.name(),
                null));
        nodes.forEach((name, node) -> {
            if (!retired.contains(world.machine(name).site())) {
                node.membership.state().learn(record);
            }
        });
    }

    long lagMillis() {
        return world.nowMillis() - record.settings().stampOf(progress.watermark());
    }

    void awaitFresh() {
        long nowMillis = world.nowMillis();
        assertThat(world.runUntil(() -> world.nowMillis() - lagMillis() > nowMillis && lagMillis() < 1_000, 120_000))
                .as("T catches up")
                .isTrue();
    }

    void awaitRedundant() {
        for (int calm = 0, waited = 0; calm < 4; waited++) {
            assertThat(waited).as("seconds until every log has two copies").isLessThan(120);
            world.runFor(1_000);
            List<LaneReport> lanes = lanes();
            boolean whole =
                    lanes.size() == LaneId.all(record).size() && lanes.stream().allMatch(LaneReport::redundant);
            calm = whole && lagMillis() < 1_500 ? calm + 1 : 0;
        }
    }

    @Override
    public void close() {
        world.close();
    }

    private Membership witness() {
        return nodes.get(world.machines().stream()
                        .filter(Machine::isRunning)
                        .findFirst()
                        .orElseThrow()
                        .name())
                .membership;
    }

    private void publish(ClusterRecord next) {
        record = next;
        Machine machine =
                world.machines().stream().filter(Machine::isRunning).findFirst().orElseThrow();
        Platform platform = machine.platform();
        machine.run(() -> platform.scheduler()
                .await(platform.registry().write(ClusterRecord.KEY, Json.write(next), next.version() - 1)));
    }

    private void read(Platform platform, Feeds feeds, Reader reader) {
        Merge merge = feeds.merge(platform.scope(), reader.cursor);
        LaneId.all(record).forEach(id -> merge.add(FeedId.lane(id.site(), id.index()), Sections.ALL));
        while (true) {
            Merge.Step step = merge.next(1, 1_000);
            for (Merge.Epoch epoch : step.epochs()) {
                Edges edges = new Edges(0);
                epoch.payloads().forEach(payload -> EdgeCodec.decode(payload, EDGES, edges));
                Map<Long, Integer> sizes = new TreeMap<>();
                for (int i = 0; i < edges.size(); i++) {
                    sizes.merge(edges.first(i), 1, Integer::sum);
                }
                platform.scheduler()
                        .sleep((sizes.isEmpty() ? 0 : millisPerEpoch)
                                + millisPerBatch * sizes.size()
                                + millisPerEdge * edges.size());
                long stamp = record.settings().stampOf(epoch.epoch());
                sizes.forEach((number, size) -> reader.batches
                        .computeIfAbsent(number, _ -> new ArrayList<>())
                        .add(new Sighting(stamp, size)));
            }
            reader.cursor = step.through();
        }
    }

    private void advanceWatermark() {
        while (true) {
            world.scheduler().sleep(100);
            long watermark = Long.MAX_VALUE;
            long archived = Long.MAX_VALUE;
            for (int site = 0; site < record.sites(); site++) {
                if (!record.isRetired(site)) {
                    long[] cursors = world.machines(site).stream()
                            .mapToLong(machine -> readers.get(machine.name()).cursor)
                            .sorted()
                            .toArray();
                    watermark = Math.min(watermark, cursors[cursors.length - 1]);
                    archived = Math.min(archived, cursors[0]);
                }
            }
            progress = new Progress(progress.version() + 1, watermark, archived, false, Schedule.FIRST);
            worstLagMillis = Math.max(worstLagMillis, lagMillis());
            nodes.values().forEach(node -> node.membership.state().learn(progress));
        }
    }
}
