package dev.tercet.cli;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** Shows how far a long job has come, and the time left: as a bar on a terminal, and otherwise as lines for a log. */
final class JobProgress implements AutoCloseable {
    static final String ERASE_LINE = "\r\033[K";

    private static final int LINE_EVERY_MS = 5_000;
    private static final int BAR_EVERY_MS = 250;
    private static final int BAR_COLUMNS = 79;
    private static final int STEPS = 1_000;

    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();
    private final LongSupplier startNanos;
    private final Output output;
    private final DoubleSupplier shareDone;
    private final Supplier<String> detail;
    private @Nullable ProgressBar bar;

    /** Both suppliers are called from another thread. */
    JobProgress(Output output, DoubleSupplier shareDone, Supplier<String> detail) {
        this(output, shareDone, detail, fromNow());
    }

    /** For a job in stages, whose share and start are those of the present stage. */
    JobProgress(Output output, DoubleSupplier shareDone, Supplier<String> detail, LongSupplier startNanos) {
        this.startNanos = startNanos;
        this.output = output;
        this.shareDone = shareDone;
        this.detail = detail;
    }

    void start() {
        if (!output.isTerminal()) {
            ticker.scheduleAtFixedRate(
                    () -> output.note(detail.get() + ", " + estimate(shareDone.getAsDouble(), startNanos.getAsLong())),
                    LINE_EVERY_MS,
                    LINE_EVERY_MS,
                    TimeUnit.MILLISECONDS);
            return;
        }
        ProgressBar started = styled(text -> output.draw(ERASE_LINE + text.replaceFirst(" *\\d+/" + STEPS, "")))
                .setInitialMax(STEPS)
                .build();
        bar = started;
        ticker.scheduleAtFixedRate(
                () -> started.stepTo((long) (STEPS * shareDone.getAsDouble())).setExtraMessage(detail.get()),
                0,
                BAR_EVERY_MS,
                TimeUnit.MILLISECONDS);
    }

    private static LongSupplier fromNow() {
        long nanos = System.nanoTime();
        return () -> nanos;
    }

    static ProgressBarBuilder styled(Consumer<String> draw) {
        return new ProgressBarBuilder()
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(BAR_EVERY_MS)
                .continuousUpdate()
                .setConsumer(new DelegatingProgressBarConsumer(draw, BAR_COLUMNS));
    }

    /** As in "40% done, 3 min left". */
    static String estimate(double shareDone, long startNanos) {
        double spentMs = (System.nanoTime() - startNanos) / 1e6;
        return (int) (100 * shareDone) + "% done"
                + (shareDone > 0 ? ", " + Words.span((long) (spentMs * (1 - shareDone) / shareDone)) + " left" : "");
    }

    @Override
    public void close() {
        ticker.close();
        if (bar != null) {
            bar.close();
            output.draw(ERASE_LINE);
        }
    }
}
