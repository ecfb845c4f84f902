package dev.tercet.closing;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/** How long one leader has lately taken for each entry that its shards gained or lost. */
final class CountingCost {
    /** The time of a smaller epoch is mostly that of its rounds. */
    private static final int LEAST_ENTRIES = 256;

    /** Fewer say more about a cold start, or about one pause, than about the graph. */
    private static final int LEAST_EPOCHS = 8;

    private static final int MOST_EPOCHS = 64;

    private record Epoch(long entries, double millisPerEntry) {}

    private final Deque<Epoch> recent = new ArrayDeque<>();

    void add(long entries, long millis) {
        if (entries >= LEAST_ENTRIES) {
            recent.addLast(new Epoch(entries, (double) millis / entries));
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
        long cheaper = recent.stream().mapToLong(Epoch::entries).sum() / 2;
        for (Epoch epoch : recent.stream()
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
