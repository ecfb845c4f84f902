package dev.tercet.cli;

import dev.tercet.api.Privacy;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "retention", description = "Show or change how long an edge stays after its last record.")
final class RetentionCommand implements Runnable {
    @Parameters(
            arity = "0..1",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "The new setting, such as 90d. With 0, edges stay for ever.")
    private @Nullable Integer seconds;

    @Option(
            names = "--yes",
            description = "Confirm a change that makes edges leave sooner. Without it, you are told how many.")
    private boolean confirmed;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public void run() {
        Privacy.Retention retention = seconds == null ? target.client().retention() : change(seconds);
        output.print(
                retention,
                () -> (retention.retentionS() == 0
                                ? "Edges stay for ever"
                                : "An edge stays for " + Words.number(retention.retentionS())
                                        + " s after its last record")
                        + (retention.since() == 0
                                ? "."
                                : ", from " + Instant.ofEpochMilli(retention.since()) + " on."));
    }

    private Privacy.Retention change(int wanted) {
        try {
            return target.client().setRetention(wanted, confirmed);
        } catch (TercetException e) {
            throw e.code() == ErrorCode.CONFLICT && !confirmed
                    ? new TercetException(e.code(), e.getMessage() + ": repeat it with --yes")
                    : e;
        }
    }
}
