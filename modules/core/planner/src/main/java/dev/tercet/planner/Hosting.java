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

/** Chooses the nodes for each part's replicas: two at its duty's home site, and one at the shadow site. */
public final class Hosting {
    private static final int REPLICAS_AT_HOME = 2;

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
        return present.withReplicas(part -> IntStream.of(plan.home(part.duty()), plan.shadow(part.duty()))
                .distinct()
                .mapToObj(site -> bySite.get(site).getOrDefault(part, List.of()))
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

    private static Map<Part, Integer> wantedAt(int site, Layout layout) {
        Map<Part, Integer> wanted = new LinkedHashMap<>();
        for (Part part : layout.allParts()) {
            if (layout.plan().home(part.duty()) == site) {
                wanted.put(part, REPLICAS_AT_HOME);
            } else if (layout.plan().shadow(part.duty()) == site) {
                wanted.put(part, 1);
            }
        }
        return wanted;
    }
}
