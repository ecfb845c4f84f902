package dev.tercet.feed;

import java.util.Collection;
import java.util.Comparator;

/** A run of a lane's sealed epochs that hold nothing for any reader. */
public record Lull(long after, long through) {
    /** The newest epoch, up to the given one, that none of the lulls covers. */
    public static long lastOutside(Collection<Lull> lulls, long epoch) {
        long last = epoch;
        for (Lull lull : lulls.stream()
                .sorted(Comparator.comparingLong(Lull::through).reversed())
                .toList()) {
            last = lull.covers(last) ? lull.after : last;
        }
        return last;
    }

    boolean covers(long epoch) {
        return after < epoch && epoch <= through;
    }
}
