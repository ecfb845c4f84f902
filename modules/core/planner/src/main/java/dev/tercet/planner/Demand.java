package dev.tercet.planner;

import dev.tercet.model.Regions;
import java.util.Arrays;
import java.util.stream.IntStream;

/** What the traffic asks of any plan, in shares of all records. */
final class Demand {
    /** By site and class. What a retired site used to receive is spread over the others. */
    final double[][] arriving;

    final double[] siteShare;
    final double[] classShare;
    /** By triple: a bit for each class in it. */
    final long[] classesOf;
    /** By triple: its three regions. */
    final int[][] regionsOf;
    /** By triple and region: the rows of credit that its owner makes for that region's subscribers, per new edge. */
    final double[][] creditRows;

    Demand(int sites, int regions, int[] live, Traffic traffic) {
        int classes = Regions.classes(regions);
        classShare = IntStream.range(0, classes).mapToDouble(traffic::share).toArray();
        arriving = new double[sites][classes];
        for (int edgeClass = 0; edgeClass < classes; edgeClass++) {
            double homeless = classShare[edgeClass];
            for (int site : live) {
                homeless -= traffic.share(site, edgeClass);
            }
            for (int site : live) {
                arriving[site][edgeClass] = traffic.share(site, edgeClass) + Math.max(0, homeless) / live.length;
            }
        }
        siteShare = Arrays.stream(arriving)
                .mapToDouble(row -> Arrays.stream(row).sum())
                .toArray();
        classesOf = new long[Regions.triples(regions)];
        regionsOf = new int[classesOf.length][];
        creditRows = new double[classesOf.length][regions];
        for (int a = 0; a < regions; a++) {
            for (int b = 0; b < regions; b++) {
                addEnds(a, b, regions);
            }
        }
    }

    /**
     * The a-side end of an edge to b gains a contact. With the other end it closes about one triangle, whose third
     * member lives where a's other contacts do.
     */
    private void addEnds(int a, int b, int regions) {
        double ends = ends(a, b);
        double allEnds =
                IntStream.range(0, regions).mapToDouble(c -> ends(a, c)).sum();
        creditRows[Regions.triple(a, a, b)][a] += ends;
        for (int c = 0; c < regions; c++) {
            int triple = Regions.triple(a, b, c);
            classesOf[triple] |= 1L << Regions.edgeClass(a, b);
            regionsOf[triple] = new int[] {a, b, c};
            double triangles = ends / 2 * ends(a, c) / allEnds;
            creditRows[triple][c] += triangles;
            // An end shares its contact's row when the same site credits both.
            creditRows[triple][a] += c == a ? 0 : triangles;
            creditRows[triple][b] += c == b ? 0 : triangles;
        }
    }

    private double ends(int home, int other) {
        return classShare[Regions.edgeClass(home, other)] * (home == other ? 2 : 1);
    }
}
