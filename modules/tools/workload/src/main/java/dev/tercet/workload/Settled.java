package dev.tercet.workload;

import dev.tercet.model.RetentionPolicy;
import dev.tercet.workload.BaseGraph.Fate;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A carrier's traffic after months, on a {@link Lift} that is too large to send, and on which the cluster was founded
 * instead. Most records repeat an active edge, a contact's share going as 1/rank, and some come in bursts. The others each
 * bring one of the coming edges, in a random order, while retention removes the silent ones. journal/settled.md has the reasons.
 */
public final class Settled implements Workload {
    /** A <i>period</i> is retention's slack, in which every edge that is due leaves. */
    public static final int PERIODS_PER_WINDOW = 30;

    /** No active edge has been silent for longer at the start. So none departs in a run that is shorter than the rest. */
    static final int OLDEST_ACTIVE_PERIODS = 15;

    /** A shorter window has a slack of more than a thirtieth. */
    private static final long LEAST_WINDOW_S = 600;

    /** This share of the repeats has the same two subscribers as an earlier record, which may itself be such an echo. */
    private static final double ECHO_SHARE = 0.25;

    /** Distances up to 2^24 records, which is 40 s at a site of Halvard's, are equally likely in each octave. */
    private static final int ECHO_OCTAVES = 24;

    private static final double ROAMING_SHARE = 0.03;
    /** A person has an entry among the callers for this many active edges, which keeps that table in the processor's cache. */
    private static final int EDGES_PER_CALLER = 8;

    private static final int WATCHED_PEOPLE = 28;

    /** The site's record that brings a coming edge. */
    record Arrival(int site, long record) {}

    private final Lift graph;
    private final BaseGraph base;
    private final long key;
    private final double newShare;
    private final long newEvery;

    /** By home. Those with more contacts are in it more often. */
    private final int[][] callers;
    /** From each person's first arc on: the active arcs, from the most frequent to the least. */
    private final int[] ranked;
    /** By person: how many those are. */
    private final int[] activeArcs;
    /** By site: the arcs, from their lower ends, of the coming edges that it brings. Ascending. */
    private final int[][] coming;
    /** By arc, if it is in {@link #coming}: its index there times the number of sites, plus its site. */
    private final int[] comingAt;
    /** By arc, if it is active: how often a copy of its edge is called in a period, echoes aside. */
    private final float[] callsPerPeriod;

    public Settled(Spec spec) {
        graph = new Lift(spec);
        base = graph.base;
        key = Dice.key(spec.seed(), "settled");
        newEvery = Math.round(1 / spec.newShare());
        newShare = 1.0 / newEvery;
        ranked = new int[base.firstArc(base.people)];
        activeArcs = new int[base.people];
        for (int person = 0; person < base.people; person++) {
            int[] arcs = rankArcs(person);
            activeArcs[person] = arcs.length;
            System.arraycopy(arcs, 0, ranked, base.firstArc(person), arcs.length);
        }
        callers = IntStream.range(0, base.homes).mapToObj(this::callersOf).toArray(int[][]::new);
        coming = IntStream.range(0, base.homes).mapToObj(this::comingFrom).toArray(int[][]::new);
        comingAt = new int[base.arcs()];
        for (int site = 0; site < base.homes; site++) {
            for (int index = 0; index < coming[site].length; index++) {
                comingAt[coming[site][index]] = index * base.homes + site;
            }
        }
        callsPerPeriod = callsPerPeriod();
    }

    public Lift graph() {
        return graph;
    }

    /** The retention under which the silent edges depart as fast as this rate of records brings new ones. */
    public long windowS(long recordsPerS) {
        return Math.clamp(
                Math.round(PERIODS_PER_WINDOW * recordsPerPeriod() / recordsPerS),
                LEAST_WINDOW_S,
                RetentionPolicy.MAX_SECONDS);
    }

    /** @param classes a bit for each class of edges that is wanted. Those with outsiders come in any case. */
    public FirstRows firstRows(long classes) {
        return new FirstRows(graph, ~key, callsPerPeriod, classes);
    }

    /** Each table is read in a loop of its own, so that the records' cache misses overlap. */
    @Override
    public void fill(int site, long firstRecord, long[] ends) {
        long siteKey = Dice.roll(key, site);
        for (int at = 0; at < ends.length; at += 2) {
            long record = firstRecord + at / 2;
            if (record % newEvery == 0 && record / newEvery < comingEdges(site)) {
                long index = Dice.shuffle(siteKey, record / newEvery, comingEdges(site));
                int arc = coming[site][(int) (index / base.copies)];
                ends[at] = graph.place(base.from(arc), (int) (index % base.copies));
                ends[at + 1] = arc;
            } else {
                repeat(site, firstOfBurst(siteKey, record), ends, at);
            }
        }
        for (int at = 1; at < ends.length; at += 2) {
            ends[at] = ends[at] < 0 ? ranked[(int) ~ends[at]] : ends[at];
        }
        for (int at = 1; at < ends.length; at += 2) {
            ends[at] = graph.across((int) ends[at], graph.copy((int) ends[at - 1]));
        }
        for (int at = 0; at < ends.length; at++) {
            ends[at] = graph.number((int) ends[at]);
        }
    }

    @Override
    public List<Long> watch() {
        return watchedPlaces().mapToObj(graph::number).sorted().toList();
    }

    /** Hubs of every size, the busiest person, popular and rare outsiders, and people at random. */
    IntStream watchedPlaces() {
        int busiest = IntStream.range(0, base.people)
                .boxed()
                .max(Comparator.comparingInt(graph::contacts))
                .orElseThrow();
        return Stream.of(
                        IntStream.of(0, 1, 2, 4, 9, 29, BaseGraph.HUBS - 1).map(rank -> base.firstHub + rank),
                        IntStream.of(busiest, base.people, base.people + 1, base.people * 11 / 10, base.firstHub - 1),
                        IntStream.range(0, WATCHED_PEOPLE).map(i -> (int) Dice.below(Dice.roll(~key, i), base.people)))
                .flatMapToInt(vertices -> vertices)
                .distinct()
                .map(vertex -> graph.place(vertex, (int) Dice.below(Dice.roll(~key, ~vertex), base.copies)));
    }

    /** @param arc of a coming edge, from its lower end */
    Arrival arrival(int arc, int copy) {
        int site = comingAt[arc] % base.homes;
        long index = (long) (comingAt[arc] / base.homes) * base.copies + copy;
        return new Arrival(site, newEvery * Dice.unshuffle(Dice.roll(key, site), index, comingEdges(site)));
    }

    private long comingEdges(int site) {
        return (long) coming[site].length * base.copies;
    }

    /** The roll of the record that this one echoes, or its own. */
    private static long firstOfBurst(long siteKey, long record) {
        long earliest = record;
        long roll = Dice.roll(siteKey, earliest);
        while (Dice.fraction(roll) < ECHO_SHARE) {
            long octave = 1L << Dice.below(Dice.roll(roll, 0), ECHO_OCTAVES);
            earliest -= octave + Dice.below(Dice.roll(roll, 1), octave);
            roll = Dice.roll(siteKey, earliest);
        }
        return roll;
    }

    /** Leaves the caller's place, and the complement of the arc's index in {@link #ranked}. */
    private void repeat(int site, long roll, long[] ends, int at) {
        boolean roams = Dice.fraction(Dice.roll(roll, 0)) < ROAMING_SHARE;
        int home = roams ? (site + 1 + (int) Dice.below(Dice.roll(roll, 1), base.homes - 1)) % base.homes : site;
        int caller = callers[home][(int) Dice.below(Dice.roll(roll, 2), callers[home].length)];
        int arcs = activeArcs[caller];
        // A last digit that differs between machines changes no count, since every active edge is there throughout.
        int rank = (int) Math.pow(arcs + 1, Dice.fraction(Dice.roll(roll, 3)));
        ends[at] = graph.place(caller, (int) Dice.below(Dice.roll(roll, 4), base.copies));
        ends[at + 1] = ~(base.firstArc(caller) + Math.min(rank, arcs) - 1);
    }

    private double recordsPerPeriod() {
        return BaseGraph.SILENT_SHARE * graph.edges() / newShare;
    }

    private int[] rankArcs(int person) {
        int[] active = IntStream.range(base.firstArc(person), base.firstArc(person + 1))
                .filter(arc -> base.fate(arc) == Fate.ACTIVE)
                .toArray();
        return IntStream.range(0, active.length)
                .map(rank -> active[(int) Dice.shuffle(Dice.roll(key + 1, person), rank, active.length)])
                .toArray();
    }

    private int[] callersOf(int home) {
        return IntStream.range(home * base.perHome, (home + 1) * base.perHome)
                .flatMap(person -> IntStream.range(0, timesCaller(person)).map(_ -> person))
                .toArray();
    }

    private int timesCaller(int person) {
        return Math.ceilDiv(activeArcs[person], EDGES_PER_CALLER);
    }

    /** An edge between two people comes from the home of either. */
    private int[] comingFrom(int site) {
        return IntStream.range(0, base.firstArc(base.people))
                .filter(arc -> base.fate(arc) == Fate.COMING && base.from(arc) < base.to(arc))
                .filter(arc ->
                        base.home(arc % 2 == 0 && base.to(arc) < base.people ? base.to(arc) : base.from(arc)) == site)
                .toArray();
    }

    private float[] callsPerPeriod() {
        float[] calls = new float[base.arcs()];
        double ofHome = recordsPerPeriod() / base.copies / base.homes * (1 - newShare) * (1 - ECHO_SHARE);
        for (int person = 0; person < base.people; person++) {
            double ofPerson = ofHome * timesCaller(person) / callers[base.home(person)].length;
            double logRanks = StrictMath.log(activeArcs[person] + 1);
            for (int rank = 0; rank < activeArcs[person]; rank++) {
                float ofContact = (float) (ofPerson * StrictMath.log1p(1.0 / (rank + 1)) / logRanks);
                calls[ranked[base.firstArc(person) + rank]] += ofContact;
                calls[base.reverse(ranked[base.firstArc(person) + rank])] += ofContact;
            }
        }
        return calls;
    }
}
