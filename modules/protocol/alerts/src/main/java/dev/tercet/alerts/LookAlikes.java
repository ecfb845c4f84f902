package dev.tercet.alerts;

import dev.tercet.api.Answers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * While the network grows fast, all its groups form suddenly, so the {@link Pace} excuses them. But growth explains only
 * the kinds of group that it brings in numbers (journal/rings-amid-growth.md). A number's <i>look-alikes</i> are those
 * who surged in the same window, and have at least half of its triangles and half of its clustering. Its
 * <i>close</i> ones have 84% of its triangles.
 */
final class LookAlikes {
    private static final long MINUTE_MILLIS = 60_000;

    /** Growth that would take this long to make the whole network excuses any group, with or without look-alikes. */
    static final double USUAL_GROWTH_MILLIS = 20 * MINUTE_MILLIS;

    /** With so many, the growth excuses a group in full. A few dozen rings at once are fewer. */
    private static final double PLENTY = 1_000;

    /** So it does if their links are this share of a small network. */
    private static final double PLENTY_OF_EDGES = 0.1;

    /** Close look-alikes multiply the excuse by at most this. A ring that is far quicker than the growth still stands out. */
    private static final double MOST_EXCUSES = 2;

    /** From the tightness of a whole ring of ten, only close look-alikes excuse a group. */
    private static final int TIGHT = 8;

    /** A number with fewer triangles is rare by chance as a growth begins. A ring of six gives each member so many. */
    private static final int FEWEST_TRIANGLES = 10;

    /** A looser number is rare only for being busy, and its many contacts are costly to read. */
    private static final int MOST_PAIRS_PER_TRIANGLE = 8;

    /** Triangles and clustering are compared in steps, of which so many make a doubling. */
    private static final int STEPS = 4;

    /** Enough for any number that is no hub. */
    private static final int LEVELS = 24 * STEPS;

    /** How many numbers are alike, and how many contacts they have together. */
    private record Crowd(long numbers, long contacts) {}

    private static final Crowd UNKNOWN = new Crowd(Integer.MAX_VALUE, 0);

    /** By levels: the surgers who have at least so many triangles, and are at most so loose. */
    private final long[][] numbers = new long[LEVELS + 1][LEVELS];

    private final long[][] contacts = new long[LEVELS + 1][LEVELS];
    private final Map<Long, Crowd> surgers = new HashMap<>();
    private final Map<Long, Crowd> read = new HashMap<>();
    private final Map<Long, Crowd> close = new HashMap<>();
    private final long leastListed;

    /**
     * @param surged none of them a hub
     * @param leastListed whoever closed fewer triangles than this is not among them
     */
    LookAlikes(List<Answers.Subscriber> surged, long leastListed) {
        this.leastListed = leastListed;
        for (Answers.Subscriber one : surged) {
            numbers[richness(one)][looseness(one)]++;
            contacts[richness(one)][looseness(one)] += one.contacts();
        }
        accumulate(numbers);
        accumulate(contacts);
        surged.forEach(one -> surgers.put(one.subscriber(), crowdOf(one, STEPS)));
    }

    /** Whether the growth of the last minutes is so fast that it would excuse a quick ring. */
    static boolean areNeeded(Inflow inflow, long stamp) {
        return inflow.share(stamp - 3 * MINUTE_MILLIS, stamp) > MINUTE_MILLIS / USUAL_GROWTH_MILLIS;
    }

    /** Those of the surgers who have the fewest look-alikes, unless that is plenty. */
    List<Answers.Subscriber> rarest(List<Answers.Subscriber> surged, int limit) {
        return surged.stream()
                .filter(one -> surgers.getOrDefault(one.subscriber(), UNKNOWN).numbers < PLENTY)
                .sorted(Comparator.comparingLong(one -> crowdOf(one, STEPS).numbers))
                .limit(limit)
                .toList();
    }

    /** Takes note of numbers whose groups are about to be judged. */
    void meet(List<Answers.Subscriber> some) {
        for (Answers.Subscriber one : some) {
            // The look-alikes of a number with few triangles may all have closed too few to be listed.
            Crowd crowd = surgers.getOrDefault(
                    one.subscriber(), one.triangles() >= 2 * leastListed ? crowdOf(one, STEPS) : UNKNOWN);
            read.put(one.subscriber(), crowd);
            close.put(one.subscriber(), crowd == UNKNOWN ? UNKNOWN : crowdOf(one, 1));
        }
    }

    /**
     * How much of the network's growth explains the burst. Growth brings the links of a group together, and not one by one,
     * so a kind of group that it brings by the thousand is excused by more than its share.
     *
     * @param usual what excuses any group; less than the share
     */
    double excuse(List<Link> burst, long edges, double usual, double share) {
        Crowd alike = middleOf(burst, close);
        if (alike != UNKNOWN && alike.numbers > PLENTY) {
            return Math.max(share, Math.min(1, share * Math.min(MOST_EXCUSES, alike.numbers / PLENTY)));
        }
        double byAll = excuseBy(middleOf(burst, read), burst, edges, usual, share);
        double byClose = alike == UNKNOWN ? byAll : excuseBy(alike, burst, edges, usual, share);
        // Counting a large group's triangles takes long, and this is asked at every step of a search.
        return byClose != byAll && tightnessOf(burst) >= TIGHT ? byClose : byAll;
    }

    private static double excuseBy(Crowd crowd, List<Link> burst, long edges, double usual, double share) {
        double links = crowd.contacts / 2.0 - burst.size();
        return Math.clamp(
                Math.max(crowd.numbers / PLENTY, links / (PLENTY_OF_EDGES * (edges + Inflow.PRIOR_EDGES))),
                usual,
                share);
    }

    private static Crowd middleOf(List<Link> burst, Map<Long, Crowd> byNumber) {
        List<Crowd> crowds = burst.stream()
                .flatMapToLong(link -> LongStream.of(link.low(), link.high()))
                .distinct()
                .filter(byNumber::containsKey)
                .mapToObj(number -> byNumber.getOrDefault(number, UNKNOWN))
                .sorted(Comparator.comparingLong(Crowd::numbers))
                .toList();
        return crowds.isEmpty() ? UNKNOWN : crowds.get(crowds.size() / 2);
    }

    /** In how many of the burst's triangles its mean link lies. A search starts from one link and the sides of its triangles. */
    private static double tightnessOf(List<Link> burst) {
        Map<Long, Set<Long>> rows = new HashMap<>();
        for (Link link : burst) {
            rows.computeIfAbsent(link.low(), _ -> new HashSet<>()).add(link.high());
            rows.computeIfAbsent(link.high(), _ -> new HashSet<>()).add(link.low());
        }
        LongSummaryStatistics shared = burst.stream()
                .mapToLong(link -> {
                    Set<Long> one = rows.getOrDefault(link.low(), Set.of());
                    Set<Long> other = rows.getOrDefault(link.high(), Set.of());
                    return one.size() <= other.size() ? sharedBy(one, other) : sharedBy(other, one);
                })
                .summaryStatistics();
        return burst.size() == 2 * shared.getMax() + 1 ? shared.getMax() : shared.getAverage();
    }

    private static long sharedBy(Set<Long> smaller, Set<Long> larger) {
        return smaller.stream().filter(larger::contains).count();
    }

    /** @param poorer by how many steps a look-alike may have fewer triangles */
    private Crowd crowdOf(Answers.Subscriber one, int poorer) {
        if (one.triangles() < FEWEST_TRIANGLES || pairsPerTriangle(one) > MOST_PAIRS_PER_TRIANGLE) {
            return UNKNOWN;
        }
        int richness = richness(one) - poorer;
        int looseness = looseness(one) + STEPS;
        return new Crowd(numbers[richness][looseness], contacts[richness][looseness]);
    }

    private static int richness(Answers.Subscriber one) {
        return level((double) one.triangles());
    }

    private static int looseness(Answers.Subscriber one) {
        return level(pairsPerTriangle(one));
    }

    private static double pairsPerTriangle(Answers.Subscriber one) {
        return one.contacts() * (one.contacts() - 1) / 2.0 / Math.max(1, one.triangles());
    }

    private static int level(double value) {
        return Math.clamp((long) (STEPS * StrictMath.log(Math.max(1, value)) / StrictMath.log(2)), 0, LEVELS - 1);
    }

    private static void accumulate(long[][] cells) {
        for (int richness = LEVELS - 1; richness >= 0; richness--) {
            long inRow = 0;
            for (int looseness = 0; looseness < LEVELS; looseness++) {
                inRow += cells[richness][looseness];
                cells[richness][looseness] = inRow + cells[richness + 1][looseness];
            }
        }
    }
}
