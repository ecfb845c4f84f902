package dev.tercet.backup;

import dev.tercet.api.Privacy;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;

/** The windows of retention that a cluster has had, by stamps. */
record Windows(Privacy.Retention retention) {
    /**
     * The seconds that were in force at a watermark, which a frozen T may have kept far behind the present setting. The
     * first era also holds before its start, since a restored cluster has ages before its first epoch.
     */
    long secondsAt(long watermark) {
        return retention.eras().stream()
                .reduce((earlier, era) -> hasBegun(era, watermark) ? era : earlier)
                .map(RetentionPolicy.Era::seconds)
                .orElse(0L);
    }

    EdgeCode codeAt(long watermark) {
        return new EdgeCode(watermark, secondsAt(watermark), EdgeCode.DATE_BITS);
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

    private boolean hasBegun(RetentionPolicy.Era era, long watermark) {
        return era.from() >= 0 && era.from() * retention.epochMs() <= watermark;
    }
}
