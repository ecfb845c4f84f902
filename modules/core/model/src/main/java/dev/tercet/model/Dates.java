package dev.tercet.model;

import org.jspecify.annotations.Nullable;

/**
 * How well the dates of edges are known at some moment. A <i>date</i> is the minute, counted from 1970, in which an edge's
 * first call was made. It <i>fades</i>: first to the start of its day in UTC, and then to {@link #NONE}. Fading at one
 * moment and again at a later one gives the same as fading only at the later one.
 *
 * @param minutesFrom the earliest date that keeps its minute
 * @param daysFrom the earliest date that keeps its day
 */
public record Dates(int minutesFrom, int daysFrom) {
    /** The date of an edge that is too old, or of which nothing is known. It is earlier than any other. */
    public static final int NONE = 0;

    public static final int MINUTES_A_DAY = 1_440;

    /** Besides today. */
    public static final int DAYS_WITH_MINUTES = 1;

    public static final int DAYS_KNOWN = 90;

    public static final Dates UNFADED = new Dates(NONE, NONE);

    private static final long MINUTE_MILLIS = 60_000;

    /** Files may be ahead of T. Up to this far, an answer does not depend on when a replica has rewritten them. */
    private static final long KEPT_LONGER_MILLIS = 12 * 3_600_000;

    /** What an answer at this watermark shows. */
    public static Dates shownAt(long stamp) {
        int today = dayOf(of(stamp));
        return new Dates(today - DAYS_WITH_MINUTES * MINUTES_A_DAY, today - DAYS_KNOWN * MINUTES_A_DAY);
    }

    /** What a file or a change of this stamp keeps. */
    public static Dates keptAt(long stamp) {
        return shownAt(stamp - KEPT_LONGER_MILLIS);
    }

    public static int of(long stamp) {
        return Math.clamp(stamp / MINUTE_MILLIS, NONE, Integer.MAX_VALUE);
    }

    public static long stampOf(int date) {
        return date * MINUTE_MILLIS;
    }

    /** The first minute of the date's day. */
    public static int dayOf(int date) {
        return date - date % MINUTES_A_DAY;
    }

    public int fade(int date) {
        return date >= minutesFrom ? date : date >= daysFrom ? dayOf(date) : NONE;
    }

    /** The date as an answer gives it. */
    public @Nullable Long stampOfFaded(int date) {
        return fade(date) == NONE ? null : stampOf(fade(date));
    }
}
