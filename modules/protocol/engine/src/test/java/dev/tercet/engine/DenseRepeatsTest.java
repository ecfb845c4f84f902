package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Edges that the graph already has cost only a look-up, however many contacts their ends have. */
@Tag("slow")
class DenseRepeatsTest {
    private static final long FIRST = 100_000_000_000L;
    private static final int MEMBERS = 800;

    @Test
    void aCliqueMayBeSentAgain() {
        Edges clique = cliqueOf(MEMBERS);
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 1))).startAll()) {
            save(cluster, clique);
            cluster.world.runFor(20_000);

            assertThatCode(() -> save(cluster, clique)).doesNotThrowAnyException();
            cluster.world.runFor(20_000);
            assertThatCode(() -> save(cluster, cliqueOf(1_400)))
                    .as("a clique whose edges are mostly new")
                    .hasMessageContaining("counting it would delay all answers");
        }
    }

    private static Edges cliqueOf(int members) {
        Edges clique = new Edges(0);
        for (int one = 0; one < members; one++) {
            for (int other = 0; other < one; other++) {
                clique.add(FIRST + one, FIRST + other);
            }
        }
        return clique;
    }

    private static void save(Cluster cluster, Edges records) {
        cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)));
    }
}
