package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import dev.tercet.model.Part;
import dev.tercet.platform.Wire;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GossipTest {
    /** A few ticks and a round trip. */
    private static final long FIRST_NEWS_MILLIS = 500;

    private final Gossipers cluster = new Gossipers(3, 3, Map.of());
    private final World world = cluster.world;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aSiteStaysInReachWhileItsLeaderIsReplacedAndReturns() {
        world.machine("b-1").losePower();
        cluster.throughout(6_000, this::assertAllSitesInReach);
        assertThat(cluster.at("b-3").peers().siteLeader()).isEqualTo("b-2");
        assertThat(cluster.running()).allMatch(node -> node.peers().liveNodes(1).equals(List.of("b-2", "b-3")));

        cluster.boot("b-1");
        cluster.throughout(FIRST_NEWS_MILLIS, () -> {
            // The restarted node has heard of nobody yet, and must say that it is not settled.
            Membership newcomer = cluster.at("b-1");
            assertThat(newcomer.peers().isSettled()).isFalse();
            assertThat(cluster.running()).allMatch(node -> node == newcomer || reachesAllSites(node));
        });
        cluster.throughout(6_000 - FIRST_NEWS_MILLIS, this::assertAllSitesInReach);
        assertThat(cluster.at("b-3").peers().siteLeader()).isEqualTo("b-1");
        assertThat(cluster.running()).allMatch(node -> node.peers().liveNodes(1).size() == 3);
    }

    @Test
    void aLargeSiteStaysInReachWhenAFormerLeaderLeadsAgain() {
        try (Gossipers large = new Gossipers(2, 16, Map.of())) {
            for (Fitness fitness : List.of(Fitness.SLOW, Fitness.FIT)) {
                large.at("b-1").reporter().fitness(() -> fitness);
                large.throughout(
                        20_000,
                        () -> assertThat(large.running())
                                .allMatch(node -> node.peers().missingSites().isEmpty()));
            }
        }
    }

    @Test
    void aReturningLeaderCallsNoLinkAndNoNeighbourDead() {
        world.machine("b-1").losePower();
        world.runFor(6_000);
        cluster.boot("b-1");
        for (int millis = 0; millis < 2_000; millis += 5) {
            world.runFor(5);
            assertThat(List.of(0, 2))
                    .as("the links of site b")
                    .allMatch(site -> cluster.at("b-2").links().isLinkUp(1, site));
            assertThat(cluster.at("a-1").peers().liveNodes(1)).contains("b-2", "b-3");
        }
    }

    @Test
    void inALargeSiteNobodyElseSeemsDeadWhenTheLeaderAndASeedDie() {
        try (Gossipers large = new Gossipers(2, 9, Map.of())) {
            List<String> survivors = List.of("a-3", "a-4", "a-5", "a-6", "a-7", "a-8", "a-9");
            large.world.machine("a-1").losePower();
            large.world.machine("a-2").losePower();
            large.throughout(
                    6_000,
                    () -> assertThat(survivors)
                            .allMatch(
                                    node -> large.at(node).peers().liveNodes(0).containsAll(survivors)));
            assertThat(large.running())
                    .allMatch(node -> node.peers().liveNodes(0).equals(survivors));

            large.world.machine("a-9").losePower();
            large.world.runFor(2_000);
            assertThat(large.at("a-8").peers().isAlive("a-9")).isFalse();

            large.boot("a-1");
            large.boot("a-9");
            large.world.runFor(3_000);
            assertThat(large.running())
                    .allMatch(node -> node.peers().liveNodes(0).size() == 8);
        }
    }

    @Test
    void aLargeClusterGossipsChangesAndARestartedNodeStillHearsOfAll() {
        try (Gossipers large = new Gossipers(2, 14, Map.of())) {
            Machine leader = large.world.machine("a-1");
            long before = leader.platform().bytesSent().get().get("b");
            large.world.runFor(10_000);
            long wholeBytes = Wire.encode(PackedReport.of(
                            large.at("b-1").peers().report("a-9").orElseThrow(), 1))
                    .length;
            // There are at least 40 rounds, each with the reports of 14 nodes, and pings and replies come on top.
            assertThat(leader.platform().bytesSent().get().get("b") - before).isLessThan(40 * 14 * wholeBytes);

            for (String node : List.of("b-9", "b-1", "a-1")) {
                large.boot(node);
                large.world.runFor(1_500);
                assertThat(large.at(node).peers().liveReports()).hasSize(28);
                assertThat(large.at("b-5").peers().report(node).orElseThrow().boot())
                        .isEqualTo(large.at(node).boot());
            }
        }
    }

    @Test
    void aFinishedEpochReachesTheOtherSitesWithoutWaitingForARound() {
        Part part = new Part(1, 0);
        long[] applied = {0};
        Reporter reporter = cluster.at("b-3").reporter();
        reporter.tallies(() -> List.of(new TallyReport(part, applied[0], 0, false, 0, new byte[0])));
        for (int pause = 300; pause < 550; pause += 10) {
            world.runFor(pause);
            long epoch = ++applied[0];
            world.machine("b-3").run(() -> reporter.noteTallied(part, epoch));
            // Each of the two hops may have to keep the least pause between rounds, and the link takes 20 ms.
            world.runFor(110);
            assertThat(cluster.at("a-1").peers().report("b-3").orElseThrow().tallies())
                    .map(TallyReport::applied)
                    .containsExactly(epoch);
        }
    }

    @Test
    void aFinishedEpochReachesTheOtherSitesWhileTheLeaderStalls() {
        Part part = new Part(1, 0);
        Reporter reporter = cluster.at("b-3").reporter();
        world.machine("b-1").pause();
        reporter.tallies(() -> List.of(new TallyReport(part, 1, 0, false, 0, new byte[0])));
        world.machine("b-3").run(() -> reporter.noteTallied(part, 1));
        world.runFor(500);
        assertThat(cluster.at("a-1").peers().report("b-3").orElseThrow().tallies())
                .hasSize(1);
        assertThat(cluster.at("b-2").peers().siteLeader()).isEqualTo("b-1");

        world.machine("b-1").resume();
        world.runFor(100);
        assertThat(cluster.at("b-2").peers().speaker()).isEqualTo("b-1");
    }

    @Test
    void aNodeThatCrawlsGivesItsRolesAwayUntilItHasRecovered() {
        world.machine("b-1").setSlowness(15);
        world.runFor(3_000);
        assertThat(cluster.at("a-2").peers().fitness("b-1")).isEqualTo(Fitness.SLOW);
        assertThat(cluster.running())
                .as("a mild crawl moves no role")
                .allMatch(node -> node.peers().isPreferred("b-1"));

        world.machine("b-1").setSlowness(40);
        world.runFor(3_000);
        assertThat(cluster.running()).allMatch(node -> !node.peers().isPreferred("b-1"));
        assertThat(cluster.at("b-1").peers().siteLeader()).isEqualTo("b-2");

        world.machine("b-1").setSlowness(1);
        world.runFor(32_000);
        assertThat(cluster.running()).allMatch(node -> node.peers().isPreferred("b-1"));
    }

    @Test
    void noNodeCrawlsForAMomentOrWhereAllAreSlow() {
        world.machines(0).forEach(machine -> machine.setSlowness(20));
        for (int second = 0; second < 20; second++) {
            world.machine("b-1").setSlowness(second % 2 == 0 ? 20 : 1);
            world.runFor(900);
            assertThat(cluster.at("c-1").peers().liveReports())
                    .noneMatch(report -> report.pulse().crawls());
        }
    }

    @Test
    void aCrowdOfCrawlingNodesIsToldFromTheRest() {
        try (Gossipers large = new Gossipers(2, 10, Map.of())) {
            List<String> crowded = List.of("a-1", "a-2", "a-5", "a-10");
            crowded.forEach(node -> large.world.machine(node).setSlowness(10));
            large.world.runFor(3_000);
            Peers peers = large.at("b-3").peers();
            assertThat(peers.liveNodes(0).stream().filter(node -> peers.fitness(node) == Fitness.SLOW))
                    .isEqualTo(crowded);
        }
    }

    @Test
    void theLeadersOfLargeSitesFindEachOtherAgainAtOnce() {
        try (Gossipers large = new Gossipers(2, 12, Map.of())) {
            large.world.cutLink(0, 1);
            large.world.runFor(1_500);
            large.world.heal();
            large.throughout(
                    12_000,
                    () -> assertThat(large.running())
                            .allMatch(node -> node.peers().missingSites().isEmpty()));
        }
    }

    @Test
    void aCallToANodeThatHasLeftFailsLikeAnyOtherCall() {
        boolean hasFailed = world.machine("a-1")
                .call(() -> cluster.at("a-1")
                        .crossSite()
                        .call("b-4", Gossipers.GREET, "a-1", 1_000)
                        .isCompletedExceptionally());
        assertThat(hasFailed).isTrue();
    }

    @Test
    void aNodeThatWakesDoesNotTrustItsFailureDetectorAtFirst() {
        world.machine("a-3").pause();
        world.runFor(5_000);
        world.machine("a-3").resume();
        cluster.throughout(
                1_000, () -> assertThat(cluster.at("a-3").peers().isSettled()).isFalse());
        world.runFor(2_000);
        assertThat(cluster.at("a-3").peers().isSettled()).isTrue();
        assertThat(cluster.at("a-3").peers().liveNodes(0)).hasSize(3);
    }

    @Test
    void aPauseIsRememberedUntilTheNodeHasRunForLongEnough() {
        Machine machine = world.machine("a-3");
        Peers peers = cluster.at("a-3").peers();
        LongSupplier now = () -> machine.platform().scheduler().monotonicMillis();
        long first = now.getAsLong();
        pauseAndRun(machine, 2_000, 5_000);
        long second = now.getAsLong();
        pauseAndRun(machine, 30_000, 8_000);
        assertThat(peers.pauseBefore(now.getAsLong()).orElseThrow()).isBetween(first - 500, first);

        world.runFor(4_000);
        assertThat(peers.pauseBefore(now.getAsLong()).orElseThrow()).isBetween(second - 500, second);
        world.runFor(4_000);
        assertThat(peers.pauseBefore(now.getAsLong())).isEmpty();
    }

    private void pauseAndRun(Machine machine, long pauseMillis, long runMillis) {
        machine.pause();
        world.runFor(pauseMillis);
        machine.resume();
        world.runFor(runMillis);
    }

    @Test
    void aReportFromAnEarlierStartIsIgnored() {
        Report old = cluster.at("a-1").peers().report("a-2").orElseThrow();
        cluster.boot("a-2");
        world.runFor(500);
        world.machine("a-1").run(() -> cluster.at("a-1").peers().hear(PackedReport.of(old, 0)));
        assertThat(cluster.at("a-1").peers().report("a-2").orElseThrow().boot()).isGreaterThan(old.boot());
    }

    @Test
    void newsAndCallsGoRoundADeadLink() {
        world.cutLink(0, 1);
        cluster.throughout(6_000, this::assertAllSitesInReach);
        assertThat(cluster.at("a-2").links().isLinkUp(0, 1)).isFalse();
        assertThat(cluster.greet("a-2", "b-3")).isEqualTo("b-3 greets a-2");

        Progress progress = new Progress(7, 70, 0, false, Schedule.FIRST);
        world.machine("a-3").run(() -> cluster.at("a-3").state().learn(progress));
        world.runFor(1_000);
        assertThat(cluster.running()).allMatch(node -> node.state().progress().equals(progress));
    }

    @Test
    void twoNodesThatCannotReachEachOtherTalkThroughAThird() {
        part("b-1", "b-2");
        part("b-2", "a-3");
        cluster.throughout(
                6_000, () -> assertThat(cluster.at("b-2").peers().siteLeader()).isEqualTo("b-1"));
        assertThat(cluster.greet("b-1", "b-2")).isEqualTo("b-2 greets b-1");

        assertThatThrownBy(() -> cluster.greet("a-3", "b-2"))
                .as("a path is watched once it is used")
                .isNotNull();
        world.runFor(1_000);
        assertThat(cluster.greet("a-3", "b-2")).isEqualTo("b-2 greets a-3");
        assertThat(cluster.at("a-3").links().needsRelay("b-2")).isTrue();
        assertThat(stranded()).isEmpty();

        world.heal();
        world.runFor(3_000);
        assertThat(cluster.at("a-3").links().needsRelay("b-2")).isFalse();
    }

    @Test
    void aNodeIsStrandedWithoutMostVotersButNotBecauseOfOnePathOrSite() {
        world.cutSite(0);
        world.runFor(6_000);
        assertThat(stranded()).isEmpty();

        world.heal();
        part("b-2", "a-1");
        world.runFor(4_000);
        assertThat(stranded()).isEmpty();

        part("b-2", "c-1");
        world.runFor(4_000);
        assertThat(stranded()).containsExactly("b-2");
    }

    private List<String> stranded() {
        return cluster.running().stream()
                .map(node -> node.state().self())
                .filter(cluster.at("c-3").links()::isStranded)
                .toList();
    }

    private void part(String one, String other) {
        world.machine(one).lose(world.machine(other));
        world.machine(other).lose(world.machine(one));
    }

    @Test
    void aCallToASiteThatIsCutOffFailsAtOnceAndNamesIt() {
        world.cutSite(1);
        world.runFor(8_000);
        long askedMillis = world.nowMillis();
        assertThatThrownBy(() -> cluster.greet("a-2", "b-3")).hasMessage("site b is out of reach");
        assertThat(world.nowMillis() - askedMillis).isLessThan(10);

        world.heal();
        world.runFor(3_000);
        assertThat(cluster.greet("a-2", "b-3")).isEqualTo("b-3 greets a-2");
    }

    private void assertAllSitesInReach() {
        assertThat(cluster.running()).allMatch(GossipTest::reachesAllSites);
    }

    private static boolean reachesAllSites(Membership node) {
        return IntStream.range(0, 3).allMatch(node.peers()::isReachable);
    }
}
