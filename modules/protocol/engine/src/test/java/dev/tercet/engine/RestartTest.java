package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.cluster.HostedParts;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a restart costs. The graph is small, so the tests count work, or make it slow. */
@Tag("slow")
class RestartTest {
    private static final long ARCHIVE_MILLIS = 35_000;
    private static final long LOAD_MILLIS = 120_000;

    private final Cluster cluster = new Cluster().startAll();
    private final World world = cluster.world;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void afterPowerLossEverywhereOnlyTheLastMomentsAreCountedAgain() {
        cluster.grow(100);
        world.runFor(ARCHIVE_MILLIS);
        long oldWork = work();
        cluster.grow(1);
        cluster.assertExact();
        long recentWork = work() - oldWork;

        world.machines().forEach(Machine::losePower);
        cluster.startAll().awaitWhole();

        // Loading files and logs intersects nothing. A leader that takes over may compute the last epoch once more.
        assertThat(recentWork).isPositive();
        assertThat(work()).isLessThanOrEqualTo(2 * recentWork);
        cluster.assertGraphsHoldEveryEdge();
    }

    @Test
    void localAnswersDoNotGoBackwardWhenALoneSiteLosesPower() {
        cluster.grow(5);
        world.cutSite(1);
        world.runFor(3_000);
        Answers.Count before = localCount().orElseThrow();
        world.machines(1).forEach(Machine::losePower);
        world.machines(1).forEach(cluster::start);

        List<Answers.Count> afterwards = new ArrayList<>();
        for (int asked = 0; asked < 3_000; asked++) {
            if (asked == 1_000) {
                world.heal();
            }
            localCount().ifPresent(afterwards::add);
            world.runFor(10);
        }

        assertThat(afterwards)
                .isNotEmpty()
                .allMatch(count -> count.equals(before) || count.watermark() > before.watermark());
        assertThat(afterwards).map(Answers.Count::watermark).isSorted();
    }

    @Test
    @KnownBug(page = "no-local-answers-after-a-start", failsWith = "a local answer during the cut")
    void aLoneSiteGivesLocalAnswersAgainAfterALossOfPower() {
        cluster.grow(5);
        world.cutSite(1);
        world.runFor(3_000);
        Answers.Count before = localCount().orElseThrow();
        world.machines(1).forEach(Machine::losePower);
        world.machines(1).forEach(cluster::start);
        world.runFor(1_000);

        Optional<Answers.Count> duringTheCut = localCount();
        // The bug ends with the cut.
        world.heal();
        world.runFor(15_000);
        assertThat(localCount()).as("today's bound").isPresent();
        assertThat(duringTheCut).as("a local answer during the cut").contains(before);
    }

    private Optional<Answers.Count> localCount() {
        try {
            return Optional.of(cluster.call("b-1", engine -> engine.answers().count(new Moment(true, 0, null, 0))));
        } catch (TercetException unanswered) {
            return Optional.empty();
        }
    }

    private long work() {
        return cluster.status().nodes().stream().mapToLong(Status.Node::work).sum();
    }

    @Test
    void damageToEveryFileOfOneSiteCostsOnlyACopy() {
        cluster.withLittleMemory().startAll().grow(100);
        world.runFor(ARCHIVE_MILLIS);
        for (Machine machine : world.machines(0)) {
            machine.kill();
            machine.disk().files().stream()
                    .filter(path -> path.startsWith(HostedParts.GRAPHS + "/"))
                    .forEach(path -> machine.disk().flipBit(path, machine.disk().read(path).length / 2));
        }

        cluster.startAll().awaitWhole();

        assertThat(work()).isZero();
        cluster.assertGraphsHoldEveryEdge();
    }

    /** With a cramped tuning, shards are rewritten and logs begin new files all the time. */
    @Test
    void anOldBackupCopiedOverTheFolderDoesNotMixTwoStatesOfAGraph() {
        cluster.with(Tuning.from(Draw.random(new SplittableRandom(1), true))).startAll();
        Machine machine = world.machine("b-1");
        cluster.grow(1);
        world.runFor(15_000);
        Map<String, byte[]> backup = new TreeMap<>();
        machine.disk().files().forEach(path -> backup.put(path, machine.disk().read(path)));

        for (int round = 0; round < 4; round++) {
            cluster.grow(2);
            world.runFor(15_000);
            machine.kill();
            Machine.Backup present = machine.backUp();
            backup.forEach(machine.disk()::write);
            cluster.start(machine);
            cluster.awaitWhole();
            cluster.assertGraphsHoldEveryEdge();
            machine.rollBack(present);
            cluster.start(machine);
        }
    }

    @Test
    void nothingWaitsForAReplicaThatTakesMinutesToLoad() {
        cluster.grow(20);
        world.runFor(10_000);
        Machine machine = world.machine("b-1");
        cluster.start("b-1", slowToLoad(machine.boot()), cluster.topology);

        long start = world.elapsedMillis();
        while (world.elapsedMillis() - start < LOAD_MILLIS) {
            world.runFor(5_000);
            Status status = cluster.status();
            assertThat(status.now() - status.watermark()).isLessThan(15_000);
            assertThat(status.redundant()).isFalse();
            cluster.grow(1);
            cluster.assertExact();
            cluster.assertListsTriangles("b-1");
        }

        cluster.awaitWhole();
        world.machine("b-2").losePower();
        world.runFor(8_000);
        cluster.grow(1);
        cluster.assertExact();
    }

    /** The first piece of work that each of the node's graphs does lasts for minutes. */
    private Platform slowToLoad(Platform real) {
        Scheduler scheduler = real.scheduler();
        long loadedMillis = world.elapsedMillis() + LOAD_MILLIS + 10_000;
        Scheduler slow = new Scheduler() {
            @Override
            public <T> T offload(Supplier<T> work, long timeoutMillis) {
                return scheduler.offload(work, timeoutMillis);
            }

            @Override
            public <T> T offload(Supplier<T> work) {
                if (world.whoRuns().contains(" " + HostedParts.GRAPHS + "/") && world.elapsedMillis() < loadedMillis) {
                    sleep(loadedMillis - world.elapsedMillis());
                }
                return scheduler.offload(work);
            }

            @Override
            public <T> T await(CompletableFuture<T> future, long timeoutMillis) {
                return scheduler.await(future, timeoutMillis);
            }

            @Override
            public void sleep(long millis) {
                scheduler.sleep(millis);
            }

            @Override
            public void block(long millis) {
                scheduler.block(millis);
            }

            @Override
            public Caller caller() {
                return scheduler.caller();
            }

            @Override
            public void workFor(Caller caller) {
                scheduler.workFor(caller);
            }

            @Override
            public Cancelled halt(String reason) {
                return scheduler.halt(reason);
            }

            @Override
            public long monotonicMillis() {
                return scheduler.monotonicMillis();
            }

            @Override
            public String bootId() {
                return scheduler.bootId();
            }

            @Override
            public long wallMillis() {
                return scheduler.wallMillis();
            }

            @Override
            public RandomGenerator random() {
                return scheduler.random();
            }
        };
        return real.withScheduler(slow);
    }
}
