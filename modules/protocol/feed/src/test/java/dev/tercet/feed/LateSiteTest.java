package dev.tercet.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Lead;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.FeedContent;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A part's home is site a, and its shadow is site b. The tests say which replicas make credits, and who reads them. */
class LateSiteTest {
    private static final Part PART = new Part(0, 0);
    private static final FeedId FEED = FeedId.credits(PART);
    private static final int EPOCH_MILLIS = 100;
    private static final byte[] PAYLOAD = Sections.of(0, new byte[1_000], 1_000);
    private static final List<String> REPLICAS = List.of("a-1", "a-2", "b-1", "b-2");

    private final Topology topology = Topologies.of(3, 2, Settings.DEFAULT.withEpochs(EPOCH_MILLIS, 2));
    private final World world = new World(3, topology).bootAll();
    private final Map<String, Membership> members = new TreeMap<>();
    private final Map<String, Feeds> feeds = new TreeMap<>();
    private final Map<String, EpochBuffer> credits = new TreeMap<>();
    private final Map<String, Lead.Role> roles =
            new TreeMap<>(Map.of("a-1", Lead.Role.OWN_SITE, "b-1", Lead.Role.OWN_SITE));
    private long newest;
    private long cursor;

    @BeforeEach
    void start() {
        world.machines().forEach(machine -> machine.run(() -> start(machine)));
        world.runFor(5_000);
    }

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void aTallyWaitsForALeaderThatIsMerelyLate() {
        tallyAt("b-1");
        advance(300, 45);
        assertThat(fetchedAt(1)).isZero();
        assertThat(cursor).isEqualTo(newest - 45);
    }

    @Test
    void aTallyLeavesALeaderThatLagsAndReturnsWhenItNoLongerDoes() {
        roles.put("b-1", Lead.Role.LAGGING);
        tallyAt("b-1");
        advance(100, 25);
        assertThat(newest - cursor).isLessThan(5);

        roles.put("b-1", Lead.Role.OWN_SITE);
        // A gateway goes on fetching for a few seconds after its last reader has left.
        advance(100, 15);
        long fetched = fetchedAt(1);
        advance(100, 15);
        assertThat(fetchedAt(1)).isEqualTo(fetched).isPositive();
    }

    @Test
    void nobodyLeavesALeaderWhoseEpochsTakeSeconds() {
        tallyAt("b-1");
        read("b-2", true, credits.get("b-2")::append);
        for (int leap = 0; leap < 5; leap++) {
            newest += 60;
            reach("a-1", newest);
            world.runFor(3_000);
            reach("b-1", newest);
            world.runFor(3_000);
        }
        assertThat(fetchedAt(1)).isZero();
        assertThat(cursor).isEqualTo(credits.get("b-2").through()).isEqualTo(newest);
    }

    @Test
    void theReplicasOfASiteThatStandsByDoNotWaitForEachOther() {
        standBy();
        for (String node : List.of("b-1", "b-2")) {
            read(node, true, credits.get(node)::append);
        }
        long worstLag = 0;
        for (int epoch = 0; epoch < 200; epoch++) {
            advance(1, Integer.MAX_VALUE);
            worstLag = Math.max(worstLag, newest - credits.get("b-2").through());
        }
        assertThat(worstLag).isLessThan(5);
        assertThat(fetchedAt(1)).isLessThanOrEqualTo(newest * PAYLOAD.length);
    }

    /** Site b is the nearer one to site c. */
    @Test
    void aThirdSiteReadsFromTheSiteThatComputes() {
        assertThat(topology.roundTripMs(2, 1)).isLessThan(topology.roundTripMs(2, 0));
        standBy();
        tallyAt("c-1");
        advance(200, 3);
        assertThat(cursor).isGreaterThan(newest - 3);
    }

    private void standBy() {
        roles.put("a-1", Lead.Role.BOTH_SITES);
        roles.remove("b-1");
        world.runFor(1_000);
    }

    /** Site a makes so many epochs, and site b has each of them so many epochs later. */
    private void advance(int epochs, int lag) {
        for (int i = 0; i < epochs; i++) {
            newest++;
            REPLICAS.forEach(node -> reach(node, node.startsWith("a") ? newest : newest - lag));
            world.runFor(EPOCH_MILLIS);
        }
    }

    private void reach(String node, long epoch) {
        EpochBuffer buffer = credits.get(node);
        for (long next = buffer.through() + 1; next <= epoch; next++) {
            Chunk chunk = new Chunk(next, List.of(new Chunk.Item(next, PAYLOAD)));
            world.machine(node).run(() -> buffer.append(chunk));
        }
    }

    private long fetchedAt(int site) {
        return world.machines(site).stream()
                .mapToLong(machine -> machine.platform().counters().fetchedBytes(FeedContent.CREDITS))
                .sum();
    }

    private void tallyAt(String node) {
        read(node, false, chunk -> cursor = chunk.through());
    }

    private void read(String node, boolean isReplica, Consumer<Chunk> sink) {
        Platform platform = world.machine(node).platform();
        platform.scope().spawn("reader", () -> {
            Merge empty = feeds.get(node).merge(platform.scope(), 0);
            Merge merge = isReplica ? empty.addFromOtherReplicas(FEED, Sections.ALL) : empty.add(FEED, Sections.ALL);
            while (true) {
                sink.accept(Chunk.empty(merge.next(1 << 20, Scheduler.FOREVER).through()));
            }
        });
    }

    private void start(Machine machine) {
        Layout layout = Topologies.layout(List.of(List.of(REPLICAS), List.of(), List.of()));
        ClusterRecord record = ClusterRecord.first(1, 0, topology, layout);
        Platform platform = machine.platform();
        String node = machine.name();
        Membership membership = new Membership(platform, node, 0, record, Progress.initial(record));
        membership.start();
        members.put(node, membership);
        feeds.put(node, new Feeds(platform, membership));
        if (REPLICAS.contains(node)) {
            EpochBuffer buffer = new EpochBuffer(platform, 0);
            credits.put(node, buffer);
            feeds.get(node).offer(platform.scope(), FEED, buffer);
            membership.reporter().graphs(() -> {
                Lead lead = new Lead(roles.getOrDefault(node, Lead.Role.NONE), 0, 0);
                return List.of(
                        new GraphReport(PART, GraphReport.State.READY, 0, buffer.through(), 0, 0, 0, 0, 0, lead));
            });
        }
    }
}
