package dev.tercet.client;

import dev.tercet.api.Ingest;
import dev.tercet.model.ErrorCode;
import java.time.Duration;

/** The outcome of sending a batch once: acknowledged, refused or unknown. */
public sealed interface Attempt {
    /** Fsynced at two sites. */
    record Acknowledged(long stamp, int records) implements Attempt {}

    /**
     * This attempt stored nothing and never will.
     *
     * @param status the HTTP status, or 0 if nothing was sent
     */
    record Refused(int status, ErrorCode code, String detail, Duration retryAfter) implements Attempt {
        /** Whether the same batch may be accepted later. */
        public boolean isTemporary() {
            return status == 0 || status == 429 || status >= 500 || code == ErrorCode.TOO_LATE;
        }

        /** Whether its halves may be accepted now. */
        boolean isForItsSize() {
            return code == ErrorCode.TOO_LARGE
                    || (code == ErrorCode.BUFFERS_FULL && detail.contains(Ingest.TOO_NARROW));
        }
    }

    /** It may have been saved. Send it again. */
    record Unknown(String detail) implements Attempt {}
}
