package dev.tercet.engine;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Mutability;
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
    /**
     * Fails with CONFLICT if the configuration changes what its {@link Mutability} does not let it change.
     *
     * @param retentionS the one in force. A configuration may name that, or the one that founded the cluster.
     */
    static TopologyChange of(Topology present, long retentionS, Topology wanted) {
        TopologyFile.validate(wanted);
        int added = wanted.sites().size() - present.sites().size();
        refuseIf(added < 0, "a site cannot be taken out of the configuration; to do without it, retire it");
        refuseIf(added > 1, "sites are added one at a time");
        refuseIf(
                wanted.regions() != present.regions(),
                "the regions are fixed for the cluster's life; give a new site the prefix \"none\", and then use `tercet site take-region`");

        List<Topology.Site> sites = new ArrayList<>();
        for (int site = 0; site < present.sites().size(); site++) {
            sites.add(merged(present.sites().get(site), wanted.sites().get(site)));
        }
        if (added == 1) {
            refuseIf(wanted.sites().getLast().nodes().isEmpty(), "a new site needs a node");
            sites.add(wanted.sites().getLast());
        }
        Topology topology =
                new Topology(sites, wanted.links(), merged(present.settings(), retentionS, wanted.settings()));
        refuseIf(
                topology.nodeNames().stream().distinct().count()
                        < topology.nodeNames().size(),
                "a node cannot change its site; give it another name");
        refuseIf(
                !wanted.voterPlaces().equals(present.voterPlaces())
                        || !topology.voterPlaces().equals(present.voterPlaces()),
                "with only two sites, one has a second voter if it was founded with two nodes; this change would add, drop or move that voter");
        List<String> leaving = present.nodeNames().stream()
                .filter(node -> wanted.node(node).isEmpty())
                .toList();
        // The order says who the voters are, and a node goes by its own file until it has joined.
        Topology outcome = topology.withoutNodes(leaving);
        for (int site = 0; site < sites.size(); site++) {
            refuseIf(
                    !outcome.nodeNames(site).equals(wanted.nodeNames(site)),
                    "a site's nodes must keep their order, and new ones go at the end or in the place of a voter that leaves; list them as "
                            + String.join(", ", outcome.nodeNames(site)));
        }
        return new TopologyChange(topology, leaving);
    }

    private static Settings merged(Settings present, long retentionS, Settings wanted) {
        Settings settings = wanted.parts() == 0 ? wanted.withParts(present.parts(), wanted.shardsPerPart()) : wanted;
        if (settings.retentionS() == retentionS) {
            settings = settings.withForgetting(present.retentionS(), settings.erasureS());
        }
        JsonNode before = Json.MAPPER.valueToTree(present);
        JsonNode after = Json.MAPPER.valueToTree(settings);
        for (Map.Entry<String, JsonNode> setting : before.properties()) {
            String name = setting.getKey();
            if (!setting.getValue().equals(after.get(name))) {
                Mutability mutability = Mutability.of("settings." + name);
                refuseIf(
                        mutability == Mutability.FIXED,
                        name + " is fixed for the cluster's life, at " + setting.getValue());
                refuseIf(
                        mutability == Mutability.AGREED,
                        name + " only founds a cluster, and is " + retentionS
                                + " now; change it with `tercet retention`");
            }
        }
        return settings;
    }

    private static Topology.Site merged(Topology.Site present, Topology.Site wanted) {
        refuseIf(
                !present.name().equals(wanted.name())
                        || !Set.copyOf(present.prefixes()).equals(Set.copyOf(wanted.prefixes())),
                "the sites' names, prefixes and order are fixed for the cluster's life");
        refuseIf(wanted.nodes().isEmpty(), "site " + wanted.name() + " needs a node; to do without it, retire it");
        Map<String, Topology.Node> byName = new LinkedHashMap<>();
        Stream.concat(present.nodes().stream(), wanted.nodes().stream()).forEach(node -> byName.put(node.name(), node));
        return wanted.withNodes(List.copyOf(byName.values()));
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new TercetException(ErrorCode.CONFLICT, why);
        }
    }
}
