package dev.tercet.model;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * How well the dates of edges are known at some moment. A <i>date</i> is twice the minute, counted from 1970, in which an
 * edge's first call was made, plus one if the call is <i>live</i>. Only live calls raise alerts, and those of a backfill
 * are not. A date <i>fades</i>, and is then no longer live: first to the start of its day in UTC, and then to {@link #NONE}. Fading at one
 * moment and again at a later one gives the same as fading only at the later one.
 *
 * @param minutesFrom the earliest date that keeps its minute
 * @param daysFrom the earliest date that keeps its day
 */
public record Dates(int minutesFrom, int daysFrom) {
    /** The date of an edge that is too old, or of which nothing is known. It is earlier than any other. */
    public static final int NONE = 0;

    /** By how much the dates of two minutes in a row differ. */
    public static final int MINUTE = 2;

    public static final int DAY = 1_440 * MINUTE;

    /** Besides today. */
    public static final int DAYS_WITH_MINUTES = 1;

    public static final int DAYS_KNOWN = 90;

    /** Before this format, an edge kept the date with which it arrived, even if an earlier call came later. */
    public static final int FIRST_CALLS_FORMAT = 10;

    /** From this format on, the change log tells lowered dates from other changes, and alerts follow them. */
    public static final int LOWERINGS_FORMAT = 11;

    public static final Dates UNFADED = new Dates(NONE, NONE);

    private static final long MINUTE_MILLIS = 60_000;

    /** Files may be ahead of T. Up to this far, an answer does not depend on when a replica has rewritten them. */
    private static final long KEPT_LONGER_MILLIS = 12 * 3_600_000;

    /** What an answer at this watermark shows. */
    public static Dates shownAt(long stamp) {
        int today = dayOf(of(stamp));
        return new Dates(today - DAYS_WITH_MINUTES * DAY, today - DAYS_KNOWN * DAY);
    }

    /** What a file or a change of this stamp keeps, unless {@link Fading} is delayed. */
    public static Dates keptAt(long stamp) {
        return shownAt(stamp - KEPT_LONGER_MILLIS);
    }

    /** The date of a call that is not live. */
    public static int of(long stamp) {
        return MINUTE * Math.clamp(stamp / MINUTE_MILLIS, NONE, Integer.MAX_VALUE / MINUTE);
    }

    /** The date of a live call in the same minute. */
    public static int live(int date) {
        return date == NONE ? NONE : date | 1;
    }

    public static boolean isLive(int date) {
        return (date & 1) != 0;
    }

    /** The same date, or the stamp's minute if that is earlier. It stays as live as it was. */
    public static int notAfter(int date, long stamp) {
        return Math.min(date, isLive(date) ? live(of(stamp)) : of(stamp));
    }

    public static long stampOf(int date) {
        return date / MINUTE * MINUTE_MILLIS;
    }

    /** For backups: the stamp, with one more millisecond if the date is live. */
    public static long markedStampOf(int date) {
        return stampOf(date) + (isLive(date) ? 1 : 0);
    }

    /** Undoes {@link #markedStampOf}. */
    public static int ofMarked(long stamp) {
        return stamp % MINUTE_MILLIS == 1 ? live(of(stamp)) : of(stamp);
    }

    /** The first minute of the date's day. */
    public static int dayOf(int date) {
        return date - date % DAY;
    }

    /** In UTC. That of {@link #NONE} is before any other. */
    public static LocalDate calendarDayOf(int date) {
        return LocalDate.ofEpochDay(date / DAY);
    }

    public int fade(int date) {
        return date >= minutesFrom ? date : date >= daysFrom ? dayOf(date) : NONE;
    }

    /** The date as an answer gives it. */
    public @Nullable Long stampOfFaded(int date) {
        return fade(date) == NONE ? null : stampOf(fade(date));
    }
}
