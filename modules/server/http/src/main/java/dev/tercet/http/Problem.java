package dev.tercet.http;

import dev.tercet.api.BadRecord;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An error as RFC 9457 has it.
 *
 * @param outcome for a batch: "refused" or "unknown"
 * @param record the batch's first bad record, counted from 1, as is its {@code line}
 * @param through for a batch that is not saved: it can no longer be saved with this stamp or an earlier one
 * @param unlistedThrough with that: the batch may have been saved all the same, if it was first sent by this stamp
 */
record Problem(
        String type,
        String title,
        int status,
        String code,
        String detail,
        @Nullable String outcome,
        @Nullable Long record,
        @Nullable Long line,
        @Nullable Long through,
        @Nullable Long unlistedThrough) {
    static final String MEDIA_TYPE = "application/problem+json";
    private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

    static Problem of(int status, ErrorCode code, String detail) {
        return new Problem(
                "urn:tercet:" + code.id(),
                HttpStatus.getMessage(status),
                status,
                code.id(),
                detail,
                null,
                null,
                null,
                null,
                null);
    }

    static Problem denial(String detail, long through) {
        Problem plain = of(404, ErrorCode.NOT_FOUND, detail);
        return new Problem(plain.type, plain.title, plain.status, plain.code, detail, null, null, null, through, null);
    }

    /** Only the asker knows when it first sent the batch, so it is told from when on this is a denial. */
    static Problem doubt(long through, long unlistedThrough) {
        String detail = "the cluster has no exact list of its older batches. If this batch was first"
                + " sent after the stamp " + unlistedThrough + ", it is not saved. Otherwise nobody can tell";
        Problem plain = of(410, ErrorCode.HISTORY_GONE, detail);
        return new Problem(
                plain.type, plain.title, plain.status, plain.code, detail, null, null, null, through, unlistedThrough);
    }

    static Problem of(RuntimeException failure) {
        return switch (failure) {
            case TercetException known -> of(known.code().httpStatus(), known.code(), known.getMessage());
            case BadRecord bad ->
                of(400, ErrorCode.BAD_RECORD, bad.getMessage()).naming(bad);
            default -> {
                LOG.error("A request failed unexpectedly", failure);
                yield of(500, ErrorCode.INTERNAL, "the request failed unexpectedly; the node's log says why");
            }
        };
    }

    Problem withOutcome(boolean mayBeSaved) {
        return new Problem(
                type,
                title,
                status,
                code,
                detail,
                mayBeSaved ? "unknown" : "refused",
                record,
                line,
                through,
                unlistedThrough);
    }

    private Problem naming(BadRecord bad) {
        return new Problem(
                type, title, status, code, detail, outcome, bad.record(), bad.line(), through, unlistedThrough);
    }
}
