package dev.tercet.simulation;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** One checker for each promise. Each names the first thing in a history that breaks it. */
enum Checker {
    ACKNOWLEDGED_SURVIVES(BatchChecks::acknowledgedSurvives),
    REFUSED_NEVER_COUNTS(BatchChecks::refusedNeverCounts),
    RETRY_RETURNS_THE_STAMP(BatchChecks::retryReturnsTheStamp),
    STAMP_IS_TIMELY(BatchChecks::stampIsTimely),
    REPLIES_IN_TIME(BatchChecks::repliesInTime),
    LOOKUP_IS_FINAL(BatchChecks::lookupIsFinal),
    LONE_SITE_ACKNOWLEDGES_NOTHING(BatchChecks::loneSiteAcknowledgesNothing),
    FREEZES_WHEN_CUT(AnswerChecks::freezesWhenCut),
    EXACT_AT_T(AnswerChecks::exactAtT),
    EXPIRY_IS_ON_TIME(PaceChecks::expiryIsOnTime),
    NOTES_AND_VERDICTS_SURVIVE(ReviewChecks::notesAndVerdictsSurvive),
    T_NEVER_GOES_BACK(AnswerChecks::neverGoesBack),
    T_IS_AS_ASKED(AnswerChecks::isAsAsked),
    T_IS_NOT_IN_THE_FUTURE(AnswerChecks::isNotInTheFuture),
    ERRORS_ARE_TRUE(ErrorChecks::errorsAreTrue),
    ANSWERS_BETWEEN_FAULTS(ErrorChecks::fewFailBetweenFaults),
    FRESH_THROUGH_ONE_FAULT(ServiceChecks::freshThroughOneFault),
    INGEST_GOES_ON(ServiceChecks::ingestGoesOn),
    SERVES_WHILE_CUT(ServiceChecks::servesWhileCut);

    private final Function<History, Stream<String>> breaches;

    Checker(Function<History, Stream<String>> breaches) {
        this.breaches = breaches;
    }

    static List<Violation> judge(History history) {
        return Stream.of(values())
                .flatMap(
                        checker -> checker
                                .breaches
                                .apply(history)
                                .findFirst()
                                .map(breach -> new Violation(checker.name(), breach))
                                .stream())
                .toList();
    }
}
