package dev.tercet.cli;

import dev.tercet.client.Producer;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** Shows how far an ingest has come: as a bar on a terminal if the size is known, and otherwise as lines for a log. */
final class IngestProgress implements AutoCloseable {
    private static final int LINE_EVERY_MS = 2_000;
    private static final int BAR_EVERY_MS = 250;

    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();
    private final long startNanos = System.nanoTime();
    private final Producer producer;
    private final RecordFiles files;
    private final Rejects rejects;
    private final Output output;
    private @Nullable ProgressBar bar;
    private Producer.Progress shown;
    private long shownRejects;

    IngestProgress(Producer producer, RecordFiles files, Rejects rejects, Output output) {
        this.producer = producer;
        this.files = files;
        this.rejects = rejects;
        this.output = output;
        this.shown = producer.progress();
    }

    void start() {
        if (!output.isTerminal() || files.totalBytes() == 0) {
            ticker.scheduleAtFixedRate(this::printLine, LINE_EVERY_MS, LINE_EVERY_MS, TimeUnit.MILLISECONDS);
            return;
        }
        ProgressBar started = bar(files.totalBytes(), text -> output.draw(JobProgress.ERASE_LINE + text));
        bar = started;
        ticker.scheduleAtFixedRate(() -> move(started), 0, BAR_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    static ProgressBar bar(long totalBytes, Consumer<String> draw) {
        return JobProgress.styled(draw)
                .setInitialMax(totalBytes)
                .setUnit(" MB", 1_000_000)
                .build();
    }

    @Override
    public void close() {
        ticker.close();
        if (bar != null) {
            bar.close();
            output.draw(JobProgress.ERASE_LINE);
        }
    }

    private void move(ProgressBar moving) {
        Producer.Progress now = producer.progress();
        if (now.retries() > shown.retries()) {
            output.draw(JobProgress.ERASE_LINE);
            output.note("Trying again: " + now.lastSetback());
        }
        moving.stepTo(files.bytesOf(now.records()));
        moving.setExtraMessage(rejects.count() == 0 ? "" : Words.number(rejects.count()) + " rejected");
        shown = now;
    }

    private void printLine() {
        Producer.Progress now = producer.progress();
        long rejected = rejects.count();
        if (!now.equals(shown) || rejected > shownRejects) {
            long totalBytes = files.totalBytes();
            output.note(Words.number(now.records()) + " acknowledged, "
                    + Words.number((now.records() - shown.records()) * 1000 / LINE_EVERY_MS) + " a second"
                    + (rejected > 0 ? ", " + Words.number(rejected) + " rejected" : "")
                    + (totalBytes > 0
                            ? ", "
                                    + JobProgress.estimate(
                                            (double) files.bytesOf(now.records()) / totalBytes, startNanos)
                            : "")
                    + (now.retries() > shown.retries() ? "; trying again: " + now.lastSetback() : ""));
        }
        shown = now;
        shownRejects = rejected;
    }
}
