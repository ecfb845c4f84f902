package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A backup at a frozen T asks whether anything has been acknowledged beyond it. */
@Tag("slow")
class LaterBatchesTest {
    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2)).startAll();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void thereIsNoneUntilASiteThatIsLeftSavesOne() {
        cluster.fill(2);
        killTheFirstSite();
        assertThat(mayHaveSavedAfterT()).as("some lanes have no leader yet").isTrue();
        cluster.world.runFor(20_000);
        assertThat(mayHaveSavedAfterT()).isFalse();

        cluster.sendBatchesTo("c-1");
        cluster.saveOneBatch();
        assertThat(mayHaveSavedAfterT()).isTrue();
    }

    @Test
    void theLastBatchOfALostSiteIsFound() {
        cluster.fill(2);
        cluster.saveOneBatch();
        killTheFirstSite();
        cluster.world.runFor(20_000);

        assertThat(mayHaveSavedAfterT()).isTrue();
        boolean hasLater = cluster.call("b-1", engine -> engine.ingest().mayHaveSavedAfter(cluster.lastStamp()));
        assertThat(hasLater).isFalse();
    }

    private void killTheFirstSite() {
        List.of("a-1", "a-2").forEach(node -> cluster.world.machine(node).kill());
    }

    private boolean mayHaveSavedAfterT() {
        return cluster.call(
                "b-1",
                engine -> engine.ingest()
                        .mayHaveSavedAfter(engine.operations().status().watermark()));
    }
}
