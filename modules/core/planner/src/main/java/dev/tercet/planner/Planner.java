package dev.tercet.planner;

import dev.tercet.model.Layout;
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
                Arrays.stream(placement.tallySites()).boxed().toList(),
                Arrays.stream(placement.tallySites())
                        .mapToObj(home -> placement.partners()[home])
                        .toList(),
                IntStream.range(0, model.sites)
                        .mapToObj(site -> partners(model, site, placement.partners()[site]))
                        .toList());
    }

    public static Layout layout(Topology topology, Set<Integer> retired, Traffic traffic) {
        Plan plan = plan(topology, retired, traffic);
        return new Layout(
                plan,
                IntStream.range(0, plan.regions())
                        .mapToObj(duty -> IntStream.range(0, topology.parts())
                                .mapToObj(index -> hosts(
                                        topology.nodeNames(plan.home(duty)),
                                        topology.nodeNames(plan.shadow(duty)),
                                        index))
                                .toList())
                        .toList());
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

    private static List<String> hosts(List<String> home, List<String> shadow, int index) {
        return java.util.stream.Stream.of(
                        home.get(index % home.size()),
                        home.get((index + 1) % home.size()),
                        shadow.get(index % shadow.size()))
                .distinct()
                .toList();
    }
}
