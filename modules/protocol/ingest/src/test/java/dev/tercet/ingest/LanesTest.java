package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Merge;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LanesTest {
    @Test
    void aRetryGetsTheOriginalStampAfterTrimmingAndACrashOfEveryNode() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            Ingest.Batch batch = Cluster.batch("p", 1, 50_000);
            long stamp = cluster.save("a-1", batch);
            assertThat(stamp).isBetween(cluster.world.nowMillis() - 200, cluster.world.nowMillis() + 200);
            cluster.world.runFor(45_000);
            assertThat(cluster.lanes()).allMatch(lane -> lane.backlogBytes() < 20_000);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.machines().forEach(cluster::boot);
            cluster.awaitFresh();

            assertThat(cluster.save("a-2", batch)).isEqualTo(stamp);
            assertThat(cluster.stampOf("c-1", "a", batch)).isEqualTo(stamp);
            assertThat(Cluster.failureOf(() -> cluster.save("a-2", Cluster.batch("p", 1, 7))))
                    .isEqualTo(ErrorCode.CONFLICT);
            assertThat(Cluster.failureOf(() -> cluster.stampOf("c-1", "b", batch)))
                    .isEqualTo(ErrorCode.NOT_FOUND);
        }
    }

    @Test
    void anHourOfReceiptsIsTakenOverFromTheFarCopyInSeconds() {
        Topology near = Topologies.of(List.of(2, 1, 1), new Settings(1_000, 1, null, null, null));
        List<Topology.Link> links = near.links().stream()
                .map(link -> new Topology.Link(link.between(), 165, 1_000))
                .toList();
        try (Cluster cluster = new Cluster(8, new Topology(near.sites(), links, near.settings()))) {
            long stamp = cluster.save("a-1", Cluster.batch("p", 1, 1));
            for (int number = 2; number < 3_700; number++) {
                cluster.send("a-1", Cluster.batch("p", number, 1));
                cluster.world.runFor(1_000);
            }
            Machine leader = cluster.world.machine(cluster.leaderOf(0, "p"));
            leader.wipe();
            long startMillis = cluster.world.nowMillis();
            String other = leader.name().equals("a-1") ? "a-2" : "a-1";

            assertThat(cluster.save(other, Cluster.batch("p", 1, 1))).isEqualTo(stamp);
            assertThat(cluster.world.nowMillis() - startMillis)
                    .as("virtual milliseconds")
                    .isLessThan(5_000);
        }
    }

    @Test
    void oneProducerLoadsTheLanesEvenlyAndItsResendsAreStillRecognised() {
        try (Cluster cluster = new Cluster(9, Topologies.of(3, 2))) {
            List<Ingest.Batch> batches = IntStream.rangeClosed(1, 8)
                    .mapToObj(number -> Cluster.batch("p", number, 10))
                    .toList();
            List<Long> stamps =
                    batches.stream().map(batch -> cluster.save("a-1", batch)).toList();
            cluster.awaitFresh();

            assertThat(batches.stream().map(batch -> cluster.save("a-2", batch)))
                    .isEqualTo(stamps);
            assertThat(batches.stream().map(batch -> cluster.stampOf("c-1", "a", batch)))
                    .isEqualTo(stamps);
            cluster.awaitFresh();
            assertThat(cluster.lanes().stream().filter(lane -> lane.site() == 0))
                    .extracting(LaneReport::records)
                    .containsExactly(40L, 40L);
        }
    }

    @Test
    void aReaderOfTrimmedEpochsIsToldSo() {
        try (Cluster cluster = new Cluster(2, Topologies.of(2, 1))) {
            long after = cluster.readers.get("a-1").cursor;
            cluster.world.runFor(45_000);
            Machine machine = cluster.world.machine("b-1");
            Merge merge = cluster.nodes
                    .get("b-1")
                    .feeds()
                    .merge(machine.platform().scope(), after)
                    .add(FeedId.lane(0, 0), Sections.ALL);
            assertThat(Cluster.failureOf(() -> machine.call(() -> merge.next(1, 5_000))))
                    .isEqualTo(ErrorCode.TRIMMED);
        }
    }

    @Test
    void aRecordCrossesToThePartnerOnce() {
        try (Cluster cluster = new Cluster(3, Topologies.of(3, 2))) {
            long edgeBytes = 0;
            for (int number = 1; number <= 20; number++) {
                Ingest.Batch batch = Cluster.batch(null, number, 50_000);
                edgeBytes += new EdgeCodec(
                                cluster.nodes.get("a-1").membership().state().homes())
                        .encode(batch.records())
                        .length;
                cluster.save("a-1", batch);
            }
            cluster.awaitFresh();
            assertThat(cluster.readers.get("b-1").batches).hasSize(20).isEqualTo(cluster.readers.get("c-1").batches);
            for (String site : List.of("b", "c")) {
                long sent = cluster.world.machines(0).stream()
                        .mapToLong(
                                machine -> machine.platform().bytesSent().get().get(site))
                        .sum();
                assertThat((double) sent / edgeBytes)
                        .as("copies sent to " + site)
                        .isBetween(1.0, 1.1);
            }
            long[][] traffic =
                    cluster.world.machine("c-1").call(cluster.nodes.get("c-1").lanes()::measuredTraffic);
            assertThat(Arrays.stream(traffic).map(site -> Arrays.stream(site).sum() > 0))
                    .containsExactly(true, false, false);
        }
    }

    @Test
    void aBatchRidesOutATakeoverAndLanesSpreadAgainLater() {
        try (Cluster cluster = new Cluster(4, Topologies.of(3, 2))) {
            Machine leader = cluster.world.machine(cluster.leaderOf(1, "p"));
            String other = leader.name().equals("b-1") ? "b-2" : "b-1";
            leader.losePower();
            cluster.save(other, Cluster.batch("p", 2, 10));
            assertThat(cluster.leaderOf(1, "p")).isEqualTo(other);

            cluster.boot(leader);
            cluster.world.runFor(40_000);
            Membership membership = cluster.nodes.get("a-1").membership();
            assertThat(LaneId.at(membership.state().record(), 1).stream()
                            .map(id -> id.leader(membership.peers()).orElseThrow()))
                    .containsExactlyInAnyOrder("b-1", "b-2");
            List<Long> terms = cluster.lanes().stream().map(LaneReport::term).toList();
            cluster.world.runFor(70_000);
            assertThat(cluster.lanes().stream().map(LaneReport::term)).isEqualTo(terms);
        }
    }

    @Test
    void aSiteThatReturnsDoesNotStandInForOneThatItHasNotHeardFromYet() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 1))) {
            cluster.world.cutSite(1);
            cluster.world.runFor(20_000);
            cluster.world.cutSite(0);
            cluster.world.runFor(5_000);
            cluster.world.heal();
            cluster.world.cutSite(0);
            cluster.world.runFor(5_000);

            Peers peers = cluster.nodes.get("b-1").membership().peers();
            assertThat(peers.laneLeader(0, 0)).isEmpty();
            assertThat(cluster.world.runUntil(() -> peers.laneLeader(0, 0).isPresent(), 15_000))
                    .as("it stands in once the site has been away for long enough")
                    .isTrue();
        }
    }

    @Test
    void aLoneSiteRefusesAndCannotBeAskedAbout() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2))) {
            Ingest.Batch batch = Cluster.batch("p", 1, 10);
            cluster.world.cutSite(2);
            assertThat(Cluster.failureOf(() -> cluster.save("c-1", batch))).isEqualTo(ErrorCode.IN_DOUBT);
            assertThat(Cluster.failureOf(() -> cluster.save("c-2", batch))).isEqualTo(ErrorCode.IN_DOUBT);
            assertThat(Cluster.failureOf(() -> cluster.save("c-1", Cluster.batch("p", 3, 10))))
                    .isEqualTo(ErrorCode.NO_SECOND_SITE);
            assertThat(Cluster.failureOf(() -> cluster.stampOf("c-1", "c", batch)))
                    .isEqualTo(ErrorCode.SITE_UNREACHABLE);
            assertThat(Cluster.failureOf(() -> cluster.stampOf("a-1", "c", batch)))
                    .isEqualTo(ErrorCode.SITE_UNREACHABLE);
            cluster.save("b-1", Cluster.batch("p", 3, 10));
        }
    }

    @Test
    void aRetiredSitesLanesAreSettledBySurvivorsAndGoBackWhenItIsRestored() {
        try (Cluster cluster = new Cluster(6, Topologies.of(3, 2))) {
            Ingest.Batch saved = Cluster.batch("p", 1, 10);
            Ingest.Batch lost = Cluster.batch("p", 3, 10);
            long stamp = cluster.save("c-1", saved);
            cluster.world.cutSite(2);
            assertThat(Cluster.failureOf(() -> cluster.save("c-1", lost))).isEqualTo(ErrorCode.IN_DOUBT);
            cluster.world.machines(1).forEach(cluster::boot);
            cluster.world.runFor(5_000);
            cluster.setRetired(List.of(2), List.of(0, 0, 1));
            cluster.awaitRedundant();
            assertThat(cluster.stampOf("a-1", "c", saved)).isEqualTo(stamp);
            assertThat(Cluster.failureOf(() -> cluster.stampOf("a-1", "c", lost)))
                    .isEqualTo(ErrorCode.NOT_FOUND);

            cluster.world.heal();
            for (int attempt = 0; attempt < 5; attempt++) {
                assertThat(Cluster.failureOf(() -> cluster.save("c-1", lost))).isNotNull();
                cluster.world.runFor(3_000);
            }
            assertThat(Cluster.failureOf(() -> cluster.stampOf("a-1", "c", lost)))
                    .isEqualTo(ErrorCode.NOT_FOUND);
            assertThat(cluster.readers.get("a-1").batches).containsOnlyKeys(1L);

            cluster.world.machines(2).forEach(Machine::wipe);
            cluster.world.runFor(3_000);
            cluster.world
                    .machines(2)
                    .forEach(machine -> cluster.readers.get(machine.name()).cursor = cluster.readers.get("a-1").cursor);
            cluster.setRetired(List.of(), List.of(0, 0, 1));
            cluster.world.machines(2).forEach(cluster::boot);
            cluster.awaitRedundant();
            assertThat(cluster.save("c-1", saved)).isEqualTo(stamp);
            assertThat(cluster.save("c-1", lost)).isGreaterThan(stamp);
        }
    }

    @Test
    void aWrongClockAtOneSiteDoesNotMoveItsStamps() {
        try (Cluster cluster = new Cluster(7, Topologies.of(3, 2))) {
            cluster.world.machines(0).forEach(machine -> machine.setClockOffset(3_600_000));
            for (int number = 1; number <= 20; number++) {
                assertThat(cluster.save("a-1", Cluster.batch(null, number, 1)) - cluster.world.nowMillis())
                        .isBetween(-500L, 500L);
                cluster.world.runFor(300);
            }
        }
    }
}
