package dev.tercet.model;

/**
 * Numbers the pairs and triples of home regions. Region r is the numbers of site r.
 *
 * <p>An edge's class is its pair of homes. Eight regions have 36 classes, so a set of classes fits in a long.
 */
public final class Regions {
    public static final int MAX = 8;

    private Regions() {}

    public static int classes(int regions) {
        return regions * (regions + 1) / 2;
    }

    public static int triples(int regions) {
        return regions * (regions + 1) * (regions + 2) / 6;
    }

    public static int edgeClass(int a, int b) {
        return classes(Math.max(a, b)) + Math.min(a, b);
    }

    public static int triple(int a, int b, int c) {
        int low = Math.min(a, Math.min(b, c));
        int high = Math.max(a, Math.max(b, c));
        return triples(high) + classes(a + b + c - low - high) + low;
    }

    /** A bit for each class that the triple's edges have. */
    public static long classesOf(int triple) {
        int high = 0;
        while (triples(high + 1) <= triple) {
            high++;
        }
        int middle = 0;
        while (triples(high) + classes(middle + 1) <= triple) {
            middle++;
        }
        int low = triple - triples(high) - classes(middle);
        return 1L << edgeClass(low, middle) | 1L << edgeClass(low, high) | 1L << edgeClass(middle, high);
    }
}
