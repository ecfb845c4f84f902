package dev.tercet.simulation;

import java.util.Collections;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One stretch of a run. Each begins with a whole cluster, and destroys at most one copy of anything. */
enum Act {
    /** Any one node stops, and may come back with a bad disk. */
    NODE_FAULT(4),
    LINK_FAULT(2),
    CLOCK_FAULT(1),
    /** A site is cut off, or two of five are. */
    CUT(2),
    /** Faults of every kind overlap. */
    STORM(8),
    /** All of one site's nodes come back with bad disks, and nobody retires it. */
    SITE_DISKS(1),
    /** A site is down for long enough that logs roll and pile up, and fails again as it replays. */
    OUTAGE(1),
    /** A new plan, perhaps with a new node, and perhaps in a storm. */
    REPLAN(2),
    /** A site is lost and retired. It may reappear, and may be restored. */
    RETIRE(3),
    /** One node loses some of its peers, perhaps in a storm. It is not drawn, but ends every other run. */
    PARTIAL_PARTITION(0);

    private final int weight;

    Act(int weight) {
        this.weight = weight;
    }

    static Act draw(RandomGenerator random) {
        return Shapes.pick(
                random,
                Stream.of(values())
                        .flatMap(act -> Collections.nCopies(act.weight, act).stream())
                        .toList());
    }
}
