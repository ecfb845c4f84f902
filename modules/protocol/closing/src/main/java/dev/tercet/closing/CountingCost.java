package dev.tercet.closing;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How long one leader takes for each entry that its shards gain or lose. Recent epochs show how fast the machine is now,
 * but old edges may have cost more than today's, so all that it has ever counted is remembered too. The
 * {@link CostKeeper} carries both over restarts and changes of leader.
 */
final class CountingCost {
    /** The time of a smaller epoch is mostly that of its rounds. */
    private static final int LEAST_ENTRIES = 256;

    /** Fewer say more about a cold start, or about one pause, than about the graph. */
    private static final int LEAST_EPOCHS = 8;

    private static final int MOST_EPOCHS = 64;

    /** Costs are remembered as powers of this, which bounds their number. */
    private static final double GRADE = 1.1;

    /** Growth by less than one in this many hardly moves a median, so it is not worth a write. */
    private static final int NOTABLE_ONE_IN = 16;

    record Epoch(long entries, double millisPerEntry) {}

    /** @param graded all epochs, added up by their cost */
    record Measured(List<Epoch> recent, List<Epoch> graded) {
        static final Measured NOTHING = new Measured(List.of(), List.of());

        /**
         * What the cheapest tenth of all entries have cost, so neither a cold start nor the rounds of small epochs count. It
         * is 0 if fewer have been measured than it is wanted for.
         */
        double millisPerEntryInBulk(long entries) {
            return recent.size() < LEAST_EPOCHS || entriesOf(graded) < entries ? 0 : quantile(graded, 10);
        }

        /** Whether it is of notably more entries. */
        boolean exceeds(Measured other) {
            long others = entriesOf(other.graded);
            return recent.size() >= LEAST_EPOCHS && entriesOf(graded) > others + others / NOTABLE_ONE_IN;
        }
    }

    private final Deque<Epoch> recent = new ArrayDeque<>();
    private final Map<Double, Long> entriesByCost = new TreeMap<>();

    void add(long entries, long millis) {
        if (entries >= LEAST_ENTRIES) {
            double cost = (double) millis / entries;
            recent.addLast(new Epoch(entries, cost));
            double grade = Math.floor(StrictMath.log(cost) / StrictMath.log(GRADE));
            entriesByCost.merge(StrictMath.pow(GRADE, grade), entries, Long::sum);
            if (recent.size() > MOST_EPOCHS) {
                recent.removeFirst();
            }
        }
    }

    /** That of the median entry, so that an epoch which waited for a team mate does not count. It is 0 if unknown. */
    double millisPerEntry() {
        if (recent.size() < LEAST_EPOCHS) {
            return 0;
        }
        return Math.max(median(recent), median(graded()));
    }

    Measured measured() {
        return new Measured(List.copyOf(recent), graded());
    }

    /** Two leaders may have measured the same edges, so their figures are never added up. */
    void takeIfMore(Measured other) {
        if (other.exceeds(measured())) {
            recent.clear();
            recent.addAll(other.recent);
            entriesByCost.clear();
            other.graded.forEach(grade -> entriesByCost.put(grade.millisPerEntry, grade.entries));
        }
    }

    private List<Epoch> graded() {
        return entriesByCost.entrySet().stream()
                .map(grade -> new Epoch(grade.getValue(), grade.getKey()))
                .toList();
    }

    private static long entriesOf(Collection<Epoch> epochs) {
        return epochs.stream().mapToLong(Epoch::entries).sum();
    }

    private static double median(Collection<Epoch> epochs) {
        return quantile(epochs, 2);
    }

    /** The cost below which one in so many entries lie. */
    private static double quantile(Collection<Epoch> epochs, int oneIn) {
        long cheaper = entriesOf(epochs) / oneIn;
        for (Epoch epoch : epochs.stream()
                .sorted(Comparator.comparingDouble(Epoch::millisPerEntry))
                .toList()) {
            cheaper -= epoch.entries;
            if (cheaper < 0) {
                return epoch.millisPerEntry;
            }
        }
        throw new IllegalStateException("there are no entries");
    }
}
