package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.platform.Counter;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The graph has outgrown its caches, so leaders read for their next epochs while they wait. */
@Tag("slow")
class ScoutTest {
    private final Cluster cluster =
            new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS)).with(Tuning.from(Draw.random(new Random(1), true)));
    private final World world = cluster.world;
    private int triangles;
    private long lastStamp;

    @BeforeEach
    void outgrowMemory() {
        world.machines().forEach(machine -> machine.setMemoryBytes(64 << 10));
        cluster.startAll();
        addTriangles(20);
    }

    @AfterEach
    void check() {
        try (cluster) {
            Answers.Count count = cluster.call("a-1", engine -> engine.answers().count(Moment.atLeast(lastStamp)));
            assertThat(count.triangles()).isEqualTo(triangles);
            assertThat(count.edges()).isEqualTo(3L * triangles);
            List<Long> corners = IntStream.range(0, 750)
                    .mapToObj(i -> cornerOf(i * triangles / 750) + i % 3)
                    .toList();
            assertThat(cluster.call("a-1", engine -> engine.answers().subscribers(corners, Moment.atLeast(lastStamp)))
                            .subscribers())
                    .hasSameSizeAs(corners)
                    .allMatch(row -> row.contacts() == 2 && row.triangles() == 1);
        }
    }

    @Test
    void teamMatesTellEachOtherWhatToReadAlsoAfterADeath() {
        assertThat(hintsDuringSomeEpochs()).isPositive();

        addTriangles(1);
        world.machine("b-1").losePower();
        cluster.start(world.machine("b-1"));
        world.runFor(8_000);

        assertThat(hintsDuringSomeEpochs()).isPositive();
    }

    @Test
    void busyProcessorsAreLeftToTheEpochs() {
        world.machines().forEach(machine -> machine.setProcessorLoad(0.9));

        assertThat(hintsDuringSomeEpochs()).isZero();
    }

    private long hintsDuringSomeEpochs() {
        world.runFor(2_000);
        long before = cluster.count(Counter.GRAPH_HINTS);
        addTriangles(10);
        return cluster.count(Counter.GRAPH_HINTS) - before;
    }

    private static long cornerOf(int triangle) {
        return (1 + triangle % 3) * 1_000_000L + 3L * triangle;
    }

    /** They share no corner, since a dense graph would soon have only hubs, whose rows get no hints. */
    private void addTriangles(int batches) {
        for (int batch = 0; batch < batches; batch++) {
            Edges records = new Edges(0);
            for (int i = 0; i < 300; i++, triangles++) {
                long corner = cornerOf(triangles);
                records.add(corner, corner + 1);
                records.add(corner, corner + 2);
                records.add(corner + 1, corner + 2);
            }
            lastStamp = cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)))
                    .stamp();
            world.runFor(100);
        }
    }
}
