package dev.tercet.graph;

import dev.tercet.model.Assignment;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Regrouping;

/** What a plan asks one site to count, laid out for lookup by a pair of homes. */
public final class Duty {
    private final Homes homes;
    private final Assignment assignment;

    private final long classes;
    private final long stale;

    /** While a prefix moves, the same under the other prefixes. Otherwise there are no such classes. */
    private final Homes otherHomes;

    private final long otherClasses;
    private final long otherStale;

    private final int[] apexHomes = new int[Regions.MAX * Regions.MAX];
    /** By pair of homes, 1 if the duty counts such an edge, or such a contact of the first home's subscriber. */
    private final int[] countsEdge = new int[Regions.MAX * Regions.MAX];

    private final int[] countsContact = new int[Regions.MAX * Regions.MAX];

    public Duty(Homes homes, Plan plan, int site) {
        this(homes, plan, site, Assignment.of(plan));
    }

    /** @param founding the homes with which the cluster was founded */
    public Duty(Homes founding, Plan sites, int site, Assignment assignment) {
        Plan plan = sites.withOwners(assignment.owners());
        Regrouping regrouping = assignment.regrouping();
        this.assignment = assignment;

        homes = assignment.homes(founding);
        classes = assignment.held().get(site);
        stale = assignment.stale().get(site);
        otherHomes = regrouping == null ? homes : founding.with(regrouping.other());
        otherClasses = regrouping == null ? 0 : regrouping.held().get(site);
        otherStale = regrouping == null ? 0 : regrouping.stale().get(site);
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

    boolean holds(long a, long b) {
        return isAmong(classes, otherClasses, a, b) == 1;
    }

    /** 1 if the half-epoch may change the edge, or else 0. One that is being dropped can still be erased. */
    int mayChange(HalfEpoch half, long a, long b) {
        return half.departures()
                ? isAmong(classes | stale, otherClasses | otherStale, a, b)
                : isAmong(classes, otherClasses, a, b);
    }

    /**
     * Which edges this duty copies to one that gains the classes. When a prefix moves, those are only the edges that the
     * other duty lacks, and each comes from the one duty that counts it.
     */
    Stretch.Filter copiesTo(int duty, long gained) {
        if (assignment.regrouping() == null) {
            return (a, b) -> has(gained, homes, a, b) == 1;
        }
        long had = assignment.held().get(duty);
        return (a, b) -> has(gained, otherHomes, a, b) == 1
                && has(had, homes, a, b) == 0
                && countsEdge[homes.of(a) * Regions.MAX + homes.of(b)] == 1;
    }

    /** Credits each entry as a contact, and the one at an edge's smaller end as the edge, as far as the duty counts them. */
    void creditEdges(Entries entries, Sharding sharding, CreditSums sums) {
        for (int i = 0; i < entries.size(); i++) {
            long subscriber = sharding.number(entries.key(i));
            int pair = homes.of(subscriber) * Regions.MAX + homes.of(entries.neighbour(i));
            sums.addEdges(countsEdge[pair] & (int) (subscriber - entries.neighbour(i) >>> 63));
            if (countsContact[pair] == 1) {
                sums.addContacts(subscriber, 1);
            }
        }
    }

    /** Credits those triangles of an edge whose triple this site owns. */
    void creditTriangles(long a, long b, LongList apexes, CreditSums sums) {
        if (apexes.size == 0) {
            return;
        }
        int owned = apexHomes[homes.of(a) * Regions.MAX + homes.of(b)];
        boolean ownsAll = Integer.bitCount(owned) == homes.regions();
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

    private int isAmong(long some, long others, long a, long b) {
        return has(some, homes, a, b) | (others == 0 ? 0 : has(others, otherHomes, a, b));
    }

    private static int has(long classes, Homes homes, long a, long b) {
        return (int) (classes >>> homes.edgeClass(a, b)) & 1;
    }
}
