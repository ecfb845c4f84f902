package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever its lane is waiting for, a batch gets a truthful reply within 5 s of virtual time. */
class DeadlineTest {
    private static final long PROMISED_MILLIS = 5_000;

    private record Reply(Long stamp, ErrorCode code, String detail, long tookMillis) {}

    @Test
    void timeThatABatchHasAlreadySpentCountsTowardsItsDeadline() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 1))) {
            cluster.world.cutSite(0);
            Lanes lanes = cluster.nodes.get("a-1").lanes();
            for (Runnable call : List.<Runnable>of(
                    () -> lanes.lookUp("a", "p", 1, 3_000), () -> lanes.save(Cluster.batch("p", 1, 10), () -> 3_000))) {
                long startMillis = cluster.world.nowMillis();
                assertThat(Cluster.failureOf(() -> cluster.world.machine("a-1").run(call)))
                        .isNotNull();
                assertThat(cluster.world.nowMillis() - startMillis).isLessThan(PROMISED_MILLIS - 3_000);
            }
        }
    }

    @Test
    void aNodeThatIsTooSlowToWeighALargeBatchRefusesItInTime() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 1))) {
            cluster.world.machine("a-1").setSlowness(100_000);
            Reply refusal = send(cluster, "a-1", Cluster.batch("p", 1, 10_000));
            assertThat(refusal.tookMillis).isLessThan(PROMISED_MILLIS);
            assertThat(refusal.code).isEqualTo(ErrorCode.NOT_READY);
        }
    }

    /** Its lane cannot reach a second site, so each batch waits for as long as it may. */
    @Test
    void aNodeThatStandsStillMostOfTheTimeRepliesInTime() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 1))) {
            Machine machine = cluster.world.machine("a-1");
            CompletableFuture<Long> tookMillis = new CompletableFuture<>();
            for (int round = 0; round < 8; round++) {
                if (round == 3) {
                    cluster.world.cutSite(0);
                    long sentMillis = cluster.world.nowMillis();
                    tookMillis = cluster.send("a-1", Cluster.batch("p", round, 10))
                            .handle((_, _) -> cluster.world.nowMillis() - sentMillis);
                }
                cluster.world.runFor(140);
                machine.pause();
                cluster.world.runFor(1_860);
                machine.resume();
            }
            assertThat(tookMillis.getNow(Long.MAX_VALUE)).isBetween(1_000L, PROMISED_MILLIS);
        }
    }

    @Test
    void aLaneThatNeedsAnAbsentMachineRefusesAtOnceAndNamesIt() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            Ingest.Batch saved = Cluster.batch("p", 2, 10);
            long stamp = cluster.save("a-1", saved);
            Machine absent = cluster.world.machine(cluster.leaderOf(0, "p"));
            String other = otherThan(absent);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.machines().stream()
                    .filter(machine -> machine != absent)
                    .forEach(cluster::boot);
            assertThat(send(cluster, other, Cluster.batch("p", 6, 10)).code).isEqualTo(ErrorCode.NOT_READY);
            cluster.world.runFor(10_000);

            Reply refusal = send(cluster, other, Cluster.batch("p", 8, 10));
            assertThat(refusal.code).isEqualTo(ErrorCode.NOT_READY);
            assertThat(refusal.detail).contains("waits for " + absent.name());
            assertThat(refusal.tookMillis).isLessThan(100);
            Reply unnamed = send(cluster, other, Cluster.batch(null, 4, 10));
            assertThat(unnamed.code).as("it has the other lane's spare too").isEqualTo(ErrorCode.NOT_READY);
            assertThat(unnamed.detail).contains("waits for " + absent.name());
            assertThat(unnamed.tookMillis).isLessThan(100);

            absent.wipe();
            cluster.boot(absent);
            cluster.awaitFresh();
            assertThat(send(cluster, other, saved).stamp).isEqualTo(stamp);
            assertThat(cluster.readers.get("b-1").batches).containsOnlyKeys(2L);
            cluster.world.runFor(2_000);
            assertThat(cluster.nodes.get(other).membership().peers().liveReports())
                    .allMatch(report -> report.laneWaits().isEmpty());
        }
    }

    @Test
    @KnownBug(page = "absent-spare-stops-a-lane", failsWith = "a batch without a producer goes to the other lane")
    void theOtherLaneGoesOnBesideAnAbsentMachine() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            Ingest.Batch saved = Cluster.batch("p", 2, 10);
            long stamp = cluster.save("a-1", saved);
            Machine absent = cluster.world.machine(cluster.leaderOf(0, "p"));
            String other = otherThan(absent);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.machines().stream()
                    .filter(machine -> machine != absent)
                    .forEach(cluster::boot);
            assertThat(send(cluster, other, Cluster.batch("p", 6, 10)).code).isEqualTo(ErrorCode.NOT_READY);
            cluster.world.runFor(10_000);

            Reply refusal = send(cluster, other, Cluster.batch("p", 8, 10));
            assertThat(refusal.code).isEqualTo(ErrorCode.NOT_READY);
            assertThat(refusal.detail).contains("waits for " + absent.name());
            assertThat(refusal.tookMillis).isLessThan(100);
            Reply unnamed = send(cluster, other, Cluster.batch(null, 4, 10));

            // The bug ends once the machine is back, also with an empty disk.
            absent.wipe();
            cluster.boot(absent);
            cluster.awaitFresh();
            assertThat(send(cluster, other, saved).stamp).isEqualTo(stamp);
            assertThat(unnamed.stamp)
                    .as("a batch without a producer goes to the other lane")
                    .isNotNull();
            assertThat(cluster.readers.get("b-1").batches).containsOnlyKeys(2L, 4L);
            cluster.world.runFor(2_000);
            assertThat(cluster.nodes.get(other).membership().peers().liveReports())
                    .allMatch(report -> report.laneWaits().isEmpty());
        }
    }

    /** Of site a's lanes, only the one that a-2 leads has a copy on b-2. */
    @Test
    void aBatchWithoutAProducerAvoidsALaneThatNeedsAnAbsentMachine() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            Machine absent = cluster.world.machine("b-2");
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.machines().stream()
                    .filter(machine -> machine != absent)
                    .forEach(cluster::boot);
            cluster.world.runFor(15_000);

            List<Reply> named = List.of(
                    send(cluster, "a-1", Cluster.batch("p", 1, 10)), send(cluster, "a-1", Cluster.batch("p", 2, 10)));
            assertThat(named)
                    .filteredOn(reply -> reply.stamp == null)
                    .singleElement()
                    .matches(reply -> reply.detail.contains("waits for b-2"));
            for (long number = 3; number < 7; number++) {
                assertThat(send(cluster, "a-1", Cluster.batch(null, number, 10)).stamp)
                        .isNotNull();
            }

            absent.wipe();
            cluster.boot(absent);
            cluster.awaitFresh();
            assertThat(cluster.readers.get("b-1").batches).containsKeys(3L, 4L, 5L, 6L);
        }
    }

    @Test
    void aBatchForAPausedLeaderIsSavedOnceByTheNext() {
        try (Cluster cluster = new Cluster(2, Topologies.of(3, 2))) {
            Machine leader = cluster.world.machine(cluster.leaderOf(0, "p"));
            leader.pause();
            Ingest.Batch batch = Cluster.batch("p", 2, 10);
            Long stamp = send(cluster, otherThan(leader), batch).stamp;
            assertThat(stamp).isNotNull();

            leader.resume();
            cluster.awaitRedundant();
            assertThat(send(cluster, leader.name(), batch).stamp).isEqualTo(stamp);
            assertThat(cluster.readers.get("b-1").batches.get(2L)).containsExactly(new Cluster.Sighting(stamp, 10));
        }
    }

    /** The voters are the first nodes of the sites. */
    @Test
    void aBatchForAPausedLeaderThatCannotBeReplacedIsInDoubt() {
        try (Cluster cluster = new Cluster(3, Topologies.of(3, 2))) {
            String producer = IntStream.range(0, 20)
                    .mapToObj(number -> "p" + number)
                    .filter(name -> cluster.leaderOf(0, name).equals("a-1"))
                    .findFirst()
                    .orElseThrow();
            cluster.world.machine("a-1").pause();
            cluster.world.machine("c-1").pause();

            Reply first = send(cluster, "a-2", Cluster.batch(producer, 2, 10));
            assertThat(first.code).isEqualTo(ErrorCode.IN_DOUBT);
            assertThat(first.detail).contains("a-1");
            Reply second = send(cluster, "a-2", Cluster.batch(producer, 4, 10));
            assertThat(second.code).isEqualTo(ErrorCode.NOT_READY);
            assertThat(second.detail).contains("a-1");

            cluster.world.machines().forEach(Machine::resume);
            cluster.awaitRedundant();
            assertThat(cluster.readers.get("b-1").batches).doesNotContainKey(4L);
        }
    }

    @Test
    void aBatchThatNoOtherSiteConfirmsIsInDoubtAtEitherNode() {
        try (Cluster cluster = new Cluster(4, Topologies.of(3, 2))) {
            Ingest.Batch batch = Cluster.batch("p", 2, 10);
            cluster.world.cutSite(0);
            assertThat(send(cluster, "a-1", batch).code).isEqualTo(ErrorCode.IN_DOUBT);
            assertThat(send(cluster, "a-2", batch).code).isEqualTo(ErrorCode.IN_DOUBT);
        }
    }

    private static String otherThan(Machine machine) {
        return machine.name().equals("a-1") ? "a-2" : "a-1";
    }

    private static Reply send(Cluster cluster, String node, Ingest.Batch batch) {
        long sentMillis = cluster.world.nowMillis();
        Reply reply;
        try {
            reply = new Reply(cluster.save(node, batch), null, null, cluster.world.nowMillis() - sentMillis);
        } catch (TercetException failure) {
            reply = new Reply(null, failure.code(), failure.getMessage(), cluster.world.nowMillis() - sentMillis);
        }
        assertThat(reply.tookMillis).as("%s", reply).isLessThan(PROMISED_MILLIS);
        return reply;
    }
}
