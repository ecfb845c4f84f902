package dev.tercet.fakes;

import dev.tercet.model.Layout;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Small topologies for tests. Sites are a, b, c and so on, with prefixes 1, 2, 3; their nodes are a-1, a-2, b-1. */
public final class Topologies {
    private Topologies() {}

    public static Topology of(int sites, int nodesPerSite) {
        return of(sites, nodesPerSite, Settings.DEFAULT);
    }

    public static Topology of(int sites, int nodesPerSite, Settings settings) {
        return of(Collections.nCopies(sites, nodesPerSite), settings);
    }

    /** Sites lie on a line: neighbours are 40 ms apart there and back, and each further step adds 40 ms. */
    public static Topology of(List<Integer> nodesBySite, Settings settings) {
        List<Topology.Site> sites = new ArrayList<>();
        List<Topology.Link> links = new ArrayList<>();
        for (int site = 0; site < nodesBySite.size(); site++) {
            List<Topology.Node> nodes = new ArrayList<>();
            for (int index = 0; index < nodesBySite.get(site); index++) {
                nodes.add(node(site, index));
            }
            sites.add(new Topology.Site(siteName(site), Integer.toString(site + 1), 1_000_000, 10_000, nodes));
            for (int other = 0; other < site; other++) {
                links.add(new Topology.Link(List.of(siteName(other), siteName(site)), 40.0 * (site - other), 1_000));
            }
        }
        return new Topology(sites, links, settings);
    }

    /**
     * For tests that count nothing. The first duty has every triple, and each duty's shadow is the next site.
     *
     * @param hosts by duty, and by part
     */
    public static Layout layout(List<List<List<String>>> hosts) {
        int last = hosts.size() - 1;
        List<Integer> sites = IntStream.rangeClosed(0, last).boxed().toList();
        List<Integer> next =
                sites.stream().map(site -> (site + 1) % hosts.size()).toList();
        List<Integer> owners = Collections.nCopies(Regions.triple(last, last, last) + 1, 0);
        return new Layout(
                new Plan(owners, sites, next, next.stream().map(List::of).toList()), hosts);
    }

    public static Topology.Node node(int site, int index) {
        String name = siteName(site) + "-" + (index + 1);
        return new Topology.Node(name, name, 7000, 7100);
    }

    private static String siteName(int site) {
        return Character.toString('a' + site);
    }

    public static Topology withoutLastRegion(Topology topology) {
        List<Topology.Site> sites = new ArrayList<>(topology.sites());
        Topology.Site last = sites.removeLast();
        sites.add(new Topology.Site(last.name(), Topology.Site.NO_REGION, 0, last.recordsPerS(), last.nodes()));
        return new Topology(sites, topology.links(), topology.settings());
    }

    public static Topology withoutLastSite(Topology topology) {
        List<Topology.Site> sites = new ArrayList<>(topology.sites());
        String name = sites.removeLast().name();
        List<Topology.Link> links = topology.links().stream()
                .filter(link -> !link.between().contains(name))
                .toList();
        return new Topology(List.copyOf(sites), links, topology.settings());
    }
}
