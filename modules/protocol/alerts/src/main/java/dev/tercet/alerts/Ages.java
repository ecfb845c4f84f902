package dev.tercet.alerts;

import dev.tercet.cluster.Document;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Says which alerts are old enough to be deleted. Wrong clocks can move T ahead by any amount, so an alert ages only by
 * the time that a node's monotonic clock has seen pass. The rest, whether a leap or a stop of all nodes, is left out.
 */
final class Ages {
    private static final int MAX_GAPS = 16;

    /** A stretch of stamps that no node saw pass. */
    record Gap(long through, long millis) {}

    /** @param gaps oldest first */
    record Seen(long through, List<Gap> gaps) {}

    private final Scheduler scheduler;
    private final AlertTuning tuning;
    private final Document<Seen> seen;

    /** The stamp at which this node last left the document. */
    private long knownThrough = -1;

    /** Added to the monotonic clock, it gives the stamp that can truly have come since. */
    private long offsetMillis;

    Ages(Platform platform) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().alerts();
        this.seen = new Document<>(platform, "alerts-aged", Seen.class, new Seen(0, List.of()));
    }

    /**
     * The stamp before which an alert must have formed to be deleted.
     *
     * @param newestAlert when the last alert formed. A restored cluster has seen nothing pass since then.
     */
    long keptFrom(long watermark, LongSupplier newestAlert) {
        Seen present = seen.change(old -> advanced(
                old.through == 0 ? new Seen(Math.min(watermark, newestAlert.getAsLong()), List.of()) : old, watermark));
        if (present.through == watermark) {
            knownThrough = watermark;
            long offset = watermark - scheduler.monotonicMillis();
            // What is too little to count as a gap is carried over, so that small leaps add up to one.
            offsetMillis = offset - offsetMillis > tuning.unseenMillis ? offset : Math.min(offset, offsetMillis);
        }
        return keptFrom(present.through, present.gaps);
    }

    private long keptFrom(long through, List<Gap> gaps) {
        long stamp = through - tuning.keepMillis;
        for (Gap gap : gaps.reversed()) {
            stamp -= gap.through > stamp ? gap.millis : 0;
        }
        return stamp;
    }

    private Seen advanced(Seen old, long watermark) {
        if (old.through != knownThrough) {
            knownThrough = old.through;
            offsetMillis = old.through - scheduler.monotonicMillis();
        }
        if (watermark - old.through < tuning.ageingStepMillis) {
            return old;
        }
        List<Gap> gaps = new ArrayList<>(old.gaps);
        long unseen = watermark - offsetMillis - scheduler.monotonicMillis();
        if (unseen > tuning.unseenMillis) {
            gaps.add(new Gap(watermark, unseen));
        }
        long keptFrom = keptFrom(watermark, gaps);
        gaps.removeIf(gap -> gap.through <= keptFrom);
        if (gaps.size() > MAX_GAPS) {
            // Alerts that formed between the two are then kept for longer.
            Gap oldest = gaps.removeFirst();
            gaps.set(0, new Gap(gaps.getFirst().through, gaps.getFirst().millis + oldest.millis));
        }
        return new Seen(watermark, gaps);
    }
}
