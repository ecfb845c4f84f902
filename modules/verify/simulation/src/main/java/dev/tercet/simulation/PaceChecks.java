package dev.tercet.simulation;

import dev.tercet.model.RetentionPolicy.Pace;
import dev.tercet.platform.tuning.ForgettingTuning;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The recount follows the pace of expiry that the cluster publishes, so what was sent before must explain that pace. */
final class PaceChecks {
    /** That of every window that a run sets. */
    private static final long SLACK_MILLIS = 20_000;

    /** The cluster works from samples, so it may take the edges for this many times as many. */
    private static final int ESTIMATE = 2;

    /** A pace takes three times the work, or under four times if it has been slowed. */
    private static final int TIMES_THE_WORK = 4;

    private PaceChecks() {}

    static Stream<String> expiryIsOnTime(History history) {
        return Stream.concat(unexplainedPaces(history), unexplainedPauses(history));
    }

    /** Expiry may pause only for a time that had already passed, and in which T had stood still. */
    private static Stream<String> unexplainedPauses(History history) {
        long epochMs = history.published.settings().epochMs();
        long leadMillis = 2 * history.tuning.engine().horizonMillis;
        return history.published.eras().entrySet().stream()
                .flatMap(era -> history.answers.stream()
                        .filter(answer -> answer.watermark() >= era.getKey() * epochMs
                                && answer.receivedMillis() + leadMillis
                                        < era.getValue().resumes() * epochMs)
                        .limit(1)
                        .map(answer -> era + " puts expiry off, though T was moving at " + answer.receivedMillis()));
    }

    private static Stream<String> unexplainedPaces(History history) {
        long epochMs = history.published.settings().epochMs();
        return history.published.eras().entrySet().stream().flatMap(era -> {
            Pace pace = era.getValue().pace();
            if (pace == null) {
                return Stream.empty();
            }
            long slackMillis = (long) pace.steps() * pace.laps() * Math.max(1, 500 / epochMs) * epochMs;
            long allowedMillis = SLACK_MILLIS + TIMES_THE_WORK * mostWorkMillis(history, era.getKey() * epochMs);
            return slackMillis <= allowedMillis
                    ? Stream.empty()
                    : Stream.of(era + " has a slack of " + slackMillis + " ms, but the load explains " + allowedMillis);
        });
    }

    /** The edges cost what the tuning assumes, or what it took to count them, which was within the run. */
    private static long mostWorkMillis(History history, long beforeMillis) {
        ForgettingTuning tuning = history.tuning.forgetting();
        Set<List<Long>> edges = new HashSet<>();
        long firstMillis = beforeMillis;
        for (Batch batch : history.batches) {
            long sentMillis = Stream.concat(
                            batch.attempts.stream().map(Batch.Attempt::sentMillis), batch.awaited.stream())
                    .reduce(beforeMillis, Math::min);
            firstMillis = Math.min(firstMillis, sentMillis);
            for (int i = 0; sentMillis < beforeMillis && i < batch.ends.length; i += 2) {
                edges.add(List.of(batch.ends[i], batch.ends[i + 1]));
            }
        }
        long assumedMillis = 2L * edges.size() * tuning.assumedMicrosPerEntry / 1_000;
        return ESTIMATE * edges.size() <= tuning.unpacedEdges
                ? 0
                : ESTIMATE * Math.max(assumedMillis, beforeMillis - firstMillis);
    }
}
