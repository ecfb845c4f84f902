package dev.tercet.membership;

import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What the sites have agreed about the cluster itself. It changes rarely.
 *
 * @param version the registry's version of this document
 * @param firstEpoch every feed starts after this epoch
 * @param lives by site: how often it has been retired. A data folder from an earlier life is never used again.
 * @param generations oldest first
 */
public record ClusterRecord(
        int format,
        int version,
        long seed,
        long firstEpoch,
        Topology topology,
        List<Integer> lives,
        List<Integer> retired,
        List<Generation> generations,
        List<String> revokedTokens) {
    public static final String KEY = "cluster";
    public static final int FORMAT = 1;

    public static ClusterRecord first(long seed, long firstEpoch, Topology topology, Generation generation) {
        List<Integer> lives = Collections.nCopies(topology.sites().size(), 0);
        return new ClusterRecord(
                FORMAT, 0, seed, firstEpoch, topology, lives, List.of(), List.of(generation), List.of());
    }

    public Settings settings() {
        return topology.settings();
    }

    public int sites() {
        return topology.sites().size();
    }

    public boolean isRetired(int site) {
        return retired.contains(site);
    }

    public Optional<Generation> generation(int id) {
        return generations.stream().filter(generation -> generation.id() == id).findFirst();
    }

    public Generation newest() {
        return generations.getLast();
    }

    public List<Part> partsOf(String node) {
        return generations.stream()
                .flatMap(generation -> generation.allParts().stream()
                        .filter(part ->
                                generation.twins(part.site(), part.index()).contains(node)))
                .toList();
    }

    /** How many epochs span the given time, at least one. */
    public long epochs(long millis) {
        return Math.max(1, millis / settings().epochMs());
    }
}
