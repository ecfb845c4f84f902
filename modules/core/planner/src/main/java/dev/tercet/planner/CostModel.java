package dev.tercet.planner;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Regions;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Prices placements. Not thread-safe: the search reuses its tables for every candidate. */
final class CostModel {
    private static final double EDGE_BYTES = 6;
    private static final double CREDIT_ROW_BYTES = 4;
    private static final double NEW_EDGE_SHARE = 0.5;
    /** The memory and work of a class that is only kept, beside one that is counted. */
    private static final double KEPT_WEIGHT = 1.0 / 3;
    /** A plan may use half of a link. The rest is for catching up after an outage, and for relaying. */
    private static final double USABLE_BANDWIDTH = 0.5;
    /** The price of the machines for one more copy of the graph, in WAN copies of every record. */
    private static final double MACHINE_WEIGHT = 1;

    private static final double EXCESS_PENALTY = 100;

    final int sites;
    final int[] live;
    final Demand demand;

    private final Topology topology;
    private final double[][] bytePrice;
    private final double[][] mbitS;
    private final double[] machineShare;
    private final double[] maxShare;
    private final double meanBytePrice;
    private final double mbitSPerByte;

    private final long[] counted;
    private final double[][] linkBytes;
    private final double[] siteLoad;
    private double copies;

    CostModel(Topology topology, Set<Integer> retired, Traffic traffic) {
        this.topology = topology;
        sites = topology.sites().size();
        live = IntStream.range(0, sites).filter(site -> !retired.contains(site)).toArray();
        if (live.length == 0) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "a plan needs a site that is not retired");
        }
        demand = new Demand(sites, live, traffic);
        bytePrice = new double[sites][sites];
        mbitS = new double[sites][sites];
        for (Topology.Link link : topology.links()) {
            int a = topology.site(link.between().getFirst());
            int b = topology.site(link.between().getLast());
            double price = Objects.requireNonNullElse(link.price(), 1.0);
            bytePrice[a][b] = bytePrice[b][a] = price + topology.settings().delayWeight() * link.roundTripMs() / 100;
            mbitS[a][b] = mbitS[b][a] = link.mbitS();
        }
        meanBytePrice = Math.max(
                1e-9, Arrays.stream(bytePrice).flatMapToDouble(Arrays::stream).sum() / (sites * (sites - 1)));
        mbitSPerByte = topology.sites().stream()
                        .mapToDouble(Topology.Site::recordsPerS)
                        .sum()
                * 8
                / 1e6;
        double[] machines = topology.sites().stream()
                .mapToDouble(site -> Math.max(1, site.nodes().size()))
                .toArray();
        double liveMachines =
                Arrays.stream(live).mapToDouble(site -> machines[site]).sum();
        machineShare =
                Arrays.stream(machines).map(count -> count / liveMachines).toArray();
        maxShare = topology.sites().stream()
                .mapToDouble(site -> Objects.requireNonNullElse(site.maxShare(), 2.0))
                .toArray();
        counted = new long[sites];
        linkBytes = new double[sites][sites];
        siteLoad = new double[sites];
    }

    /** The live sites other than this one, cheapest first. */
    List<Integer> nearest(int site) {
        return Arrays.stream(live)
                .filter(other -> other != site)
                .boxed()
                .sorted(Comparator.comparingDouble(other -> priceOf(site, other, demand.siteShare[site] * EDGE_BYTES)))
                .toList();
    }

    /** Derives who holds each class and who tallies each region from the owners and partners. */
    void complete(Placement placement) {
        long[] held = placement.held();
        findCounted(placement);
        long once = 0;
        long twice = 0;
        for (int site = 0; site < sites; site++) {
            held[site] = counted[site];
            twice |= once & held[site];
            once |= held[site];
            placement.tallySites()[site] = placement.owners()[Regions.triple(site, site, site)];
        }
        for (int site : live) {
            placement.tallySites()[site] = site;
        }
        for (long lonely = live.length > 1 ? once & ~twice : 0; lonely != 0; lonely &= lonely - 1) {
            held[cheapestKeeper(placement, Long.numberOfTrailingZeros(lonely))] |= Long.lowestOneBit(lonely);
        }
    }

    /** What the search minimises: priced WAN copies, plus machines, plus a steep charge for exceeding a capacity. */
    double objective(Placement placement) {
        measure(placement);
        double wan = 0;
        double excess = 0;
        double crowding = 0;
        for (int from : live) {
            for (int to : live) {
                wan += from == to ? 0 : priceOf(from, to, linkBytes[from][to]);
            }
            excess += Math.max(0, siteLoad[from] - maxShare[from]);
            double perMachine = siteLoad[from] / machineShare[from];
            double fourth = perMachine * perMachine * perMachine * perMachine;
            crowding += machineShare[from] * fourth * fourth;
        }
        // The eighth-power mean is close to the fullest machine's load, but also rewards relieving the second fullest.
        double machines = Math.sqrt(Math.sqrt(Math.sqrt(crowding)));
        return wan / (meanBytePrice * EDGE_BYTES) + MACHINE_WEIGHT * machines + EXCESS_PENALTY * excess;
    }

    /** How many times a record crosses between sites. */
    double copies(Placement placement) {
        measure(placement);
        return copies;
    }

    Forecast forecast(Placement placement) {
        measure(placement);
        double bytes = 0;
        double cost = 0;
        List<String> excesses = new ArrayList<>();
        for (int from : live) {
            if (siteLoad[from] > maxShare[from]) {
                excesses.add("site %s holds more than its max_share".formatted(topology.siteName(from)));
            }
            for (int to : live) {
                bytes += linkBytes[from][to];
                cost += linkBytes[from][to] * bytePrice[from][to];
                if (linkBytes[from][to] * mbitSPerByte > USABLE_BANDWIDTH * mbitS[from][to]) {
                    excesses.add("the link from %s to %s is more than half full"
                            .formatted(topology.siteName(from), topology.siteName(to)));
                }
            }
        }
        List<List<Double>> loads = Arrays.stream(linkBytes)
                .map(row ->
                        Arrays.stream(row).mapToObj(sent -> sent * mbitSPerByte).toList())
                .toList();
        return new Forecast(
                copies, bytes, cost, loads, Arrays.stream(siteLoad).boxed().toList(), excesses);
    }

    /** A fuller link costs more, as its queue adds delay; one past its usable bandwidth costs far more. */
    private double priceOf(int from, int to, double bytesPerRecord) {
        double usableBytes = USABLE_BANDWIDTH * mbitS[from][to] / mbitSPerByte;
        return bytesPerRecord * bytePrice[from][to] * (1 + USABLE_BANDWIDTH * bytesPerRecord / usableBytes)
                + EXCESS_PENALTY * meanBytePrice * Math.max(0, bytesPerRecord - usableBytes);
    }

    private int cheapestKeeper(Placement placement, int edgeClass) {
        int best = -1;
        double lowest = Double.POSITIVE_INFINITY;
        for (int to : live) {
            if ((counted[to] >>> edgeClass & 1) == 0) {
                double price = 0;
                for (int from : live) {
                    if (from != to && placement.partners()[from] != to) {
                        price += priceOf(from, to, demand.arriving[from][edgeClass] * EDGE_BYTES);
                    }
                }
                if (best < 0 || price < lowest) {
                    best = to;
                    lowest = price;
                }
            }
        }
        return best;
    }

    private void findCounted(Placement placement) {
        Arrays.fill(counted, 0);
        for (int triple = 0; triple < demand.classesOf.length; triple++) {
            counted[placement.owners()[triple]] |= demand.classesOf[triple];
        }
    }

    private void measure(Placement placement) {
        findCounted(placement);
        copies = 0;
        for (int to : live) {
            siteLoad[to] = sum(demand.classShare, counted[to])
                    + KEPT_WEIGHT * sum(demand.classShare, placement.held()[to] & ~counted[to]);
            for (int from : live) {
                // A partner has the lane's whole durable copy, and reads what it holds from that.
                double sent = from == to
                        ? 0
                        : placement.partners()[from] == to
                                ? demand.siteShare[from]
                                : sum(demand.arriving[from], placement.held()[to]);
                copies += sent;
                linkBytes[from][to] = sent * EDGE_BYTES;
            }
        }
        for (int triple = 0; triple < demand.classesOf.length; triple++) {
            int owner = placement.owners()[triple];
            for (int region = 0; region < sites; region++) {
                int tally = placement.tallySites()[region];
                linkBytes[owner][tally] +=
                        owner == tally ? 0 : demand.creditRows[triple][region] * (NEW_EDGE_SHARE * CREDIT_ROW_BYTES);
            }
        }
    }

    private static double sum(double[] byClass, long classes) {
        double sum = 0;
        for (long rest = classes; rest != 0; rest &= rest - 1) {
            sum += byClass[Long.numberOfTrailingZeros(rest)];
        }
        return sum;
    }
}
