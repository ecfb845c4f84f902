package dev.tercet.workload;

import dev.tercet.model.Regions;
import dev.tercet.workload.BaseGraph.Fate;
import java.util.stream.IntStream;

/**
 * The contacts that the subscribers of a {@link Settled} graph have at the start, with the ages that its traffic would have
 * left. Rows are asked for in a random order, so all that one needs lies together in memory.
 */
public final class FirstRows {
    private static final int TO = 0;
    private static final int SHIFT = 1;
    private static final int ARC_FROM_LOWER = 2;
    /** The bits of a float. It is 0 if the edge is silent. */
    private static final int CALLS_PER_PERIOD = 3;

    private static final int FIELDS = 4;

    public interface ContactSink {
        /** @param periods how long before the start the edge was last seen; over the window if it is overdue */
        void add(long number, double periods);
    }

    private final Lift graph;
    private final BaseGraph base;
    private final long key;
    /** By vertex: the fields of each arc that is wanted. */
    private final int[][] arcs;

    /** @param callsPerPeriod by arc */
    FirstRows(Lift graph, long key, float[] callsPerPeriod, long classes) {
        this.graph = graph;
        this.key = key;
        base = graph.base;
        arcs = IntStream.range(0, base.size)
                .mapToObj(vertex -> IntStream.range(base.firstArc(vertex), base.firstArc(vertex + 1))
                        .filter(arc -> base.fate(arc) != Fate.COMING && mayBeOf(classes, vertex, base.to(arc)))
                        .flatMap(arc -> IntStream.of(
                                base.to(arc),
                                base.shift(arc),
                                Math.min(arc, base.reverse(arc)),
                                Float.floatToIntBits(callsPerPeriod[arc])))
                        .toArray())
                .toArray(int[][]::new);
    }

    /**
     * Gives a subscriber's contacts, in no order.
     *
     * @param agedAbove contacts up to this number get an age of 0, which saves working it out
     */
    public void contacts(int place, long agedAbove, ContactSink sink) {
        int vertex = graph.vertex(place);
        int[] fields = arcs[vertex];
        for (int copy = graph.copy(place), end = copy + graph.copiesPerArc(place); copy < end; copy++) {
            for (int at = 0; at < fields.length; at += FIELDS) {
                int other = fields[at + TO];
                int otherCopy = graph.shifted(copy, fields[at + SHIFT]);
                long number = graph.number(other, otherCopy);
                long edge = (long) fields[at + ARC_FROM_LOWER] * base.copies + (vertex < other ? copy : otherCopy);
                float calls = Float.intBitsToFloat(fields[at + CALLS_PER_PERIOD]);
                sink.add(number, number > agedAbove ? periodsSilent(edge, calls) : 0);
            }
        }
    }

    private boolean mayBeOf(long classes, int vertex, int other) {
        int home = base.home(vertex);
        int otherHome = base.home(other);
        return home < 0 || otherHome < 0 || (classes >>> Regions.edgeClass(home, otherHome) & 1) != 0;
    }

    private double periodsSilent(long edge, float callsPerPeriod) {
        return callsPerPeriod == 0
                ? Settled.PERIODS_PER_WINDOW + 1
                : Math.min(
                        Settled.OLDEST_ACTIVE_PERIODS,
                        -StrictMath.log(1 - Dice.fraction(Dice.roll(key, edge))) / callsPerPeriod);
    }
}
