package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.TreeMap;

/**
 * <b>A lane's records above T must be fewer than T passes in a few seconds</b>, at the speed that it has shown for this
 * lane. No rate is configured: a costly record, a starved link and a busy processor all slow T, and only that counts.
 *
 * <p>The speed is measured from the arrival of the newest counted batch up to now, so it is not overstated when T
 * jumps, and it fades while T stands still. Little is taken on trust, since an acknowledged batch cannot be given back:
 * an idle lane begins with very little beside its {@link Advance}, and each round that is counted in time makes room for
 * a larger one.
 * A lane that stays full keeps to a {@link Pace}, and one that has only been paused gets a {@link Recovery}.
 */
final class BacklogLimit {
    /** Bounds the memory while T is frozen. Beyond it, the newest stamps share one entry. */
    private static final int MAX_STAMPS = 20_000;

    /** The lane's totals when the last batch with some stamp arrived. */
    private record Totals(long atMillis, long admitted, long counted) {}

    private final AdmissionTuning tuning;
    private final Pace pace;
    private final Recovery recovery;
    private final TreeMap<Long, Totals> totalsByStamp = new TreeMap<>();
    private Totals newestCounted;
    private long admitted;
    private long limit;

    /** What the lane may hold while its speed says less, as it does when T is late for another reason than the load. */
    private long least;

    /** Room that lasts only until the batches which fill it have been timed. */
    private long granted;

    private long grantedUntilMillis;
    private long lastWatermark;
    private boolean isHemmedIn;

    /** The least that T has trailed a new batch. It is the time of the way, which no load explains. */
    private long wayMillis;

    /** @param inherited the room that the lane had under its last leader, by the speed that T showed then */
    BacklogLimit(AdmissionTuning tuning, long inherited, long nowMillis) {
        this.tuning = tuning;
        granted = inherited;
        grantedUntilMillis = nowMillis + tuning.grantMillis;
        wayMillis = tuning.caughtUpMillis;
        least = tuning.firstBacklogRecords;
        pace = new Pace(tuning);
        recovery = new Recovery(tuning);
        newestCounted = new Totals(nowMillis, 0, 0);
    }

    /**
     * @param watermark T, as a stamp
     * @param share this lane's recent rate, as a share of the busiest lane's
     * @param overdueMillis how much longer than usual T has stood still, which makes the speed fade sooner
     * @param isWanted whether batches are waiting or being refused
     */
    void observe(long nowMillis, long watermark, double share, long overdueMillis, boolean isWanted) {
        lastWatermark = watermark;
        boolean wasFull = isWanted && !hasRoom(nowMillis);
        while (!totalsByStamp.isEmpty() && totalsByStamp.firstKey() <= watermark) {
            Totals passed = totalsByStamp.pollFirstEntry().getValue();
            if (wasFull && isPrompt(nowMillis - passed.atMillis)) {
                grantMore(nowMillis, passed);
            } else if (wasFull) {
                pace.noteFull(nowMillis);
            }
            adjustLeast(passed, nowMillis - passed.atMillis);
            long waitedMillis = Math.max(tuning.minMeasureMillis, nowMillis - passed.atMillis);
            if (!isPrompt(waitedMillis)) {
                recovery.passedLate(nowMillis, passed.admitted - passed.counted, waitedMillis);
            } else if (!wasFull) {
                recovery.passedPromptly(nowMillis, passed.admitted - passed.counted, waitedMillis);
            }
            newestCounted = passed;
        }
        if (newestCounted.admitted == 0 && admitted > 0 && nowMillis < grantedUntilMillis) {
            // T waits for a new leader's takeover, which says nothing of its speed.
            grantedUntilMillis = Math.max(grantedUntilMillis, nowMillis + tuning.caughtUpMillis);
        }
        double backlogMillis = isHemmedIn
                ? tuning.caughtUpMillis
                : share * tuning.busiestBacklogMillis + (1 - share) * tuning.quietestBacklogMillis;
        long measuredMillis = Math.max(tuning.minMeasureMillis, nowMillis - newestCounted.atMillis + 2 * overdueMillis);
        double perMilli = (double) (newestCounted.admitted - newestCounted.counted) / measuredMillis;
        limit = Math.max((long) (perMilli * backlogMillis), recovery.records(nowMillis, overdueMillis));
        pace.observe(nowMillis, limit(nowMillis) - backlog() + (long) (perMilli * tuning.paceMillis));
    }

    /** A lane behind narrow links holds less than any other, so that it is full before they are. T waits for it alone. */
    void setHemmedIn(boolean value) {
        isHemmedIn = value;
    }

    /** Whether records that waited so long have hardly delayed T. */
    private boolean isPrompt(long waitedMillis) {
        return waitedMillis <= wayMillis + tuning.minMeasureMillis;
    }

    /**
     * A full backlog has hardly delayed T. Between distant sites, its measured speed is mostly that of the way. So the lane
     * may hold as much as the quietest, which keeps T fresh even if all that time was work.
     */
    private void grantMore(long nowMillis, Totals passed) {
        long waitedMillis = Math.max(2 * tuning.minMeasureMillis, nowMillis - passed.atMillis);
        long records = (passed.admitted - passed.counted) * tuning.quietestBacklogMillis / waitedMillis;
        granted = Math.min(records, tuning.maxGrantRecords);
        grantedUntilMillis = nowMillis + tuning.grantMillis;
    }

    /**
     * A backlog that has passed makes room for twice as much, and a prompt one for four times, as far as that would be in
     * time too. One that was late takes away the room that faster times had made.
     */
    private void adjustLeast(Totals passed, long waitedMillis) {
        double inTime = (double) tuning.quietestBacklogMillis / Math.max(1, waitedMillis);
        double growth = Math.min(isPrompt(waitedMillis) ? 4 : 2, inTime);
        long kept = waitedMillis < tuning.busiestBacklogMillis ? least : tuning.firstBacklogRecords;
        least = Math.clamp((long) (growth * (passed.admitted - passed.counted)), kept, tuning.minBacklogRecords);
    }

    /** Whether one more batch may come in. It may overdraw the limit. */
    boolean hasRoom(long nowMillis) {
        return pace.applies(nowMillis) && backlog() > 0 ? pace.isDue() : backlog() < limit(nowMillis);
    }

    /** Whether a batch that waits behind this many records will soon come in, if T keeps its speed. */
    boolean hasRoomSoon(long nowMillis, long queuedRecords) {
        return hasRoom(nowMillis) || (pace.applies(nowMillis) && queuedRecords < pace.room());
    }

    boolean isPaced(long nowMillis) {
        return pace.applies(nowMillis);
    }

    /** Whether the lane has been full for so long that it is not just working off a pause. */
    boolean isOverloaded(long nowMillis) {
        return pace.fullMillis(nowMillis) >= tuning.overloadMillis;
    }

    private long limit(long nowMillis) {
        return Math.max(Math.max(limit, least), nowMillis < grantedUntilMillis ? granted : 0);
    }

    void add(long nowMillis, long stamp, int records) {
        wayMillis = Math.min(wayMillis, stamp - lastWatermark);
        pace.take(records);
        admitted += records;
        put(stamp, new Totals(nowMillis, admitted, newestCounted.admitted));
    }

    /**
     * For a batch that came in through the {@link Reserve}. It is timed with the batch before it, or a large one that is
     * nearly counted would seem to have taken no time.
     */
    void addSmall(long stamp, int records) {
        admitted += records;
        Totals before = totalsByStamp.isEmpty()
                ? newestCounted
                : totalsByStamp.lastEntry().getValue();
        put(stamp, new Totals(before.atMillis, admitted, before.counted));
    }

    private void put(long stamp, Totals totals) {
        if (totalsByStamp.size() >= MAX_STAMPS) {
            totalsByStamp.pollLastEntry();
        }
        totalsByStamp.put(stamp, totals);
    }

    long backlog() {
        return admitted - newestCounted.admitted;
    }
}
