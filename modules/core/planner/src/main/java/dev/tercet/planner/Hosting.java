package dev.tercet.planner;

import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the nodes for each part's replicas: two at its duty's home site, and two at the shadow site. */
public final class Hosting {
    /** Either site may be the only one that is up to date, and must then outlast the loss of a node. */
    static final int REPLICAS_AT_A_SITE = 2;

    private Hosting() {}

    static Layout first(Topology topology, Plan plan) {
        List<List<String>> nowhere = Collections.nCopies(topology.parts(), List.of());
        Layout empty = new Layout(plan, Collections.nCopies(plan.regions(), nowhere));
        return revise(topology, empty, Set.of(), Set.of(), Sizes.UNKNOWN);
    }

    /**
     * Where the replicas should be under the layout's plan, with as little copying from its present hosts as it takes
     * to keep each site's nodes even. A site with too few nodes has fewer replicas.
     *
     * @param leaving nodes that are to hold nothing
     * @param givenUp nodes that get nothing new, and keep only the replicas for which their site has no other node
     */
    public static Layout revise(
            Topology topology, Layout present, Set<String> leaving, Set<String> givenUp, Sizes sizes) {
        Plan plan = present.plan();
        List<Map<Part, List<String>>> bySite = IntStream.range(
                        0, topology.sites().size())
                .mapToObj(site -> {
                    List<String> nodes = new ArrayList<>(topology.nodeNames(site));
                    nodes.removeAll(leaving);
                    return new SiteHosting(nodes, givenUp, present, sizes).place(wantedAt(site, present));
                })
                .toList();
        return present.withReplicas(part -> sitesOf(plan, part).stream()
                .map(site -> bySite.get(site).getOrDefault(part, List.of()))
                .flatMap(List::stream)
                .toList());
    }

    /** Whether the node has room for the replicas that the layout gives it. */
    public static boolean fits(Layout layout, String node, Sizes sizes) {
        return layout.allParts().stream()
                        .filter(part -> layout.replicas(part).contains(node))
                        .mapToLong(sizes::of)
                        .sum()
                <= sizes.roomOn(node);
    }

    /**
     * Whether one of the part's sites has fewer of these replicas than it could have, as in a layout that an earlier
     * release made.
     *
     * @param unusable nodes that can take no new replica
     */
    public static boolean areTooFew(
            Topology topology, Plan plan, Part part, List<String> replicas, Set<String> unusable) {
        return sitesOf(plan, part).stream()
                .map(topology::nodeNames)
                .anyMatch(nodes -> nodes.stream().filter(replicas::contains).count() < REPLICAS_AT_A_SITE
                        && nodes.stream().anyMatch(node -> !replicas.contains(node) && !unusable.contains(node)));
    }

    private static List<Integer> sitesOf(Plan plan, Part part) {
        return Stream.of(plan.home(part.duty()), plan.shadow(part.duty()))
                .distinct()
                .toList();
    }

    private static Map<Part, Integer> wantedAt(int site, Layout layout) {
        Map<Part, Integer> wanted = new LinkedHashMap<>();
        for (Part part : layout.allParts()) {
            if (sitesOf(layout.plan(), part).contains(site)) {
                wanted.put(part, REPLICAS_AT_A_SITE);
            }
        }
        return wanted;
    }
}
