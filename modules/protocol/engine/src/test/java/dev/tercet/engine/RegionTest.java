package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sites a to c have the prefixes 1 to 3.  */
@Tag("slow")
class RegionTest {
    private static final int HISTORY_S = 20;

    private final Cluster cluster =
            new Cluster(5, Topologies.of(3, 2, new Settings(null, null, null, HISTORY_S, null).withParts(2, 2)));
    private final World world = cluster.world;

    @BeforeEach
    void fill() {
        cluster.startAll().fill(15);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRegionStaysWhereItWasMovedAndOutlivesItsFirstSite() {
        cluster.operate(operations -> operations.moveRegion("b", "c"));
        cluster.awaitWhole();
        cluster.operate(operations -> operations.replan(null));
        cluster.awaitWhole();
        assertThat(prefixesAt(2)).containsExactly("2", "3");
        assertThat(cluster.record().replicas(new Part(1, 0))).contains("c-1", "c-2");

        world.machines(1).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire("b"));
        cluster.awaitWhole();
        cluster.assertGraphsHoldEveryEdge();
    }

    private List<String> prefixesAt(int site) {
        return cluster.status().sites().get(site).regions().stream()
                .flatMap(region -> region.prefixes().stream())
                .toList();
    }
}
