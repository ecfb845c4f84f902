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
 * but old edges may have cost more than today's, so all that it has ever counted is remembered too.
 */
final class CountingCost {
    /** The time of a smaller epoch is mostly that of its rounds. */
    private static final int LEAST_ENTRIES = 256;

    /** Fewer say more about a cold start, or about one pause, than about the graph. */
    private static final int LEAST_EPOCHS = 8;

    private static final int MOST_EPOCHS = 64;

    /** Costs are remembered as powers of this, which bounds their number. */
    private static final double GRADE = 1.1;

    private record Epoch(long entries, double millisPerEntry) {}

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
        List<Epoch> all = entriesByCost.entrySet().stream()
                .map(graded -> new Epoch(graded.getValue(), graded.getKey()))
                .toList();
        return Math.max(median(recent), median(all));
    }

    private static double median(Collection<Epoch> epochs) {
        long cheaper = epochs.stream().mapToLong(Epoch::entries).sum() / 2;
        for (Epoch epoch : epochs.stream()
                .sorted(Comparator.comparingDouble(Epoch::millisPerEntry))
                .toList()) {
            cheaper -= epoch.entries;
            if (cheaper < 0) {
                return epoch.millisPerEntry;
            }
        }
        throw new IllegalStateException("the entries have no median");
    }
}
