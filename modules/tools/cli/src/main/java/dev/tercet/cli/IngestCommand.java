package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.Producer;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "ingest",
        description =
                "Send records from files or standard input. Repeats count once, but bring back a number that was erased since.")
final class IngestCommand implements Callable<Void> {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /**
     * @param resent records that their site lost after it had acknowledged them, and that were saved again
     * @param count with {@code --wait}: the first answer that includes the records
     */
    private record Result(
            long records,
            long rejected,
            long batches,
            long stamp,
            long retries,
            long resent,
            Answers.@Nullable Count count) {}

    @Mixin
    private RecordFiles files;

    @Option(names = "--batch", paramLabel = "N", description = "Records in a batch. Default: ${DEFAULT-VALUE}.")
    private int batchRecords = Producer.Options.DEFAULT.batchRecords();

    @Option(
            names = "--in-flight",
            paramLabel = "N",
            description = "Batches under way at once. Default: ${DEFAULT-VALUE}.")
    private int inFlight = Producer.Options.DEFAULT.batchesInFlight();

    // With it a late file raises the alerts that live calls would. It is off because a date that is too early cannot be
    // corrected. Turn it on if the files have the times of the calls (journal/call-times.md).
    @Option(
            names = "--time-column",
            paramLabel = "NAME",
            description = "The column with the time of each call, or DATE,TIME.")
    private @Nullable String timeColumn;

    @Mixin
    private TimeOptions times;

    @Option(names = "--wait", description = "Return only once the records are counted, and show the count.")
    private boolean wait;

    @Option(
            names = {"-q", "--quiet"},
            description = "Show no progress.")
    private boolean quiet;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException {
        TercetClient client = times.sender(target.client(TIMEOUT));
        if (wait) {
            requireMayWait(client);
        }
        if (timeColumn != null) {
            requireFirstCalls(client);
        }
        Producer producer = new Producer(
                client, new Producer.Options(batchRecords, inFlight, Producer.Options.DEFAULT.linger()), output::note);
        Rejects rejects = files.openRejects(false);
        Thread lastWords = new Thread(() -> reportSignal(producer, rejects));
        Runtime.getRuntime().addShutdownHook(lastWords);
        try {
            send(client, producer, rejects);
            files.requireNoneMisread();
        } catch (IOException | RuntimeException e) {
            output.note("Stopped with " + Words.number(producer.progress().records()) + " records acknowledged.");
            throwAnyDoubtBehind(e, producer);
            throw e;
        } finally {
            withdraw(lastWords);
            rejects.report(output);
        }
        Producer.Progress sent = producer.progress();
        Answers.Count count = wait ? awaitCount(client, sent) : null;
        target.seen().raiseTo(client.watermark());
        output.print(
                new Result(
                        sent.records(),
                        rejects.count(),
                        sent.batches(),
                        sent.stamp(),
                        sent.retries(),
                        producer.resentRecords(),
                        count),
                () -> Words.number(sent.records()) + " records acknowledged"
                        + (count != null
                                ? "\n" + Words.count(count)
                                : sent.records() > 0
                                        ? "; every answer from T = " + sent.stamp() + " on includes them"
                                        : ""));
        return null;
    }

    private void reportSignal(Producer producer, Rejects rejects) {
        output.note("Stopped with " + Words.number(producer.progress().records())
                + " records acknowledged, by a signal. Batches that were under way may be saved too.");
        try {
            rejects.flush();
            rejects.report(output);
        } catch (IOException e) {
            output.note("The file of rejects may lack its last lines: " + e.getMessage());
        }
    }

    private static void withdraw(Thread hook) {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // A signal has just come, and the hook is running.
        }
    }

    /** Only a plain no stops the ingest. Records can be saved while no count can be had. */
    private static void requireMayWait(TercetClient client) {
        try {
            client.withPatience(Duration.ZERO).count(Moment.LATEST);
        } catch (TercetException e) {
            if (e.code() == ErrorCode.FORBIDDEN) {
                throw new TercetException(
                        e.code(),
                        "nothing was sent, because --wait needs a token that may ask for the count: " + e.getMessage());
            }
        }
    }

    /** Calls are sent in any order, so the cluster must be one that picks the first of each edge. */
    private static void requireFirstCalls(TercetClient client) {
        Integer format = client.identity().format();
        if (format == null || format < Dates.FIRST_CALLS_FORMAT) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "nothing was sent, because this cluster would give edges the dates of later calls. Upgrade its nodes"
                            + " and run `tercet upgrade finalize` first, or use --time-column with the previous release's command");
        }
    }

    /** A failure here must not pass for one of the ingest. */
    private static Answers.Count awaitCount(TercetClient client, Producer.Progress sent) {
        try {
            return client.count(Moment.atLeast(sent.stamp()));
        } catch (TercetException e) {
            throw new TercetException(
                    e.code(),
                    "all " + Words.number(sent.records()) + " records are acknowledged, and count from T = "
                            + sent.stamp() + " on, so do not send them again; only the wait for the count failed: "
                            + e.getMessage());
        }
    }

    /** Every other exit code says that no more records were saved than were acknowledged. */
    private static void throwAnyDoubtBehind(Exception first, Producer producer) {
        try {
            producer.flush();
        } catch (TercetException e) {
            if (e.code() == ErrorCode.IN_DOUBT && !e.getMessage().equals(first.getMessage())) {
                throw new TercetException(ErrorCode.IN_DOUBT, first.getMessage() + "; and " + e.getMessage());
            }
        }
    }

    private void send(TercetClient client, Producer producer, Rejects rejects) throws IOException {
        try (rejects;
                IngestProgress progress = new IngestProgress(producer, files, rejects, output);
                producer) {
            if (!quiet) {
                progress.start();
            }
            TimeColumn time = TimeColumn.of(timeColumn, times.reader());
            if (time == null) {
                files.read(producer::add, rejects, () -> NumberOptions.countriesOf(client));
            } else {
                CallsByMinute calls = new CallsByMinute(
                        CallsByMinute.HELD_RECORDS,
                        System.currentTimeMillis(),
                        minute -> (first, second) -> producer.add(first, second, minute));
                files.read(calls, time, rejects, () -> NumberOptions.countriesOf(client));
                calls.send();
            }
            if (wait) {
                // The producer stays open meanwhile, so that it can send again what an outage loses.
                awaitCount(client, producer.flush());
            }
        }
    }
}
