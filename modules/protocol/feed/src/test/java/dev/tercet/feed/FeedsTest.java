package dev.tercet.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Sections;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site a runs one lane of 20 kB an epoch, and both nodes of site b read it. */
class FeedsTest {
    private static final FeedId LANE = FeedId.lane(0, 0);

    private final Topology topology = Topologies.of(3, 2, Settings.DEFAULT.withEpochs(100, 2));
    private final World world = new World(7, topology).bootAll();
    private final Map<String, Long> cursors = new TreeMap<>();
    private long sealed;
    private String heldUp;

    @BeforeEach
    void start() {
        ClusterRecord record =
                ClusterRecord.first(1, 0, topology, Topologies.layout(List.of(List.of(), List.of(), List.of())));
        for (String name : List.of("a-1", "a-2", "b-1", "b-2", "c-1", "c-2")) {
            Machine machine = world.machine(name);
            machine.run(() -> {
                Platform platform = machine.platform();
                Membership membership = new Membership(platform, name, 0, record, Progress.initial(record));
                membership.start();
                Feeds feeds = new Feeds(platform, membership);
                if (name.equals("a-2")) {
                    platform.scope().spawn("lane", () -> write(platform, membership, feeds));
                } else if (name.startsWith("b")) {
                    platform.scope()
                            .spawn(
                                    "reader",
                                    () -> read(
                                            name,
                                            feeds.merge(platform.scope(), 0).add(LANE, Sections.ALL)));
                }
            });
        }
        world.runFor(10_000);
    }

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void aFeedCrossesTheLinkOnceForAllReaders() {
        long before = sentToB();
        world.runFor(10_000);
        assertThat(sentToB() - before).isBetween(1_900_000L, 2_200_000L);
        assertThat(worstLagEpochs(1_000)).isLessThan(5);
    }

    @Test
    void aReaderThatIsHeldUpDoesNotFetchTheFeedAgain() {
        for (String name : List.of("b-1", "b-2")) {
            long before = sentToB();
            heldUp = name;
            world.runFor(90_000);
            heldUp = null;
            world.runFor(10_000);
            assertThat(worstLagEpochs(100)).isLessThan(5);
            assertThat(sentToB() - before).isBetween(19_000_000L, 22_000_000L);
        }
    }

    @Test
    void aDeadLinkIsGoneRound() {
        world.cutLink(0, 1);
        assertThat(worstLagEpochs(60_000)).isLessThan(60);
        assertThat(worstLagEpochs(1_000)).isLessThan(5);
    }

    @Test
    void aStarvedLinkIsGoneRound() {
        world.starveLink(0, 1, 0.8);
        assertThat(worstLagEpochs(180_000)).isLessThan(60);
    }

    @Test
    void aStarvedLinkIsProbedWithoutDelayingTheFeedAndIsUsedAgainOnceRepaired() {
        world.starveLink(0, 1, 0.8);
        world.runFor(15_000);
        assertThat(worstLagEpochs(180_000)).isLessThan(5);

        world.heal();
        assertThat(worstLagEpochs(310_000)).isLessThan(5);
        long before = sentToB();
        world.runFor(10_000);
        assertThat(sentToB() - before).isBetween(1_900_000L, 2_200_000L);
    }

    @Test
    void aStarvedLinkIsGoneRoundAlsoIfTheOtherIsStillRememberedAsSlow() {
        world.starveLink(0, 1, 0.8);
        world.runFor(10_000);
        world.heal();
        world.starveLink(0, 2, 0.8);
        world.runFor(160_000);
        world.heal();

        world.starveLink(0, 1, 0.4);

        assertThat(worstLagEpochs(90_000)).isLessThan(100);
    }

    @Test
    void eitherNodeCanBeTheGateway() {
        for (String paused : List.of("b-1", "b-2")) {
            world.machine(paused).pause();
            cursors.remove(paused);
            assertThat(worstLagEpochs(10_000)).isLessThan(60);
            world.machine(paused).resume();
            world.runFor(10_000);
        }
    }

    @Test
    void aGatewayThatStallsIsLeftLongBeforeItCountsAsDead() {
        for (String paused : List.of("b-1", "b-2")) {
            world.machine(paused).pause();
            cursors.remove(paused);
            assertThat(worstLagEpochs(1_200)).isLessThan(5);
            world.machine(paused).resume();
            world.runFor(10_000);
        }
        long before = sentToB();
        world.runFor(10_000);
        assertThat(sentToB() - before).as("only one gateway goes on").isLessThan(2_200_000L);
    }

    private long sentToB() {
        return world.machine("a-2").platform().bytesSent().get().get("b");
    }

    private long worstLagEpochs(long millis) {
        long worst = 0;
        for (long passed = 0; passed < millis; passed += 100) {
            world.runFor(100);
            worst = Math.max(worst, sealed - Collections.min(cursors.values()));
        }
        return worst;
    }

    private void write(Platform platform, Membership membership, Feeds feeds) {
        EpochBuffer buffer = new EpochBuffer(platform, 0);
        byte[] payload = Sections.of(0, new byte[20_000], 20_000);
        feeds.offer(platform.scope(), LANE, buffer);
        membership
                .reporter()
                .lanes(() -> List.of(new LaneReport(0, 0, 1, sealed, 0, 0, "c-1", true, List.of(), false)));
        while (true) {
            platform.scheduler().sleep(100);
            buffer.append(new Chunk(++sealed, List.of(new Chunk.Item(sealed, payload))));
        }
    }

    private void read(String name, Merge merge) {
        long expected = 1;
        while (true) {
            for (Merge.Epoch epoch : merge.next(1 << 20, Scheduler.FOREVER).epochs()) {
                assertThat(epoch.epoch()).isEqualTo(expected++);
                cursors.put(name, epoch.epoch());
            }
            while (name.equals(heldUp)) {
                world.machine(name).platform().scheduler().sleep(100);
            }
        }
    }
}
