package dev.tercet.bookkeeper;

import com.google.common.base.Stopwatch;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This voter's shortest path to each of the others, over links that work in both directions. Voters keep asking each other
 * for their paths, and a reply also shows that the link works. A path lists nodes, from its first to its last. Thread-safe.
 */
final class Routes {
    record Paths(List<List<String>> paths) {}

    /** @param working for how long every question has been answered */
    private record Neighbour(List<List<String>> paths, Stopwatch working) {}

    /** Builds before format 11 do not answer it, so they are dialled directly and carry nothing for others. */
    private static final Rpc<Boolean, Paths> PATHS = new Rpc<>("storage.voter-paths", Boolean.class, Paths.class);
    /** Three of the longest round trips, and soon enough to know a dead link before ZooKeeper does. */
    private static final long TIMEOUT_MILLIS = 1200;

    private final Voters voters;
    private final String self;
    private final Network network;
    private final Map<String, Neighbour> neighbours = new HashMap<>();
    private final Set<String> asked = new HashSet<>();

    Routes(Voters voters, String self, Network network) {
        this.voters = voters;
        this.self = self;
        this.network = network;
        network.serve(PATHS, _ -> new Paths(List.copyOf(byTarget().values())));
    }

    /** To be called a few times a second. It does not block. */
    synchronized void refresh() {
        List<String> others = voters.all().stream()
                .map(Topology.Node::name)
                .filter(node -> voters.includes(self) && !node.equals(self))
                .toList();
        neighbours.keySet().retainAll(others);
        for (String node : others) {
            if (asked.add(node)) {
                var _ = network.call(node, PATHS, true, TIMEOUT_MILLIS).whenComplete((reply, _) -> hear(node, reply));
            }
        }
    }

    private synchronized void hear(String node, @Nullable Paths reply) {
        asked.remove(node);
        Neighbour before = neighbours.remove(node);
        if (reply != null) {
            neighbours.put(
                    node, new Neighbour(reply.paths, before == null ? Stopwatch.createStarted() : before.working));
        }
    }

    /** By the node at which they end. The fewest hops win, so a direct link is used whenever it works. */
    synchronized Map<String, List<String>> byTarget() {
        Comparator<List<String>> shortest = Comparator.<List<String>>comparingInt(List::size)
                .thenComparingDouble(voters::roundTripMs)
                .thenComparing(List::toString);
        return neighbours.entrySet().stream()
                .flatMap(next -> Stream.concat(Stream.of(List.of(next.getKey())), next.getValue().paths.stream()))
                .filter(rest -> !rest.contains(self))
                .map(rest -> Stream.concat(Stream.of(self), rest.stream()).toList())
                .collect(Collectors.toMap(List::getLast, path -> path, BinaryOperator.minBy(shortest)));
    }

    synchronized boolean hasWorkedFor(String node, Duration time) {
        Neighbour neighbour = neighbours.get(node);
        return neighbour != null && neighbour.working.elapsed().compareTo(time) >= 0;
    }
}
