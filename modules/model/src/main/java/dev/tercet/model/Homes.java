package dev.tercet.model;

import java.util.List;

/** Gives each number its home region: by its leading digits, or by hash if no prefix matches. */
public final class Homes {
    private final List<String> prefixes;
    private final long seed;

    public Homes(Topology topology, long seed) {
        this.prefixes = topology.sites().stream().map(Topology.Site::prefix).toList();
        this.seed = seed;
    }

    public int regions() {
        return prefixes.size();
    }

    public int of(long number) {
        String digits = Long.toString(number);
        for (int region = 0; region < prefixes.size(); region++) {
            if (digits.startsWith(prefixes.get(region))) {
                return region;
            }
        }
        return (int) (((Numbers.hash(number, seed + 2) >>> 32) * prefixes.size()) >>> 32);
    }

    public int edgeClass(long a, long b) {
        return Regions.edgeClass(of(a), of(b));
    }
}
