package dev.tercet.planner;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Regions;
import dev.tercet.model.Settings;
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
    /** Of the rows that a shadow copies. It is fitted to the bytes that runs have sent (journal/sizing.md). */
    private static final double COPIED_ROW_BYTES = 2;

    private static final double SKETCH_BYTES_PER_RECORD = 0.25;
    /** How busy a shadow is beside a home. It holds as much, but only copies changes once the graph has left memory. */
    private static final double SHADOW_WEIGHT = 0.5;
    /** A plan may use half of a link. The rest is for catching up after an outage, and for relaying. */
    private static final double USABLE_BANDWIDTH = 0.5;
    /** The price of the machines for one more copy of the graph, in WAN copies of every record. */
    private static final double MACHINE_WEIGHT = 1;

    /**
     * The price of counting a region's own edges in another duty. It evens out the homes, which work alone once the graph
     * has left memory.
     */
    private static final double AWAY_WEIGHT = 0.25;

    private static final double EXCESS_PENALTY = 100;
    /** A site without replicas cannot answer while it is cut off. That outweighs the traffic of a shadow. */
    private static final double EMPTY_SITE_PENALTY = 5;

    final int sites;
    final int regions;
    final int[] live;
    final Demand demand;

    private final Topology topology;
    private final boolean isBroadcast;
    private final double[][] bytePrice;
    private final double[][] mbitS;
    private final double[] machineShare;
    private final double[] maxShare;
    private final double meanBytePrice;
    private final double mbitSPerByte;

    private final long[] held;
    private final double[][] linkBytes;
    private final double[] siteLoad;
    private final double[] siteHeld;
    private double copies;

    CostModel(Topology topology, Set<Integer> retired, Traffic traffic) {
        this.topology = topology;
        isBroadcast = topology.settings().routing() == Settings.Routing.BROADCAST;
        sites = topology.sites().size();
        regions = topology.regions();
        live = IntStream.range(0, sites).filter(site -> !retired.contains(site)).toArray();
        if (live.length == 0) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "a plan needs a site that is not retired");
        }
        demand = new Demand(sites, regions, live, traffic);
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
                .mapToDouble(site -> Objects.requireNonNullElse(site.maxShare(), Double.POSITIVE_INFINITY))
                .toArray();
        held = new long[sites];
        linkBytes = new double[sites][sites];
        siteLoad = new double[sites];
        siteHeld = new double[sites];
    }

    boolean isLive(int site) {
        return Arrays.binarySearch(live, site) >= 0;
    }

    /** The live sites other than this one, cheapest first. */
    List<Integer> nearest(int site) {
        return Arrays.stream(live)
                .filter(other -> other != site)
                .boxed()
                .sorted(Comparator.comparingDouble(other -> priceOf(site, other, demand.siteShare[site] * EDGE_BYTES)))
                .toList();
    }

    /** What the search minimises: priced WAN copies, plus machines, plus steep charges for excesses and empty sites. */
    double objective(Placement placement) {
        measure(placement);
        double wan = 0;
        double excess = 0;
        for (int from : live) {
            for (int to : live) {
                wan += from == to ? 0 : priceOf(from, to, linkBytes[from][to]);
            }
            excess += Math.max(0, siteHeld[from] - maxShare[from]);
        }
        double machines = (crowding(siteLoad) + crowding(siteHeld)) / 2;
        return wan / (meanBytePrice * EDGE_BYTES)
                + MACHINE_WEIGHT * machines
                + AWAY_WEIGHT * countedAway(placement)
                + EXCESS_PENALTY * excess
                + EMPTY_SITE_PENALTY * emptySites(placement);
    }

    private double countedAway(Placement placement) {
        double share = 0;
        for (int region = 0; region < regions; region++) {
            boolean isAway = placement.owners()[Regions.triple(region, region, region)] != region;
            share += isAway ? demand.classShare[Regions.edgeClass(region, region)] : 0;
        }
        return share;
    }

    /** Only a site that is no duty's home can be empty. Filling one beyond its {@code max_share} earns nothing. */
    private int emptySites(Placement placement) {
        int homes = 0;
        int used = 0;
        for (int duty = 0; duty < regions; duty++) {
            homes |= 1 << placement.homes()[duty];
            used |= 1 << placement.shadows()[duty];
        }
        int empty = 0;
        for (int site : live) {
            boolean isWellUsed = (used & 1 << site) != 0 && siteHeld[site] <= maxShare[site];
            empty += (homes & 1 << site) != 0 || isWellUsed ? 0 : 1;
        }
        return empty;
    }

    /** The eighth-power mean is close to the fullest machine's load, but also rewards relieving the second fullest. */
    private double crowding(double[] bySite) {
        double sum = 0;
        for (int site : live) {
            double perMachine = bySite[site] / machineShare[site];
            double fourth = perMachine * perMachine * perMachine * perMachine;
            sum += machineShare[site] * fourth * fourth;
        }
        return Math.sqrt(Math.sqrt(Math.sqrt(sum)));
    }

    /** How many times a record crosses between sites. */
    double copies(Placement placement) {
        measure(placement);
        return copies;
    }

    Forecast forecast(Placement placement) {
        measure(placement);
        List<String> excesses = new ArrayList<>();
        for (int from : live) {
            if (siteHeld[from] > maxShare[from]) {
                excesses.add("site %s holds more than its max_share".formatted(topology.siteName(from)));
            }
            for (int to : live) {
                if (linkBytes[from][to] * mbitSPerByte > USABLE_BANDWIDTH * mbitS[from][to]) {
                    excesses.add("the link from %s to %s is more than half full"
                            .formatted(topology.siteName(from), topology.siteName(to)));
                }
            }
        }
        standBy(placement);
        double bytes = 0;
        double cost = 0;
        for (int from : live) {
            for (int to : live) {
                bytes += linkBytes[from][to];
                cost += linkBytes[from][to] * bytePrice[from][to];
            }
        }
        List<List<Double>> loads = Arrays.stream(linkBytes)
                .map(row ->
                        Arrays.stream(row).mapToObj(sent -> sent * mbitSPerByte).toList())
                .toList();
        return new Forecast(
                copies, bytes, cost, loads, Arrays.stream(siteHeld).boxed().toList(), tallied(placement), excesses);
    }

    /** A shadow copies its home's credits and sketches. It does so only while the link has room, so no plan turns on that. */
    private void standBy(Placement placement) {
        double[] bytes = Arrays.stream(counted(placement))
                .mapToDouble(classes -> shareOf(classes) * SKETCH_BYTES_PER_RECORD)
                .toArray();
        for (int triple = 0; triple < demand.classesOf.length; triple++) {
            bytes[placement.owners()[triple]] +=
                    Arrays.stream(demand.creditRows[triple]).sum() * NEW_EDGE_SHARE * COPIED_ROW_BYTES;
        }
        for (int duty = 0; duty < regions; duty++) {
            int home = placement.homes()[duty];
            int shadow = placement.shadows()[duty];
            linkBytes[home][shadow] += home == shadow ? 0 : bytes[duty];
        }
    }

    private List<Long> tallied(Placement placement) {
        long[] bySite = new long[sites];
        for (int duty = 0; duty < regions; duty++) {
            long subscribers =
                    Hosting.REPLICAS_AT_A_SITE * topology.sites().get(duty).subscribers();
            bySite[placement.homes()[duty]] += subscribers;
            bySite[placement.shadows()[duty]] += subscribers;
        }
        return Arrays.stream(bySite).boxed().toList();
    }

    /** A fuller link costs more, as its queue adds delay; one past its usable bandwidth costs far more. */
    private double priceOf(int from, int to, double bytesPerRecord) {
        double usableBytes = USABLE_BANDWIDTH * mbitS[from][to] / mbitSPerByte;
        return bytesPerRecord * bytePrice[from][to] * (1 + USABLE_BANDWIDTH * bytesPerRecord / usableBytes)
                + EXCESS_PENALTY * meanBytePrice * Math.max(0, bytesPerRecord - usableBytes);
    }

    /** By duty: a bit for each class that it counts. */
    long[] counted(Placement placement) {
        long[] counted = new long[regions];
        for (int triple = 0; triple < demand.classesOf.length; triple++) {
            counted[placement.owners()[triple]] |= demand.classesOf[triple];
        }
        return counted;
    }

    /** Of all records. */
    double shareOf(long classes) {
        return sum(demand.classShare, classes);
    }

    private void measure(Placement placement) {
        long[] counted = counted(placement);
        Arrays.fill(held, isBroadcast ? (1L << Regions.classes(regions)) - 1 : 0);
        Arrays.fill(siteLoad, 0);
        Arrays.fill(siteHeld, 0);
        for (int duty = 0; duty < regions; duty++) {
            double share = sum(demand.classShare, counted[duty]);
            held[placement.homes()[duty]] |= counted[duty];
            held[placement.shadows()[duty]] |= counted[duty];
            siteLoad[placement.homes()[duty]] += share;
            siteLoad[placement.shadows()[duty]] += SHADOW_WEIGHT * share;
            siteHeld[placement.homes()[duty]] += share;
            siteHeld[placement.shadows()[duty]] += share;
        }
        copies = 0;
        for (int to : live) {
            for (int from : live) {
                // A partner has the lane's whole durable copy, and reads what it holds from that.
                double sent = from == to
                        ? 0
                        : placement.partners()[from] == to
                                ? demand.siteShare[from]
                                : sum(demand.arriving[from], held[to]);
                copies += sent;
                linkBytes[from][to] = sent * EDGE_BYTES;
            }
        }
        for (int triple = 0; triple < demand.classesOf.length; triple++) {
            for (int region = 0; region < regions; region++) {
                double bytes = demand.creditRows[triple][region] * (NEW_EDGE_SHARE * CREDIT_ROW_BYTES);
                if (bytes > 0) {
                    sendCredits(placement, placement.owners()[triple], placement.homes()[region], bytes);
                    sendCredits(placement, placement.owners()[triple], placement.shadows()[region], bytes);
                }
            }
        }
    }

    /** Both of a duty's sites have its credits, and a tally reads them from the nearer. */
    private void sendCredits(Placement placement, int duty, int to, double bytes) {
        int home = placement.homes()[duty];
        int shadow = placement.shadows()[duty];
        if (to != home && to != shadow) {
            linkBytes[bytePrice[home][to] <= bytePrice[shadow][to] ? home : shadow][to] += bytes;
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
