package dev.tercet.model;

import java.util.Locale;

/** Every way a request can fail. The wire, HTTP, the CLI and the metrics all use these codes, so they never change. */
public enum ErrorCode {
    BAD_REQUEST(400),
    BAD_RECORD(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    CONFLICT(409),
    HISTORY_GONE(410),
    TOO_LARGE(413),
    BUFFERS_FULL(429),
    FALLING_BEHIND(429),
    /** No longer sent, since the graph spills to disk. It stays because codes are never withdrawn. */
    MEMORY_FULL(429),
    DISK_FULL(429),
    INTERNAL(500),
    /** Stored bytes failed their checksum. */
    CORRUPT(500),
    NO_SECOND_SITE(503),
    /** The node is starting, catching up, or does not run the role that was asked for. */
    NOT_READY(503),
    NO_QUORUM(503),
    WATERMARK_BEHIND(503),
    SITE_UNREACHABLE(503),
    /** A wait ran out or a connection broke. The other side may have acted. */
    NO_REPLY(503),
    /** Another writer has taken the log over. */
    FENCED(503),
    /** The feed no longer holds the epochs asked for. */
    TRIMMED(503),
    /** The batch may have been saved. Any other code from ingest means that it was not and never will be. */
    IN_DOUBT(503),
    /** The nodes that the answer needs are up, but have too much to do. */
    OVERLOADED(503),
    /** A token has used what it may use in one UTC day. */
    QUOTA_EXCEEDED(429),
    /** A question needs more than the budget for reads, or its token's share, has room for just now. */
    TOO_COSTLY(429),
    /** The batch would have been stamped later than its {@code not_after}. */
    TOO_LATE(409);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int httpStatus() {
        return httpStatus;
    }

    /** Whether a batch that failed with this code may have been saved. If not, it never will be: it was refused. */
    public boolean mayHaveLanded() {
        return switch (this) {
            case IN_DOUBT, NO_REPLY, INTERNAL, CORRUPT, FENCED -> true;
            case BAD_REQUEST,
                    BAD_RECORD,
                    UNAUTHENTICATED,
                    FORBIDDEN,
                    NOT_FOUND,
                    CONFLICT,
                    HISTORY_GONE,
                    TOO_LARGE,
                    BUFFERS_FULL,
                    FALLING_BEHIND,
                    MEMORY_FULL,
                    DISK_FULL,
                    NO_SECOND_SITE,
                    NOT_READY,
                    NO_QUORUM,
                    WATERMARK_BEHIND,
                    SITE_UNREACHABLE,
                    TRIMMED,
                    OVERLOADED,
                    QUOTA_EXCEEDED,
                    TOO_COSTLY,
                    TOO_LATE -> false;
        };
    }

    public String id() {
        return name().toLowerCase(Locale.ROOT);
    }
}
