package dev.tercet.lane;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;

/**
 * Decides whether a lane may take more work, from how fast T passes the work that it already has. No rate is
 * configured: a record that closes a million triangles, or crosses a starved link, slows T, and only that is looked at.
 *
 * <p>Normally the records above T must be fewer than T passed in the last six seconds, so they are about six seconds
 * of work, or four once it has had to refuse. A floor lets a cold lane, which has no such history, start at full speed.
 * When T stands still for a reason that refusing would not cure, the lane is <i>excused</i>, and it stays so while T
 * gains ground afterwards.
 */
final class Pace {
    /** Why T may be standing still, as far as gossip tells. */
    enum Trouble {
        NONE,
        /** A takeover or an election. Overload can look like this too. */
        HICCUP,
        /** A site is out of reach, or reloading. */
        OUTAGE
    }

    private static final long WINDOW_MILLIS = 6_000;
    private static final long OVERLOAD_WINDOW_MILLIS = 4_000;
    private static final long RECENT_MILLIS = 1_000;
    private static final long MAX_WORK_SECONDS = 5;
    private static final long STILL_MILLIS = 1_000;
    private static final long RESTART_MILLIS = 4_000;
    private static final long MIN_GAIN_MILLIS = 300;
    private static final long CAUGHT_UP_MILLIS = 2_000;
    private static final long OVERLOAD_MEMORY_MILLIS = 10_000;
    private static final long FRESH_MILLIS = 5_000;
    private static final long FRESH_RECORDS_PER_THREAD = 500_000;
    private static final long MAX_FRESH_RECORDS = 4_000_000;
    private static final long TRICKLE_RECORDS = 20_000;
    private static final long TRUST_MILLIS = 6_000;
    private static final long TRUST_LAG_MILLIS = 3_500;
    private static final long RAMP_RECORDS = 50_000;
    private static final int MAX_STAMPS = 20_000;

    private record Sample(long atMillis, long lagMillis, long passedRecords) {}

    /** How things stood when the last batch with some stamp came in. */
    private record Admitted(long atMillis, long throughRecords, long passedRecords) {}

    private final long freshRecords;
    private final TreeMap<Long, Admitted> admittedThroughStamp = new TreeMap<>();
    private final Deque<Sample> window = new ArrayDeque<>();
    private long admittedRecords;
    private long passedRecords;
    private long deliveredPerS;
    private long watermark;
    private long movedMillis;
    private long refusedMillis;
    private long trustedUntilMillis = Long.MIN_VALUE;
    private Sample excused;

    /** Starts out excused, since a lane's new owner has no history to go by. */
    Pace(int threads, long atMillis, long lagMillis) {
        freshRecords = Math.min(threads * FRESH_RECORDS_PER_THREAD, MAX_FRESH_RECORDS);
        movedMillis = atMillis;
        refusedMillis = atMillis - OVERLOAD_MEMORY_MILLIS;
        excused = new Sample(atMillis, lagMillis, 0);
        window.add(excused);
    }

    /** To be called several times a second, with the monotonic time, T as a stamp, and T's age. */
    void observe(long atMillis, long newWatermark, long lagMillis, Trouble trouble) {
        if (newWatermark > watermark) {
            watermark = newWatermark;
            movedMillis = atMillis;
        }
        while (!admittedThroughStamp.isEmpty() && admittedThroughStamp.firstKey() <= watermark) {
            Admitted passed = admittedThroughStamp.pollFirstEntry().getValue();
            passedRecords = passed.throughRecords;
            deliveredPerS = (passedRecords - passed.passedRecords)
                    * 1_000
                    / Math.max(RECENT_MILLIS, atMillis - passed.atMillis);
        }
        Sample sample = new Sample(atMillis, lagMillis, passedRecords);
        window.add(sample);
        while (window.getFirst().atMillis < atMillis - WINDOW_MILLIS) {
            window.removeFirst();
        }

        if (lagMillis > TRUST_LAG_MILLIS) {
            trustedUntilMillis = Long.MIN_VALUE;
        }
        if (atMillis - movedMillis >= STILL_MILLIS
                && (trouble == Trouble.OUTAGE || (trouble == Trouble.HICCUP && wasKeepingUp()))) {
            excused = sample;
        } else if (excused != null
                && lagMillis < (atMillis - excused.atMillis > WINDOW_MILLIS ? WINDOW_MILLIS : CAUGHT_UP_MILLIS)) {
            excused = null;
        }
    }

    /** Whether one more batch, of any size, may come in. A no is remembered as a sign of overload. */
    boolean allowsMore() {
        if (hasRoom() && !isFaltering()) {
            return true;
        }
        refusedMillis = window.getLast().atMillis;
        return false;
    }

    /** Whether a no might only mean a pause, or one large batch just before, so that a batch should wait and see. */
    boolean isUndecided() {
        return hasRoom() ? isFaltering() : window.getLast().lagMillis < FRESH_MILLIS && !isOverloaded();
    }

    void admitted(long stamp, int records) {
        if (admittedRecords == window.getFirst().passedRecords && !isOverloaded()) {
            // An idle lane has shown no speed at all, and cold code is slow at first, so a new load is trusted for a
            // while.
            trustedUntilMillis = window.getLast().atMillis + TRUST_MILLIS;
        }
        admittedRecords += records;
        if (admittedThroughStamp.size() >= MAX_STAMPS) {
            admittedThroughStamp.pollLastEntry();
        }
        admittedThroughStamp.put(stamp, new Admitted(window.getLast().atMillis, admittedRecords, passedRecords));
    }

    private boolean hasRoom() {
        Sample now = window.getLast();
        long floor = now.lagMillis < FRESH_MILLIS && !isOverloaded() ? freshRecords : TRICKLE_RECORDS;
        long passed = passedWithin(isOverloaded() ? OVERLOAD_WINDOW_MILLIS : WINDOW_MILLIS);
        return admittedRecords - passedRecords < Math.max(floor, passed) || isRecovering(now);
    }

    /**
     * The work in hand would take too long at the speed that T has shown. T moves in leaps, which overstate that speed,
     * so it is measured over the whole time that the latest batch waited. A fresh T proves nothing about a higher rate:
     * it is fresh, too, just after a spell in which everything was held back.
     */
    private boolean isFaltering() {
        Sample now = window.getLast();
        if (isRecovering(now) || now.atMillis < trustedUntilMillis) {
            return false;
        }
        long allowed = isSlow(now)
                ? Math.max(TRICKLE_RECORDS, MAX_WORK_SECONDS * Math.min(passedWithin(RECENT_MILLIS), deliveredPerS))
                : Math.max(RAMP_RECORDS, MAX_WORK_SECONDS * deliveredPerS);
        return admittedRecords - passedRecords > allowed;
    }

    /** When load has only just begun, T has passed few records lately without being slow. */
    private boolean isSlow(Sample now) {
        long lostMillis = now.lagMillis - sampleAgo(RECENT_MILLIS).lagMillis;
        return now.lagMillis > (lostMillis > RECENT_MILLIS / 2 ? RECENT_MILLIS : CAUGHT_UP_MILLIS);
    }

    private long passedWithin(long millis) {
        return passedRecords - sampleAgo(millis).passedRecords;
    }

    private Sample sampleAgo(long millis) {
        long fromMillis = window.getLast().atMillis - millis;
        return window.stream()
                .filter(sample -> sample.atMillis >= fromMillis)
                .findFirst()
                .orElseThrow();
    }

    /** A choked link delays gossip and so looks like a takeover, but it comes with more work in hand than T was passing. */
    private boolean wasKeepingUp() {
        return !isOverloaded()
                && (excused != null
                        || admittedRecords - passedRecords
                                <= Math.max(TRICKLE_RECORDS, passedWithin(WINDOW_MILLIS) * 2 / 3));
    }

    private boolean isOverloaded() {
        return window.getLast().atMillis - refusedMillis < OVERLOAD_MEMORY_MILLIS;
    }

    private boolean isRecovering(Sample now) {
        if (excused == null) {
            return false;
        }
        Sample before = window.getFirst().atMillis > excused.atMillis ? window.getFirst() : excused;
        return now.atMillis - excused.atMillis < RESTART_MILLIS || now.lagMillis < before.lagMillis - MIN_GAIN_MILLIS;
    }
}
