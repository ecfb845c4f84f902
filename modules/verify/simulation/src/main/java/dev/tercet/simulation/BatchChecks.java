package dev.tercet.simulation;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What producers were promised. */
final class BatchChecks {
    static final long STAMP_ERROR_MILLIS = 2_000;

    static final long REPLY_MILLIS = 5_000;

    private BatchChecks() {}

    static Stream<String> acknowledgedSurvives(History history) {
        return breaches(
                history,
                batch -> history.isAudited && batch.acknowledgement().isPresent() && batch.countedFrom == null);
    }

    /** A batch must be refused rather than stamped after its {@code not_after}. */
    static Stream<String> refusedNeverCounts(History history) {
        return breaches(
                history,
                batch -> batch.countedFrom != null && (batch.wasOnlyRefused() || batch.countedFrom > batch.notAfter));
    }

    /** A retry gets the original stamp, and other content under a saved sequence is never accepted. */
    static Stream<String> retryReturnsTheStamp(History history) {
        return breaches(
                history,
                batch -> batch.reusesSequence
                        ? batch.acknowledgement().isPresent() || batch.countedFrom != null
                        : batch.attempts.stream()
                                        .map(Batch.Attempt::stamp)
                                        .filter(Objects::nonNull)
                                        .distinct()
                                        .count()
                                > 1);
    }

    /** The stamp was given at some moment during an attempt that was not refused. */
    static Stream<String> stampIsTimely(History history) {
        return breaches(
                history,
                batch -> batch.acknowledgement()
                        .filter(acknowledged -> {
                            long firstSent = batch.attempts.stream()
                                    .filter(attempt -> !attempt.refused())
                                    .mapToLong(Batch.Attempt::sentMillis)
                                    .min()
                                    .orElseThrow();
                            long stamp = Objects.requireNonNull(acknowledged.stamp());
                            return stamp < firstSent - STAMP_ERROR_MILLIS
                                    || stamp > acknowledged.repliedMillis() + STAMP_ERROR_MILLIS;
                        })
                        .isPresent());
    }

    /** No fault elsewhere is an excuse: the reply may be a refusal, or say that the batch is in doubt. */
    static Stream<String> repliesInTime(History history) {
        return breaches(history, batch -> batch.longestWaitMillis > REPLY_MILLIS);
    }

    static Stream<String> lookupIsFinal(History history) {
        return breaches(
                history,
                batch -> history.isAudited
                        && batch.lookups.stream()
                                .anyMatch(lookup -> lookup.stamp() == null
                                        ? batch.countedFrom != null && deniesTooLate(history, batch, lookup)
                                        : !lookup.stamp().equals(batch.countedFrom)));
    }

    /** A batch that counts may be denied only while it could still have been on its way. */
    private static boolean deniesTooLate(History history, Batch batch, Batch.Lookup denial) {
        long askedMillis = denial.askedMillis();
        long countedFrom = Objects.requireNonNull(batch.countedFrom);
        boolean wasKnown = batch.attempts.stream()
                        .anyMatch(attempt -> attempt.stamp() != null && attempt.repliedMillis() < askedMillis)
                || batch.lookups.stream()
                        .anyMatch(lookup -> lookup.stamp() != null && lookup.repliedMillis() < askedMillis)
                || history.answers.stream()
                        .anyMatch(answer -> answer.receivedMillis() < askedMillis && answer.watermark() >= countedFrom);
        boolean wasFinal = history.retirements.stream()
                .anyMatch(retired -> retired.sites().contains(batch.site)
                        && retired.covers(askedMillis, denial.repliedMillis())
                        && batch.attempts.stream()
                                .noneMatch(attempt -> attempt.repliedMillis() >= retired.untilMillis()));
        return wasKnown || wasFinal || countedFrom <= denial.through();
    }

    static Stream<String> loneSiteAcknowledgesNothing(History history) {
        return history.cuts.stream()
                .flatMap(cut -> breaches(
                        history,
                        batch -> cut.sites().equals(List.of(batch.site))
                                && batch.acknowledgement().isPresent()
                                && batch.attempts.stream().allMatch(attempt -> attempt.sentMillis() > cut.fromMillis())
                                && batch.acknowledgement().get().repliedMillis() < cut.untilMillis()));
    }

    private static Stream<String> breaches(History history, Predicate<Batch> isBreach) {
        return history.batches.stream().filter(isBreach).map(Batch::toString);
    }
}
