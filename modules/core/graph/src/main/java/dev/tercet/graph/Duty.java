package dev.tercet.graph;

import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;

/** What a plan asks one site to count, laid out for lookup by a pair of homes. */
public final class Duty {
    private final Homes homes;
    private final Plan plan;
    private final int site;
    private final int[] apexHomes = new int[Regions.MAX * Regions.MAX];

    public Duty(Homes homes, Plan plan, int site) {
        this.homes = homes;
        this.plan = plan;
        this.site = site;
        for (int a = 0; a < plan.regions(); a++) {
            for (int b = 0; b < plan.regions(); b++) {
                for (int c = 0; c < plan.regions(); c++) {
                    apexHomes[a * Regions.MAX + b] |= plan.owner(a, b, c) == site ? 1 << c : 0;
                }
            }
        }
    }

    /** The edge classes that the site's shards must hold. */
    public long classes() {
        return plan.counted(site);
    }

    int edgeClass(long a, long b) {
        return homes.edgeClass(a, b);
    }

    /** Credits an edge and its ends' contacts, as far as this site counts them. */
    void creditEdge(long a, long b, CreditSums sums) {
        int homeA = homes.of(a);
        int homeB = homes.of(b);
        if (plan.edgeCounter(homeA, homeB) == site) {
            sums.addEdge();
        }
        if (plan.contactCounter(homeA, homeB) == site) {
            sums.addContact(a);
        }
        if (plan.contactCounter(homeB, homeA) == site) {
            sums.addContact(b);
        }
    }

    /** Credits those triangles of an edge whose triple this site owns. */
    void creditTriangles(long a, long b, LongList apexes, CreditSums sums) {
        if (apexes.size == 0) {
            return;
        }
        int owned = apexHomes[homes.of(a) * Regions.MAX + homes.of(b)];
        boolean ownsAll = Integer.bitCount(owned) == plan.regions();
        int triangles = 0;
        for (int i = 0; i < apexes.size; i++) {
            if (ownsAll || (owned >>> homes.of(apexes.values[i]) & 1) != 0) {
                sums.addClosed(apexes.values[i], 1);
                triangles++;
            }
        }
        if (triangles > 0) {
            sums.addClosed(a, triangles);
            sums.addClosed(b, triangles);
            sums.addTriangles(triangles);
        }
    }
}
