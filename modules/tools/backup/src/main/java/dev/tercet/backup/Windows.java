package dev.tercet.backup;

import dev.tercet.api.Privacy;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.util.Optional;
import java.util.function.Predicate;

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

    /** Whether records got their ages by the {@link Timetable} at the watermark. A paced or older sweep has other periods. */
    boolean keepsTimetableAt(long watermark) {
        return eraAt(watermark).map(era -> keepsTimetable(era, watermark)).orElse(true);
    }

    /** Whether all the edges that are left at the watermark got their ages so. */
    boolean areAllOnTimetableAt(long watermark) {
        long seconds = secondsAt(watermark);
        long oldest = watermark - 1_000 * seconds - slackMillisAt(watermark);
        Predicate<RetentionPolicy.Era> keeps = era -> era.seconds() == seconds && keepsTimetable(era, watermark);
        return seconds > 0
                && eraAt(oldest).filter(keeps).isPresent()
                && retention.eras().stream()
                        .filter(era -> !hasBegun(era, oldest) && hasBegun(era, watermark))
                        .allMatch(keeps);
    }

    private boolean keepsTimetable(RetentionPolicy.Era era, long watermark) {
        return era.pace() == null
                && era.resumes() * retention.epochMs() <= watermark
                && (era.staggered() || era.sweep(settings()).laps() == 1);
    }

    private Optional<RetentionPolicy.Era> eraAt(long watermark) {
        return retention.eras().stream().filter(era -> hasBegun(era, watermark)).reduce((_, later) -> later);
    }

    boolean changeBetween(long from, long to) {
        return retention.eras().stream()
                .anyMatch(era -> !hasBegun(era, from) && hasBegun(era, to) && era.seconds() != secondsAt(from));
    }

    /** A record that comes longer than this after the watermark gives its edge another age than one at the watermark. */
    long slackMillisAt(long watermark) {
        return retention.eras().stream()
                .filter(era -> era.seconds() > 0)
                .mapToLong(era -> era.sweep(settings()).period() * retention.epochMs()
                        + Math.max(0, era.resumes() * retention.epochMs() - 1_000 * era.seconds() - watermark))
                .max()
                .orElse(0);
    }

    private Settings settings() {
        return Settings.DEFAULT.withEpochs(retention.epochMs(), 1);
    }

    /** The era with which a cluster was founded always has, since a restored cluster has ages before its first epoch. */
    private boolean hasBegun(RetentionPolicy.Era era, long watermark) {
        return era.from() >= 0
                && era.from() * retention.epochMs() <= Math.max(watermark, firstStamp + retention.epochMs());
    }
}
