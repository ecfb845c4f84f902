package dev.tercet.cli;

import dev.tercet.api.Answers;
import java.time.Instant;
import picocli.CommandLine.Option;

/** The stretch of time that a ranking covers, and its length. */
final class Window {
    @Option(
            names = {"-w", "--window", "--window-s"},
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description =
                    "How far back from T: up to 15m or, for surges, whole days up to 30d. Default: ${DEFAULT-VALUE}.")
    int seconds = 60;

    @Option(names = "--limit", paramLabel = "N", description = "How many at most. Default: ${DEFAULT-VALUE}.")
    int limit = 20;

    static String describe(long since, long watermark) {
        return (watermark - since > 1_000L * Answers.MAX_WINDOW_S + 60_000
                        ? "from " + Instant.ofEpochSecond(since / 1000)
                        : "in the " + Words.span(watermark - since))
                + " up to " + Words.watermark(watermark);
    }
}
