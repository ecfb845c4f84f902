package dev.tercet.engine;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a new configuration asks of a running cluster.
 *
 * @param topology the wanted one, except that the nodes that it leaves out are still there
 * @param leaving those nodes
 */
record TopologyChange(Topology topology, List<String> leaving) {
    /** Fails with CONFLICT if the configuration changes what cannot change. */
    static TopologyChange of(Topology present, Topology wanted) {
        TopologyFile.validate(wanted);
        int added = wanted.sites().size() - present.sites().size();
        refuseIf(added < 0, "a site cannot be taken out of the configuration; to do without it, retire it");
        refuseIf(added > 1, "sites are added one at a time");
        refuseIf(
                wanted.regions() != present.regions(),
                "the regions are fixed for the cluster's life; give a new site the prefix \"none\", and then use `tercet site take-region`");
        refuseIf(
                present.regions() == 2
                        && present.sites().stream()
                                .limit(2)
                                .flatMap(site -> site.nodes().stream().limit(2))
                                .anyMatch(node -> wanted.node(node.name()).isEmpty()),
                "with only two sites, the first two nodes of each cannot be removed; start another machine under the same name instead");
        List<Topology.Site> sites = new ArrayList<>();
        for (int site = 0; site < present.sites().size(); site++) {
            sites.add(merged(present.sites().get(site), wanted.sites().get(site)));
        }
        if (added == 1) {
            refuseIf(wanted.sites().getLast().nodes().isEmpty(), "a new site needs a node");
            sites.add(wanted.sites().getLast());
        }
        Topology topology = new Topology(sites, wanted.links(), merged(present.settings(), wanted.settings()));
        refuseIf(
                topology.nodeNames().stream().distinct().count()
                        < topology.nodeNames().size(),
                "a node cannot change its site; give it another name");
        return new TopologyChange(
                topology,
                present.nodeNames().stream()
                        .filter(node -> wanted.node(node).isEmpty())
                        .toList());
    }

    private static Settings merged(Settings present, Settings wanted) {
        Settings settings = wanted.parts() == 0 ? wanted.withParts(present.parts(), wanted.shardsPerPart()) : wanted;
        refuseIf(
                !settings.equals(settings.withEpochs(present.epochMs(), present.lanesPerSite())
                        .withParts(present.parts(), present.shardsPerPart())),
                "epoch_ms, lanes_per_site, parts and shards_per_part are fixed for the cluster's life");
        return settings;
    }

    /** The order matters, because a site's first node is its voter, and a node goes by its own file until it has joined. */
    private static Topology.Site merged(Topology.Site present, Topology.Site wanted) {
        refuseIf(
                !present.name().equals(wanted.name())
                        || !Set.copyOf(present.prefixes()).equals(Set.copyOf(wanted.prefixes())),
                "the file's sites keep their founding names, order and prefixes; to move a prefix, use `tercet site take-prefix`");
        refuseIf(wanted.nodes().isEmpty(), "site " + wanted.name() + " needs a node; to do without it, retire it");
        Map<String, Topology.Node> byName = new LinkedHashMap<>();
        Stream.concat(present.nodes().stream(), wanted.nodes().stream()).forEach(node -> byName.put(node.name(), node));
        List<Topology.Node> nodes = List.copyOf(byName.values());
        refuseIf(
                !nodes.stream().filter(wanted.nodes()::contains).toList().equals(wanted.nodes()),
                "a site's nodes must keep their order, and new ones go at the end");
        return wanted.withNodes(nodes);
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new TercetException(ErrorCode.CONFLICT, why);
        }
    }
}
