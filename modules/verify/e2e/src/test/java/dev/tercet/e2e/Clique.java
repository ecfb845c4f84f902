package dev.tercet.e2e;

import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Subscribers from three homes who all call each other, so that every count has a formula. */
record Clique(int size) {
    private static final long[] FIRST_NUMBERS = {47_000_000_000L, 34_000_000_000L, 12_000_000_000L};

    /** The nearest three of Halvard's sites: the least that keeps a quorum through the loss of one. */
    static Topology threeSites() {
        Topology all = Topology.halvard();
        List<Topology.Site> sites = all.sites().subList(0, 3);
        List<String> names = sites.stream().map(Topology.Site::name).toList();
        return new Topology(
                sites,
                all.links().stream()
                        .filter(link -> names.containsAll(link.between()))
                        .toList(),
                null);
    }

    long member(int index) {
        return FIRST_NUMBERS[index % FIRST_NUMBERS.length] + index;
    }

    /** One {@code a,b} for each edge, in a shuffled order. */
    List<String> lines() {
        List<String> lines = new ArrayList<>();
        for (int a = 0; a < size; a++) {
            for (int b = 0; b < a; b++) {
                lines.add(member(a) + "," + member(b));
            }
        }
        Collections.shuffle(lines, new Random(size));
        return lines;
    }

    long edges() {
        return (long) size * (size - 1) / 2;
    }

    long triangles() {
        return edges() * (size - 2) / 3;
    }

    long trianglesOfMember() {
        return new Clique(size - 1).edges();
    }
}
