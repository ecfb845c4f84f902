package dev.tercet.http;

import dev.tercet.api.Token;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Audits the events that are too frequent for a line each: batches, a service's reads, and denied requests. The first event of a
 * kind is written at once, and those that follow are counted and written as one line a minute. Each token has its own
 * limited number of kinds, and so have all anonymous callers together, so a flood writes little and hides nobody else.
 */
final class AuditCounts {
    static final long FLUSH_MS = 60_000;
    static final int KINDS_PER_TOKEN = 16;
    private static final String OTHERS = "others";

    private record Kind(String client, String action, String route) {}

    /** @param records in the batches that were acknowledged or may have been saved, or the numbers that were read; null for other requests */
    private record Count(
            String route, long requests, @Nullable Long records) {
        Count plus(Count other) {
            return new Count(
                    route,
                    requests + other.requests,
                    records == null || other.records == null ? null : records + other.records);
        }
    }

    private final AuditLog log;
    /** By token, which is empty for anonymous callers. */
    private Map<Optional<Token>, Map<Kind, Count>> unwritten = new HashMap<>();

    AuditCounts(AuditLog log) {
        this.log = log;
    }

    /** @param token null if the caller has none with a good signature */
    void denied(@Nullable Token token, String client, String code, String route) {
        add(token, new Kind(client, code, route), null);
    }

    void ingested(Token token, String client, long records) {
        add(token, new Kind(client, "ingest", IngestEndpoints.EDGES), records);
    }

    /** A backfill keeps edges from raising alerts, so it matters who sent one. */
    void backfilled(Token token, String client, long records) {
        add(token, new Kind(client, "backfill", IngestEndpoints.EDGES), records);
    }

    /**
     * Unlike the other events, a read has yet to happen. So it fails with NOT_READY unless this minute's first line of
     * its kind has been written, and the log has not failed since.
     *
     * @param numbers how many subscribers were asked about or shown; null for a page of an export
     */
    void read(Token token, String client, String action, @Nullable Long numbers) {
        Kind wanted = new Kind(client, "read", action);
        boolean needsLine = log.isFailing() || !isCounting(token, wanted);
        if (needsLine) {
            log.record(token, client, wanted.action, new Count(action, 1, numbers));
        }
        var _ = count(token, wanted, needsLine ? 0 : 1, numbers);
    }

    /** To be called every {@link #FLUSH_MS}, and at the end. */
    void flush() {
        Map<Optional<Token>, Map<Kind, Count>> due;
        synchronized (this) {
            due = unwritten;
            unwritten = new HashMap<>();
        }
        due.forEach((token, counts) -> counts.forEach((kind, count) -> {
            if (count.requests > 0) {
                write(token.orElse(null), kind, count);
            }
        }));
    }

    private void add(@Nullable Token token, Kind wanted, @Nullable Long records) {
        Kind kind;
        boolean first;
        synchronized (this) {
            first = !isCounting(token, wanted);
            kind = count(token, wanted, first ? 0 : 1, records);
        }
        if (first) {
            write(token, kind, new Count(kind.route, 1, records));
        }
    }

    private synchronized boolean isCounting(@Nullable Token token, Kind wanted) {
        return countsOf(token).containsKey(kindFor(token, wanted));
    }

    /** Returns the kind that the requests were counted under. */
    private synchronized Kind count(@Nullable Token token, Kind wanted, int requests, @Nullable Long recordsEach) {
        Kind kind = kindFor(token, wanted);
        Long records = recordsEach == null ? null : requests * recordsEach;
        countsOf(token).merge(kind, new Count(kind.route, requests, records), Count::plus);
        return kind;
    }

    private Kind kindFor(@Nullable Token token, Kind wanted) {
        Map<Kind, Count> counts = countsOf(token);
        return counts.size() < KINDS_PER_TOKEN || counts.containsKey(wanted)
                ? wanted
                : new Kind(OTHERS, wanted.action, OTHERS);
    }

    private Map<Kind, Count> countsOf(@Nullable Token token) {
        return unwritten.computeIfAbsent(Optional.ofNullable(token), _ -> new LinkedHashMap<>());
    }

    private void write(@Nullable Token token, Kind kind, Count count) {
        log.report(token, kind.client, kind.action, count);
    }
}
