package dev.tercet.planner;

import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Looks for the cheapest placement by simulated annealing. Plain descent gets stuck, because a site stops holding a
 * class only once every triple with that class has left it. The seed is fixed, so every node finds the same plan.
 */
final class Search {
    private static final int STEPS_PER_SQUARED_TRIPLE = 12;
    private static final double FIRST_TEMPERATURE = 0.05;
    private static final double LAST_TEMPERATURE = 0.0002;

    /** The weight of a WAN copy of traffic without locality, relative to a copy of the expected traffic. */
    private static final double HEDGE = 0.5;

    /** What a replan charges for each shadow that it moves, in WAN copies. The whole duty has to be copied for it. */
    private static final double SHADOW_MOVE = 0.02;

    /** What it charges for copying as much as the whole graph to other duties. That is about five shadows' worth. */
    private static final double GRAPH_COPY = 0.1;

    /** And for giving any triple another owner, so that noise in the measured traffic changes nothing. */
    private static final double NEW_OWNERS = 0.02;

    final CostModel model;
    private final CostModel scattered;
    /** Those whose seat is live. Only they are given triples. */
    private final int[] duties;

    private final SplittableRandom random = new SplittableRandom(1);

    Search(Topology topology, Set<Integer> retired, Traffic traffic) {
        this(topology, IntStream.range(0, topology.regions()).boxed().toList(), retired, traffic);
    }

    Search(Topology topology, List<Integer> seats, Set<Integer> retired, Traffic traffic) {
        model = new CostModel(topology, retired, traffic);
        duties = IntStream.range(0, model.regions)
                .filter(duty -> model.isLive(seats.get(duty)))
                .toArray();
        scattered = new CostModel(topology, retired, Traffic.expected(topology, 0));
    }

    Placement cheapest() {
        return anneal(atHome(), this::neighbour, this::score);
    }

    /** Changes only shadows and partners. */
    Placement improved(Placement present) {
        return anneal(present, this::withOtherSite, placement -> score(placement) + shadowMoves(present, placement));
    }

    /** Changes the triples' owners too. */
    Placement reassigned(Placement present) {
        long[] held = model.counted(present);
        return anneal(present, this::neighbour, placement -> {
            long[] counted = model.counted(placement);
            double copied = IntStream.range(0, model.regions)
                    .mapToDouble(duty -> model.shareOf(counted[duty] & ~held[duty]))
                    .sum();
            boolean hasOtherOwners = !Arrays.equals(placement.owners(), present.owners());
            return score(placement)
                    + shadowMoves(present, placement)
                    + (hasOtherOwners ? NEW_OWNERS + GRAPH_COPY * copied : 0);
        });
    }

    private double shadowMoves(Placement present, Placement placement) {
        return SHADOW_MOVE
                * IntStream.range(0, model.regions)
                        .filter(duty -> placement.shadows()[duty] != present.shadows()[duty])
                        .count();
    }

    /** Replaces the homes, shadows and partners that are retired, and nothing else. */
    Placement mended(Placement present) {
        Placement placement = present.copy();
        int[] homes = placement.homes();
        int[] shadows = placement.shadows();
        for (int duty = 0; duty < model.regions; duty++) {
            if (!model.isLive(homes[duty])) {
                homes[duty] = model.isLive(shadows[duty]) ? shadows[duty] : nearest(duty);
            }
            if (!model.isLive(shadows[duty])) {
                shadows[duty] = homes[duty];
            }
        }
        for (int site = 0; site < model.regions; site++) {
            if (shadows[site] == homes[site]) {
                chooseBest(placement, shadows, site, homes[site]);
            }
        }
        for (int site = 0; site < model.sites; site++) {
            if (!model.isLive(placement.partners()[site])) {
                chooseBest(placement, placement.partners(), site, site);
            }
        }
        return placement;
    }

    /** Sets one cell of the placement to the cheapest live site other than the given one, if there is any. */
    private void chooseBest(Placement placement, int[] choices, int index, int otherThan) {
        choices[index] = model.nearest(otherThan).stream()
                .min(Comparator.comparingDouble(site -> {
                    choices[index] = site;
                    return score(placement);
                }))
                .orElse(otherThan);
    }

    private Placement anneal(Placement start, UnaryOperator<Placement> change, ToDoubleFunction<Placement> price) {
        Placement current = start;
        double cost = price.applyAsDouble(current);
        Placement best = current;
        double lowest = cost;
        int steps = STEPS_PER_SQUARED_TRIPLE * current.owners().length * current.owners().length;
        double cooling = StrictMath.pow(LAST_TEMPERATURE / FIRST_TEMPERATURE, 1.0 / steps);
        for (double temperature = FIRST_TEMPERATURE; temperature > LAST_TEMPERATURE; temperature *= cooling) {
            Placement candidate = change.apply(current);
            double candidateCost = price.applyAsDouble(candidate);
            if (candidateCost <= cost - temperature * StrictMath.log(random.nextDouble())) {
                current = candidate;
                cost = candidateCost;
            }
            if (cost < lowest) {
                best = current;
                lowest = cost;
            }
        }
        return best;
    }

    /** Everything is counted at the best single site, which is also the others' partner. */
    Placement central() {
        return Arrays.stream(duties)
                .mapToObj(this::centredOn)
                .min(Comparator.comparingDouble(this::score))
                .orElseThrow();
    }

    private Placement centredOn(int centre) {
        Placement placement = Placement.atOwnSites(model.regions, model.sites);
        Arrays.fill(placement.owners(), centre);
        Arrays.fill(placement.partners(), centre);
        placement.partners()[centre] = nearest(centre);
        System.arraycopy(placement.partners(), 0, placement.shadows(), 0, model.regions);
        return placement;
    }

    /** Each triple at the home of its middle region, which is the home of two members if any two share one. */
    private Placement atHome() {
        Placement placement = Placement.atOwnSites(model.regions, model.sites);
        Arrays.setAll(placement.partners(), this::nearest);
        Arrays.setAll(placement.shadows(), this::nearest);
        Arrays.setAll(
                placement.owners(),
                triple -> Arrays.stream(model.demand.regionsOf[triple]).sorted().toArray()[1]);
        return placement;
    }

    private Placement neighbour(Placement placement) {
        int kind = random.nextInt(10);
        if (kind < 2) {
            return withOtherSite(placement);
        }
        Placement next = placement.copy();
        int[] owners = next.owners();
        int triple = random.nextInt(owners.length);
        int site = duties[random.nextInt(duties.length)];
        switch (kind) {
            case 2 -> {
                int other = random.nextInt(owners.length);
                owners[triple] = placement.owners()[other];
                owners[other] = placement.owners()[triple];
            }
            case 3, 4, 5 -> dropClass(next, triple, site);
            default -> owners[triple] = site;
        }
        return next;
    }

    /** A shadow is cheapest at the lanes' partner, so the two mostly change together. Trading keeps the sites even. */
    private Placement withOtherSite(Placement placement) {
        Placement next = placement.copy();
        int duty = random.nextInt(model.regions);
        int other = random.nextInt(model.regions);
        switch (random.nextInt(4)) {
            case 0 -> setShadow(next, duty, anySite());
            case 1 -> setPartner(next, duty, anySite());
            case 2 -> setBoth(next, duty, anySite());
            default -> {
                setBoth(next, duty, placement.shadows()[other]);
                setBoth(next, other, placement.shadows()[duty]);
            }
        }
        return next;
    }

    private static void setBoth(Placement placement, int duty, int site) {
        setShadow(placement, duty, site);
        setPartner(placement, duty, site);
    }

    private static void setShadow(Placement placement, int duty, int site) {
        if (site != placement.homes()[duty]) {
            placement.shadows()[duty] = site;
        }
    }

    private static void setPartner(Placement placement, int site, int partner) {
        if (partner != site) {
            placement.partners()[site] = partner;
        }
    }

    /**
     * Frees a triple's owner of one of its classes. The triples go to duties that hold their classes anyway, if any do.
     */
    private void dropClass(Placement placement, int triple, int fallback) {
        int[] owners = placement.owners();
        int from = owners[triple];
        int[] regions = model.demand.regionsOf[triple];
        int corner = random.nextInt(3);
        long[] counted = model.counted(placement);
        for (int third = 0; third < model.regions; third++) {
            int moving = Regions.triple(regions[corner], regions[(corner + 1) % 3], third);
            if (owners[moving] == from) {
                owners[moving] = fallback;
                for (int site : duties) {
                    if (site != from && (model.demand.classesOf[moving] & ~counted[site]) == 0) {
                        owners[moving] = site;
                    }
                }
            }
        }
    }

    private int anySite() {
        return model.live[random.nextInt(model.live.length)];
    }

    private int nearest(int site) {
        return model.nearest(site).stream().findFirst().orElse(site);
    }

    private double score(Placement placement) {
        return model.objective(placement) + HEDGE * scattered.copies(placement);
    }
}
