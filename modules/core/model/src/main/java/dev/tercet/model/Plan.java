package dev.tercet.model;

import java.util.List;

/**
 * Which duty counts what, and at which sites. There is one duty for each region.
 *
 * @param owners by {@link Regions#triple}: the one duty that counts such triangles
 * @param homes by duty: the site with two replicas of each part, which is the region's own unless that is retired
 * @param shadows by duty: the site with the other two replicas
 * @param partners by site, with or without a region: the other sites, best place for a lane's second copy first
 */
public record Plan(List<Integer> owners, List<Integer> homes, List<Integer> shadows, List<List<Integer>> partners) {
    public int regions() {
        return shadows.size();
    }

    public int home(int duty) {
        return homes.get(duty);
    }

    public int shadow(int duty) {
        return shadows.get(duty);
    }

    public int owner(int a, int b, int c) {
        return owners.get(Regions.triple(a, b, c));
    }

    /** A bit for each class that occurs in one of the duty's triples. */
    public long counted(int duty) {
        long classes = 0;
        for (int triple = 0; triple < owners.size(); triple++) {
            classes |= owners.get(triple) == duty ? Regions.classesOf(triple) : 0;
        }
        return classes;
    }

    public Plan withOwners(List<Integer> others) {
        return new Plan(others, homes, shadows, partners);
    }

    /** The duty that counts, for subscribers of {@code home}, their contacts in {@code other}. */
    public int contactCounter(int home, int other) {
        return owner(home, home, other);
    }

    /** The duty that adds edges between these regions to the global number of edges. */
    public int edgeCounter(int a, int b) {
        return contactCounter(Math.min(a, b), Math.max(a, b));
    }
}
