package dev.tercet.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** What a valid configuration looks like. It collects all mistakes, so that one attempt shows them all. */
final class TopologyRules {
    private static final String NAME = "[A-Za-z0-9][A-Za-z0-9_.-]{0,62}";
    private static final int MAX_PORT = 65_535;

    private final List<String> mistakes = new ArrayList<>();
    private final Set<String> siteNames = new LinkedHashSet<>();
    private final Set<String> nodeNames = new HashSet<>();
    private final Map<String, String> sitesByPrefix = new TreeMap<>();
    private final Map<String, String> nodesByAddress = new HashMap<>();

    private int position;
    private int regions;

    private TopologyRules() {}

    static List<String> mistakes(Topology topology) {
        int sites = topology == null || topology.sites() == null
                ? 0
                : topology.sites().size();
        if (sites < 2 || sites > Regions.MAX) {
            return List.of("there must be 2 to %d sites, not %d".formatted(Regions.MAX, sites));
        }
        TopologyRules rules = new TopologyRules();
        rules.present(topology.sites(), "sites").forEach(rules::checkSite);
        rules.require(rules.regions >= 2 || rules.regions == rules.position, "two sites or more must have a prefix");
        rules.checkLinks(rules.present(Objects.requireNonNullElse(topology.links(), List.of()), "links"));
        rules.checkSettings(topology.settings());
        return rules.mistakes;
    }

    private void checkSite(Topology.Site site) {
        String name = checkName("site", site.name(), siteNames);
        if (site.hasRegion()) {
            require(regions++ == position, "site %s has a prefix, and so must come before those that have none", name);
        } else {
            require(site.otherPrefixes().isEmpty(), "site %s has other_prefixes, but no prefix", name);
        }
        position++;
        site.prefixes().forEach(prefix -> checkPrefix(Objects.requireNonNullElse(prefix, ""), name));
        require(site.subscribers() >= 0, "subscribers of site %s is negative", name);
        require(site.recordsPerS() >= 0, "records_per_s of site %s is negative", name);
        require(
                site.maxShare() == null || site.maxShare() > 0 && site.maxShare() <= 1,
                "max_share of site %s must be above 0 and at most 1",
                name);
        present(site.nodes(), "nodes of site " + name).forEach(this::checkNode);
    }

    private void checkPrefix(String prefix, String name) {
        if (require(
                prefix.matches("[1-9][0-9]{0,14}"),
                "site %s needs a prefix of 1 to 15 digits that does not start with 0",
                name)) {
            sitesByPrefix.forEach((other, owner) -> require(
                    !other.startsWith(prefix) && !prefix.startsWith(other),
                    "the prefix %s of %s overlaps the prefix %s of %s",
                    prefix,
                    name,
                    other,
                    owner));
            sitesByPrefix.put(prefix, name);
        }
    }

    private void checkNode(Topology.Node node) {
        String name = checkName("node", node.name(), nodeNames);
        require(node.host() != null && !node.host().isBlank(), "node %s has no host", name);
        int span = node.tunnelPort() - node.port();
        if (require(
                node.port() > 0 && node.port() <= MAX_PORT - span,
                "port of node %s must be 1 to %d",
                name,
                MAX_PORT - span)) {
            int port = node.port();
            while (port <= node.tunnelPort() && claim(node, port)) {
                port++;
            }
        }
        if (require(node.httpPort() >= 0 && node.httpPort() <= MAX_PORT, "http_port of node %s is not a port", name)
                && node.httpPort() > 0) {
            claim(node, node.httpPort());
        }
    }

    private boolean claim(Topology.Node node, int port) {
        String address = node.host() + ":" + port;
        String other = nodesByAddress.putIfAbsent(address, node.name());
        return require(
                other == null,
                "nodes %s and %s both listen on %s (a node uses port to port + 5, and http_port)",
                other,
                node.name(),
                address);
    }

    private void checkLinks(List<Topology.Link> links) {
        Set<List<String>> linked = new HashSet<>();
        for (Topology.Link link : links) {
            List<String> ends = link.between();
            if (!require(
                    ends != null && ends.size() == 2 && !Objects.equals(ends.getFirst(), ends.getLast()),
                    "a link must be between two different sites, not %s",
                    ends)) {
                continue;
            }
            ends.forEach(end -> require(siteNames.contains(end), "the link %s names the unknown site %s", ends, end));
            require(linked.add(ends) && linked.add(ends.reversed()), "the link %s is given twice", ends);
            require(isAmount(link.roundTripMs()), "round_trip_ms of the link %s must be 0 or more", ends);
            require(isAmount(link.mbitS()) && link.mbitS() > 0, "mbit_s of the link %s must be above 0", ends);
            require(link.price() == null || isAmount(link.price()), "price of the link %s must be 0 or more", ends);
        }
        List<String> names = List.copyOf(siteNames);
        for (int a = 0; a < names.size(); a++) {
            for (String b : names.subList(a + 1, names.size())) {
                require(
                        linked.contains(List.of(names.get(a), b)),
                        "there is no link between %s and %s",
                        names.get(a),
                        b);
            }
        }
    }

    private void checkSettings(Settings settings) {
        require(settings.epochMs() >= 1 && settings.epochMs() <= 1000, "epoch_ms must be 1 to 1000");
        require(settings.lanesPerSite() >= 1 && settings.lanesPerSite() <= 256, "lanes_per_site must be 1 to 256");
        require(
                settings.parts() >= 0 && settings.parts() <= Settings.MAX_PARTS,
                "parts must be 0 to %d",
                Settings.MAX_PARTS);
        require(settings.shardsPerPart() >= 1 && settings.shardsPerPart() <= 256, "shards_per_part must be 1 to 256");
        require(
                (long) settings.parts() * settings.shardsPerPart() <= Settings.MAX_SHARDS,
                "parts times shards_per_part must be at most %d",
                Settings.MAX_SHARDS);
        require(settings.backlogMb() >= 1, "backlog_mb must be 1 or more");
        require(settings.historyS() >= 2, "history_s must be 2 or more, since no scan for rings fits into less");
        require(
                settings.retentionS() >= 0 && settings.retentionS() <= RetentionPolicy.MAX_SECONDS,
                "retention_s must be 0 to " + RetentionPolicy.MAX_SECONDS);
        // A tally names a number for four histories after its last edge.
        require(
                settings.erasureS() >= Math.max(300, 8L * settings.historyS()),
                "erasure_s must be at least 300, and eight times history_s");
        require(isAmount(settings.delayWeight()), "delay_weight must be 0 or more");
        require(settings.locality() >= 0 && settings.locality() <= 1, "locality must be 0 to 1");
    }

    private String checkName(String kind, String name, Set<String> taken) {
        if (require(name != null, "a %s has no name", kind)) {
            require(name.matches(NAME), "the %s name '%s' may have only letters, digits, '-', '_' and '.'", kind, name);
            require(taken.add(name), "two %ss are named %s", kind, name);
        }
        return name;
    }

    private <T> List<T> present(List<T> entries, String what) {
        List<T> present = entries.stream().filter(Objects::nonNull).toList();
        require(present.size() == entries.size(), "%s has a null entry", what);
        return present;
    }

    private static boolean isAmount(double value) {
        return value >= 0 && Double.isFinite(value);
    }

    private boolean require(boolean holds, String mistake, Object... details) {
        if (!holds) {
            mistakes.add(mistake.formatted(details));
        }
        return holds;
    }
}
