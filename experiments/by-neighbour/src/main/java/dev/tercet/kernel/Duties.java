package dev.tercet.kernel;

import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;

/** What the plan asks of one slice, laid out for look-up by pair of homes. */
final class Duties {
    private final Homes homes;
    private final int index;
    private final int parts;
    private final long seed;
    private final int everyHome;
    private final int[] apexHomes = new int[Regions.MAX * Regions.MAX];
    private long edgeCounter;
    private long contactCounter;

    Duties(Homes homes, Plan plan, int site, int index, int parts, long seed) {
        this.homes = homes;
        this.index = index;
        this.parts = parts;
        this.seed = seed;
        everyHome = (1 << plan.regions()) - 1;
        for (int a = 0; a < plan.regions(); a++) {
            for (int b = 0; b < plan.regions(); b++) {
                for (int c = 0; c < plan.regions(); c++) {
                    apexHomes[pair(a, b)] |= plan.owner(a, b, c) == site ? 1 << c : 0;
                }
                edgeCounter |= plan.edgeCounter(a, b) == site ? 1L << pair(a, b) : 0;
                contactCounter |= plan.contactCounter(a, b) == site ? 1L << pair(a, b) : 0;
            }
        }
    }

    boolean isHere(long number) {
        return Numbers.part(number, seed, parts) == index;
    }

    int home(long number) {
        return homes.of(number);
    }

    /** A bit for each home that makes, with these two, a triple of this site's. None if their class is only kept. */
    int apexHomes(int a, int b) {
        return apexHomes[pair(a, b)];
    }

    boolean isCounted(long u, long v) {
        return apexHomes(home(u), home(v)) != 0;
    }

    boolean owns(int apexHomes, long apex) {
        return apexHomes == everyHome || (apexHomes >>> home(apex) & 1) != 0;
    }

    /** One if this site counts such edges, or else zero. */
    int edges(int a, int b) {
        return (int) (edgeCounter >>> pair(a, b)) & 1;
    }

    /** One if this site counts such contacts, or else zero. */
    int contacts(int home, int other) {
        return (int) (contactCounter >>> pair(home, other)) & 1;
    }

    private static int pair(int a, int b) {
        return a * Regions.MAX + b;
    }
}
