package dev.tercet.cluster;

import dev.tercet.model.Build;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the sites have agreed about the cluster itself. It changes rarely.
 *
 * @param version the registry's version of this document
 * @param firstEpoch every feed starts after this epoch
 * @param lives by site: how often it has been retired. A node must stop if this has changed since it joined.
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
        List<Revocation> revocations) {
    public static final String KEY = "cluster";
    public static final int FORMAT = Build.FORMAT;

    private static final int MAX_GENERATIONS = 3;

    public ClusterRecord {
        revocations = Objects.requireNonNullElse(revocations, List.of());
    }

    public static ClusterRecord first(long seed, long firstEpoch, Topology topology, Generation generation) {
        List<Integer> lives = Collections.nCopies(topology.sites().size(), 0);
        return new ClusterRecord(
                FORMAT, 0, seed, firstEpoch, topology, lives, List.of(), List.of(generation), List.of());
    }

    /** The next version, with one more generation. */
    public ClusterRecord with(Topology newTopology, List<Integer> nowRetired, Generation generation) {
        List<Integer> newLives = IntStream.range(0, sites())
                .mapToObj(site -> lives.get(site) + (nowRetired.contains(site) && !isRetired(site) ? 1 : 0))
                .toList();
        List<Generation> all =
                Stream.concat(generations.stream(), Stream.of(generation)).toList();
        return new ClusterRecord(
                format, version + 1, seed, firstEpoch, newTopology, newLives, nowRetired, all, revocations);
    }

    /** The next version, with the same generations. */
    public ClusterRecord with(Topology newTopology) {
        return new ClusterRecord(
                format, version + 1, seed, firstEpoch, newTopology, lives, retired, generations, revocations);
    }

    public ClusterRecord withoutGenerationsBefore(int id) {
        List<Generation> kept =
                generations.stream().filter(generation -> generation.id() >= id).toList();
        return new ClusterRecord(format, version + 1, seed, firstEpoch, topology, lives, retired, kept, revocations);
    }

    public ClusterRecord revoking(List<Revocation> more) {
        List<Revocation> all =
                Stream.concat(revocations.stream(), more.stream()).distinct().toList();
        return new ClusterRecord(format, version + 1, seed, firstEpoch, topology, lives, retired, generations, all);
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

    /** Whether it had parts at a retired site. It then cannot move T, and only answers until it is replaced. */
    public boolean hasLostParts(Generation generation) {
        return retired.stream().anyMatch(site -> generation.parts(site) > 0);
    }

    /** Why no further site may be retired now, if that is so. */
    public Optional<String> obstacleToRetiring() {
        int left = sites() - retired.size() - 1;
        if (left < 2 || 2 * left <= sites()) {
            return Optional.of("too few sites would be left for two copies and a quorum");
        }
        return hasLostParts(generations.getFirst())
                ? Optional.of("the edges of the last retired site do not have two copies again yet")
                : Optional.empty();
    }

    /** Whether an operator may start another recount. */
    public boolean hasRoomForAGeneration() {
        return generations.size() < MAX_GENERATIONS;
    }

    public Optional<Generation> generation(int id) {
        return generations.stream().filter(generation -> generation.id() == id).findFirst();
    }

    public Generation newest() {
        return generations.getLast();
    }

    /** The nodes that run the part. None once its generation has left the record. */
    public List<String> replicas(Part part) {
        return generation(part.generation())
                .map(generation -> generation.replicas(part.site(), part.index()))
                .orElse(List.of());
    }

    public List<Part> partsOf(String node) {
        return generations.stream()
                .flatMap(generation -> generation.allParts().stream()
                        .filter(part ->
                                generation.replicas(part.site(), part.index()).contains(node)))
                .toList();
    }

    /** How many epochs span the given time, at least one. */
    public long epochs(long millis) {
        return Math.max(1, millis / settings().epochMs());
    }
}
