package dev.tercet.backup;

import dev.tercet.graph.Calendar;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;

/**
 * With the window, this decides when a cluster's retention visits each edge. A cluster knows an edge's last record only to
 * the period between two visits, so only a restore with the same timetable can let it go neither early nor late.
 */
public record Timetable(long seed, int parts, int epochMs) {
    /** Gives the last stamp of an edge's period. */
    interface Periods {
        long endOf(long smaller, long larger, long stamp);
    }

    Periods periods(long retentionS) {
        Settings settings = Settings.DEFAULT.withEpochs(epochMs, 1);
        Calendar calendar = new Calendar(
                RetentionPolicy.first(retentionS, 0), settings, Grouping.ofParts(new Sharding(seed, parts), parts));
        return (smaller, larger, stamp) ->
                settings.stampOf(calendar.endOfPeriod(smaller, larger, Math.ceilDiv(stamp, epochMs)));
    }
}
