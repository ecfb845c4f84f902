package dev.tercet.bookkeeper;

import dev.tercet.model.Topology;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Which nodes vote in ZooKeeper: the first of each site, and with two sites a third node if there is one. */
final class Voters {
    private final Topology topology;
    private final List<Topology.Node> nodes = new ArrayList<>();

    Voters(Topology topology) {
        this.topology = topology;
        topology.sites().forEach(site -> site.nodes().stream().limit(1).forEach(nodes::add));
        if (nodes.size() == 2) {
            topology.sites().stream()
                    .flatMap(site -> site.nodes().stream().skip(1))
                    .findFirst()
                    .ifPresent(nodes::add);
        }
        // Among equally advanced voters the highest id leads, so the most central goes last.
        List<Topology.Node> unsorted = List.copyOf(nodes);
        nodes.sort(Comparator.comparingDouble(node -> -unsorted.stream()
                .mapToDouble(other -> roundTripMs(node.name(), other.name()))
                .sum()));
    }

    List<Topology.Node> all() {
        return Collections.unmodifiableList(nodes);
    }

    boolean includes(Topology.Node node) {
        return nodes.contains(node);
    }

    long id(Topology.Node voter) {
        return nodes.indexOf(voter) + 1L;
    }

    String name(long id) {
        return nodes.get((int) id - 1).name();
    }

    /** The voters' client addresses, to be resolved at each connection. */
    List<InetSocketAddress> nearestFirst(String from) {
        return nodes.stream()
                .sorted(Comparator.comparing((Topology.Node voter) -> siteOf(voter.name()) != siteOf(from))
                        .thenComparingDouble(voter -> roundTripMs(from, voter.name())))
                .map(voter -> InetSocketAddress.createUnresolved(voter.host(), voter.registryPort()))
                .toList();
    }

    private double roundTripMs(String from, String to) {
        return topology.roundTripMs(siteOf(from), siteOf(to));
    }

    private int siteOf(String node) {
        return topology.siteOf(node);
    }
}
