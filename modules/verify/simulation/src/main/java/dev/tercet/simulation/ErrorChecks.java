package dev.tercet.simulation;

import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.simulation.History.Failure;
import java.util.List;
import java.util.stream.Stream;

/** Which errors may take the place of an answer. Every question that the analysts ask is valid. */
final class ErrorChecks {
    /** In which news of the cluster's record reaches every node of a whole cluster. */
    private static final long NEWS_MILLIS = 5_000;

    private ErrorChecks() {}

    static Stream<String> errorsAreTrue(History history) {
        return history.failures.stream()
                .filter(failure -> !isAllowed(failure, history))
                .map(Failure::toString);
    }

    /** A whole cluster may fail one question in twenty, unless it was told to wait for a stamp. */
    static Stream<String> fewFailBetweenFaults(History history) {
        List<Failure> failed = history.failures.stream()
                .filter(failure -> failure.code().httpStatus() == 503
                        && isCalm(
                                history,
                                failure.node(),
                                failure.moment(),
                                failure.askedMillis(),
                                failure.receivedMillis()))
                .toList();
        long asked = failed.size()
                + history.answers.stream()
                        .filter(answer -> isCalm(
                                history, answer.node(), answer.moment(), answer.askedMillis(), answer.receivedMillis()))
                        .count();
        return failed.size() <= 1 + asked / 20
                ? Stream.empty()
                : Stream.of("of " + asked + " questions, these failed: " + failed);
    }

    private static boolean isCalm(History history, String node, Moment moment, long askedMillis, long receivedMillis) {
        return moment.minWatermark() == 0
                && moment.at() == null
                && history.calms.stream().anyMatch(calm -> calm.covers(node, askedMillis, receivedMillis));
    }

    private static boolean isAllowed(Failure failure, History history) {
        if (failure.code() == ErrorCode.CONFLICT) {
            return failure.question() instanceof Question.DaySurges days
                    && days.upgradeSeenMillis().stream().anyMatch(seen -> mayNotKnow(failure, seen, history));
        }
        return failure.code() == ErrorCode.HISTORY_GONE
                ? mayBeGone(failure, history.keptMillis)
                : failure.code() == ErrorCode.TOO_COSTLY || failure.code().httpStatus() == 503;
    }

    /** A node must know of an upgrade once it has been part of a whole cluster for a while since. */
    private static boolean mayNotKnow(Failure failure, long upgradeMillis, History history) {
        return history.calms.stream()
                .noneMatch(calm -> calm.nodes().contains(failure.node())
                        && Math.max(calm.fromMillis(), upgradeMillis) + NEWS_MILLIS
                                <= Math.min(calm.untilMillis(), failure.askedMillis()));
    }

    /** The count is kept for ever. A window, or a T that is unknown here, may begin before the history does. */
    private static boolean mayBeGone(Failure failure, long keptMillis) {
        Long at = failure.moment().at();
        return switch (failure.question()) {
            case Question.Count _ -> false;
            case Question.Subscribers _,
                    Question.Triangles _,
                    Question.Contacts _,
                    Question.Days _,
                    Question.Group _,
                    Question.Near _ ->
                at == null || at < failure.receivedMillis() - keptMillis + BatchChecks.STAMP_ERROR_MILLIS;
            default -> true;
        };
    }
}
