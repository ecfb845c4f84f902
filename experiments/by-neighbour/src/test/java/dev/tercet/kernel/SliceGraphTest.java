package dev.tercet.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SliceGraphTest {
    @Test
    void anEdgeBetweenHubsCreditsEveryCommonNeighbour() {
        int leaves = 400_000;
        int hubs = 5;
        Edges spokes = new Edges(0);
        Edges between = new Edges(0);
        for (long hub = 1; hub <= hubs; hub++) {
            for (long leaf = 1; leaf <= leaves; leaf++) {
                spokes.add(hub, leaf << 31);
            }
            for (long other = 1; other < hub; other++) {
                between.add(other, hub);
            }
        }
        // One epoch on one thread, so that the credits pile up and are summed midway.
        spokes.addAll(between);
        try (SliceGraph graph = Sites.single(0, 1, 1)) {
            Credits credits = graph.apply(graph.sift(spokes));
            assertThat(credits.triangles()).isEqualTo(10L * leaves + 10);
            assertThat(credits.size()).isEqualTo(leaves + hubs);
            Set<List<Long>> kinds = new HashSet<>();
            for (int row = 0; row < credits.size(); row++) {
                kinds.add(List.of(Math.min(credits.subscribers()[row] >>> 31, 1), credits.closed()[row], (long)
                        credits.contacts()[row]));
            }
            assertThat(kinds)
                    .containsExactlyInAnyOrder(List.of(1L, 10L, 5L), List.of(0L, 4L * leaves + 6, leaves + 4L));
            assertThat(graph.apexes(1, 2, 4, 3)).containsExactly(5, 1L << 31, 2L << 31);
            assertThat(graph.neighbours(1, 0, Integer.MAX_VALUE))
                    .hasSize(leaves + 4)
                    .isSorted();

            long work = graph.work();
            assertThat(graph.sift(between).size()).isZero();
            assertThat(graph.apply(Edges.wrap(1, 99, 2, 99)).triangles()).isEqualTo(1);
            assertThat(graph.work() - work)
                    .as("repeats, and a newcomer's edges to hubs")
                    .isLessThan(40);
        }
    }

    @Test
    void resultsAndTheirOrderDoNotDependOnThreads() {
        Random random = new Random(1);
        try (SliceGraph one = Sites.single(1, 2, 1);
                SliceGraph many = Sites.single(1, 2, 7)) {
            for (int epoch = 0; epoch < 4; epoch++) {
                Edges records = new Edges(0);
                for (int i = 0; i < 40_000; i++) {
                    long smaller = 1 + random.nextInt(1 + random.nextInt(3000));
                    records.add(smaller, smaller + 1 + random.nextInt(1 + random.nextInt(3000)));
                }
                Edges fresh = one.sift(records);
                assertThat(Sites.list(many.sift(records))).isEqualTo(Sites.list(fresh));
                assertThat(many.apply(fresh)).usingRecursiveComparison().isEqualTo(one.apply(fresh));
            }
            assertThat(many.bytes()).isEqualTo(one.bytes());
        }
    }

    @Test
    void aCliqueInOneEpochCountsEachTriangleOnce() {
        int size = 500;
        Edges clique = new Edges(0);
        for (long v = 0; v < size; v++) {
            for (long u = v + 1; u < size; u++) {
                clique.add(Numbers.MAX - u, Numbers.MAX - v);
            }
        }
        try (SliceGraph graph = Sites.single(0, 1, 4)) {
            Credits credits = graph.apply(clique);
            assertThat(credits.triangles()).isEqualTo(size * (size - 1L) * (size - 2) / 6);
            assertThat(credits.closed()).hasSize(size).containsOnly((size - 1L) * (size - 2) / 2);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "300, true", "300, false"})
    void aRowsOnlyEdgeOfTheEpochIsSettledOnce(int degree, boolean sifted) {
        Edges spokes = new Edges(0);
        for (long leaf = 10; leaf < 10 + degree; leaf++) {
            spokes.add(1, leaf);
        }
        Edges edge = Edges.wrap(1, 2);
        try (SliceGraph graph = Sites.single(0, 1, 1)) {
            graph.load(spokes);
            graph.apply(sifted ? graph.sift(edge) : edge);
            assertThat(graph.neighbours(1, 0, 2)).containsExactly(2, 10);
            assertThat(graph.sift(edge).size()).isZero();
            assertThat(graph.apply(Edges.wrap(2, 10)).triangles()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 300})
    void theSliceOfTheLargerNumberAloneNoticesARepeat(int degree) {
        Edges spokes = new Edges(0);
        for (long leaf = 10; leaf < 10 + degree; leaf++) {
            spokes.add(1, leaf);
        }
        int noticed = 0;
        for (int index = 0; index < 2; index++) {
            try (SliceGraph graph = Sites.single(index, 2, 1)) {
                graph.load(spokes);
                long[] here = graph.neighbours(1, 0, 1);
                if (here.length > 0 && graph.neighbours(here[0], 0, 1).length == 0) {
                    assertThatThrownBy(() -> graph.apply(Edges.wrap(1, here[0])))
                            .hasMessageContaining("twice");
                    noticed++;
                }
            }
        }
        assertThat(noticed).isEqualTo(1);
    }

    @Test
    void anEmptySliceTakesNoNativeMemory() {
        try (SliceGraph graph = Sites.single(0, 1, 1)) {
            assertThat(graph.apply(graph.sift(new Edges(0))).size()).isZero();
            assertThat(graph.neighbours(1, 0, 10)).isEmpty();
            assertThat(graph.bytes()).isZero();
        }
    }

    @Test
    void itStopsRatherThanMiscount() {
        SliceGraph graph = Sites.single(0, 1, 1);
        graph.load(Edges.wrap(1, 2));
        assertThatThrownBy(() -> graph.apply(Edges.wrap(1, 2))).hasMessageContaining("twice");
        assertThatThrownBy(() -> graph.sift(Edges.wrap(2, 1))).isInstanceOf(IllegalArgumentException.class);
        graph.close();
        assertThatThrownBy(() -> graph.neighbours(1, 0, 1)).hasMessageContaining("closed");
    }
}
