package dev.tercet.local;

import static java.util.Objects.requireNonNull;

import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.client.ClusterFile;
import dev.tercet.client.NodeClient;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Waits for a cluster's nodes, and fails as soon as one of them has stopped. */
final class Readiness {
    /** Ten JVMs start slowly on two cores, and a large graph takes a while to load. */
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private static final long FRESH_MS = 5_000;
    private static final Duration CATCH_UP_SAMPLE = Duration.ofSeconds(30);

    private final Launcher launcher;
    private final Map<String, NodeClient> clients = new LinkedHashMap<>();

    Readiness(Launcher launcher) {
        this.launcher = launcher;
        ClusterFile file = ClusterFile.read(launcher.folder().root());
        Iterator<NodeClient> connected = file.connect().iterator();
        file.nodes().forEach(node -> clients.put(node.name(), connected.next()));
    }

    void awaitListening(String node) throws IOException {
        await(node, "does not listen", List.of(node), client(node)::isLive);
    }

    void awaitReady(String node) throws IOException {
        await(node, "is not ready", List.of(node), client(node)::isReady);
    }

    /** Until every node outside retired sites is ready, and T is fresh and has moved, or waits at a leap of the time. */
    void awaitCluster() throws IOException {
        Set<String> needed = new LinkedHashSet<>(clients.keySet());
        for (String node : clients.keySet()) {
            await(node, "is not ready", needed, () -> {
                if (!needed.contains(node) || client(node).isReady()) {
                    return true;
                }
                needed.removeAll(retiredNodes(needed));
                return false;
            });
        }
        long least = System.currentTimeMillis();
        for (String node : needed) {
            await(
                    node,
                    "has no fresh T",
                    needed,
                    () -> watermark(node) >= Math.max(least, System.currentTimeMillis() - FRESH_MS)
                            || waitsAtALeap(node));
        }
    }

    private NodeClient client(String node) {
        return requireNonNull(clients.get(node), node);
    }

    /** With retention on, T goes through an old backup's days step by step, which can take longer than any limit. */
    private boolean isCatchingUp(Collection<String> nodes) throws IOException {
        LongSupplier lagMs = () -> System.currentTimeMillis()
                - nodes.stream().mapToLong(this::watermark).max().orElse(0);
        long before = lagMs.getAsLong();
        return Waiting.atMost(CATCH_UP_SAMPLE, () -> lagMs.getAsLong() < before - FRESH_MS);
    }

    /** Only an operator can end that wait, and needs a running cluster to do so. */
    private boolean waitsAtALeap(String node) {
        return status(List.of(node)).stream()
                .flatMap(status -> status.heldBackBy().stream())
                .anyMatch(Status.Cause::isLeap);
    }

    private long watermark(String node) {
        try {
            // A local answer is quick, where twenty default answers in a row would each wait for the quorum.
            return client(node)
                    .count(new Moment(true, 0, null, Moment.DEFAULT_TIMEOUT_MS))
                    .watermark();
        } catch (TercetException e) {
            return 0;
        }
    }

    private List<String> retiredNodes(Set<String> candidates) {
        Topology topology = launcher.layout().topology();
        return status(candidates).stream()
                .flatMap(status -> status.sites().stream())
                .filter(Status.Site::retired)
                .flatMap(site -> topology.nodeNames(topology.site(site.name())).stream())
                .toList();
    }

    /** From one node chosen at random, since asking all of them at every poll would slow their start. */
    private Optional<Status> status(Collection<String> nodes) {
        try {
            return Optional.of(client(List.copyOf(nodes).get(new Random().nextInt(nodes.size())))
                    .status());
        } catch (TercetException e) {
            return Optional.empty();
        }
    }

    private void await(String node, String complaint, Collection<String> mustRun, Waiting.Condition condition)
            throws IOException {
        boolean held = Waiting.whileGaining(TIMEOUT, () -> isCatchingUp(mustRun), () -> {
            for (String needed : mustRun) {
                launcher.node(needed).requireRunning();
            }
            return condition.holds();
        });
        if (!held) {
            String causes = status(mustRun).stream()
                    .flatMap(status -> status.heldBackBy().stream())
                    .map(cause -> "; " + cause.name() + ": " + cause.detail())
                    .collect(Collectors.joining());
            throw launcher.node(node).failure(complaint + " after " + TIMEOUT.toSeconds() + " s" + causes);
        }
    }
}
