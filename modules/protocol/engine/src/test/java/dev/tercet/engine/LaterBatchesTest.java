package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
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
        assertThatThrownBy(this::mayHaveSavedAfterT)
                .isInstanceOfSatisfying(
                        TercetException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_READY));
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
