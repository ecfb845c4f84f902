package dev.tercet.cli;

import dev.tercet.api.FeedPosition;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.client.ChangeFeed;
import dev.tercet.client.NodeClient;
import dev.tercet.client.TercetClient;
import dev.tercet.kafka.ChangeTopic;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import io.micrometer.core.instrument.Gauge;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "changes",
        description = "Give every subscriber's counts once, and from then on those that have changed.")
final class ChangesCommand implements Callable<Void> {
    private static final Duration FOR_EVER = Duration.ofDays(365_000);
    private static final int MAX_SHARES = 256;
    private static final int MOST_SPOILT_ROUNDS = 3;

    private record Mark(long watermark, FeedPosition position) {}

    @Option(
            names = "--every",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "From the start of one round to that of the next. Default: 1m.")
    private int everyS = 60;

    @Option(
            names = "--after",
            paramLabel = "POSITION",
            description = "Resume after the round with this position. A topic has its own.")
    private @Nullable String after;

    @Option(names = "--once", description = "End after one round.")
    private boolean once;

    @Option(
            names = "--shares",
            paramLabel = "N",
            description = "How many pages to read at once. Default: ${DEFAULT-VALUE}.")
    private int shares = 16;

    @Option(
            names = "--to-kafka",
            paramLabel = "TOPIC",
            description = "Write to this compacted topic, resuming after the last watermark in it.")
    private @Nullable String topic;

    @Mixin
    private KafkaOptions kafka;

    @Mixin
    private Target target;

    @Mixin
    private MetricsPort metrics;

    @Mixin
    private Output output;

    private final AtomicLong completed = new AtomicLong();

    private interface Round {
        /**
         * @param since null for a snapshot
         * @param ends gives the present position, which stays in the history only for a while
         * @return the round's end, or nothing if a snapshot was needed and that had left the history
         */
        Optional<FeedPosition> run(@Nullable FeedPosition since, Supplier<FeedPosition> ends);
    }

    @Override
    public Void call() throws IOException, InterruptedException {
        if (everyS < 1 || shares < 1 || shares > MAX_SHARES) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "--every is 1s or more, and --shares is from 1 to " + MAX_SHARES);
        }
        kafka.requireWith(topic);
        try (Closeable _ = metrics.serve(
                meters -> Gauge.builder("tercet.changes.watermark.timestamp.seconds", () -> completed.get() / 1000.0)
                        .description("The watermark of this process's last whole round, or 0")
                        .register(meters))) {
            run();
        }
        return null;
    }

    private void run() throws IOException, InterruptedException {
        FeedPosition asked = after == null || after.equals("0") ? null : FeedPosition.parse(after);
        // A mistyped address fails here. From then on, the feed outwaits any outage.
        Operations.Identity cluster = target.client().identity();
        ChangeFeed feed = new ChangeFeed(target.clients(shares, FOR_EVER));
        if (topic == null) {
            try (PrintedRows sink = new PrintedRows(output)) {
                follow(
                        cluster,
                        asked,
                        (since, ends) -> Optional.of(ends.get()).filter(end -> print(feed, sink, since, end)),
                        _ -> true,
                        end -> learnReader(feed, sink, end));
            }
            return;
        }
        try (ChangeTopic sink = new ChangeTopic(kafka.settings(), topic, cluster)) {
            OptionalLong own = sink.watermark();
            FeedPosition first = own.isEmpty() || "0".equals(after)
                    ? null
                    : notLaterThan(asked, new FeedPosition(own.getAsLong(), cluster.name()));
            follow(cluster, first, (since, ends) -> publish(feed, sink, since, ends), sink::endRound, _ -> {});
        }
    }

    /** The topic says whose rows it has, and going on from a later position than its own would leave a gap in it. */
    private static FeedPosition notLaterThan(@Nullable FeedPosition asked, FeedPosition own) {
        return asked != null && asked.watermark() < own.watermark() ? asked : own;
    }

    /**
     * @param endRound says whether the reader has got the whole round, and nothing else
     * @param betweenRounds is given the position that has just been printed
     */
    private void follow(
            Operations.Identity cluster,
            @Nullable FeedPosition first,
            Round round,
            LongPredicate endRound,
            Consumer<FeedPosition> betweenRounds)
            throws InterruptedException {
        TercetClient client = target.client(FOR_EVER);
        if (first != null || topic != null) {
            client.advanceTo(confirmedWatermark(client, first == null ? 0 : first.watermark()));
        }
        WatermarkFile seen = target.seen();
        client.advanceTo(seen.read());
        int spoiltRounds = 0;
        for (FeedPosition since = first; ; ) {
            long startNanos = System.nanoTime();
            FeedPosition end = round.run(since, () -> requireSame(cluster, ChangeFeed.nextPosition(client)))
                    .orElse(null);
            if (end == null) {
                if (++spoiltRounds == MOST_SPOILT_ROUNDS) {
                    throw new TercetException(
                            ErrorCode.HISTORY_GONE,
                            "no snapshot could be read before its watermark had left the history");
                }
                since = null;
                continue;
            }
            long watermark = end.watermark();
            seen.raiseTo(watermark);
            if (!endRound.test(watermark)) {
                String why = "the topic " + topic + " has lost messages, or something else has written to it";
                if (++spoiltRounds == MOST_SPOILT_ROUNDS) {
                    throw new TercetException(
                            ErrorCode.CONFLICT, why + ", again and again; run one command for each topic");
                }
                output.note("Starting from a new snapshot, because " + why + ".");
                since = null;
                continue;
            }
            spoiltRounds = 0;
            completed.set(watermark);
            output.print(
                    new Mark(watermark, end), () -> "Complete at " + Words.watermark(watermark) + ", position " + end);
            if (once) {
                return;
            }
            betweenRounds.accept(end);
            since = end;
            Thread.sleep(Duration.ofSeconds(everyS).minusNanos(System.nanoTime() - startNanos));
        }
    }

    private static FeedPosition requireSame(Operations.Identity cluster, FeedPosition end) {
        if (!cluster.name().equals(end.cluster())) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "another cluster now answers at this address, so the feed must begin again with a snapshot");
        }
        return end;
    }

    /** A local answer will not do, since it may be older than the rows of a round that was cut short. */
    private static long confirmedWatermark(TercetClient client, long least) {
        for (Iterator<NodeClient> nodes = client.nodes().iterator(); ; ) {
            try {
                return nodes.next().count(Moment.atLeast(least)).watermark();
            } catch (TercetException e) {
                if (!nodes.hasNext() || e.code() == ErrorCode.WATERMARK_BEHIND) {
                    throw e;
                }
            }
        }
    }

    /** A snapshot does not say who has left, so a reader whose rows are not known must first empty its store. */
    private boolean print(ChangeFeed feed, PrintedRows sink, @Nullable FeedPosition since, FeedPosition end) {
        if (since == null && once) {
            feed.snapshot(end, sink::print);
        } else if (since == null || !catchUp(feed, since, end, sink::print)) {
            if (since != null) {
                requireKnownReader(sink, since);
                noteSnapshot(since);
            }
            if (!withinHistory(() -> sink.overwrite(rows -> feed.snapshot(end, rows)))) {
                return false;
            }
        }
        sink.endRound();
        return true;
    }

    /** A resumed feed reads one snapshot without printing it, so that it too can bridge a later gap. */
    private static void learnReader(ChangeFeed feed, PrintedRows sink, FeedPosition end) {
        if (!sink.knowsItsReader()) {
            var _ = withinHistory(() -> sink.learn(rows -> feed.snapshot(end, rows)));
        }
    }

    private void noteSnapshot(FeedPosition since) {
        output.note("Starting from a new snapshot, because " + tooFarBehind(since) + ".");
    }

    private static void requireKnownReader(PrintedRows sink, FeedPosition since) {
        if (!sink.knowsItsReader()) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE,
                    tooFarBehind(since)
                            + "; discard the rows that you have, and start from a new snapshot by leaving out --after");
        }
    }

    /** Before a snapshot the whole topic is read, which can take hours. So its end is chosen only after that. */
    private Optional<FeedPosition> publish(
            ChangeFeed feed, ChangeTopic sink, @Nullable FeedPosition since, Supplier<FeedPosition> ends) {
        if (since != null) {
            FeedPosition end = ends.get();
            if (catchUp(feed, since, end, sink::send)) {
                return Optional.of(end);
            }
            noteSnapshot(since);
        }
        CompletableFuture<FeedPosition> end = new CompletableFuture<>();
        boolean isWhole = withinHistory(() -> sink.overwrite(rows -> {
            end.complete(ends.get());
            feed.snapshot(end.join(), rows);
        }));
        return isWhole ? Optional.of(end.join()) : Optional.empty();
    }

    private static boolean catchUp(ChangeFeed feed, FeedPosition since, FeedPosition end, Consumer<long[][]> sink) {
        return withinHistory(() -> feed.changes(since, end, sink));
    }

    /** After an outage, T can leap past the whole history even while a round begins. */
    private static boolean withinHistory(Runnable reading) {
        try {
            reading.run();
            return true;
        } catch (TercetException e) {
            if (e.code() != ErrorCode.HISTORY_GONE) {
                throw e;
            }
            return false;
        }
    }

    private static String tooFarBehind(FeedPosition since) {
        return "the feed is too far behind: the cluster no longer has the changes after " + since
                + ", or that position is another cluster's, as after a restore";
    }
}
