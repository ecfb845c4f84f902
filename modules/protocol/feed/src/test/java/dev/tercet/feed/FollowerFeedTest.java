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
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A part's leaders are a-1 and b-1, and a-2 follows. The leader at site a is two seconds behind the other. */
class FollowerFeedTest {
    private static final Part PART = new Part(0, 0);
    private static final int EPOCH_MILLIS = 100;
    private static final int LEAD_EPOCHS = 20;

    private final Topology topology = Topologies.of(2, 2);
    private final Map<String, EpochBuffer> changes = new TreeMap<>();
    private GraphReport.State stateAtHome = GraphReport.State.READY;
    private long epochAtHome;
    private long cursor;

    @Test
    void aFollowerCopiesFromAnotherSiteOnlyOnceItsOwnLeaderIsNotReady() {
        try (World world = new World(3, topology).bootAll()) {
            world.machines().forEach(machine -> machine.run(() -> start(machine)));
            advance(world, 100);
            assertThat(cursor).isBetween(epochAtHome - 1, epochAtHome);

            stateAtHome = GraphReport.State.CATCHING_UP;
            advance(world, 30);
            assertThat(cursor).isGreaterThan(epochAtHome + LEAD_EPOCHS / 2);
        }
    }

    @Test
    void aLargeEpochReachesANeighbourInPieces() {
        try (World world = new World(3, topology).bootAll()) {
            world.machines().forEach(machine -> machine.run(() -> start(machine)));
            ByteBuffer payload = ByteBuffer.allocate(Sections.HEADER_BYTES + (5 << 20));
            Sections.put(payload, 0, new byte[5 << 20], 5 << 20);
            world.machine("a-1")
                    .run(() -> changes.get("a-1").append(new Chunk(1, List.of(new Chunk.Item(1, payload.array())))));
            Platform reader = world.machine("a-2").platform();
            Pull pull = new Pull(
                    FeedId.changes(PART),
                    Sections.ALL,
                    null,
                    0,
                    Pull.Role.SOURCE,
                    FeedSource.NO_SITE,
                    FeedSource.NO_SITE,
                    Integer.MAX_VALUE,
                    Long.MAX_VALUE);

            Chunk first = world.machine("a-2")
                    .call(() -> reader.network().open("a-1", Pull.RPC, pull).next(1_000));

            assertThat(first.items().getFirst().payload().length)
                    .isEqualTo(reader.tuning().feed().localPieceBytes);
        }
    }

    private void advance(World world, int epochs) {
        for (int i = 0; i < epochs; i++) {
            epochAtHome++;
            world.machine("a-1").run(() -> changes.get("a-1").append(Chunk.empty(epochAtHome)));
            world.machine("b-1").run(() -> changes.get("b-1").append(Chunk.empty(epochAtHome + LEAD_EPOCHS)));
            world.runFor(EPOCH_MILLIS);
        }
    }

    private void start(Machine machine) {
        Layout layout = Topologies.layout(List.of(List.of(List.of("a-1", "a-2", "b-1")), List.of()));
        ClusterRecord record = ClusterRecord.first(1, 0, topology, layout);
        Platform platform = machine.platform();
        Membership membership = new Membership(platform, machine.name(), 0, record, Progress.initial(record));
        membership.start();
        Feeds feeds = new Feeds(platform, membership);
        if (machine.name().endsWith("-1")) {
            EpochBuffer log = new EpochBuffer(platform, 0);
            changes.put(machine.name(), log);
            feeds.offer(platform.scope(), FeedId.changes(PART), log);
            membership.reporter().graphs(() -> {
                GraphReport.State state = machine.site() == 0 ? stateAtHome : GraphReport.State.READY;
                return List.of(new GraphReport(PART, state, log.through(), 0, 0, 0, 0, 0, 0));
            });
        } else if (machine.site() == 0) {
            Merge merge = feeds.merge(platform.scope(), 0).add(FeedId.changes(PART), Sections.ALL);
            platform.scope().spawn("follower", () -> {
                while (true) {
                    cursor = merge.next(1 << 20, Scheduler.FOREVER).through();
                }
            });
        }
    }
}
