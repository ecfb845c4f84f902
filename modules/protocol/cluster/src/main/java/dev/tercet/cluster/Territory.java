package dev.tercet.cluster;

import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which region belongs to which site, as the operator wants it.
 *
 * @param seats by region: the site that is its duty's home, unless that is retired
 */
public record Territory(List<Integer> seats) {
    static Territory founding(Topology topology) {
        return new Territory(IntStream.range(0, topology.regions()).boxed().toList());
    }

    public IntStream regionsOf(int site) {
        return IntStream.range(0, seats.size()).filter(region -> seats.get(region) == site);
    }

    public Territory withSeat(int region, int site) {
        List<Integer> others = new ArrayList<>(seats);
        others.set(region, site);
        return new Territory(List.copyOf(others));
    }
}
