package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.fakes.Topologies;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ShortagesTest {
    private final Cluster cluster = new Cluster(1, Topologies.of(3, 2));

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void statusSaysThatAnOverloadIsBeingRefused() {
        cluster.world.runFor(10_000);
        cluster.millisPerBatch = 1_000;
        List<CompletableFuture<Ingest.Receipt>> replies = new ArrayList<>();
        for (int batch = 0; batch < 200; batch++) {
            replies.add(cluster.send("a-1", Cluster.batch(null, batch, 1_000)));
            cluster.world.runFor(100);
        }

        assertThat(replies).anyMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(cluster.world.machine("b-1").call(cluster.nodes.get("b-1").lanes()::shortages))
                .as("the shortages in status")
                .containsExactly(Status.OVERLOAD + "a");

        cluster.millisPerBatch = 0;
        cluster.world.runFor(15_000);
        assertThat(cluster.world.machine("b-1").call(cluster.nodes.get("b-1").lanes()::shortages))
                .isEmpty();
    }
}
