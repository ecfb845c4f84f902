package dev.tercet.cli;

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
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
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

    private record Row(long subscriber, long triangles, long contacts) {}

    private record Mark(long watermark) {}

    @Option(
            names = "--every",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "From the start of one round to that of the next. Default: 1m.")
    private int everyS = 60;

    @Option(
            names = "--after",
            paramLabel = "STAMP",
            description = "Resume from a watermark that this cluster's feed has given. A topic has its own.")
    private @Nullable Long after;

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
        /** @param since null for a snapshot */
        void run(@Nullable Long since, long watermark);
    }

    @Override
    public Void call() throws IOException, InterruptedException {
        if (everyS < 1 || shares < 1 || shares > MAX_SHARES || (after != null && after < 0)) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "--every is 1s or more, --shares is from 1 to " + MAX_SHARES + ", and --after is not negative");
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
        // A mistyped address fails here. From then on, the feed outwaits any outage.
        Operations.Identity cluster = target.client().identity();
        ChangeFeed feed = new ChangeFeed(target.clients(shares, FOR_EVER));
        if (topic == null) {
            follow(cluster, after, (since, watermark) -> print(feed, since, watermark), _ -> true);
            return;
        }
        try (ChangeTopic sink = new ChangeTopic(kafka.settings(), topic, cluster)) {
            // Going on from a later stamp than the topic's own would leave a gap in it.
            OptionalLong own = sink.watermark();
            Long since =
                    own.isEmpty() ? null : Math.min(own.getAsLong(), Objects.requireNonNullElse(after, Long.MAX_VALUE));
            follow(cluster, since, (from, watermark) -> publish(feed, sink, from, watermark), sink::endRound);
        }
    }

    /** @param end says whether the reader has got the whole round, and nothing else */
    private void follow(Operations.Identity cluster, @Nullable Long first, Round round, LongPredicate end)
            throws InterruptedException {
        TercetClient client = target.client(FOR_EVER);
        if (first != null || topic != null) {
            client.advanceTo(confirmedWatermark(client, first == null ? 0 : first));
        }
        WatermarkFile seen = target.seen();
        client.advanceTo(seen.read());
        int spoiltRounds = 0;
        for (Long since = first; ; ) {
            long startNanos = System.nanoTime();
            long watermark = ChangeFeed.nextWatermark(client);
            requireSame(cluster, client);
            round.run(since, watermark);
            requireSame(cluster, client);
            seen.raiseTo(watermark);
            if (!end.test(watermark)) {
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
            output.print(new Mark(watermark), () -> "Complete at " + Words.watermark(watermark));
            if (once) {
                return;
            }
            since = watermark;
            Thread.sleep(Duration.ofSeconds(everyS).minusNanos(System.nanoTime() - startNanos));
        }
    }

    private static void requireSame(Operations.Identity cluster, TercetClient client) {
        if (!client.identity().name().equals(cluster.name())) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "another cluster now answers at this address, so the feed must begin again with a snapshot");
        }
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

    /** A snapshot does not say who has left, so only the reader can decide to begin again, by emptying its store. */
    private void print(ChangeFeed feed, @Nullable Long since, long watermark) {
        Consumer<long[][]> sink = rows -> output.printAll(
                Arrays.stream(rows).map(row -> new Row(row[0], row[1], row[2])).toList(),
                row -> row.subscriber + "," + row.triangles + "," + row.contacts);
        if (since == null) {
            feed.snapshot(watermark, sink);
        } else if (!catchUp(feed, since, watermark, sink)) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE,
                    tooFarBehind(since)
                            + "; discard the rows that you have, and start from a new snapshot by leaving out --after");
        }
    }

    private void publish(ChangeFeed feed, ChangeTopic sink, @Nullable Long since, long watermark) {
        if (since == null || !catchUp(feed, since, watermark, sink::send)) {
            if (since != null) {
                output.note("Starting from a new snapshot, because " + tooFarBehind(since) + ".");
            }
            sink.overwrite(rows -> feed.snapshot(watermark, rows));
        }
    }

    private static boolean catchUp(ChangeFeed feed, long since, long watermark, Consumer<long[][]> sink) {
        try {
            feed.changes(since, watermark, sink);
            return true;
        } catch (TercetException e) {
            if (e.code() != ErrorCode.HISTORY_GONE) {
                throw e;
            }
            return false;
        }
    }

    private static String tooFarBehind(long since) {
        return "the feed is too far behind: the cluster no longer has the changes after " + since
                + ", or that watermark is another cluster's, as after a restore";
    }
}
