package dev.tercet.planner;

import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A plan in the mutable form that the search works on. Its arrays mean what {@link Plan}'s lists do.
 *
 * @param partners by site: only the best one
 */
record Placement(int[] owners, int[] homes, int[] shadows, int[] partners) {
    /** Every duty is at its own site. The rest is still to be filled in. */
    static Placement atOwnSites(int regions, int sites) {
        return new Placement(
                new int[Regions.triples(regions)],
                IntStream.range(0, regions).toArray(),
                new int[regions],
                new int[sites]);
    }

    static Placement of(Plan plan) {
        return new Placement(
                array(plan.owners()),
                array(plan.homes()),
                array(plan.shadows()),
                IntStream.range(0, plan.partners().size())
                        .map(site ->
                                plan.partners().get(site).stream().findFirst().orElse(site))
                        .toArray());
    }

    Placement copy() {
        return new Placement(owners.clone(), homes.clone(), shadows.clone(), partners.clone());
    }

    private static int[] array(List<Integer> values) {
        return values.stream().mapToInt(value -> value).toArray();
    }
}
