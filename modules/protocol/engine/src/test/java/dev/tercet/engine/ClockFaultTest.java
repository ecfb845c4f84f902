package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What wrong clocks do to stamps, to T and to status. */
class ClockFaultTest {
    private static final long YEAR_MILLIS = 365L * 86_400_000;

    @Test
    void twoWrongSitesOfFiveMoveNoStampInASplit() {
        try (Cluster cluster = new Cluster(5, Topologies.of(5, 2)).startAll()) {
            World world = cluster.world;
            cluster.grow(5);
            setClocks(world.machines(0), YEAR_MILLIS);
            setClocks(world.machines(1), YEAR_MILLIS);
            for (int site = 0; site < 3; site++) {
                world.cutLink(site, 3);
                world.cutLink(site, 4);
            }
            world.runFor(25_000);
            List.of("a-1", "b-1", "c-1").forEach(node -> assertStampsTrueTime(cluster, node));

            setClocks(world.machines(), 0);
            world.heal();
            world.machines().forEach(cluster::start);
            world.runFor(8_000);
            cluster.awaitWhole();
            List.of("a-1", "b-1", "c-1", "d-1", "e-1").forEach(node -> assertStampsTrueTime(cluster, node));
            assertThat(cluster.status().watermark()).isLessThan(world.nowMillis());
        }
    }

    @Test
    void aColdStartWithHalfOfTheClocksWrongRefusesAndSaysWhy() {
        try (Cluster cluster = new Cluster().startAll()) {
            setClocks(cluster.world.machines(0), -YEAR_MILLIS);
            setClocks(cluster.world.machines(1), -YEAR_MILLIS);
            cluster.world.machines().forEach(cluster::start);
            cluster.world.runFor(10_000);
            assertRefusedForTheClock(cluster, "too few clocks agree");

            setClocks(cluster.world.machines(1), 0);
            cluster.awaitWhole();
            assertStampsTrueTime(cluster, "a-1");
        }
    }

    @Test
    void afterMostClocksWereAheadStatusIsNotFreshUntilBatchesAreTakenAgain() {
        try (Cluster cluster = new Cluster().startAll()) {
            World world = cluster.world;
            setClocks(world.machines(), 60_000);
            world.runFor(1_000);
            assertThat(cluster.status().state()).isNotEqualTo(Status.State.FRESH);
            world.runFor(12_000);

            setClocks(world.machines(), 0);
            world.runFor(10_000);
            assertRefusedForTheClock(cluster, "behind epochs that were sealed");

            cluster.awaitWhole();
            assertStampsTrueTime(cluster, "a-1");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, YEAR_MILLIS})
    void batchesAreTakenAsSoonAsClocksThatLeaptAreRightAgain(long leapMillis) {
        try (Cluster cluster = new Cluster().startAll()) {
            World world = cluster.world;
            setClocks(world.machines(), leapMillis);
            world.runFor(5_000);
            world.machines(1).forEach(cluster::start);
            world.runFor(20_000);

            setClocks(world.machines(), 0);
            world.runFor(5_000);
            List.of("a-1", "b-1", "c-1").forEach(node -> assertStampsTrueTime(cluster, node));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchesAreTakenSoonAfterClocksThatWereHoursBehindAreRightAgain(boolean atAColdStart) {
        try (Cluster cluster = new Cluster().startAll()) {
            setClocks(cluster.world.machines(), -YEAR_MILLIS / 365);
            if (atAColdStart) {
                cluster.world.machines().forEach(Machine::losePower);
                cluster.startAll();
            }
            cluster.world.runFor(20_000);

            setClocks(cluster.world.machines(), 0);
            cluster.world.runFor(20_000);
            List.of("a-1", "b-2").forEach(node -> assertStampsTrueTime(cluster, node));
        }
    }

    @Test
    void aTrueLeapOfADayWaitsUntilAllNodesAreRestarted() {
        try (Cluster cluster = new Cluster().startAll()) {
            World world = cluster.world;
            setClocks(world.machines(), YEAR_MILLIS / 365);
            world.runFor(20_000);
            assertRefusedForTheClock(cluster, "leapt hours ahead");

            world.machines().forEach(Machine::kill);
            cluster.startAll().awaitWhole();
            assertThat(save(cluster, "a-1")).isGreaterThan(world.nowMillis() + YEAR_MILLIS / 365 - 2_000);
        }
    }

    @Test
    @KnownBug(page = "cold-start-with-clocks-ahead", failsWith = "behind epochs that were sealed")
    void batchesAreTakenOnceClocksThatWereAheadAtAColdStartAreRight() {
        try (Cluster cluster = new Cluster().startAll()) {
            cluster.world.machines().forEach(Machine::losePower);
            setClocks(cluster.world.machines(), YEAR_MILLIS / 365);
            cluster.startAll();

            setClocks(cluster.world.machines(), 0);
            cluster.world.runFor(20_000);
            Throwable refusal = catchThrowable(() -> assertStampsTrueTime(cluster, "a-1"));

            // The bug ends once true time has passed the seals.
            cluster.world.machines().forEach(Machine::kill);
            cluster.world.runFor(YEAR_MILLIS / 365);
            cluster.startAll().awaitWhole();
            assertThat(catchThrowable(() -> assertStampsTrueTime(cluster, "a-1")) == null)
                    .as("a batch is taken a day later")
                    .isTrue();
            assertThat(refusal).isNull();
        }
    }

    private static void assertRefusedForTheClock(Cluster cluster, String reason) {
        assertThatThrownBy(() -> save(cluster, "a-1")).hasMessageContaining(reason);
        Status status = cluster.status();
        assertThat(status.state()).isNotEqualTo(Status.State.FRESH);
        assertThat(status.heldBackBy()).isNotEmpty().allSatisfy(cause -> {
            assertThat(cause.kind()).isEqualTo("clock");
            assertThat(cause.detail()).contains(reason);
            assertThat(cause.remedy()).isNotBlank();
        });
    }

    private static void assertStampsTrueTime(Cluster cluster, String node) {
        long sentMillis = cluster.world.nowMillis();
        assertThat(save(cluster, node)).as(node).isBetween(sentMillis - 500, cluster.world.nowMillis() + 500);
    }

    private static long save(Cluster cluster, String node) {
        return cluster.call(node, engine -> engine.ingest().save(new Ingest.Batch(null, 0, Edges.wrap(7, 7))))
                .stamp();
    }

    private static void setClocks(List<Machine> machines, long offsetMillis) {
        machines.forEach(machine -> machine.setClockOffset(offsetMillis));
    }
}
