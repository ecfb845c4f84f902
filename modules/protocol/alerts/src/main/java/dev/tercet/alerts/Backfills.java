package dev.tercet.alerts;

import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The stamps at which old records were loaded. An edge carries only its stamp, so live edges with the same stamps are
 * taken for old ones too.
 */
final class Backfills {
    /** Stamps this close together belong to one load, which keeps the document small. */
    private static final long JOIN_MILLIS = 1_000;

    private static final int MAX_SPANS = 2_000;

    record Span(long from, long through) {}

    /** @param spans oldest first */
    record Spans(List<Span> spans) {
        static final Spans NONE = new Spans(List.of());

        boolean covers(long stamp) {
            // A scan asks about recent stamps, so this mostly ends at the newest span.
            for (Span span : spans.reversed()) {
                if (span.from <= stamp) {
                    return stamp <= span.through;
                }
            }
            return false;
        }

        Spans with(List<Long> stamps) {
            List<Span> joined = new ArrayList<>();
            Stream.concat(spans.stream(), stamps.stream().map(stamp -> new Span(stamp, stamp)))
                    .sorted(Comparator.comparingLong(Span::from))
                    .forEach(span -> {
                        boolean joins = !joined.isEmpty() && span.from <= joined.getLast().through + JOIN_MILLIS;
                        Span first = joins ? joined.removeLast() : span;
                        joined.add(new Span(first.from, Math.max(first.through, span.through)));
                    });
            return new Spans(List.copyOf(joined.subList(Math.max(0, joined.size() - MAX_SPANS), joined.size())));
        }
    }

    private final Document<Spans> document;
    private final Turns turns;
    private final NavigableSet<Long> waiting = new TreeSet<>();
    private Spans saved = Spans.NONE;

    Backfills(Platform platform) {
        this.document = new Document<>(platform, "alerts-backfills", Spans.class, Spans.NONE);
        this.turns = new Turns(platform);
    }

    Spans read() {
        return document.read().value();
    }

    /** All the batches that are waiting share one write. */
    void mark(long stamp) {
        waiting.add(stamp);
        try {
            turns.run(() -> {
                if (!saved.covers(stamp)) {
                    saved = document.change(spans -> spans.with(
                            Stream.concat(waiting.stream(), Stream.of(stamp)).toList()));
                }
            });
        } finally {
            waiting.remove(stamp);
        }
    }
}
