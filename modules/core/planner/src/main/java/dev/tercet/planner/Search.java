package dev.tercet.planner;

import dev.tercet.model.Regions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;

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

    private final CostModel model;
    private final CostModel scattered;
    private final SplittableRandom random = new SplittableRandom(1);

    /** @param scattered the same sites under traffic without locality, against which every plan is hedged */
    Search(CostModel model, CostModel scattered) {
        this.scattered = scattered;
        this.model = model;
    }

    Placement cheapest() {
        Placement current = atHome();
        double cost = score(current);
        Placement best = current;
        double lowest = cost;
        int steps = STEPS_PER_SQUARED_TRIPLE * current.owners().length * current.owners().length;
        double cooling = StrictMath.pow(LAST_TEMPERATURE / FIRST_TEMPERATURE, 1.0 / steps);
        for (double temperature = FIRST_TEMPERATURE; temperature > LAST_TEMPERATURE; temperature *= cooling) {
            Placement candidate = neighbour(current);
            double candidateCost = score(candidate);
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
        return Arrays.stream(model.live)
                .mapToObj(this::centredOn)
                .min(Comparator.comparingDouble(this::score))
                .orElseThrow();
    }

    private Placement centredOn(int centre) {
        Placement placement = Placement.empty(model.sites);
        Arrays.fill(placement.owners(), centre);
        Arrays.fill(placement.partners(), centre);
        placement.partners()[centre] = nearest(centre);
        model.complete(placement);
        return placement;
    }

    /** Each triple at the home of its middle region, which is the home of two members if any two share one. */
    private Placement atHome() {
        Placement placement = Placement.empty(model.sites);
        Arrays.setAll(placement.partners(), this::nearest);
        Arrays.setAll(placement.owners(), triple -> {
            int home = Arrays.stream(model.demand.regionsOf[triple]).sorted().toArray()[1];
            return Arrays.binarySearch(model.live, home) >= 0 ? home : nearest(home);
        });
        return placement;
    }

    private Placement neighbour(Placement placement) {
        Placement next = placement.copy();
        int[] owners = next.owners();
        int triple = random.nextInt(owners.length);
        int site = anySite();
        switch (random.nextInt(10)) {
            case 0 -> {
                int partner = anySite();
                if (partner != site) {
                    next.partners()[site] = partner;
                }
            }
            case 1 -> {
                int other = random.nextInt(owners.length);
                owners[triple] = placement.owners()[other];
                owners[other] = placement.owners()[triple];
            }
            case 2, 3, 4 -> dropClass(next, triple, site);
            default -> owners[triple] = site;
        }
        return next;
    }

    /**
     * Frees a triple's owner of one of its classes. The triples go to sites that hold their classes anyway, if any do.
     */
    private void dropClass(Placement placement, int triple, int fallback) {
        int[] owners = placement.owners();
        int from = owners[triple];
        int[] regions = model.demand.regionsOf[triple];
        int corner = random.nextInt(3);
        for (int third = 0; third < model.sites; third++) {
            int moving = Regions.triple(regions[corner], regions[(corner + 1) % 3], third);
            if (owners[moving] == from) {
                owners[moving] = fallback;
                for (int site : model.live) {
                    if (site != from
                            && (model.demand.classesOf[moving] & ~placement.held()[site]) == 0) {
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
        model.complete(placement);
        return model.objective(placement) + HEDGE * scattered.copies(placement);
    }
}
