package dev.tercet.client;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;

/** An error reply. Anything else in its place, such as a proxy's page, reads as a problem without an outcome. */
record Problem(String code, String detail, String outcome) {
    static Problem parse(int status, byte[] body) {
        Problem problem;
        try {
            problem = Json.MAPPER.readValue(body, Problem.class);
        } catch (IOException e) {
            problem = null;
        }
        problem = Objects.requireNonNullElse(problem, new Problem(null, null, null));
        return new Problem(problem.code, Objects.requireNonNullElse(problem.detail, "HTTP " + status), problem.outcome);
    }

    /** A code that this client does not know is replaced by one of the same status. */
    ErrorCode errorCode(int status) {
        return Stream.of(ErrorCode.values())
                .filter(known -> known.id().equals(code))
                .findFirst()
                .orElseGet(() -> switch (status) {
                    case 401 -> ErrorCode.UNAUTHENTICATED;
                    case 403 -> ErrorCode.FORBIDDEN;
                    case 413 -> ErrorCode.TOO_LARGE;
                    case 429 -> ErrorCode.BUFFERS_FULL;
                    default -> status < 500 ? ErrorCode.BAD_REQUEST : ErrorCode.NO_REPLY;
                });
    }

    static TercetException exception(int status, byte[] body) {
        Problem problem = parse(status, body);
        return new TercetException(problem.errorCode(status), problem.detail);
    }
}
