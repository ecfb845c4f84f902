package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.Producer;
import dev.tercet.client.TercetClient;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ingest", description = "Send records from files or standard input. Sending them twice does no harm.")
final class IngestCommand implements Callable<Void> {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final long PROGRESS_EVERY_S = 2;

    /** @param count with {@code --wait}: the first answer that includes the records */
    private record Result(long records, long batches, long stamp, long retries, Answers.@Nullable Count count) {}

    @Parameters(paramLabel = "FILE", description = "Lines of a,b, or *.bin; gzipped or not. Default: standard input.")
    private List<String> files = List.of("-");

    @Option(names = "--format", paramLabel = "csv|binary", description = "Default: by the file's name.")
    private RecordFile.@Nullable Format format;

    @Option(names = "--batch", paramLabel = "N", description = "Records in a batch. Default: ${DEFAULT-VALUE}.")
    private int batchRecords = Producer.Options.DEFAULT.batchRecords();

    @Option(
            names = "--in-flight",
            paramLabel = "N",
            description = "Batches under way at once. Default: ${DEFAULT-VALUE}.")
    private int inFlight = Producer.Options.DEFAULT.batchesInFlight();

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

    private long shownRecords;
    private long shownRetries;

    @Override
    public Void call() throws IOException {
        TercetClient client = target.client(TIMEOUT);
        Producer producer =
                new Producer(client, new Producer.Options(batchRecords, inFlight, Producer.Options.DEFAULT.linger()));
        try {
            send(producer);
        } catch (IOException | TercetException e) {
            output.note("Stopped with " + Words.number(producer.progress().records()) + " records acknowledged.");
            throw e;
        }
        Producer.Progress sent = producer.progress();
        Answers.Count count = wait ? client.count(Moment.atLeast(sent.stamp())) : null;
        target.seen().raiseTo(client.watermark());
        output.print(
                new Result(sent.records(), sent.batches(), sent.stamp(), sent.retries(), count),
                () -> Words.number(sent.records()) + " records acknowledged"
                        + (count != null
                                ? "\n" + Words.count(count)
                                : sent.records() > 0
                                        ? "; every answer from T = " + sent.stamp() + " on includes them"
                                        : ""));
        return null;
    }

    private void send(Producer producer) throws IOException {
        try (ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();
                producer) {
            if (!quiet) {
                ticker.scheduleAtFixedRate(
                        () -> show(producer.progress()), PROGRESS_EVERY_S, PROGRESS_EVERY_S, TimeUnit.SECONDS);
            }
            for (String file : files) {
                RecordFile.read(file, format, producer::add);
            }
        }
    }

    private void show(Producer.Progress progress) {
        if (progress.records() > shownRecords || progress.retries() > shownRetries) {
            output.note(Words.number(progress.records()) + " acknowledged, "
                    + Words.number((progress.records() - shownRecords) / PROGRESS_EVERY_S) + " a second"
                    + (progress.retries() > shownRetries ? "; trying again: " + progress.lastSetback() : ""));
        }
        shownRecords = progress.records();
        shownRetries = progress.retries();
    }
}
