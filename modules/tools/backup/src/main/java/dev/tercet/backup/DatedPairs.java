package dev.tercet.backup;

import dev.tercet.model.Dates;
import java.util.function.Consumer;

/**
 * An edge and its date as one pair, so that a {@link Sorter} brings all rows of an edge together.
 *
 * <pre>
 * first  = the smaller number (50 bits) | the larger one's top 13 bits
 * second = its other 37 bits | the minute (26 bits, which last until 2097)
 * </pre>
 */
final class DatedPairs {
    private static final int HIGH_BITS = 13;
    private static final int LOW_BITS = 37;
    private static final int MINUTE_BITS = 26;

    private DatedPairs() {}

    /** @param row the two ends, and the stamp of their first call or 0 */
    static void pack(long[] row, PairSink sink) {
        sink.add(
                row[0] << HIGH_BITS | row[1] >>> LOW_BITS,
                lowest(row[1], LOW_BITS) << MINUTE_BITS | Dates.of(row[2]) / Dates.MINUTE);
    }

    /**
     * Gives the edges that have an odd number of rows. A date may have faded between an edge's arrival and its departure,
     * so the two cancel only once both have faded as far as the last watermark has it.
     */
    static void unpack(Pairs sorted, Dates shown, Consumer<long[]> sink) {
        for (boolean hasMore = sorted.next(); hasMore; ) {
            long first = sorted.first;
            long low = sorted.second >>> MINUTE_BITS;
            boolean isPresent = false;
            int date = Dates.NONE;
            while (hasMore && sorted.first == first && sorted.second >>> MINUTE_BITS == low) {
                isPresent = !isPresent;
                date ^= shown.fade((int) lowest(sorted.second, MINUTE_BITS) * Dates.MINUTE);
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
