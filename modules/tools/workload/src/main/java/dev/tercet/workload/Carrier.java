package dev.tercet.workload;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The main job: a {@link Society}'s edges in turn, between repeats of earlier ones, with {@link Rings} planted. In
 * {@code carrier} all earlier edges are equally likely to repeat; in {@code warm} a contact's share goes as 1/rank.
 */
final class Carrier implements Workload {
    private static final double ROAMING_SHARE = 0.031;
    /** A roaming record is of an edge that its home is about to see or has just seen, so that the two sites race. */
    private static final int ROAMING_WINDOW_EDGES = 20_000;

    private static final int WATCHED_PEOPLE = 30;
    private static final int RANKS = 200;
    private static final double LOG_RANKS = StrictMath.log(RANKS + 1);

    private final Spec spec;
    private final Society society;
    private final Rings rings;

    Carrier(Spec spec) {
        this.spec = spec;
        society = new Society(spec);
        rings = new Rings(spec, society);
    }

    @Override
    public void fill(int site, long firstRecord, long[] ends) {
        long key = Dice.roll(Dice.key(spec.seed(), "records"), site);
        double newShare = spec.newShare();
        long workingSet = spec.partOf(site, spec.workingSet());
        double roamingAmongRepeats = ROAMING_SHARE / (1 - newShare);
        for (int at = 0; at < ends.length; at += 2) {
            long record = firstRecord + at / 2;
            long roll = Dice.roll(key, record);
            long edgesSoFar = (long) Math.ceil(record * newShare);
            boolean repeat = (long) Math.ceil((record + 1) * newShare) == edgesSoFar;
            int home = site;
            long edge = repeat ? repeated(Dice.roll(roll, 0), edgesSoFar, workingSet) : edgesSoFar;
            if (repeat && Dice.fraction(roll) < roamingAmongRepeats) {
                home = (site
                                + 1
                                + (int) Dice.below(
                                        Dice.roll(roll, 1), spec.sites().size() - 1))
                        % spec.sites().size();
                long window = Math.min(ROAMING_WINDOW_EDGES, edgesSoFar / 50);
                long near = edgesSoFar - window + Dice.below(Dice.roll(roll, 2), 2 * window);
                edge = (long) (near
                        * spec.sites().get(home).weight()
                        / spec.sites().get(site).weight());
            }
            int turned = (int) roll & 1;
            society.edge(home, edge, ends, at + turned, at + 1 - turned);
        }
        rings.plant(site, firstRecord, ends);
    }

    /** A society's edges come in random order, so an edge's place among them serves as its rank for both ends. */
    private long repeated(long roll, long edgesSoFar, long workingSet) {
        return switch (spec.kind()) {
            case WARM -> byRank(roll, edgesSoFar);
            case STEADY -> edgesSoFar - 1 - byRank(roll, Math.min(edgesSoFar, workingSet));
            default -> Dice.below(roll, edgesSoFar);
        };
    }

    private static long byRank(long roll, long edges) {
        // StrictMath, because every machine must generate the same records.
        double rank = StrictMath.exp(Dice.fraction(roll) * LOG_RANKS);
        return (long) (edges * (rank - 1) / RANKS);
    }

    @Override
    public List<Long> watch() {
        int sites = spec.sites().size();
        long key = Dice.key(spec.seed(), "watch");
        Set<Long> watch = new TreeSet<>(rings.ring(0).members().subList(0, 3));
        for (int i = 0; i < WATCHED_PEOPLE; i++) {
            watch.add(society.person(i % sites, Dice.below(Dice.roll(key, i), society.people(i % sites))));
        }
        IntStream.range(0, sites).forEach(home -> watch.add(society.business(home, home)));
        LongStream.of(0, 1, 10, 100).forEach(rank -> watch.add(society.outsider(rank)));
        long neverSeen = society.outsider(-1);
        watch.add(neverSeen);
        return List.copyOf(watch);
    }

    @Override
    public List<Ring> rings(long fromRecord, long untilRecord) {
        return rings.within(fromRecord, untilRecord);
    }
}
