package dev.tercet.runner;

import java.util.Locale;

/** The kinds of test. They differ in what they need of the machine, and run at the same time. */
enum Stage {
    /** The modules that use no clock but a virtual one, and so cannot be starved. */
    VIRTUAL(true, new Cost(60, 2)),
    /** The other modules, whose tests wait for real threads and sockets. */
    REALTIME(false, new Cost(40, 2)),
    /** The simulation, which takes whatever the others leave, and so is charged no cores. */
    SEEDS(true, new Cost(1_200, 0)),
    /** The tests with clusters of real processes. */
    CLUSTERS(false, new Cost(120, 7));

    /** Whether its jobs run at idle priority, on the cores that others are not using at the moment. */
    final boolean background;

    /** What we assume of a job that costs.tsv does not list. */
    final Cost usualCost;

    Stage(boolean background, Cost usualCost) {
        this.background = background;
        this.usualCost = usualCost;
    }

    static Stage of(MavenModule module) {
        return switch (module.name()) {
            case "simulation" -> SEEDS;
            case "e2e" -> CLUSTERS;
            default -> module.layer().equals("core") || module.layer().equals("protocol") ? VIRTUAL : REALTIME;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
