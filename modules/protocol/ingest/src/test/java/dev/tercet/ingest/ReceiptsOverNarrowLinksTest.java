package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** A site returns from an outage over links of 2 Mbit/s, and must read its lane's receipts from the other sites. */
class ReceiptsOverNarrowLinksTest {
    @Test
    void aFewReceiptsAreReadWithoutHoldingUpTheWatermark() {
        assertThat(worstLagMillisAfterAReturnWith(1_000)).isLessThan(15_000);
    }

    @Test
    void soAreFourMegabytesOfThem() {
        assertThat(worstLagMillisAfterAReturnWith(100_000))
                .as("the age of T while the receipts are read")
                .isLessThan(15_000);
    }

    @Test
    @KnownBug(page = "receipts-flooded-a-narrow-link", failsWith = "the wait for a named batch")
    void aNamedBatchIsTakenMeanwhile() {
        long waitedMillis = afterAReturnWith(100_000, cluster -> {
            long beganMillis = cluster.world.nowMillis();
            List<CompletableFuture<?>> sent = new ArrayList<>();
            while (sent.size() < 120 && sent.stream().noneMatch(reply -> reply.state() == Future.State.SUCCESS)) {
                sent.add(cluster.send("c-1", Cluster.batch("q", sent.size() + 1, 1)));
                cluster.world.runFor(500);
            }
            return cluster.world.nowMillis() - beganMillis;
        });
        assertThat(waitedMillis).as("what the bug costs, which is 27 s").isLessThan(40_000);
        assertThat(waitedMillis).as("the wait for a named batch").isLessThan(15_000);
    }

    private static long worstLagMillisAfterAReturnWith(int receipts) {
        return afterAReturnWith(receipts, cluster -> {
            cluster.awaitFresh();
            cluster.worstLagMillis = 0;
            cluster.world.runFor(60_000);
            return cluster.worstLagMillis;
        });
    }

    private static long afterAReturnWith(int receipts, ToLongFunction<Cluster> measure) {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 1, new Settings(null, 1, null, null, null)))) {
            for (int sequence = 1; sequence <= receipts; sequence++) {
                var _ = cluster.send("c-1", Cluster.batch("p", sequence, 1));
                if (sequence % 100 == 0) {
                    cluster.world.runFor(50);
                }
            }
            cluster.world.runFor(10_000);
            assertThat(cluster.readers.get("a-1").batches.size()).isEqualTo(receipts);

            Machine machine = cluster.world.machine("c-1");
            machine.losePower();
            cluster.world.runFor(40_000);
            cluster.world.starveLink(2, 0, 2);
            cluster.world.starveLink(2, 1, 2);
            cluster.boot(machine);
            return measure.applyAsLong(cluster);
        }
    }
}
