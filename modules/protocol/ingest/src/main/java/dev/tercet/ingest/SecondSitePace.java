package dev.tercet.ingest;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.Map;
import java.util.TreeMap;

/**
 * <b>A lane admits less than the slower site of every part can store, once that site has long been losing ground.</b> T needs
 * only the faster one, so the other could fall behind for good, and a move need never end (journal/second-site-pace.md).
 *
 * <p>It goes by the <i>archived</i> epoch, through which every part is on disk at two sites. A slow twin does not hold that
 * back. A site that stands still does, but refusing batches would not move it.
 */
final class SecondSitePace {
    /** @param passed the lane's records through the archived epoch */
    private record Look(long atMillis, long watermark, long archived, double passed) {}

    private final AdmissionTuning tuning;
    private final TokenBucket tokens;

    /** The lane's records so far at each look, by T's stamp then, from just before the archived epoch on. */
    private final TreeMap<Long, Long> recordsByStamp = new TreeMap<>();

    private Look last;
    private Look moved;
    private long lostMillis;
    private double passedPerS;
    private boolean applies;

    /** Here and below, T and the archived epoch are stamps. */
    SecondSitePace(AdmissionTuning tuning, long nowMillis, long watermark, long archived) {
        this.tuning = tuning;
        tokens = new TokenBucket(tuning.periodMillis, tuning.periodMillis);
        last = new Look(nowMillis, watermark, archived, 0);
        moved = last;
        recordsByStamp.put(watermark, 0L);
    }

    /** To be called several times a second, with all records that the lane has saved since it began to look. */
    void observe(long nowMillis, long watermark, long archived, long records) {
        if (nowMillis - last.atMillis < tuning.secondSiteLookMillis) {
            return;
        }
        recordsByStamp.put(watermark, records);
        Look look = new Look(nowMillis, watermark, archived, passedThrough(archived));
        if (archived > last.archived) {
            // A site that moves in lurches loses ground between them. One that had stopped was not too slow.
            Look since = nowMillis - moved.atMillis < tuning.secondSiteStillMillis ? moved : last;
            lostMillis = Math.max(0, lostMillis + (watermark - since.watermark) - (archived - since.archived));
            moved = look;
        }
        passedPerS = (passedPerS + 1_000 * (look.passed - last.passed) / (nowMillis - last.atMillis)) / 2;
        boolean isBehind = watermark - archived > tuning.secondSiteLookMillis;
        boolean moves = nowMillis - moved.atMillis < tuning.secondSiteStillMillis;
        lostMillis = isBehind ? lostMillis : 0;
        // Of the epochs before this node's start, it is not known how many records they had.
        applies = isBehind
                && moves
                && archived >= recordsByStamp.firstKey()
                && (applies || lostMillis >= tuning.secondSiteLossMillis);
        last = look;
    }

    /** Fails with FALLING_BEHIND if the lane has had its share for now. */
    void admit(long nowMillis, int records) {
        if (!applies || records == 0) {
            return;
        }
        if (!tokens.hasTokens(nowMillis)) {
            throw new TercetException(
                    ErrorCode.FALLING_BEHIND,
                    "the second site of some part cannot keep up with the load, and is "
                            + (last.watermark - last.archived) / 60_000 + " minutes behind; status names its nodes");
        }
        tokens.take(nowMillis, records, tuning.secondSiteShare * passedPerS);
    }

    private double passedThrough(long stamp) {
        Map.Entry<Long, Long> before = recordsByStamp.floorEntry(stamp);
        Map.Entry<Long, Long> after = recordsByStamp.higherEntry(stamp);
        if (before == null) {
            return 0;
        }
        recordsByStamp.headMap(before.getKey()).clear();
        return after == null
                ? before.getValue()
                : before.getValue()
                        + (double) (after.getValue() - before.getValue())
                                * (stamp - before.getKey())
                                / (after.getKey() - before.getKey());
    }
}
