package dev.tercet.backup;

import static dev.tercet.model.DayWindow.DAY_MILLIS;

import dev.tercet.api.ExportTable;

/**
 * The rows of {@link ExportTable#DAYS}, as pairs that follow all the subscribers' in a part's table of counts. Past days
 * seldom change, so an increment has only the new ones, and those that have been dropped.
 *
 * <pre>
 * (2 + the day since 1970, modulo 64 | number (50 bits), triangles closed)
 * (2 | 0, the stamp after which the cluster had kept days)
 * </pre>
 */
final class DayPairs {
    private static final int NUMBER_BITS = 50;
    private static final int FIRST_PLACE = 2;

    /** More than a cluster keeps, so the watermark says which day a place stands for. */
    private static final int PLACES = 64;

    static final long BEGIN = (long) FIRST_PLACE << NUMBER_BITS;

    private DayPairs() {}

    static long[] of(long[] row) {
        long place = (long) FIRST_PLACE + Math.floorMod(Math.floorDiv(row[1], DAY_MILLIS), PLACES);
        return row[0] == 0 ? new long[] {BEGIN, row[1]} : new long[] {place << NUMBER_BITS | row[0], row[2]};
    }

    static boolean isOne(long first) {
        return first >= BEGIN;
    }

    static long number(long first) {
        return first & (1L << NUMBER_BITS) - 1;
    }

    static long day(long first, long watermark) {
        long last = Math.floorDiv(watermark, DAY_MILLIS);
        return last - Math.floorMod(last - ((first >>> NUMBER_BITS) - FIRST_PLACE), PLACES);
    }
}
