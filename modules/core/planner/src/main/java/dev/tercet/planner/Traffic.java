package dev.tercet.planner;

import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import java.util.Arrays;

/** The mix of records: what share of them arrives at each site in each class. The topology gives the total rate. */
public final class Traffic {
    private static final double ACROSS_HOMES = 0.15;
    private static final double AT_ANY_SITE = 0.05;
    /** Spread over everything, so that a class that is silent now still gets a sensible place. */
    private static final double FLOOR = 1e-4;

    private final double[][] shares;

    private Traffic(double[][] amounts) {
        double total = Arrays.stream(amounts).flatMapToDouble(Arrays::stream).sum();
        double floor = (total > 0 ? total * FLOOR : 1) / (amounts.length * amounts[0].length);
        double sum = total + floor * amounts.length * amounts[0].length;
        shares = Arrays.stream(amounts)
                .map(row ->
                        Arrays.stream(row).map(amount -> (amount + floor) / sum).toArray())
                .toArray(double[][]::new);
    }

    /** From each site's {@code records_per_s} and the {@code locality} setting. */
    public static Traffic expected(Topology topology) {
        return expected(topology, topology.settings().locality());
    }

    /**
     * @param locality from 1, where 15% of records cross homes and most arrive at the caller's, to 0, where homes and
     *     site are unrelated
     */
    public static Traffic expected(Topology topology, double locality) {
        int sites = topology.sites().size();
        double[] size = topology.sites().stream()
                .mapToDouble(site -> site.recordsPerS() + 1e-3)
                .toArray();
        double total = Arrays.stream(size).sum();
        int regions = topology.regions();
        double[][] amounts = new double[sites][Regions.classes(regions)];
        for (int caller = 0; caller < regions; caller++) {
            for (int callee = 0; callee < regions; callee++) {
                double called =
                        caller == callee ? 1 - ACROSS_HOMES : ACROSS_HOMES * size[callee] / (total - size[caller]);
                for (int site = 0; site < sites; site++) {
                    double arrives = AT_ANY_SITE * size[site] / total + (site == caller ? 1 - AT_ANY_SITE : 0);
                    double unrelated = size[callee] / total * size[site] / total;
                    amounts[site][Regions.edgeClass(caller, callee)] +=
                            size[caller] * (locality * called * arrives + (1 - locality) * unrelated);
                }
            }
        }
        return new Traffic(amounts);
    }

    /** From records counted over any one period. */
    public static Traffic measured(long[][] recordsBySiteAndClass) {
        int classes = Regions.classes(recordsBySiteAndClass.length);
        return new Traffic(Arrays.stream(recordsBySiteAndClass)
                .map(row -> Arrays.stream(Arrays.copyOf(row, classes))
                        .asDoubleStream()
                        .toArray())
                .toArray(double[][]::new));
    }

    double share(int site, int edgeClass) {
        return shares[site][edgeClass];
    }

    double share(int edgeClass) {
        return Arrays.stream(shares).mapToDouble(row -> row[edgeClass]).sum();
    }
}
