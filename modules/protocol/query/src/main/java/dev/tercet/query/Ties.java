package dev.tercet.query;

import dev.tercet.api.Answers.Neighbour;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.LongStream;

/** Ranks numbers by how many rows they are in. There may be millions, so only the best become objects. */
final class Ties {
    private static final Comparator<Neighbour> BEST_FIRST = Comparator.comparingLong(
                    (Neighbour one) -> -one.direct() - one.shared())
            .thenComparingLong(Neighbour::subscriber);

    private final long[] given;

    /** Ascending: for each entry of a row, twice its number, plus one if the row is that of a given number. */
    private final long[] entries;

    private Neighbour last = new Neighbour(0, Integer.MAX_VALUE, 0);

    /** @param given ascending; these are not ranked */
    Ties(long[] given, List<long[]> direct, List<long[]> shared) {
        this.given = given;
        this.entries = LongStream.concat(marked(direct, 1), marked(shared, 0)).toArray();
        Arrays.sort(entries);
    }

    private static LongStream marked(List<long[]> rows, int mark) {
        return rows.stream().flatMapToLong(Arrays::stream).map(number -> 2 * number + mark);
    }

    /** The best of those that it has not given yet. Fewer than were asked for are the last. */
    List<Neighbour> next(int count) {
        PriorityQueue<Neighbour> best = new PriorityQueue<>(BEST_FIRST.reversed());
        for (int start = 0, end; start < entries.length; start = end) {
            long number = entries[start] / 2;
            long direct = 0;
            for (end = start; end < entries.length && entries[end] / 2 == number; end++) {
                direct += entries[end] % 2;
            }
            // The numbers ascend, so a later one must be better than the worst to take its place.
            if (best.size() == count
                    && end - start <= best.element().direct() + best.element().shared()) {
                continue;
            }
            Neighbour found = new Neighbour(number, direct, end - start - direct);
            if (BEST_FIRST.compare(found, last) > 0 && Arrays.binarySearch(given, number) < 0) {
                best.add(found);
                if (best.size() > count) {
                    best.remove();
                }
            }
        }
        last = best.isEmpty() ? last : best.element();
        return best.stream().sorted(BEST_FIRST).toList();
    }
}
