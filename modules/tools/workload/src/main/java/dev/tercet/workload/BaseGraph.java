package dev.tercet.workload;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * The small random graph of which a {@link Lift} is made. Its vertices are the people of each home in turn, then the
 * outsiders, and then the hubs. Every edge has a person at its lower end. It is kept as two <i>arcs</i>, one from each end.
 */
final class BaseGraph {
    /** What becomes of an edge in a run. */
    enum Fate {
        /** It is there from the start, and records repeat it. */
        ACTIVE,
        /** It is there from the start, but has been silent for the whole window, and so departs. */
        SILENT,
        /** It arrives with one record. */
        COMING
    }

    interface CornerSink {
        /** The arcs from an edge's lower and higher end to a third vertex. */
        void add(int fromLower, int fromHigher);
    }

    static final int HUBS = 100;

    /** Of the edges that are there from the start. */
    static final double SILENT_SHARE = 0.25;

    /** A third as many are still to come, so that even the busiest site has new edges for as long as the silent ones depart. */
    private static final double DRAWN_PER_PRESENT = 4.0 / 3;

    private static final double IN_CIRCLES = 0.6;
    private static final double WITH_OUTSIDERS = 0.05;
    private static final double DEGREE_SIGMA = 0.8;
    private static final double KNOWN_IN_CIRCLE = 0.7;
    private static final double CIRCLE_ABROAD = 0.04;
    private static final double STRANGER_ABROAD = 0.3;
    private static final double HUB_ABROAD = 0.15;
    private static final long LARGEST_HUB = 5_000_000;
    private static final int LARGEST_HUB_ONE_IN = 8;
    private static final Fate[] FATES = Fate.values();

    final int homes;
    final int perHome;
    final int people;
    final int firstHub;
    final int size;
    final int copies;

    /** By vertex: where its arcs start. They ascend by their other end. */
    private final int[] starts;

    private final char[] others;
    private final int[] shifts;
    private final int[] reverses;
    private final byte[] fates;

    /** @param contacts a person's, on average */
    BaseGraph(long key, int homes, int perHome, int copies, double contacts) {
        this.homes = homes;
        this.perHome = perHome;
        this.copies = copies;
        people = homes * perHome;
        firstHub = people + people / 2;
        size = firstHub + HUBS;
        long[] arcs = new Drawing(key).arcs(contacts);
        starts = new int[size + 1];
        others = new char[arcs.length];
        shifts = new int[arcs.length];
        reverses = new int[arcs.length];
        fates = new byte[arcs.length];
        for (int arc = 0; arc < arcs.length; arc++) {
            starts[(int) (arcs[arc] >>> 48) + 1]++;
            others[arc] = (char) (arcs[arc] >>> 32);
            shifts[arc] = (int) arcs[arc] >>> 2;
            fates[arc] = (byte) (arcs[arc] & 3);
        }
        Arrays.parallelPrefix(starts, Integer::sum);
        int[] next = starts.clone();
        for (int arc = 0; arc < arcs.length; arc++) {
            reverses[arc] = next[others[arc]]++;
        }
    }

    int arcs() {
        return others.length;
    }

    /** A vertex's arcs end where those of the next one start. */
    int firstArc(int vertex) {
        return starts[vertex];
    }

    int from(int arc) {
        return others[reverses[arc]];
    }

    int to(int arc) {
        return others[arc];
    }

    int reverse(int arc) {
        return reverses[arc];
    }

    int shift(int arc) {
        return shifts[arc];
    }

    Fate fate(int arc) {
        return FATES[fates[arc]];
    }

    boolean isHub(int vertex) {
        return vertex >= firstHub;
    }

    /** Negative for an outsider, whose home depends on the cluster. */
    int home(int vertex) {
        return vertex < people ? vertex / perHome : isHub(vertex) ? (vertex - firstHub) % homes : -1;
    }

    /**
     * Finds the triangles on an edge that survive the lift, whatever the fates of their edges.
     *
     * @param arc from the lower end
     */
    void corners(int arc, CornerSink sink) {
        int lower = from(arc);
        int higher = to(arc);
        int a = starts[lower];
        int b = starts[higher];
        while (a < starts[lower + 1] && b < starts[higher + 1]) {
            int ofLower = others[a];
            int ofHigher = others[b];
            if (ofLower == ofHigher
                    && (isHub(higher) || isHub(ofLower) || (shifts[arc] + shifts[b]) % copies == shifts[a])) {
                sink.add(a, b);
            }
            a += ofLower <= ofHigher ? 1 : 0;
            b += ofLower >= ofHigher ? 1 : 0;
        }
    }

    private final class Drawing {
        /** Its sequence is specified, so every machine draws the same graph. */
        private final Random random;

        private final double[] weightsUpTo = new double[perHome];
        private final BitSet joined = new BitSet(size * (size - 1) / 2);
        private final LongStream.Builder arcs = LongStream.builder();
        private int edges;

        Drawing(long key) {
            random = new Random(key);
            for (int i = 0; i < perHome; i++) {
                weightsUpTo[i] =
                        (i == 0 ? 0 : weightsUpTo[i - 1]) + StrictMath.exp(DEGREE_SIGMA * random.nextGaussian());
            }
        }

        /** Sorted. Each has its vertex and the other end in 16 bits each, the shift in 30, and the fate in 2. */
        long[] arcs(double contacts) {
            double ofHome = perHome * contacts / 2 * DRAWN_PER_PRESENT;
            for (int home = 0; home < homes; home++) {
                int before = edges;
                while (edges - before < IN_CIRCLES * ofHome) {
                    circle(home, 2 + (int) (contacts * (0.04 + 0.36 * random.nextDouble())));
                }
                while (edges - before < (1 - WITH_OUTSIDERS) * ofHome) {
                    join(person(home, 0), person(home, STRANGER_ABROAD), random.nextInt(copies));
                }
                while (edges - before < ofHome) {
                    double popular = random.nextDouble();
                    int outsider = people + (int) (popular * popular * (firstHub - people));
                    join(person(home, 0), outsider, random.nextInt(copies));
                }
            }
            double largest = DRAWN_PER_PRESENT * Math.min(people / LARGEST_HUB_ONE_IN, LARGEST_HUB / copies);
            for (int rank = 0; rank < HUBS; rank++) {
                for (int before = edges; edges - before < largest / (rank + 1); ) {
                    // With many homes, the largest hubs have more contacts than one home has people.
                    int home = abroad(rank % homes, 2 * (edges - before) > perHome ? 1 : HUB_ABROAD);
                    join(home * perHome + random.nextInt(perHome), firstHub + rank, 0);
                }
            }
            long[] all = arcs.build().toArray();
            Arrays.parallelSort(all);
            return all;
        }

        /** Its edges have no shift, so all its triangles survive. */
        private void circle(int home, int members) {
            int[] circle = new int[members];
            for (int i = 0; i < members; i++) {
                circle[i] = person(home, CIRCLE_ABROAD);
                for (int j = 0; j < i; j++) {
                    if (random.nextDouble() < KNOWN_IN_CIRCLE) {
                        join(circle[i], circle[j], 0);
                    }
                }
            }
        }

        private int person(int home, double abroad) {
            int found = Arrays.binarySearch(weightsUpTo, random.nextDouble() * weightsUpTo[perHome - 1]);
            return abroad(home, abroad) * perHome + (found >= 0 ? found : -found - 1);
        }

        private int abroad(int home, double share) {
            return random.nextDouble() < share ? (home + 1 + random.nextInt(homes - 1)) % homes : home;
        }

        private void join(int a, int b, int shift) {
            int pair = Math.max(a, b) * (Math.max(a, b) - 1) / 2 + Math.min(a, b);
            if (a != b && !joined.get(pair)) {
                joined.set(pair);
                edges++;
                double draw = random.nextDouble() * DRAWN_PER_PRESENT;
                Fate fate = draw < SILENT_SHARE ? Fate.SILENT : draw < 1 ? Fate.ACTIVE : Fate.COMING;
                arcs.add(arc(a, b, shift, fate)).add(arc(b, a, (copies - shift) % copies, fate));
            }
        }

        @SuppressWarnings("EnumOrdinal") // It never leaves the process.
        private static long arc(long from, long to, long shift, Fate fate) {
            return from << 48 | to << 32 | shift << 2 | fate.ordinal();
        }
    }
}
