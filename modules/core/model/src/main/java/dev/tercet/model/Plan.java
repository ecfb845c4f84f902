package dev.tercet.model;

import java.util.List;

/**
 * Which site does what.
 *
 * @param owners by {@link Regions#triple}: the one site that counts such triangles
 * @param held by site: a bit for each class that it receives and keeps. Every class is held by two sites or more.
 * @param tallySites by region: the site that keeps its subscribers' totals, which is the home site unless retired
 * @param partners by site: the other sites, best place for a lane's second copy first
 */
public record Plan(List<Integer> owners, List<Long> held, List<Integer> tallySites, List<List<Integer>> partners) {
    public int regions() {
        return tallySites.size();
    }

    public int owner(int a, int b, int c) {
        return owners.get(Regions.triple(a, b, c));
    }

    /** The held classes that occur in a triple that the site owns. It only stores the others, as a second copy. */
    public long counted(int site) {
        long classes = 0;
        for (int a = 0; a < regions(); a++) {
            for (int b = 0; b <= a; b++) {
                for (int c = 0; c < regions(); c++) {
                    if (owner(a, b, c) == site) {
                        classes |= 1L << Regions.edgeClass(a, b);
                    }
                }
            }
        }
        return classes;
    }

    /** The site that counts, for subscribers of {@code home}, their contacts in {@code other}. */
    public int contactCounter(int home, int other) {
        return owner(home, home, other);
    }

    /** The site that adds edges between these regions to the global number of edges. */
    public int edgeCounter(int a, int b) {
        return contactCounter(Math.min(a, b), Math.max(a, b));
    }
}
