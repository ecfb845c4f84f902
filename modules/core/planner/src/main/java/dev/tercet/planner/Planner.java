package dev.tercet.planner;

import dev.tercet.model.Generation;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Chooses which site counts what, and which node runs what. The same arguments always give the same result. */
public final class Planner {
    private Planner() {}

    /** A retired site owns nothing, holds nothing and is nobody's partner. */
    public static Plan plan(Topology topology, Set<Integer> retired, Traffic traffic) {
        CostModel model = new CostModel(topology, retired, traffic);
        Search search = new Search(model, new CostModel(topology, retired, Traffic.expected(topology, 0)));
        Placement placement = switch (topology.settings().routing()) {
            case PLAN -> search.cheapest();
            case BROADCAST -> heldEverywhere(model, search.cheapest());
            case CENTRAL -> search.central();
        };
        return new Plan(
                Arrays.stream(placement.owners()).boxed().toList(),
                Arrays.stream(placement.held()).boxed().toList(),
                Arrays.stream(placement.tallySites()).boxed().toList(),
                IntStream.range(0, model.sites)
                        .mapToObj(site -> partners(model, site, placement.partners()[site]))
                        .toList());
    }

    public static Generation generation(int id, Topology topology, Set<Integer> retired, Traffic traffic) {
        List<List<List<String>>> hosts = IntStream.range(0, topology.sites().size())
                .mapToObj(site -> hosts(
                        retired.contains(site) ? List.of() : topology.nodeNames(site),
                        topology.sites().get(site).slices()))
                .toList();
        return new Generation(id, plan(topology, retired, traffic), hosts);
    }

    private static Placement heldEverywhere(CostModel model, Placement placement) {
        for (int site : model.live) {
            placement.held()[site] = (1L << Regions.classes(model.sites)) - 1;
        }
        return placement;
    }

    private static List<Integer> partners(CostModel model, int site, int chosen) {
        return model.nearest(site).stream()
                .sorted(Comparator.comparing(other -> other != chosen))
                .toList();
    }

    /** Assigns replicas to nodes in turn, so that their numbers differ by at most one. */
    private static List<List<String>> hosts(List<String> nodes, int slices) {
        int count = nodes.size();
        int parts = slices > 0 && count > 0 ? slices : count % 2 == 0 ? count / 2 : count;
        return IntStream.range(0, parts)
                .mapToObj(part ->
                        count == 1 ? nodes : List.of(nodes.get(2 * part % count), nodes.get((2 * part + 1) % count)))
                .toList();
    }
}
