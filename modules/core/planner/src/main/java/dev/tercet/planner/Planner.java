package dev.tercet.planner;

import dev.tercet.model.Layout;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Chooses which duty counts what, and at which sites. The same arguments always give the same result. */
public final class Planner {
    private Planner() {}

    /** The layout of a new cluster. */
    public static Layout layout(Topology topology, Traffic traffic) {
        return Hosting.first(topology, plan(topology, traffic));
    }

    public static Plan plan(Topology topology, Traffic traffic) {
        Search search = new Search(topology, Set.of(), traffic);
        boolean isCentral = topology.settings().routing() == Settings.Routing.CENTRAL;
        return planOf(search.model, isCentral ? search.central() : search.cheapest());
    }

    /**
     * The plan without the retired sites. A duty that has lost its home makes its shadow site the home, so it can go on
     * at once. Only the shadows that are then missing are chosen anew.
     */
    public static Plan withoutSites(Plan present, Topology topology, Set<Integer> retired, Traffic traffic) {
        Search search = new Search(topology, retired, traffic);
        return planOf(search.model, search.mended(Placement.of(present)));
    }

    /**
     * The plan with every duty at its seat, unless that is retired. The site that a duty leaves becomes its shadow.
     *
     * @param seats by duty
     */
    public static Plan atSeats(
            Plan present, List<Integer> seats, Topology topology, Set<Integer> retired, Traffic traffic) {
        Search search = new Search(topology, retired, traffic);
        return planOf(search.model, search.mended(seated(present, seats, retired)));
    }

    /**
     * The plan with the same triples, every duty back at its seat unless that is retired, and better shadows and
     * partners, if there are any that are worth the copying.
     */
    public static Plan withBetterSites(
            Plan present, List<Integer> seats, Topology topology, Set<Integer> retired, Traffic traffic) {
        Search search = new Search(topology, retired, traffic);
        return planOf(search.model, search.improved(search.mended(seated(present, seats, retired))));
    }

    /** The same, but triples change their owners too where that is worth the copying. */
    public static Plan withBetterOwners(
            Plan present, List<Integer> seats, Topology topology, Set<Integer> retired, Traffic traffic) {
        if (topology.settings().routing() == Settings.Routing.CENTRAL) {
            return withBetterSites(present, seats, topology, retired, traffic);
        }
        Search search = new Search(topology, seats, retired, traffic);
        return planOf(search.model, search.reassigned(search.mended(seated(present, seats, retired))));
    }

    /** The plan with one more site, which has no region, and which nothing uses yet. */
    public static Plan withNewSite(Plan present, Topology topology, Set<Integer> retired) {
        CostModel model = new CostModel(topology, retired, Traffic.expected(topology));
        List<List<Integer>> partners = new ArrayList<>(present.partners());
        partners.add(model.nearest(partners.size()));
        return new Plan(present.owners(), present.homes(), present.shadows(), partners);
    }

    private static Placement seated(Plan present, List<Integer> seats, Set<Integer> retired) {
        Placement placement = Placement.of(present);
        for (int duty = 0; duty < present.regions(); duty++) {
            int seat = seats.get(duty);
            if (present.home(duty) != seat && !retired.contains(seat)) {
                placement.homes()[duty] = seat;
                placement.shadows()[duty] = present.home(duty);
            }
        }
        return placement;
    }

    private static Plan planOf(CostModel model, Placement placement) {
        return new Plan(
                Arrays.stream(placement.owners()).boxed().toList(),
                Arrays.stream(placement.homes()).boxed().toList(),
                Arrays.stream(placement.shadows()).boxed().toList(),
                IntStream.range(0, model.sites)
                        .mapToObj(site -> partners(model, site, placement.partners()[site]))
                        .toList());
    }

    private static List<Integer> partners(CostModel model, int site, int chosen) {
        return model.nearest(site).stream()
                .sorted(Comparator.comparing(other -> other != chosen))
                .toList();
    }
}
