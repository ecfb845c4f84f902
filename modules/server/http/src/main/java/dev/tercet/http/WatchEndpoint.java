package dev.tercet.http;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.api.Role;
import dev.tercet.api.Status;
import dev.tercet.api.Token;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Server-sent events. Each {@code advance} holds the totals at its watermark, and its {@code since} is the watermark
 * before it, or the Last-Event-ID. So the events cover time without gaps, and a client that was slow or away gets one
 * longer step in place of a queue.
 */
final class WatchEndpoint implements AutoCloseable {
    /** A watch looks its subscribers up at every advance of T, so it takes one more place for this many of them. */
    private static final int NUMBERS_PER_WATCHER = 50;

    private record Advance(
            long since,
            long watermark,
            long triangles,
            long edges,
            List<Answers.Subscriber> subscribers,
            boolean local) {}

    private record Frozen(long watermark, List<Status.Cause> heldBackBy) {}

    private final Answers answers;
    private final OtherSpellings spellings;
    private final Floors floors;
    private final Ticker defaultTicker;
    private final Ticker localTicker;
    private final RecentStatus status;
    private final ReadAudit audit;
    private final Quota watchers;
    private final long frozenMs;

    WatchEndpoint(
            Answers answers,
            OtherSpellings spellings,
            Floors floors,
            RecentStatus status,
            ReadAudit audit,
            Metrics metrics,
            Limits limits) {
        this.answers = answers;
        this.spellings = spellings;
        this.floors = floors;
        this.defaultTicker = new Ticker(answers, false);
        this.localTicker = new Ticker(answers, true);
        this.status = status;
        this.audit = audit;
        this.watchers = metrics.quota("watchers", limits.watchers());
        this.frozenMs = limits.frozenMs();
    }

    Route route() {
        return Route.get("/v1/watch", this::watch, Role.ANALYST, Role.SERVICE)
                .taking("numbers", "consistency", "min_watermark", "timeout_ms")
                .withOwnQuota();
    }

    @Override
    public void close() {
        defaultTicker.close();
        localTicker.close();
    }

    private void watch(Exchange exchange) throws IOException {
        List<Long> numbers = exchange.parameters().subscribers("numbers");
        Moment moment = exchange.parameters().moment();
        String lastId = exchange.header("Last-Event-ID");
        Long resumed = lastId == null || lastId.isEmpty()
                ? null
                : Parameters.parse("Last-Event-ID", lastId, 0, Long.MAX_VALUE);
        try (Quota.Share _ = watchers.take(exchange.token().id(), 1 + numbers.size() / NUMBERS_PER_WATCHER)) {
            audit.lookUp(exchange, "watch", numbers);
            spellings.requireNoneMissed(numbers);
            // The ticker's last count may be older than an answer that the client has had, so the first is asked for
            // anew. Without a quorum it may be older too, so it is local only if the client has asked for that.
            Ticker.Reading<Answers.Count> first = new Ticker.Reading<>(
                    floors.ask(exchange.token(), firstMoment(moment, resumed), answers::count), moment.local());
            try (OutputStream out = exchange.stream("text/event-stream")) {
                out.write(": watching\n\n".getBytes(StandardCharsets.UTF_8));
                new Watch(
                                exchange.token(),
                                moment.local(),
                                out,
                                numbers,
                                first.answer().watermark(),
                                resumed)
                        .run(first, () -> isStillAllowed(exchange));
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException("the node is stopping");
        }
    }

    /** A local T may be behind the event that the client has had from another node. */
    private static Moment firstMoment(Moment asked, @Nullable Long resumed) {
        return asked.local() && resumed != null
                ? new Moment(true, Math.max(asked.minWatermark(), resumed), null, asked.timeoutMs())
                : asked;
    }

    private boolean isStillAllowed(Exchange exchange) {
        try {
            exchange.requireStillAllowed();
            return true;
        } catch (TercetException revokedOrExpired) {
            return false;
        }
    }

    private final class Watch {
        private final Token token;
        private final boolean isLocal;
        private final Ticker ticker;
        private final OutputStream out;
        private final List<Long> numbers;
        /** Where the next advance starts, or null before the first of a new watch. */
        private @Nullable Long since;
        /** No event goes below this. */
        private long floor;
        /** The highest T that is known to have been reached. A Last-Event-ID is only the client's word. */
        private long reached;

        Watch(
                Token token,
                boolean isLocal,
                OutputStream out,
                List<Long> numbers,
                long watermark,
                @Nullable Long resumed) {
            this.token = token;
            this.isLocal = isLocal;
            this.ticker = isLocal ? localTicker : defaultTicker;
            this.out = out;
            this.numbers = numbers;
            this.since = resumed;
            this.reached = watermark;
            this.floor = resumed == null ? watermark : Math.max(watermark, resumed);
        }

        void run(Ticker.Reading<Answers.Count> first, BooleanSupplier allowed)
                throws IOException, InterruptedException {
            Ticker.Reading<Answers.Count> count = first;
            while (allowed.getAsBoolean()) {
                if (count == null) {
                    frozen(status.get().map(Status::heldBackBy).orElse(List.of()));
                } else if (since == null || count.answer().watermark() > since) {
                    try {
                        advance(count);
                    } catch (TercetException e) {
                        frozen(List.of(new Status.Cause("subscribers", e.code().id(), e.getMessage())));
                        Thread.sleep(frozenMs);
                    }
                }
                if (isLocal) {
                    floor = Math.max(floor, floors.of(token));
                }
                boolean floorIsSent = since != null && since == floor;
                count = ticker.after(floorIsSent ? floor : floor - 1, frozenMs);
            }
        }

        private void advance(Ticker.Reading<Answers.Count> reading) throws IOException {
            Answers.Count count = reading.answer();
            long at = count.watermark();
            Moment same = new Moment(reading.local(), at, at, Moment.DEFAULT_TIMEOUT_MS);
            List<Answers.Subscriber> rows = numbers.isEmpty()
                    ? List.of()
                    : Ticker.read(moment -> answers.subscribers(numbers, moment), same)
                            .answer()
                            .subscribers();
            if (!isLocal) {
                floors.raise(token, at);
            }
            send(
                    "id: " + at + "\nevent: advance",
                    new Advance(
                            since == null ? at : since, at, count.triangles(), count.edges(), rows, reading.local()));
            since = at;
            floor = at;
            reached = at;
        }

        private void frozen(List<Status.Cause> causes) throws IOException, InterruptedException {
            Ticker.Reading<Answers.Count> newer = ticker.after(reached, 0);
            reached = newer == null ? reached : newer.answer().watermark();
            send("event: frozen", new Frozen(Math.min(reached, since == null ? floor : since), causes));
        }

        private void send(String head, Object data) throws IOException {
            out.write((head + "\ndata: " + Json.MAPPER.writeValueAsString(data) + "\n\n")
                    .getBytes(StandardCharsets.UTF_8));
        }
    }
}
