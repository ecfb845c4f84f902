package dev.tercet.checker;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What one HTTP request got from one node. */
record Reply(
        String node,
        String site,
        long sent,
        long received,
        int status,
        @Nullable String retryAfter,
        String body) {
    /** The node could not be connected to. */
    static final int NOT_SENT = -1;

    static final int NO_REPLY = 0;

    boolean succeeded() {
        return status == 200;
    }

    JsonNode json() {
        try {
            return status > 0 ? History.JSON.readTree(body) : MissingNode.getInstance();
        } catch (JsonProcessingException e) {
            return MissingNode.getInstance();
        }
    }

    String text(String field) {
        return json().path(field).asText();
    }

    long number(String field) {
        return json().path(field).asLong(-1);
    }

    @Override
    public String toString() {
        return "%s, asked at %s, said %d after %d ms: %.300s"
                .formatted(node, Instant.ofEpochMilli(sent), status, received - sent, body);
    }
}
