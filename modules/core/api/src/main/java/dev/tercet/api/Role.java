package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a token's holder may do. */
public enum Role {
    /** Sends batches and asks what became of them. */
    INGEST,
    /** Does that, and may mark a batch as old records, which then raise no alerts. */
    BACKFILL,
    /** Asks questions. */
    ANALYST,
    /** Does all that, and changes the cluster. */
    OPERATOR,
    /** For another system: looks subscribers up, exports and follows changes, with no daily quota. It changes nothing. */
    SERVICE;

    @JsonValue
    public String id() {
        return name().toLowerCase(Locale.ROOT);
    }
}
