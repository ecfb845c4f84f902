package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.NumberSearch;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.platform.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Erasure and retention as an operator meets them. The simulation checks the counts under faults. */
@Tag("slow")
class PrivacyTest {
    private static final long ERASED = NumberSearch.SUBSCRIBER;
    private static final long ERASURE_S = 300;

    @Test
    void anErasedNumberLeavesEveryFileWithinTheBoundAndIsNotSaidToBeGoneBefore() {
        try (Cluster cluster = cluster(0)) {
            watchForRings(cluster);
            cluster.world.runFor(10_000);
            save(cluster, clique(LongStream.concat(LongStream.rangeClosed(100, 107), LongStream.of(ERASED))));
            cluster.world.runFor(80_000);
            assertThat(cluster.call("b-1", engine -> engine.alerts().get(1))
                            .alert()
                            .members())
                    .contains(ERASED);
            cluster.call("b-1", engine -> engine.alerts().add(Alerts.ListName.WATCH, ERASED, "", "kari"));

            Privacy.Receipt receipt = privacy(cluster, privacy -> privacy.erase(List.of(ERASED)));
            assertThat(receipt.done()).isNull();
            assertThat(count(cluster, receipt.stamp() - 1).triangles()).isEqualTo(84);
            assertThat(count(cluster, receipt.stamp()).triangles()).isEqualTo(56);
            for (String kind : List.of("/shards/", "/changes/", "/table/snapshot", "alerts/")) {
                assertThat(filesWithTheNumber(cluster))
                        .as("the search can see it in %s", kind)
                        .anyMatch(path -> path.contains(kind));
            }

            Machine absent = cluster.world.machine("c-2");
            absent.kill();
            cluster.world.runFor(20_000);
            assertThat(privacy(cluster, Privacy::purge).holders().getFirst())
                    .isEqualTo(new Privacy.Holder("c-2", "unknown, since it does not reply", 0));
            cluster.start(absent);
            for (Privacy.Purge purge; (purge = privacy(cluster, Privacy::purge)).purgedThrough() < receipt.stamp(); ) {
                assertThat(cluster.world.nowMillis() - receipt.stamp())
                        .as("%s", purge)
                        .isLessThan(1_000 * ERASURE_S);
                cluster.world.runFor(1_000);
            }
            assertThat(filesWithTheNumber(cluster)).isEmpty();
            assertThat(NumberSearch.isIn(cluster.world.document("erasures").bytes()))
                    .isFalse();
        }
    }

    /** The replay has found the list empty, and its batch comes at the last moment that its lease allows. */
    @Test
    void aReplaysBatchThatIsOnItsWayUndoesNoErasure() {
        try (Cluster cluster = cluster(0)) {
            count(cluster, save(cluster, Edges.wrap(ERASED, 100)));
            long through = cluster.call("b-1", engine -> engine.privacy().renewReplay());
            Privacy atA = cluster.call("a-1", Engine::privacy);
            CompletableFuture<Privacy.Receipt> erasure =
                    cluster.world.machine("a-1").platform().scope().async(() -> atA.erase(List.of(ERASED)));
            cluster.world.runFor(through - 1_500 - cluster.world.nowMillis());
            Ingest.Batch replay = new Ingest.Batch(null, 0, Edges.wrap(ERASED, 100)).withNotAfter(through);
            long replayed =
                    cluster.call("b-1", engine -> engine.ingest().save(replay)).stamp();
            assertThat(cluster.world.runUntil(erasure::isDone, 10_000)).isTrue();

            assertThat(count(cluster, Math.max(replayed, erasure.join().stamp()))
                            .edges())
                    .isZero();
            assertThat(count(cluster, save(cluster, Edges.wrap(ERASED, 101))).edges())
                    .isOne();
            int orders = privacy(cluster, privacy -> privacy.erasures(0, null))
                    .erasures()
                    .size();
            privacy(cluster, privacy -> privacy.erase(List.of(ERASED)));
            assertThat(privacy(cluster, privacy -> privacy.erasures(0, null)).erasures())
                    .as("once the lease has ended, an erasure is made only once")
                    .hasSize(orders + 1);
        }
    }

    @Test
    void anErasureIsOverdueOnlyWhileSomeNodeMayStillHaveIt() {
        Settings settings = new Settings(500, 1, null, 10, null).withParts(1, 2).withForgetting(0, ERASURE_S);
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, settings)).startAll()) {
            watchForRings(cluster);
            Machine absent = cluster.world.machine("c-2");
            privacy(cluster, privacy -> privacy.erase(List.of(ERASED)));
            absent.kill();
            cluster.world.runFor(1_000 * ERASURE_S - 10_000);
            assertThat(cluster.count(Counter.OVERDUE_ERASURE_CHECKS)).isZero();
            cluster.world.runFor(30_000);
            assertThat(cluster.count(Counter.OVERDUE_ERASURE_CHECKS)).isPositive();

            cluster.start(absent);
            cluster.world.runFor(1_000 * ERASURE_S);
            cluster.startAll();
            cluster.world.runFor(30_000);
            assertThat(cluster.count(Counter.OVERDUE_ERASURE_CHECKS)).isZero();
        }
    }

    @Test
    void aHubLeavesInStepsAndItsLaterRecordsStay() {
        try (Cluster cluster = cluster(0)) {
            int contacts = 150_000;
            Edges star = new Edges(contacts);
            LongStream.range(0, contacts).forEach(i -> star.add(1_000, 10_000_000 + i));
            count(cluster, save(cluster, star));
            count(cluster, save(cluster, Edges.wrap(1_001, 1_002)));

            Privacy.Receipt receipt = privacy(cluster, privacy -> privacy.erase(List.of(1_000L)));
            assertThat(receipt.done()).isEqualTo(receipt.stamp() + 2_500);
            Edges later = new Edges(0);
            LongStream.range(0, 100).forEach(i -> later.add(1_000, 10_000_000 + i));
            assertThat(save(cluster, later)).isLessThan(receipt.end());
            assertThat(count(cluster, receipt.stamp()).edges()).isBetween(124_000L, 126_000L);
            assertThat(count(cluster, receipt.end()).edges()).isEqualTo(101);
        }
    }

    @Test
    void theListOfErasuresIsReadBackPageByPage() {
        try (Cluster cluster = cluster(0)) {
            List<Privacy.Receipt> receipts = Stream.of(1, 2, 3, 4, 5)
                    .map(order -> LongStream.range(1_000L * order, 1_000L * order + 600)
                            .boxed()
                            .toList())
                    .map(numbers -> privacy(cluster, privacy -> privacy.erase(numbers)))
                    .toList();
            long since = receipts.getFirst().stamp();
            // The lanes' leaders must find each of them listed, also on a page that is full by now.
            cluster.world.runFor(10_000);
            List<Privacy.OrderPage> pages = new ArrayList<>();
            do {
                pages.add(privacy(
                        cluster,
                        privacy -> privacy.erasures(
                                since, pages.isEmpty() ? null : pages.getLast().next())));
            } while (pages.getLast().next() != null);
            assertThat(pages)
                    .hasSize(3)
                    .flatMap(Privacy.OrderPage::erasures)
                    .map(order -> order.fingerprints().getFirst())
                    .isEqualTo(Stream.of(2_000, 3_000, 4_000, 5_000)
                            .map(number -> Privacy.fingerprint(pages.getFirst().salt(), number))
                            .toList());
        }
    }

    @Test
    void shorteningSaysHowMuchWillGoAndEvenABulkLoadLeavesEvenly() {
        try (Cluster cluster = cluster(600)) {
            save(cluster, pairs(0, 6_000));
            cluster.world.runFor(120_000);
            count(cluster, save(cluster, pairs(4_000, 8_000)));

            assertThatThrownBy(() -> privacy(cluster, privacy -> privacy.setRetention(80, false)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
                    .hasMessageContaining("of 8,000 edges are older than 80 s");
            assertThat(privacy(cluster, privacy -> privacy.estimate(80)).leaving())
                    .isBetween(3_600L, 4_400L);
            long since =
                    privacy(cluster, privacy -> privacy.setRetention(80, true)).since();
            cluster.world.runFor(35_000);
            assertThat(count(cluster, since - 1).edges()).isEqualTo(8_000);
            for (int second = 1; second <= 20; second++) {
                long left = count(cluster, since + 1_000 * second - 1_001).edges()
                        - count(cluster, since + 1_000 * second - 1).edges();
                assertThat(left).isBetween(130L, 270L);
            }
            assertThat(count(cluster, since + 20_000).edges()).isEqualTo(4_000);
            assertThat(privacy(cluster, privacy -> privacy.setRetention(0, false))
                            .retentionS())
                    .isZero();
            cluster.world.runFor(100_000);
            assertThat(count(cluster, cluster.world.nowMillis() - 2_000).edges())
                    .isEqualTo(4_000);
        }
    }

    private static void watchForRings(Cluster cluster) {
        cluster.topology
                .nodeNames()
                .forEach(node -> cluster.call(node, engine -> {
                    engine.watchForRings((_, _) -> CompletableFuture.completedFuture(null));
                    return true;
                }));
    }

    private static Cluster cluster(long retentionS) {
        Settings settings =
                new Settings(null, null, null, 30, null).withParts(2, 2).withForgetting(retentionS, ERASURE_S);
        return new Cluster(5, Topologies.of(3, 2, settings)).startAll();
    }

    private static <T> T privacy(Cluster cluster, Function<Privacy, T> request) {
        return cluster.call("a-2", engine -> request.apply(engine.privacy()));
    }

    private static long save(Cluster cluster, Edges records) {
        return cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)))
                .stamp();
    }

    private static Answers.Count count(Cluster cluster, long stamp) {
        return cluster.call("b-2", engine -> engine.answers().count(new Moment(false, stamp, stamp, 60_000)));
    }

    private static Edges clique(LongStream members) {
        long[] all = members.toArray();
        Edges edges = new Edges(0);
        for (long a : all) {
            LongStream.of(all).filter(b -> b < a).forEach(b -> edges.add(a, b));
        }
        return edges;
    }

    private static Edges pairs(int from, int to) {
        return Edges.wrap(
                LongStream.range(2L * from, 2L * to).map(i -> 10_000_000 + i).toArray());
    }

    private static List<String> filesWithTheNumber(Cluster cluster) {
        return cluster.world.machines().stream()
                .flatMap(machine -> machine.disk().files().stream()
                        .filter(path -> NumberSearch.isIn(machine.disk().read(path)))
                        .map(path -> machine.name() + "/" + path))
                .toList();
    }
}
