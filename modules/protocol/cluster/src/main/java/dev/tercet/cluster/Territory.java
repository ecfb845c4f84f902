package dev.tercet.cluster;

import dev.tercet.model.Prefixes;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which numbers belong to which region, and which region to which site, as the operator wants it.
 *
 * @param prefixes a goal. Those that count in an epoch are in its {@link Rules}.
 * @param seats by region: the site that is its duty's home, unless that is retired
 * @param packing lanes file each record under the class that each of these gives it
 * @param packingNumber counts the changes to the packing
 */
public record Territory(Prefixes prefixes, List<Integer> seats, List<Prefixes> packing, int packingNumber) {
    static Territory founding(Topology topology) {
        Prefixes prefixes = Prefixes.of(topology);
        return new Territory(
                prefixes, IntStream.range(0, topology.regions()).boxed().toList(), List.of(prefixes), 0);
    }

    public IntStream regionsOf(int site) {
        return IntStream.range(0, seats.size()).filter(region -> seats.get(region) == site);
    }

    public Territory with(Prefixes others) {
        return new Territory(others, seats, packing, packingNumber);
    }

    public Territory withSeat(int region, int site) {
        List<Integer> others = new ArrayList<>(seats);
        others.set(region, site);
        return new Territory(prefixes, List.copyOf(others), packing, packingNumber);
    }

    public Territory withPacking(List<Prefixes> others) {
        return new Territory(prefixes, seats, others, packingNumber + 1);
    }
}
