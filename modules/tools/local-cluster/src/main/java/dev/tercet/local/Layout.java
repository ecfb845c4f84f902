package dev.tercet.local;

import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which nodes a local cluster has, and how each reaches the others.
 *
 * @param isolatable whether traffic inside a site passes through the emulator too
 */
record Layout(Topology topology, boolean isolatable) {
    /** Keeps the names of nodes that the topology lists, unless a number of nodes is asked for. */
    static Layout plan(Topology given, ClusterOptions options, Block block) {
        List<Topology.Site> sites = new ArrayList<>();
        Settings settings = Sizing.affordable(given.settings());
        int numbered = 0;
        for (Topology.Site site : given.sites()) {
            List<String> names = site.nodes().stream().map(Topology.Node::name).toList();
            if (names.isEmpty() || options.nodesPerSite() > 0) {
                int count = options.nodesPerSite() > 0 ? options.nodesPerSite() : Sizing.DEFAULT_NODES_PER_SITE;
                names = IntStream.rangeClosed(1, count)
                        .mapToObj(n -> site.name() + "-" + n)
                        .toList();
            }
            List<Topology.Node> nodes = new ArrayList<>();
            for (String name : names) {
                nodes.add(block.node(name, ++numbered));
            }
            sites.add(site.withNodes(nodes));
        }
        Settings split = settings.withParts(parts(options, settings, sites), settings.shardsPerPart());
        return new Layout(new Topology(sites, given.links(), split), options.isolatable());
    }

    /** By default only as many as the nodes need, since every part costs messages. */
    private static int parts(ClusterOptions options, Settings settings, List<Topology.Site> sites) {
        int largest = sites.stream().mapToInt(site -> site.nodes().size()).max().orElse(0);
        int chosen = options.parts() > 0 ? options.parts() : settings.parts();
        return chosen > 0 ? chosen : Math.clamp(Math.min(largest, Topology.partsFor(largest)), 2, settings.mostParts());
    }

    Layout movedTo(Block block) {
        return withNodes(site -> site.nodes().stream()
                .map(node -> block.node(node.name(), Block.numberOf(node)))
                .toList());
    }

    /** @param used the names of all nodes that the cluster has ever had, whose folders may still be there */
    String nextName(String site, Set<String> used) {
        return IntStream.iterate(topology.nodeNames(topology.site(site)).size() + 1, n -> n + 1)
                .mapToObj(n -> site + "-" + n)
                .filter(name -> !used.contains(name))
                .findFirst()
                .orElseThrow();
    }

    Layout withoutNode(String name) {
        return new Layout(topology.withoutNode(name), isolatable);
    }

    Layout withNode(String siteName, String name, int number) {
        Topology.Node added = block().node(name, number);
        return withNodes(site -> site.name().equals(siteName)
                ? Stream.concat(site.nodes().stream(), Stream.of(added)).toList()
                : site.nodes());
    }

    /** The node has a host name and ports that it has not had before. */
    Layout readdressed(String name) {
        Topology.Node old = topology.node(name).orElseThrow();
        int port = old.tunnelPort() + 1;
        Topology.Node moved = new Topology.Node(name, name + "." + port + ".test", port, old.httpPort());
        return withNodes(site -> site.nodes().stream()
                .map(node -> node.equals(old) ? moved : node)
                .toList());
    }

    private Layout withNodes(Function<Topology.Site, List<Topology.Node>> nodes) {
        List<Topology.Site> sites = topology.sites().stream()
                .map(site -> site.withNodes(nodes.apply(site)))
                .toList();
        return new Layout(new Topology(sites, topology.links(), topology.settings()), isolatable);
    }

    Block block() {
        return Block.of(topology);
    }

    List<Topology.Node> nodes() {
        return topology.sites().stream().flatMap(site -> site.nodes().stream()).toList();
    }

    String siteOf(String node) {
        return topology.siteName(topology.siteOf(node));
    }

    /** The other nodes among the named nodes and sites; without any names, all other nodes. */
    List<String> peersOf(String node, String... names) {
        Stream<String> named = names.length == 0
                ? nodes().stream().map(Topology.Node::name)
                : Stream.of(names)
                        .flatMap(name -> topology.node(name).isPresent()
                                ? Stream.of(name)
                                : topology.nodeNames(topology.site(name)).stream());
        return named.filter(peer -> !peer.equals(node)).toList();
    }

    boolean isEmulated(Topology.Node from, Topology.Node to) {
        return !from.equals(to) && (isolatable || !siteOf(from.name()).equals(siteOf(to.name())));
    }

    /** For {@code -Djdk.net.hosts.file}, which replaces every other source of names. */
    String hostsFile(Topology.Node from, String machineName) {
        StringBuilder text = new StringBuilder("127.0.0.1 localhost " + machineName + "\n");
        for (Topology.Node to : nodes()) {
            InetAddress address = isEmulated(from, to) ? block().route(from, to) : block().address(to);
            text.append(address.getHostAddress()).append(' ').append(to.host()).append('\n');
        }
        return text.toString();
    }
}
