package dev.tercet.graph;

import dev.tercet.model.Assignment;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Transfer;

/** What a plan asks one site to count, laid out for lookup by a pair of homes. */
public final class Duty {
    private final Homes homes;

    private final long classes;
    private final long stale;
    private final boolean isSwept;

    private final int[] apexHomes = new int[Regions.MAX * Regions.MAX];
    /** By pair of homes, 1 if the duty counts such an edge, or such a contact of the first home's subscriber. */
    private final int[] countsEdge = new int[Regions.MAX * Regions.MAX];

    private final int[] countsContact = new int[Regions.MAX * Regions.MAX];

    public Duty(Homes homes, Plan plan, int site) {
        this(homes, plan, site, Assignment.of(plan));
    }

    public Duty(Homes homes, Plan sites, int site, Assignment assignment) {
        Plan plan = sites.withOwners(assignment.owners());
        this.homes = homes;
        classes = assignment.held().get(site);
        stale = assignment.stale().get(site);
        Transfer transfer = assignment.transfer();
        isSwept = transfer != null && assignment.involves(site) && !transfer.copiesTo(site);

        for (int a = 0; a < plan.regions(); a++) {
            for (int b = 0; b < plan.regions(); b++) {
                countsEdge[a * Regions.MAX + b] = plan.edgeCounter(a, b) == site ? 1 : 0;
                countsContact[a * Regions.MAX + b] = plan.contactCounter(a, b) == site ? 1 : 0;
                for (int c = 0; c < plan.regions(); c++) {
                    apexHomes[a * Regions.MAX + b] |= plan.owner(a, b, c) == site ? 1 << c : 0;
                }
            }
        }
    }

    /** The edge classes that the site's shards must hold. */
    public long classes() {
        return classes;
    }

    /** Whether a transfer goes through its edges, to copy or to drop them. */
    boolean isSwept() {
        return isSwept;
    }

    /** The classes whose edges the half-epoch may change. Those that are being dropped can still be erased. */
    long classesIn(HalfEpoch half) {
        return half.departures() ? classes | stale : classes;
    }

    /** 1 if the edge's class is one of these, or else 0. */
    int oneIfAmong(long someClasses, long a, long b) {
        return (int) (someClasses >>> homes.edgeClass(a, b)) & 1;
    }

    boolean isAmong(long someClasses, long a, long b) {
        return oneIfAmong(someClasses, a, b) == 1;
    }

    boolean holds(long a, long b) {
        return isAmong(classes, a, b);
    }

    /** Credits each entry as a contact, and the one at an edge's smaller end as the edge, as far as the duty counts them. */
    void creditEdges(Entries entries, Sharding sharding, CreditSums sums) {
        long[] keys = entries.keys.values;
        long[] neighbours = entries.neighbours.values;
        int edges = 0;
        // One loop without branches, since most rows have only one entry.
        for (int i = 0, contacts = 0, last = entries.size() - 1; i <= last; i++) {
            long subscriber = sharding.number(keys[i]);
            int pair = homes.of(subscriber) * Regions.MAX + homes.of(neighbours[i]);
            edges += countsEdge[pair] & (int) (subscriber - neighbours[i] >>> 63);
            contacts += countsContact[pair];
            int endsRow = i == last ? -1 : (int) (keys[i] - keys[i + 1] >> 63);
            sums.addContacts(subscriber, contacts & endsRow);
            contacts &= ~endsRow;
        }
        sums.addEdges(edges);
    }

    /** @param onlyOwned whether the edge's triangles that other sites credit may be missed */
    Sought soughtIn(RowSet row, long a, long b, boolean onlyOwned) {
        int owned = apexHomes[homes.of(a) * Regions.MAX + homes.of(b)];
        return new Sought(row, homes, onlyOwned && Integer.bitCount(owned) < homes.regions() ? owned : Homes.ANY);
    }

    /** Credits those triangles of an edge whose triple this site owns, and leaves only their apexes in the list. */
    void creditTriangles(long a, long b, LongList apexes, CreditSums sums) {
        if (apexes.size == 0) {
            return;
        }
        int owned = apexHomes[homes.of(a) * Regions.MAX + homes.of(b)];
        if (Integer.bitCount(owned) < homes.regions()) {
            keepFrom(owned, apexes);
        }
        int triangles = apexes.size;
        if (triangles > 0) {
            sums.addClosed(apexes);
            sums.addClosed(a, triangles);
            sums.addClosed(b, triangles);
            sums.addTriangles(triangles);
        }
    }

    /** @param someHomes a bit for each */
    private void keepFrom(int someHomes, LongList numbers) {
        int kept = 0;
        for (int i = 0; i < numbers.size; i++) {
            long number = numbers.values[i];
            numbers.values[kept] = number;
            kept += someHomes >>> homes.of(number) & 1;
        }
        numbers.size = kept;
    }
}
