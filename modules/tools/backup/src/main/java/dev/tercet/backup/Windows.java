package dev.tercet.backup;

import dev.tercet.api.Privacy;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.util.Optional;

/**
 * The windows of retention that a cluster has had, by stamps.
 *
 * @param firstStamp the cluster's
 */
record Windows(Privacy.Retention retention, long firstStamp) {
    /** The seconds that were in force at a watermark, which a frozen T may have kept far behind the present setting. */
    long secondsAt(long watermark) {
        return eraAt(watermark).map(RetentionPolicy.Era::seconds).orElse(0L);
    }

    EdgeCode codeAt(long watermark, boolean withTimetable) {
        long seconds = secondsAt(watermark);
        Timetable timetable = withTimetable && seconds > 0
                ? new Timetable(Long.parseLong(retention.seed()), retention.parts(), retention.epochMs())
                : null;
        return new EdgeCode(watermark, seconds, EdgeCode.DATE_BITS, timetable);
    }

    /** Whether the sweep was slowed at the watermark, so that its periods were not those of the {@link Timetable}. */
    boolean isPacedAt(long watermark) {
        return eraAt(watermark).map(RetentionPolicy.Era::pace).isPresent();
    }

    private Optional<RetentionPolicy.Era> eraAt(long watermark) {
        return retention.eras().stream().filter(era -> hasBegun(era, watermark)).reduce((_, later) -> later);
    }

    boolean changeBetween(long from, long to) {
        return retention.eras().stream()
                .anyMatch(era -> !hasBegun(era, from) && hasBegun(era, to) && era.seconds() != secondsAt(from));
    }

    /** The longest period of any sweep. Records of one edge that are further apart give it different ages. */
    long slackMillis() {
        Settings settings = Settings.DEFAULT.withEpochs(retention.epochMs(), 1);
        return retention.eras().stream()
                .filter(era -> era.seconds() > 0)
                .mapToLong(era -> era.sweep(settings).period() * retention.epochMs())
                .max()
                .orElse(0);
    }

    /** The era with which a cluster was founded always has, since a restored cluster has ages before its first epoch. */
    private boolean hasBegun(RetentionPolicy.Era era, long watermark) {
        return era.from() >= 0
                && era.from() * retention.epochMs() <= Math.max(watermark, firstStamp + retention.epochMs());
    }
}
