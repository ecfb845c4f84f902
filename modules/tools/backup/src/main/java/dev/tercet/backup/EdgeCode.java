package dev.tercet.backup;

import dev.tercet.model.Dates;
import org.jspecify.annotations.Nullable;

/**
 * How a backup writes an edge as a pair. The pairs ascend as the edges do, and an edge's pair stays the same from one
 * backup to the next unless the edge is seen again, or its date fades.
 *
 * <pre>
 * first  = smaller number | the larger one's top 8 bits
 * second = its other 42 bits | age (8, only with retention) | date (13)
 * age    = when the edge was last seen, in grains, rounded up, modulo 256
 * date   = 0 for none; 1 + its day modulo 120, once it has no minute; or 121 + its minute modulo 8,071,
 *          which for a live date is taken to be 4,000 minutes earlier
 * </pre>
 *
 * Before format 7 of backups no date was live. Before format 5 there were no dates, and the whole of the larger number was in the second.
 *
 * @param retentionS 0 for a backup without ages
 * @param dateBits {@link #DATE_BITS}, or 0 for a backup without dates
 * @param timetable if there is one, an age only names a period of it, and the edge may have been seen until that ends
 */
record EdgeCode(
        long watermark,
        long retentionS,
        int dateBits,
        @Nullable Timetable timetable) {
    static final int DATE_BITS = 13;

    private static final int GRAINS = 1 << Byte.SIZE;
    private static final long LEAST_GRAIN_MS = 1_000;
    private static final int LARGER_BITS = 50;
    private static final int DAYS = 120;
    private static final int MINUTES = (1 << DATE_BITS) - 1 - DAYS;

    /** No date that still has its minute is this old. */
    private static final int LIVE_MINUTES = 4_000;

    EdgeCode(long watermark, long retentionS, int dateBits) {
        this(watermark, retentionS, dateBits, null);
    }

    EdgeCode at(long otherWatermark) {
        return new EdgeCode(otherWatermark, retentionS, dateBits, timetable);
    }

    /** Turns the {@link #lastSeen} of a pair into the latest stamp that it may stand for, if no later one is known. */
    Timetable.Periods latest() {
        return timetable == null ? (_, _, stamp) -> stamp : timetable.periods(retentionS);
    }

    /** Turns a stamp into one for {@link #add}, which rounding up to a grain leaves in the same period. */
    Timetable.Periods storable() {
        Timetable.Periods latest = latest();
        return timetable == null
                ? latest
                : (smaller, larger, stamp) -> latest.endOf(smaller, larger, stamp) - grainMs() + 1;
    }

    /** @param smaller or any other number of 50 bits by which the pairs are to be sorted */
    void add(long smaller, long larger, long lastSeen, int date, PairSink sink) {
        long second = larger & (1L << lowBits()) - 1;
        if (retentionS > 0) {
            long grain = Math.clamp(Math.ceilDiv(lastSeen, grainMs()), newest() - GRAINS + 1, newest());
            second = second << Byte.SIZE | Math.floorMod(grain, GRAINS);
        }
        sink.add(smaller << topBits() | larger >>> lowBits(), second << dateBits | codeOf(date));
    }

    long smaller(long first) {
        return first >>> topBits();
    }

    long larger(long first, long second) {
        return (first & (1L << topBits()) - 1) << lowBits() | second >>> valueBits();
    }

    /** Those of the age and the date. */
    int valueBits() {
        return dateBits + (retentionS > 0 ? Byte.SIZE : 0);
    }

    long lastSeen(long second) {
        return retentionS == 0
                ? watermark
                : Math.min(watermark, grainMs() * (newest() - Math.floorMod(newest() - (second >>> dateBits), GRAINS)));
    }

    int date(long second) {
        int code = (int) second & (1 << dateBits) - 1;
        int now = Dates.of(watermark);
        int today = now / Dates.DAY;
        if (code <= DAYS) {
            return code == 0 ? Dates.NONE : (today - Math.floorMod(today - (code - 1), DAYS)) * Dates.DAY;
        }
        int minutesAgo = Math.floorMod(now / Dates.MINUTE - (code - 1 - DAYS), MINUTES);
        int date = now - minutesAgo % LIVE_MINUTES * Dates.MINUTE;
        return minutesAgo >= LIVE_MINUTES ? Dates.live(date) : date;
    }

    private int codeOf(int unfaded) {
        int date = dateBits == 0 ? Dates.NONE : Dates.shownAt(watermark).fade(unfaded);
        int minute = date / Dates.MINUTE - (Dates.isLive(date) ? LIVE_MINUTES : 0);
        return date == Dates.NONE
                ? 0
                : date == Dates.dayOf(date) ? 1 + date / Dates.DAY % DAYS : 1 + DAYS + Math.floorMod(minute, MINUTES);
    }

    private int topBits() {
        return dateBits == 0 ? 0 : Byte.SIZE;
    }

    private int lowBits() {
        return LARGER_BITS - topBits();
    }

    /** The byte spans two windows. */
    private long grainMs() {
        return Math.max(LEAST_GRAIN_MS, 2_000 * retentionS / GRAINS);
    }

    private long newest() {
        return Math.ceilDiv(watermark, grainMs());
    }
}
