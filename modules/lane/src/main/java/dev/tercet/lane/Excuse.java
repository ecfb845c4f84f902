package dev.tercet.lane;

/**
 * Lets a lane go on beyond its {@link Pace} when T stands still for a reason that refusing would not cure, and for as
 * long as T gains ground afterwards. It is an excuse to keep a rate, never to raise it: gossip is only a hint, and the
 * cluster may come out of the trouble slower than it went in.
 */
final class Excuse {
    /** Why T is standing still, as far as gossip tells. */
    enum Trouble {
        NONE,
        /** A takeover or an election. T must stay fresh, so the lane keeps to the rate that it had before. */
        HICCUP,
        /** A site is out of reach, or reloading. T is expected to fall far behind, and the lane has a {@link Ration}. */
        OUTAGE
    }

    private static final long RESTART_MILLIS = 4_000;
    private static final long MIN_GAIN_MILLIS = 300;
    private static final long GAIN_WITHIN_MILLIS = 6_000;
    private static final long CAUGHT_UP_MILLIS = 2_000;
    private static final long LONGEST_HICCUP_MILLIS = 10_000;

    /** Batches pile up before the trouble is known. */
    private static final long PILED_UP_MILLIS = 3_000;

    private final Ration ration;
    private Trouble granted = Trouble.NONE;
    private long nowMillis;
    private long validUntilMillis;
    private long lagToBeatMillis;
    private long worstLagMillis;
    private long keptPerS;
    private long keptSinceMillis;
    private long keptRecords;
    private boolean withinRation;

    Excuse(Ration ration) {
        this.ration = ration;
    }

    /**
     * To be called several times a second.
     *
     * @param usualPerS how fast T passed this lane's records before it stood still
     */
    void observe(long atMillis, long lagMillis, Trouble trouble, long usualPerS) {
        nowMillis = atMillis;
        if (trouble == Trouble.OUTAGE || (trouble == Trouble.HICCUP && lagMillis < LONGEST_HICCUP_MILLIS)) {
            grant(trouble, lagMillis, usualPerS);
        } else if (isValid()
                ? lagMillis < CAUGHT_UP_MILLIS
                : granted == Trouble.HICCUP || lagMillis < LONGEST_HICCUP_MILLIS) {
            granted = Trouble.NONE;
        } else if (lagMillis < lagToBeatMillis - MIN_GAIN_MILLIS) {
            lagToBeatMillis = lagMillis;
            validUntilMillis = nowMillis + GAIN_WITHIN_MILLIS;
        } else if (!isValid()) {
            lagToBeatMillis = Math.max(lagToBeatMillis, lagMillis);
        }
        // The ration holds until T has caught up, or a site's own backlog would flood the last seconds of the way.
        worstLagMillis = granted == Trouble.OUTAGE ? Math.max(worstLagMillis, lagMillis) : lagMillis;
        withinRation = ration.allowsMore(nowMillis, worstLagMillis);
    }

    boolean allowsMore() {
        return switch (isValid() ? granted : Trouble.NONE) {
            case NONE -> false;
            case HICCUP -> keptRecords < keptPerS * (nowMillis - keptSinceMillis) / 1_000;
            case OUTAGE -> withinRation;
        };
    }

    void admitted(int records) {
        keptRecords += records;
        ration.admitted(records);
        withinRation = ration.allowsMore(nowMillis, worstLagMillis);
    }

    private void grant(Trouble trouble, long lagMillis, long usualPerS) {
        if (granted == Trouble.NONE) {
            keptPerS = usualPerS * 5 / 4;
            keptSinceMillis = nowMillis - PILED_UP_MILLIS;
            keptRecords = 0;
        }
        granted = granted == Trouble.OUTAGE ? granted : trouble;
        lagToBeatMillis = lagMillis;
        validUntilMillis = nowMillis + RESTART_MILLIS;
    }

    private boolean isValid() {
        return nowMillis < validUntilMillis;
    }
}
