package dev.tercet.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both nodes of site a offer the same credits, and a node of site b reads them. */
class ReplicaFeedTest {
    private static final Part PART = new Part(0, 0);

    private final Topology topology = Topologies.of(2, 2);
    private final Map<String, EpochBuffer> credits = new TreeMap<>();
    private long cursor;

    /** With large epochs, back-pressure stops the healthy replica only a few epochs after the stalled one. */
    @ParameterizedTest
    @ValueSource(strings = {"a-1", "a-2"})
    void aReaderLeavesAStalledReplicaForOneThatIsOnlyALittleAhead(String healthy) {
        try (World world = new World(3, topology).bootAll()) {
            world.machines().forEach(machine -> machine.run(() -> start(machine)));
            credits.keySet().forEach(node -> reach(world, node, 50));
            world.runFor(5_000);
            assertThat(cursor).isEqualTo(50);

            reach(world, healthy, 53);
            world.runFor(4_000);
            assertThat(cursor).isEqualTo(53);
        }
    }

    /** A narrow link teaches the reader to wait long for a chunk, which must not make it wait long for the dead. */
    @ParameterizedTest
    @ValueSource(strings = {"a-1", "a-2"})
    void aPatientReaderLeavesADeadReplicaAsSoonAsGossipKnows(String healthy) {
        try (World world = new World(3, topology).bootAll()) {
            world.machines().forEach(machine -> machine.run(() -> start(machine)));
            world.runFor(5_000);
            world.starveLink(0, 1, 1);
            Chunk large = new Chunk(1, List.of(new Chunk.Item(1, Sections.of(0, new byte[800_000], 800_000))));
            credits.forEach((node, buffer) -> world.machine(node).run(() -> buffer.append(large)));
            assertThat(world.runUntil(() -> cursor == 1, 120_000)).isTrue();
            world.heal();

            world.machine(healthy.equals("a-1") ? "a-2" : "a-1").pause();
            long pausedMillis = world.nowMillis();
            reach(world, healthy, 2);

            assertThat(world.runUntil(() -> cursor == 2, 120_000)).isTrue();
            assertThat(world.nowMillis() - pausedMillis)
                    .as("virtual milliseconds")
                    .isLessThan(3_500);
        }
    }

    private void reach(World world, String node, long epoch) {
        world.machine(node).run(() -> credits.get(node).append(Chunk.empty(epoch)));
    }

    private void start(Machine machine) {
        Layout layout = Topologies.layout(List.of(List.of(List.of("a-1", "a-2")), List.of()));
        ClusterRecord record = ClusterRecord.first(1, 0, topology, layout);
        Platform platform = machine.platform();
        Membership membership = new Membership(platform, machine.name(), 0, record, Progress.initial(record));
        membership.start();
        Feeds feeds = new Feeds(platform, membership);
        if (machine.site() == 0) {
            EpochBuffer buffer = new EpochBuffer(platform, 0);
            credits.put(machine.name(), buffer);
            feeds.offer(platform.scope(), FeedId.credits(PART), buffer);
            membership
                    .reporter()
                    .graphs(() -> List.of(
                            new GraphReport(PART, GraphReport.State.READY, 0, buffer.through(), 0, 0, 0, 0, 0)));
        } else if (machine.name().equals("b-1")) {
            Merge merge = feeds.merge(platform.scope(), 0).add(FeedId.credits(PART), Sections.ALL);
            platform.scope().spawn("reader", () -> {
                while (true) {
                    cursor = merge.next(1 << 20, Scheduler.FOREVER).through();
                }
            });
        }
    }
}
