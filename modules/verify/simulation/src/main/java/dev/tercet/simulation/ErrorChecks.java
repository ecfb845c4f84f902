package dev.tercet.simulation;

import dev.tercet.model.ErrorCode;
import dev.tercet.simulation.History.Failure;
import java.util.stream.Stream;

/** Which errors may take the place of an answer. Every question that the analysts ask is valid. */
final class ErrorChecks {
    private ErrorChecks() {}

    static Stream<String> errorsAreTrue(History history) {
        return history.failures.stream()
                .filter(failure -> !isAllowed(failure, history.keptMillis))
                .map(Failure::toString);
    }

    private static boolean isAllowed(Failure failure, long keptMillis) {
        return failure.code() == ErrorCode.HISTORY_GONE
                ? mayBeGone(failure, keptMillis)
                : failure.code() == ErrorCode.TOO_COSTLY || failure.code().httpStatus() == 503;
    }

    /** The count is kept for ever. A window, or a T that is unknown here, may begin before the history does. */
    private static boolean mayBeGone(Failure failure, long keptMillis) {
        Long at = failure.moment().at();
        return switch (failure.question()) {
            case Question.Count _ -> false;
            case Question.Subscribers _, Question.Triangles _ ->
                at == null || at < failure.receivedMillis() - keptMillis + BatchChecks.STAMP_ERROR_MILLIS;
            default -> true;
        };
    }
}
