package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.api.Status;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.RetentionPolicy;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that must not come faster than it can be counted. A node counts about 1,000 edges a second. */
@Tag("slow")
class UnpacedWorkTest {
    private static final long FRESH_MILLIS = 15_000;
    private static final double BYTES_PER_MILLI = 16;
    private static final long FIRST = 100_000_000_000L;
    private static final int BATCH_RECORDS = 500;

    private Cluster cluster = new Cluster(5, Topologies.of(3, 1, Cluster.FEW_SHARDS));
    private World world = cluster.world;
    private final Random random = new Random(1);
    private int refusals;
    private int acknowledgements;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theEdgesOfAHubExpireInSeveralEpochs() {
        int contacts = 200_000;
        cluster.startAll();
        Edges star = new Edges(contacts);
        LongStream.rangeClosed(1, contacts).forEach(contact -> star.add(FIRST, FIRST + contact));
        long stamp = cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, star)))
                .stamp();
        cluster.await(status -> status.watermark() >= stamp, 30_000);
        cluster.call("a-1", engine -> engine.privacy().setRetention(10, true));

        long most = 0;
        for (long epoch = 1, before = contacts; before > 0; epoch++) {
            assertThat(epoch).as("epochs until the hub has gone").isLessThan(2_000);
            long at = stamp + epoch * cluster.topology.settings().epochMs();
            cluster.await(status -> status.watermark() >= at, 30_000);
            long left = cluster.call("a-1", engine -> engine.answers().count(Moment.asOf(at)))
                    .edges();
            most = Math.max(most, before - left);
            before = left;
        }
        assertThat(most).as("the most edges that left at once").isLessThan(contacts);
    }

    @Test
    void aHubThatGrowsUnderAShortWindowLeavesInSmallStepsAndNotEarly() {
        int batches = 8;
        int contacts = 50_000;
        cluster.startAll();
        cluster.call("a-1", engine -> engine.privacy().setRetention(25, true));
        world.runFor(15_000);
        long first = saveStar(0, contacts);
        LongStream.range(1, batches).forEach(batch -> saveStar(batch * contacts, contacts));
        assertThat(edgesAt(first + 25_000)).isEqualTo(batches * contacts);

        long at = first + 25_000;
        for (long before = batches * contacts, left; before > 0; before = left) {
            at += 500;
            assertThat(at - first).as("the time until the hub has gone").isLessThan(300_000);
            left = edgesAt(at);
            assertThat(before - left).as("the edges that left at once").isLessThan(1 << 17);
        }
        world.runFor(150_000);
        assertThat(cluster.call("a-1", engine -> engine.privacy().retention()).eras())
                .map(RetentionPolicy.Era::pace)
                .as("the usual timetable before and after")
                .hasSizeGreaterThan(2)
                .startsWith((RetentionPolicy.Pace) null)
                .endsWith((RetentionPolicy.Pace) null);
    }

    @Test
    void aHubThatFallsDueWhileTheClusterIsStoppedLeavesInSmallSteps() {
        int contacts = 200_000;
        cluster.startAll();
        cluster.call("a-1", engine -> engine.privacy().setRetention(60, true));
        world.runFor(12_000);
        long stamp = saveStar(0, contacts);
        edgesAt(stamp);
        world.machines().forEach(Machine::kill);
        world.runFor(100_000);
        cluster.startAll();

        long at = stamp + 60_000;
        for (long before = contacts, left; before > 0; before = left) {
            at += 500;
            assertThat(at - stamp).as("the time until the hub has gone").isLessThan(200_000);
            left = edgesAt(at);
            assertThat(before - left).as("the edges that left at once").isLessThan(1 << 17);
        }
    }

    @Test
    @KnownBug(page = "hub-expires-in-one-epoch", failsWith = "the edges that left at once")
    void aHubThatIsCountedOnlyAfterItsWindowLeavesInSmallSteps() {
        int contacts = 200_000;
        cluster.startAll();
        cluster.call("a-1", engine -> engine.privacy().setRetention(5, true));
        world.runFor(12_000);
        world.machines().forEach(Machine::kill);
        world.machines()
                .forEach(machine -> cluster.start(
                        machine.name(), BusyProcessor.in(machine.boot(), BYTES_PER_MILLI / 2), cluster.topology));
        world.runFor(15_000);
        long stamp = saveStar(0, contacts);
        cluster.await(status -> status.watermark() >= stamp + 30_000, 600_000);

        assertThat(edgesAt(stamp + 5_000)).as("the edges within their window").isEqualTo(contacts);
        assertThat(edgesAt(stamp + 30_000)).as("the edges after their slack").isZero();
        for (long at = stamp, before = contacts, left; at < stamp + 30_000; before = left) {
            at += 500;
            left = edgesAt(at);
            assertThat(before - left).as("the edges that left at once").isLessThan(1 << 17);
        }
    }

    @Test
    void aHubThatHasGrownBehindAFrozenTIsErasedInSteps() {
        cluster.startAll();
        world.machines(2).forEach(Machine::losePower);
        world.runFor(15_000);
        saveStar(0, 75_000);
        world.runFor(10_000);
        Privacy.Receipt receipt = cluster.call("a-1", engine -> engine.privacy().erase(List.of(FIRST)));
        assertThat(receipt.end() - receipt.stamp()).as("three steps").isEqualTo(1_000);
    }

    @Test
    void turningRetentionOnIsSaidToTakeAllEdges() {
        cluster.startAll();
        edgesAt(saveStar(0, 100));
        Privacy.Estimate estimate =
                cluster.call("a-1", engine -> engine.privacy().estimate(10));
        assertThat(estimate).isEqualTo(new Privacy.Estimate(100, 100));
    }

    @Test
    void expiryLeavesTFresh() {
        startWithSlowCounting();
        assertThat(offer(1, 120)).as("the age of T while loading").isLessThan(5_000);

        cluster.call("a-1", engine -> engine.privacy().setRetention(10, true));
        assertThat(offer(0, 70)).as("the age of T during expiry").isLessThan(FRESH_MILLIS);
    }

    @Test
    void expiryLeavesTFreshAfterARestart() {
        startWithSlowCounting();
        assertThat(offer(1, 120)).as("the age of T while loading").isLessThan(5_000);
        world.runFor(40_000);
        world.machines().forEach(Machine::kill);
        startWithSlowCounting();

        cluster.call("a-1", engine -> engine.privacy().setRetention(10, true));
        assertThat(offer(0, 70)).as("the age of T during expiry").isLessThan(FRESH_MILLIS);
    }

    @Test
    void expiryLeavesTFreshAfterEveryDiskHasBeenReplacedInTurn() {
        startWithSlowCounting();
        assertThat(offer(1, 120)).as("the age of T while loading").isLessThan(5_000);
        for (Machine machine : world.machines()) {
            machine.wipe();
            startWithSlowCounting(List.of(machine));
        }

        cluster.call("a-1", engine -> engine.privacy().setRetention(10, true));
        assertThat(offer(0, 70)).as("the age of T during expiry").isLessThan(FRESH_MILLIS);
    }

    /** A backup has the edges but not their cost, and nor has a folder that an earlier build wrote. */
    @Test
    @KnownBug(page = "expiry-after-a-restore", failsWith = "the age of T during expiry")
    void expiryLeavesTFreshIfNoReplicaHasMeasuredTheEdges() {
        startWithSlowCounting();
        assertThat(offer(1, 120)).as("the age of T while loading").isLessThan(5_000);
        world.runFor(40_000);
        world.machines().forEach(Machine::kill);
        for (Machine machine : world.machines()) {
            machine.disk().files().stream()
                    .filter(path -> path.contains("/cost-"))
                    .forEach(machine.disk()::delete);
        }
        startWithSlowCounting();

        cluster.call("a-1", engine -> engine.privacy().setRetention(10, true));
        long oldestMillis = offer(0, 70);
        // The bug costs another 38 s.
        cluster.await(status -> status.now() - status.watermark() < FRESH_MILLIS, 90_000);
        assertThat(oldestMillis).as("the age of T during expiry").isLessThan(FRESH_MILLIS);
    }

    @Test
    void expiryLeavesTFreshIfTheEdgesFallDueLater() {
        startWithSlowCounting();
        assertThat(offer(1, 120)).as("the age of T while loading").isLessThan(5_000);

        cluster.call("a-1", engine -> engine.privacy().setRetention(45, true));
        for (int second = 0; second < 105; second++) {
            assertThat(offer(0, 1)).as("the age of T during expiry").isLessThan(FRESH_MILLIS);
        }
    }

    @Test
    void aRetirementMakesTFreshAfterAnOverloadDuringTheOutage() {
        startWithSlowCounting();
        assertThat(offer(1, 20)).as("the age of T while loading").isLessThan(5_000);
        world.machines(2).forEach(Machine::wipe);
        offer(1, 15);
        offer(6, 45);

        cluster.operate(operations -> operations.retire("c"));
        offer(1, 30);
        assertThat(offer(1, 5)).as("the age of T after the retirement").isLessThan(FRESH_MILLIS);
    }

    @Test
    void aRetirementMakesTFreshIfTheSiteWasLostInAnOverload() {
        startWithSlowCounting();
        assertThat(offer(6, 40)).as("the age of T in the overload").isLessThan(FRESH_MILLIS);
        assertThat(refusals).isPositive();
        world.machines(2).forEach(Machine::wipe);
        offer(6, 60);

        cluster.operate(operations -> operations.retire("c"));
        offer(6, 30);
        assertThat(offer(6, 5)).as("the age of T after the retirement").isLessThan(FRESH_MILLIS);
    }

    @Test
    void aRetirementMakesTFreshAfterAFloodAsTheOutageBegins() {
        startWithSlowCounting();
        assertThat(offer(1, 20)).as("the age of T while loading").isLessThan(5_000);
        world.machines(2).forEach(Machine::wipe);
        offer(1, 5);
        offer(12, 12);

        cluster.operate(operations -> operations.retire("c"));
        offer(1, 30);
        assertThat(offer(1, 5)).as("the age of T after the retirement").isLessThan(FRESH_MILLIS);
    }

    /** One large batch takes 4 s to count. The flood ends at the retirement, or goes on. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aRetirementMakesTFreshAfterAFloodOfLargeBatches(int laterPerS) {
        retireInAFloodAndAwaitFreshT(laterPerS);
    }

    @Test
    void itStaysFreshIfTheFloodOfLargeBatchesHasEnded() {
        int seconds = retireInAFloodAndAwaitFreshT(0);
        assertThat(offerBesideATrickle(0, 35 - seconds))
                .as("the age of T after the retirement")
                .isLessThan(FRESH_MILLIS);
    }

    /** Much depends on the timing, so every one of these seeds must pass. */
    @Test
    void itStaysFreshIfTheFloodOfLargeBatchesGoesOn() {
        for (long seed = 5; seed < 17; seed++) {
            cluster.close();
            cluster = new Cluster(seed, cluster.topology);
            world = cluster.world;
            int seconds = retireInAFloodAndAwaitFreshT(2);
            assertThat(offerBesideATrickle(2, 35 - seconds))
                    .as("the age of T after the retirement, with seed %d", seed)
                    .isLessThan(FRESH_MILLIS);
        }
    }

    /** Here T often passes a batch before its leaders have logged it, which is what takes the time. */
    @ParameterizedTest
    @ValueSource(longs = {24, 28, 30, 31, 34})
    void aLargeBatchThatTPassesEarlyIsNotTakenForCheap(long seed) {
        cluster.close();
        cluster = new Cluster(seed, cluster.topology);
        world = cluster.world;
        retireInAFloodAndAwaitFreshT(2);
        assertThat(offerBesideATrickle(2, 90))
                .as("the age of T as the flood goes on")
                .isLessThan(FRESH_MILLIS);
    }

    @Test
    void aSiteThatGetsOnlyLargeBatchesGoesOnAcknowledgingInAnOutage() {
        startWithSlowCounting();
        assertThat(offer(1, 20)).as("the age of T while loading").isLessThan(5_000);
        Ingest ingest = cluster.call("a-1", Engine::ingest);
        world.machines(2).forEach(Machine::wipe);

        for (int second = 0, silent = 0; second < 60; second++) {
            int before = acknowledgements;
            send(ingest, 16 * BATCH_RECORDS);
            world.runFor(1_000);
            silent = acknowledgements > before ? 0 : silent + 1;
            assertThat(silent).as("the seconds without an acknowledgement").isLessThanOrEqualTo(15);
        }
    }

    @Test
    @KnownBug(page = "idle-cluster-flooded-as-an-outage-begins", failsWith = "the age of T after the retirement")
    void aRetirementMakesTFreshAfterSuchAFloodOfAnIdleCluster() {
        startWithSlowCounting();
        world.machines(2).forEach(Machine::wipe);
        offer(0, 5);
        offer(12, 12);

        cluster.operate(operations -> operations.retire("c"));
        offer(0, 30);
        long oldestMillis = offer(0, 5);
        // The bug costs another 63 s.
        cluster.await(status -> status.now() - status.watermark() < FRESH_MILLIS, 150_000);
        assertThat(oldestMillis).as("the age of T after the retirement").isLessThan(FRESH_MILLIS);
    }

    @Test
    void anOutageRefusesNothingThatCanBeCounted() {
        startWithSlowCounting();
        offer(1, 20);
        world.machines(2).forEach(Machine::losePower);
        offer(1, 60);
        world.machines(2).forEach(cluster::start);
        offer(1, 30);
        assertThat(refusals).isZero();
    }

    /** Returns the seconds from the retirement until T was fresh. */
    private int retireInAFloodAndAwaitFreshT(int laterPerS) {
        startWithSlowCounting();
        assertThat(offerBesideATrickle(0, 20)).as("the age of T while loading").isLessThan(5_000);
        world.machines(2).forEach(Machine::wipe);
        offerBesideATrickle(2, 25);

        cluster.operate(operations -> operations.retire("c"));
        int second = 1;
        for (; offerBesideATrickle(laterPerS, 1) >= FRESH_MILLIS; second++) {
            assertThat(second).as("the seconds until T is fresh").isLessThan(30);
        }
        return second;
    }

    private long saveStar(long after, int contacts) {
        Edges star = new Edges(contacts);
        LongStream.rangeClosed(1, contacts).forEach(contact -> star.add(FIRST, FIRST + after + contact));
        return cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, star)))
                .stamp();
    }

    private long edgesAt(long stamp) {
        cluster.await(status -> status.watermark() >= stamp, 60_000);
        return cluster.call("a-1", engine -> engine.answers().count(Moment.asOf(stamp)))
                .edges();
    }

    private void startWithSlowCounting() {
        startWithSlowCounting(world.machines());
    }

    private void startWithSlowCounting(List<Machine> machines) {
        for (Machine machine : machines) {
            cluster.start(machine.name(), BusyProcessor.in(machine.boot(), BYTES_PER_MILLI), cluster.topology);
        }
        world.runFor(8_000);
        cluster.awaitWhole();
    }

    /** Returns the greatest age of T. A batch that is refused is given up. */
    private long offer(int batchesPerS, int seconds) {
        Ingest ingest = cluster.call("a-1", Engine::ingest);
        long oldestMillis = 0;
        for (int second = 0; second < seconds; second++) {
            for (int batch = 0; batch < batchesPerS; batch++) {
                send(ingest, BATCH_RECORDS);
            }
            world.runFor(1_000);
            Status status = cluster.status();
            oldestMillis = Math.max(oldestMillis, status.now() - status.watermark());
        }
        return oldestMillis;
    }

    private long offerBesideATrickle(int largeBatchesPerS, int seconds) {
        Ingest ingest = cluster.call("a-1", Engine::ingest);
        long oldestMillis = 0;
        for (int second = 0; second < seconds; second++) {
            send(ingest, BATCH_RECORDS / 2);
            for (int batch = 0; batch < largeBatchesPerS; batch++) {
                send(ingest, 8 * BATCH_RECORDS);
            }
            oldestMillis = Math.max(oldestMillis, offer(0, 1));
        }
        return oldestMillis;
    }

    private void send(Ingest ingest, int edges) {
        Edges records = Edges.wrap(random.longs(2L * edges, FIRST, 2 * FIRST).toArray());
        // Loops cost nothing, and make the 10,000 records that a lane may always hold a second's work.
        while (records.size() < 10 * edges) {
            records.add(1, 1);
        }
        world.machine("a-1")
                .start(() -> ingest.save(new Ingest.Batch(null, 0, records)))
                .whenComplete((_, failure) -> {
                    acknowledgements += failure == null ? 1 : 0;
                    refusals += failure == null ? 0 : 1;
                });
    }
}
