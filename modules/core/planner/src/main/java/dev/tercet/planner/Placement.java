package dev.tercet.planner;

import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import java.util.stream.IntStream;

/** A plan in the mutable form that the search works on. Its arrays mean what {@link Plan}'s lists do. */
record Placement(int[] owners, long[] held, int[] tallySites, int[] partners) {
    static Placement empty(int sites) {
        return new Placement(new int[Regions.triples(sites)], new long[sites], new int[sites], new int[sites]);
    }

    static Placement of(Plan plan) {
        return new Placement(
                plan.owners().stream().mapToInt(owner -> owner).toArray(),
                IntStream.range(0, plan.regions()).mapToLong(plan::counted).toArray(),
                plan.homes().stream().mapToInt(site -> site).toArray(),
                IntStream.range(0, plan.regions())
                        .map(site ->
                                plan.partners().get(site).stream().findFirst().orElse(site))
                        .toArray());
    }

    Placement copy() {
        return new Placement(owners.clone(), held.clone(), tallySites.clone(), partners.clone());
    }
}
