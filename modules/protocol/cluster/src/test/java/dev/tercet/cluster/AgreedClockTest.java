package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AgreedClockTest {
    private static final int SEEDS = 12;
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void sitesThatAreWrongFromTheStartAreOutvoted() {
        try (Gossipers cluster = new Gossipers(5, 1, Map.of("a-1", -HOUR_MILLIS, "d-1", HOUR_MILLIS))) {
            assertTrueTime(cluster, 3_000);
        }
    }

    @Test
    void aWholeSiteThatStepsMovesNobody() {
        try (Gossipers cluster = new Gossipers(3, 2, Map.of())) {
            for (long offsetMillis : List.of(HOUR_MILLIS, -HOUR_MILLIS, 0L)) {
                cluster.world.machines(1).forEach(machine -> machine.setClockOffset(offsetMillis));
                assertTrueTime(cluster, 4_000);
            }
        }
    }

    /** A node hears the clocks of new machines before it has read the record that lists them. */
    @Test
    void twoWrongClocksAmongNewMachinesAreNoQuorum() {
        try (Gossipers cluster = new Gossipers(3, 1, Map.of())) {
            Platform platform = cluster.world.machine("a-1").platform();
            ClockReadings readings =
                    new ClockReadings(platform.scheduler(), platform.tuning().cluster(), 0);
            long now = platform.scheduler().wallMillis();
            for (int site = 1; site <= 2; site++) {
                readings.heardSite(site, List.of(now, now, now + HOUR_MILLIS), 0, 0);
            }
            assertThat(readings.bounds(cluster.at("a-1").state().record()))
                    .contains(new ClockReadings.Bounds(now, now));
        }
    }

    /** The request waited a second for a link to return, and the reply came at once. */
    @Test
    void aSlowReadingDoesNotPushTheTimeAheadWhileNothingCouldPullItBack() {
        try (Gossipers cluster = new Gossipers(3, 1, Map.of())) {
            Platform platform = cluster.world.machine("a-1").platform();
            ClockReadings readings =
                    new ClockReadings(platform.scheduler(), platform.tuning().cluster(), 0);
            long now = platform.scheduler().wallMillis();
            cluster.world.machine("a-1").setClockOffset(HOUR_MILLIS);
            readings.heardSite(1, List.of(now), 0, 1_000);
            assertThat(readings.bounds(cluster.at("a-1").state().record()))
                    .contains(new ClockReadings.Bounds(now, now + HOUR_MILLIS));
        }
    }

    @Test
    void ofTwoSitesTheOneThatDidNotStepIsBelieved() {
        try (Gossipers cluster = new Gossipers(2, 1, Map.of())) {
            cluster.world.machine("a-1").setClockOffset(-HOUR_MILLIS);
            assertTrueTime(cluster, 5_000);
        }
    }

    @Test
    void aSiteThatIsCutOffKeepsTheTimeWhateverItsClocksDo() {
        try (Gossipers cluster = new Gossipers(3, 2, Map.of())) {
            cluster.world.cutSite(0);
            cluster.world.machines(0).forEach(machine -> machine.setClockOffset(HOUR_MILLIS));
            assertTrueTime(cluster, 8_000);
        }
    }

    @Test
    void aSiteThatRestartsAloneDoesNotClaimToKnowTheTime() {
        try (Gossipers cluster = new Gossipers(3, 1, Map.of())) {
            cluster.world.cutSite(0);
            cluster.world.machine("a-1").setClockOffset(HOUR_MILLIS);
            cluster.boot("a-1");
            cluster.throughout(
                    5_000, () -> assertThat(cluster.at("a-1").clock().isKnown()).isFalse());
            cluster.world.heal();
            cluster.world.runFor(2_000);
            assertTrueTime(cluster, 1_000);
        }
    }

    @Test
    void twoWrongSitesOfFiveMoveNobodyInASplit() {
        try (Gossipers cluster = new Gossipers(5, 2, Map.of())) {
            split(cluster);
            setClocks(cluster, HOUR_MILLIS, "a-1", "a-2", "b-1", "b-2");
            assertTrueTime(cluster, 25_000);
        }
    }

    @Test
    void aSiteThatRestartsInSuchASplitTakesTheTimeFromThoseThatKeptIt() {
        try (Gossipers cluster = new Gossipers(5, 1, Map.of())) {
            split(cluster);
            setClocks(cluster, HOUR_MILLIS, "a-1", "b-1");
            for (String node : List.of("a-1", "c-1", "b-1")) {
                cluster.boot(node);
                cluster.world.runFor(1_000);
                assertTrueTime(cluster, 4_000);
            }
        }
    }

    @Test
    void aColdStartInSuchASplitWaitsForMoreClocks() {
        try (Gossipers cluster = new Gossipers(5, 1, Map.of("a-1", HOUR_MILLIS, "b-1", HOUR_MILLIS))) {
            split(cluster);
            cluster.coldStart();
            assertUnknown(cluster, 10_000);
            cluster.world.heal();
            cluster.world.runFor(2_000);
            assertTrueTime(cluster, 1_000);
        }
    }

    @Test
    void twoSitesThatDifferAtAColdStartWaitUntilOneIsSetRight() {
        try (Gossipers cluster = new Gossipers(2, 1, Map.of("a-1", -3_000L))) {
            assertUnknown(cluster, 5_000);
            setClocks(cluster, 0, "a-1");
            cluster.world.runFor(1_000);
            assertTrueTime(cluster, 1_000);
        }
    }

    @Test
    void twoSitesThatDifferAtAColdStartWaitForTheThird() {
        try (Gossipers cluster = new Gossipers(3, 1, Map.of("b-1", -3_000L))) {
            cluster.world.cutLink(0, 2);
            cluster.world.cutLink(1, 2);
            cluster.coldStart();
            assertUnknown(cluster, 10_000);
            cluster.world.heal();
            cluster.world.runFor(2_000);
            assertTrueTime(cluster, 1_000);
        }
    }

    @Test
    void oneWrongMachineAtEachOfMostSitesIsStillAMinority() {
        for (long offsetMillis : List.of(-HOUR_MILLIS, HOUR_MILLIS)) {
            try (Gossipers cluster =
                    new Gossipers(5, 2, Map.of("a-1", offsetMillis, "b-1", offsetMillis, "c-1", offsetMillis))) {
                assertTrueTime(cluster, 1_000);
                List.of("a-2", "b-2", "c-2")
                        .forEach(node -> cluster.world.machine(node).losePower());
                assertTrueTime(cluster, 15_000);
            }
        }
    }

    @Test
    void aRetiredSiteHasNoVoteAndHalfOfTheRestMoveNobody() {
        try (Gossipers cluster = new Gossipers(5, 1, Map.of())) {
            cluster.retire(4);
            setClocks(cluster, -HOUR_MILLIS, "a-1", "b-1", "e-1");
            assertTrueTime(cluster, 15_000);
            cluster.world.machine("e-1").losePower();
            cluster.coldStart();
            assertUnknown(cluster, 5_000);
        }
    }

    @Test
    void theLastReadingOfAClockThatIsRightAgainDoesNotMakeAMajority() {
        try (Gossipers cluster = new Gossipers(3, 1, Map.of("a-1", HOUR_MILLIS))) {
            cluster.world.cutSite(0);
            setClocks(cluster, 0, "a-1");
            setClocks(cluster, HOUR_MILLIS, "b-1");
            assertTrueTime(cluster, 15_000);
        }
    }

    @Test
    void theLastReadingOfAClockThatIsRightAgainSetsNoTimeAtAColdStart() {
        try (Gossipers cluster = new Gossipers(3, 1, Map.of("a-1", HOUR_MILLIS))) {
            cluster.world.cutSite(2);
            cluster.coldStart();
            cluster.world.runFor(1_000);
            cluster.world.cutSite(0);
            setClocks(cluster, 0, "a-1");
            setClocks(cluster, HOUR_MILLIS, "b-1");
            assertUnknown(cluster, 10_000);
        }
    }

    @Test
    void aSiteLeaderWithAWrongClockMayBePausedForAnyTime() {
        try (Gossipers cluster = new Gossipers(3, 2, Map.of("a-1", HOUR_MILLIS))) {
            for (long pauseMillis : List.of(100L, 2_000L, 4_000L, 20_000L)) {
                cluster.world.machine("a-1").pause();
                assertTrueTime(cluster, pauseMillis);
                cluster.world.machine("a-1").resume();
                assertTrueTime(cluster, 4_000);
            }
        }
    }

    /** This is also what the nodes see after their machines were suspended, when the monotonic clock stood still. */
    @Test
    void whenAllClocksJumpNothingIsStampedUntilTheTimeHasFollowed() {
        try (Gossipers cluster = new Gossipers(3, 2, Map.of())) {
            cluster.world.machines().forEach(machine -> machine.setClockOffset(HOUR_MILLIS));
            cluster.world.runFor(1_000);
            cluster.throughout(
                    34_000,
                    () -> assertThat(cluster.running())
                            .allMatch(node -> node.clock().state(0) == ClockState.STEPPING));
            cluster.world.runFor(2_500);
            assertThat(cluster.running()).allSatisfy(node -> {
                assertThat(node.clock().state(0)).isEqualTo(ClockState.AGREED);
                assertThat(node.clock().nowMillis() - cluster.world.nowMillis() - HOUR_MILLIS)
                        .isBetween(-100L, 100L);
            });
        }
    }

    /** Its monotonic clock stood still, but the others have seen the time pass. */
    @Test
    void oneMachineThatWasSuspendedForADayFollowsTheOthers() {
        try (Gossipers cluster = new Gossipers(3, 1, Map.of())) {
            AgreedClock clock = new AgreedClock(cluster.world.machine("a-1").platform());
            clock.adopt(cluster.world.nowMillis() - 24 * HOUR_MILLIS, 0);
            for (int second = 0; second < 9; second++) {
                long now = cluster.world.nowMillis();
                clock.told(now, 0);
                clock.told(clock.nowMillis(), 0);
                clock.keepWithin(new ClockReadings.Bounds(now, now));
                cluster.world.runFor(1_000);
            }
            assertThat(clock.nowMillis()).isEqualTo(cluster.world.nowMillis());
        }
    }

    /** At every moment the wrong clocks are a minority, by machines or by sites, but which ones they are keeps changing. */
    @Test
    void noMixOfSplitsRestartsAndPausesLetsAMinorityMoveTheTime() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            int sites = 3 + random.nextInt(3);
            try (Gossipers cluster = new Gossipers(sites, 1 + random.nextInt(3), Map.of())) {
                String description = "seed " + seed;
                boolean bySites = random.nextBoolean();
                for (int step = 0; step < 40; step++) {
                    strike(cluster, random, sites, bySites);
                    cluster.throughout(
                            random.nextInt(3_000),
                            () -> cluster.running().stream()
                                    .map(Membership::clock)
                                    .filter(AgreedClock::isKnown)
                                    .forEach(clock -> assertThat(clock.nowMillis() - cluster.world.nowMillis())
                                            .as(description)
                                            .isBetween(-1_000L, 1_000L)));
                }
            }
        }
    }

    private static void strike(Gossipers cluster, Random random, int sites, boolean bySites) {
        List<Machine> machines = new ArrayList<>(cluster.world.machines());
        Collections.shuffle(machines, random);
        Machine victim = machines.getFirst();
        switch (random.nextInt(8)) {
            case 0, 1 -> {
                long offsetMillis = random.nextBoolean() ? HOUR_MILLIS : -HOUR_MILLIS;
                machines.forEach(machine -> machine.setClockOffset(
                        (bySites
                                        ? Math.floorMod(machine.site() - victim.site(), sites) < (sites - 1) / 2
                                        : machines.indexOf(machine) < (machines.size() - 1) / 2)
                                ? offsetMillis
                                : 0));
            }
            case 2 -> cluster.world.cutSite(victim.site());
            case 3 -> cluster.world.heal();
            case 4 -> cluster.boot(victim.name());
            case 5 -> victim.pause();
            case 6 -> machines.forEach(Machine::resume);
            default -> machines.forEach(machine -> cluster.boot(machine.name()));
        }
    }

    /** Sites a, b and c against d and e. */
    private static void split(Gossipers cluster) {
        for (int site = 0; site < 3; site++) {
            cluster.world.cutLink(site, 3);
            cluster.world.cutLink(site, 4);
        }
    }

    private static void setClocks(Gossipers cluster, long offsetMillis, String... nodes) {
        List.of(nodes).forEach(node -> cluster.world.machine(node).setClockOffset(offsetMillis));
    }

    private static void assertUnknown(Gossipers cluster, long forMillis) {
        cluster.throughout(
                forMillis,
                () -> assertThat(cluster.running())
                        .noneMatch(node -> node.clock().isKnown()));
    }

    private static void assertTrueTime(Gossipers cluster, long forMillis) {
        cluster.throughout(
                forMillis,
                () -> cluster.running().forEach(node -> {
                    assertThat(node.clock().isKnown()).as(node.state().self()).isTrue();
                    assertThat(node.clock().nowMillis() - cluster.world.nowMillis())
                            .as(node.state().self())
                            .isBetween(-100L, 100L);
                }));
    }
}
