package dev.tercet.backup;

import dev.tercet.model.Dates;
import java.util.function.Consumer;

/**
 * An edge and its date as one pair, so that a {@link Sorter} brings all rows of an edge together.
 *
 * <pre>
 * first  = the smaller number (50 bits) | the larger one's top 11 bits
 * second = its other 39 bits | 0 for no date, or 1 more than the minutes since the oldest (22 bits, or eight years)
 * </pre>
 *
 * @param oldest the earliest date that the first page can have
 */
record DatedPairs(int oldest) {
    private static final int HIGH_BITS = 11;
    private static final int LOW_BITS = 39;
    private static final int MINUTE_BITS = 22;

    /** @param row the two ends, and the stamp of their first call or 0 */
    void pack(long[] row, PairSink sink) {
        int minutes = Math.max(0, 1 + Math.floorDiv(Dates.of(row[2]) - oldest, Dates.MINUTE));
        sink.add(row[0] << HIGH_BITS | row[1] >>> LOW_BITS, lowest(row[1], LOW_BITS) << MINUTE_BITS | minutes);
    }

    /**
     * Gives the edges that have an odd number of rows. A date may have faded between an edge's arrival and its departure,
     * so the two cancel only once both have faded as far as the last watermark has it.
     */
    void unpack(Pairs sorted, Dates shown, Consumer<long[]> sink) {
        for (boolean hasMore = sorted.next(); hasMore; ) {
            long first = sorted.first;
            long low = sorted.second >>> MINUTE_BITS;
            boolean isPresent = false;
            int date = Dates.NONE;
            while (hasMore && sorted.first == first && sorted.second >>> MINUTE_BITS == low) {
                isPresent = !isPresent;
                int minutes = (int) lowest(sorted.second, MINUTE_BITS);
                date ^= minutes == 0 ? Dates.NONE : shown.fade(oldest + (minutes - 1) * Dates.MINUTE);
                hasMore = sorted.next();
            }
            if (isPresent) {
                sink.accept(
                        new long[] {first >>> HIGH_BITS, lowest(first, HIGH_BITS) << LOW_BITS | low, Dates.stampOf(date)
                        });
            }
        }
    }

    private static long lowest(long value, int bits) {
        return value & (1L << bits) - 1;
    }
}
