package dev.tercet.planner;

import dev.tercet.model.Plan;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Set;

/**
 * What a plan is predicted to cost.
 *
 * @param copies how many times a record crosses between sites
 * @param bytesPerRecord between sites, for edges and credits, those that shadows copy included
 * @param cost those bytes, each times its link's price and weighted delay
 * @param mbitS by sender, then receiver
 * @param shares by site: what it counts and keeps two replicas of, as a home or a shadow, where 1 is the whole graph
 * @param tallied by site: the subscribers in all its tallies' replicas
 * @param excesses the capacities that the plan exceeds
 */
public record Forecast(
        double copies,
        double bytesPerRecord,
        double cost,
        List<List<Double>> mbitS,
        List<Double> shares,
        List<Long> tallied,
        List<String> excesses) {
    public static Forecast of(Topology topology, Set<Integer> retired, Traffic traffic, Plan plan) {
        return new CostModel(topology, retired, traffic).forecast(Placement.of(plan));
    }
}
