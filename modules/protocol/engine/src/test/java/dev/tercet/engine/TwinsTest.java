package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.DiskOperation;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's second replicas do not compute, and must stand in for the first ones all the same. */
@Tag("slow")
class TwinsTest {
    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS)).withLittleMemory();
    private final World world = cluster.world;
    private boolean isCold;

    @BeforeEach
    void start() {
        cluster.startAll().awaitWhole();
        world.runFor(8_000);
        cluster.grow(30);
        world.runFor(3_000);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void halfOfTheReplicasDoNotCompute() {
        long takes = cluster.count(Counter.TALLY_TAKES);
        long wakings = cluster.count(Counter.GRAPH_WAKINGS);
        long beganMillis = world.nowMillis();
        cluster.growInEveryEpoch(100);

        long epochs = cluster.record().epochs(world.nowMillis() - beganMillis);
        int seconds = 2 * cluster.record().layout().allParts().size();
        assertThat(cluster.count(Counter.TALLY_TAKES) - takes).isGreaterThan(seconds * epochs * 8 / 10);
        assertThat(cluster.count(Counter.GRAPH_WAKINGS)).isEqualTo(wakings);
        assertThat(cluster.count(Counter.SHARD_TAKES)).isPositive();
        assertThat(cluster.status().nodes().stream().flatMap(node -> node.roles().stream()))
                .filteredOn(role -> role.startsWith("only stores"))
                .hasSize(seconds);
        cluster.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b-1", "c-2"})
    void oneDeathLeavesTAtMostEightSecondsOld(String node) {
        world.machine(node).losePower();

        assertThat(worstAgeMillis()).isLessThanOrEqualTo(8_000);
        cluster.assertExact();
    }

    /** Each node has a hot part of every duty at its site, so neither site can count until a replica has woken. */
    @ParameterizedTest
    @ValueSource(strings = {"b-1", "b-2"})
    void aDeathAtEachSiteLeavesItAtMostFifteen(String node) {
        world.machine(node).losePower();
        world.machine("c-2").losePower();

        assertThat(worstAgeMillis()).isLessThanOrEqualTo(15_000);
        cluster.assertExact();
    }

    /** Reads of saved layers and logs are slow, which only a waking has to wait for. */
    @Test
    @KnownBug(page = "slow-waking-at-both-sites", failsWith = "the age of T")
    void alsoIfTheTwinsAreSlowToWake() {
        startWithColdLogs(world.machine("b-2"));
        startWithColdLogs(world.machine("c-1"));
        cluster.grow(30);
        isCold = true;
        world.machine("b-1").losePower();
        world.machine("c-2").losePower();

        long oldestMillis = worstAgeMillis();
        // The bug makes T 17 s old, and it is fresh again by now.
        cluster.await(status -> status.now() - status.watermark() < 15_000, 20_000);
        assertThat(oldestMillis).as("the age of T").isLessThanOrEqualTo(15_000);
    }

    /** The second tallies trail the first ones, and no credits reach them any more. */
    @Test
    void bothNodesOfASiteThatIsCutOffReachItsT() {
        cluster.growInEveryEpoch(10);
        world.cutSite(1);
        world.runFor(10_000);

        Status status = cluster.call("b-2", engine -> engine.operations().status());
        assertThat(status.nodes())
                .filteredOn(Status.Node::up)
                .hasSize(2)
                .allMatch(node -> status.now() - node.lagMs() >= status.watermark());
    }

    private void startWithColdLogs(Machine machine) {
        Platform platform = machine.boot();
        Disk disk = new WatchedDisk(platform.disk(), (operation, path) -> {
            if (isCold
                    && operation == DiskOperation.READ
                    && (path.contains("/changes/") || path.contains("/layers/"))) {
                platform.scheduler().block(5_000);
            }
        });
        cluster.start(machine.name(), platform.withDisk(disk), cluster.topology);
        world.runFor(20_000);
        cluster.awaitWhole();
    }

    private long worstAgeMillis() {
        long worst = 0;
        for (int step = 0; step < 80; step++) {
            Status status = cluster.call("a-2", engine -> engine.operations().status());
            worst = Math.max(worst, status.now() - status.watermark());
            world.runFor(250);
        }
        cluster.grow(5);
        return worst;
    }
}
