package dev.tercet.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An error reply. Anything else in its place, such as a proxy's page, reads as a problem without an outcome. */
record Problem(
        @Nullable String code,
        String detail,
        @Nullable String outcome,
        @Nullable Long through,
        @Nullable Long unlistedThrough) {
    static Problem parse(int status, byte[] body) {
        JsonNode json;
        try {
            json = Json.MAPPER.readTree(body);
        } catch (IOException notJson) {
            json = MissingNode.getInstance();
        }
        return new Problem(
                json.path("code").textValue(),
                json.path("detail").asText("HTTP " + status),
                json.path("outcome").textValue(),
                stampIn(json.path("through")),
                stampIn(json.path("unlisted_through")));
    }

    private static @Nullable Long stampIn(JsonNode field) {
        return field.isIntegralNumber() ? field.longValue() : null;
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
