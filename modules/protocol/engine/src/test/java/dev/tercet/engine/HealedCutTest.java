package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.cluster.Copies;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HealedCutTest {
    @Test
    void statusIsNotRedundantWhileTheReturnedSiteLacksTheWholeOutage() {
        try (Cluster cluster = withACutOffSite()) {
            cluster.world.heal();
            List<Boolean> said = new ArrayList<>();
            for (int tick = 0; tick < 600; tick++) {
                said.add(cluster.status().redundant());
                cluster.world.runFor(100);
            }
            assertThat(said).as("with no new fault, it is never taken back").isSorted();
            cluster.awaitWhole();
        }
    }

    @Test
    void norIsItAfterACutOfAFewSeconds() {
        try (Cluster cluster = overNarrowLinks()) {
            cluster.world.cutSite(1);
            Ingest ingest = cluster.call("c-1", Engine::ingest);
            Random random = new Random(1);
            for (int batch = 0; batch < 40; batch++) {
                Edges records = callsAtSiteB(random, 5_000);
                cluster.world.machine("c-1").start(() -> ingest.save(new Ingest.Batch(null, 0, records)));
                cluster.world.runFor(100);
            }
            cluster.await(status -> !status.redundant(), 5_000);
            long cutUntilMillis = cluster.world.nowMillis();
            cluster.world.heal();

            cluster.await(Status::redundant, 60_000);

            long counted = cluster.call(
                    "b-1",
                    engine -> new Copies(
                                    engine.membership().state(),
                                    engine.membership().peers())
                            .graphEpoch(new Part(1, 0), "b-1"));
            assertThat(cluster.record().settings().stampOf(counted)).isGreaterThan(cutUntilMillis - 1_000);
            cluster.awaitWhole();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteThatIsCutOffAgainBeforeItHasCaughtUpGivesLocalAnswers(boolean hasAClientSeenT) {
        try (Cluster cluster = withACutOffSite()) {
            List<Long> answered = new ArrayList<>(List.of(localWatermark(cluster)));
            cluster.world.heal();
            while (cluster.call("b-1", engine -> engine.operations().status()).watermark()
                    < answered.getFirst() + 15_000) {
                cluster.world.runFor(50);
                answered.add(localWatermark(cluster));
            }

            if (hasAClientSeenT) {
                long seen = cluster.call("b-1", engine -> engine.operations().status())
                        .watermark();
                assertThatThrownBy(() ->
                                cluster.call("b-1", engine -> engine.answers().count(new Moment(true, seen, null, 0))))
                        .isInstanceOfSatisfying(
                                TercetException.class,
                                refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.WATERMARK_BEHIND));
            }
            cluster.world.cutSite(1);
            for (int second = 0; second < 100; second++) {
                cluster.world.runFor(1_000);
                answered.add(localWatermark(cluster));
            }
            assertThat(answered).isSorted();
        }
    }

    @Test
    @KnownBug(page = "new-site-without-answers", failsWith = "a local answer during the second cut")
    void alsoIfItsNodeHasRestartedInBetween() {
        try (Cluster cluster = withACutOffSite()) {
            long frozen = localWatermark(cluster);
            cluster.world.heal();
            cluster.await(status -> status.watermark() >= frozen + 15_000, 60_000);
            cluster.world.machine("b-1").kill();
            cluster.start(cluster.world.machine("b-1"));
            for (int tries = 0; catchThrowable(() -> cluster.call("b-1", Engine::answers)) != null; tries++) {
                assertThat(tries).as("the tries until it has joined").isLessThan(600);
                cluster.world.runFor(50);
            }

            cluster.world.cutSite(1);
            cluster.world.runFor(10_000);
            Throwable refusal = catchThrowable(() -> localWatermark(cluster));
            // The bug ends once the site has caught up.
            cluster.world.heal();
            cluster.awaitWhole();
            assertThat(localWatermark(cluster)).isGreaterThan(frozen);
            assertThat(refusal).as("a local answer during the second cut").isNull();
        }
    }

    private static long localWatermark(Cluster cluster) {
        return cluster.call(
                        "b-1",
                        engine -> engine.answers()
                                .subscribers(List.of(200_000_000_000L), new Moment(true, 0, null, 5_000)))
                .watermark();
    }

    private static Edges callsAtSiteB(Random random, int records) {
        return Edges.wrap(random.longs(2L * records, 0, 200_000)
                .map(index -> 200_000_000_000L + 499_979 * index)
                .toArray());
    }

    private static Cluster overNarrowLinks() {
        Topology line = Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 1));
        List<Topology.Link> narrow = line.links().stream()
                .map(link -> new Topology.Link(link.between(), link.roundTripMs(), 2))
                .toList();
        Cluster cluster = new Cluster(5, new Topology(line.sites(), narrow, line.settings())).startAll();
        cluster.awaitWhole();
        return cluster;
    }

    /** Much has happened in that site's region since. */
    private static Cluster withACutOffSite() {
        Cluster cluster = overNarrowLinks();
        cluster.world.cutSite(1);
        cluster.world.runFor(10_000);
        Random random = new Random(1);
        for (int batch = 0; batch < 60; batch++) {
            Edges records = callsAtSiteB(random, 5_000);
            cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)));
            cluster.world.runFor(200);
        }
        cluster.world.runFor(10_000);

        return cluster;
    }
}
