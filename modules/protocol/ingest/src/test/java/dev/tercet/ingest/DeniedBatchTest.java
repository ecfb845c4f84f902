package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Once a look-up has denied a batch, only a new attempt may save it. */
class DeniedBatchTest {
    /** The node is paused between two tries, while the lane's leader restarts. */
    @Test
    void aNodeThatWasPausedDoesNotPassItsBatchOn() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            Ingest.Batch batch = Cluster.batch(producerLedBy(cluster, "a-1"), 2, 10);
            Machine router = cluster.world.machine("a-2");
            cluster.boot(cluster.world.machine("a-1"));
            var _ = cluster.send("a-2", batch);
            cluster.world.runFor(50);
            router.pause();
            cluster.world.runFor(20_000);
            assertThat(isDenied(cluster, batch)).isTrue();

            router.resume();
            assertStaysDeniedUntilSentAgain(cluster, batch, "a-2");
        }
    }

    /** The lane holds the batch back, since the one before it takes two seconds to count. */
    @Test
    void aLeaderDoesNotSaveWhatADeadNodeHadPassedOn() {
        try (Cluster cluster = new Cluster(3, Topologies.of(3, 2))) {
            String producer = producerLedBy(cluster, "a-1");
            cluster.millisPerBatch = 2_000;
            cluster.save("a-1", Cluster.batch(producer, 2, 300_000));
            Ingest.Batch batch = Cluster.batch(producer, 4, 50_000);
            var _ = cluster.send("a-2", batch);
            cluster.world.runFor(200);
            cluster.world.machine("a-2").kill();
            assertThat(isDenied(cluster, batch)).isTrue();

            assertStaysDeniedUntilSentAgain(cluster, batch, "a-1");
        }
    }

    /** The pause begins just as the lane's leader, which has read the batch itself, works out how much time is left. */
    @Test
    void aPauseOnTheWayToTheLaneGivesABatchNoMoreTime() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            Ingest.Batch batch = Cluster.batch(producerLedBy(cluster, "a-1"), 2, 10);
            Machine leader = cluster.world.machine("a-1");
            Lanes lanes = cluster.nodes.get("a-1").lanes();
            var _ = leader.start(() -> lanes.save(batch, () -> {
                leader.platform().scheduler().sleep(10_000);
                return 0;
            }));
            cluster.world.runFor(6_000);
            assertThat(isDenied(cluster, batch)).isTrue();

            assertStaysDeniedUntilSentAgain(cluster, batch, "a-1");
        }
    }

    @Test
    void lookUpsDoNotKeepOutABatchThatIsSentAfterItsDenial() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            Ingest.Batch batch = Cluster.batch(producerLedBy(cluster, "a-1"), 2, 10);
            assertThat(isDenied(cluster, batch)).isTrue();
            CompletableFuture<Ingest.Receipt> attempt = cluster.send("a-2", batch);
            for (int lookUps = 0; lookUps < 100 && !attempt.isDone(); lookUps++) {
                isDenied(cluster, batch);
            }
            assertThat(cluster.world.await(attempt).stamp()).isEqualTo(cluster.stampOf("b-1", "a", batch));
        }
    }

    private static void assertStaysDeniedUntilSentAgain(Cluster cluster, Ingest.Batch batch, String node) {
        cluster.world.runFor(10_000);
        assertThat(isDenied(cluster, batch)).as("the batch is still not saved").isTrue();
        assertThat(cluster.save(node, batch)).isEqualTo(cluster.stampOf("b-1", "a", batch));
    }

    private static boolean isDenied(Cluster cluster, Ingest.Batch batch) {
        return Cluster.failureOf(() -> cluster.stampOf("a-1", "a", batch)) == ErrorCode.NOT_FOUND;
    }

    private static String producerLedBy(Cluster cluster, String node) {
        return IntStream.range(0, 20)
                .mapToObj(number -> "p" + number)
                .filter(name -> cluster.leaderOf(0, name).equals(node))
                .findFirst()
                .orElseThrow();
    }
}
