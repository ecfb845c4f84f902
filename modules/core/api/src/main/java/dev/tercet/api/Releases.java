package dev.tercet.api;

import dev.tercet.model.Topology;
import java.util.List;

/**
 * What a cluster runs, so that a newer release can judge whether it could run there.
 *
 * @param format the cluster's, which is all that its nodes write and send
 * @param nodes those that have answered
 * @param silent the others, except those of retired sites
 */
public record Releases(int format, Topology topology, List<Node> nodes, List<String> silent) {
    /** @param format the newest that its release knows */
    public record Node(String name, String version, int format, long heapMb, String java) {}
}
