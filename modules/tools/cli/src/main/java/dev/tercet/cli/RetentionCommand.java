package dev.tercet.cli;

import dev.tercet.api.Privacy;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "retention", description = "Show or change how long an edge stays after its last record.")
final class RetentionCommand implements Runnable {
    /** A window that is meant in days or months, and read in seconds or minutes, would delete the graph. */
    static final class PlainSpan implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            Span.requirePlain(text);
            return new Span.Seconds().convert(text);
        }
    }

    @Parameters(
            arity = "0..1",
            paramLabel = "SPAN",
            converter = PlainSpan.class,
            description = "The new setting, such as 90d. With 0, edges stay for ever.")
    private @Nullable Integer seconds;

    @Option(
            names = "--yes",
            description =
                    "Confirm a change that makes edges leave sooner, or that cannot be undone. Without it, you are only told what it would do.")
    private boolean confirmed;

    @Option(
            names = "--accept-leap",
            description =
                    "Let T follow a leap of the time that status reports. The edges that are then due leave for good.")
    private boolean acceptsLeap;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public void run() {
        if (acceptsLeap) {
            if (seconds != null) {
                throw new TercetException(
                        ErrorCode.BAD_REQUEST, "change the setting and accept the leap in two commands");
            }
            target.client().acceptLeap();
            output.note("T now follows the leap.");
        }
        Privacy.Retention retention = seconds == null ? target.client().retention() : change(seconds);
        output.print(
                retention,
                () -> (retention.retentionS() == 0
                                ? "Edges stay for ever"
                                : "An edge stays for " + Words.number(retention.retentionS())
                                        + " s after its last record")
                        + (retention.since() == 0 ? "." : ", from " + Instant.ofEpochMilli(retention.since()) + " on.")
                        + paceOf(retention));
        if (new RetentionPolicy(retention.eras()).wasTurnedOffWithoutASlot()) {
            output.note("Edges may be left from " + RetentionPolicy.SLOTS + " settings. So turning retention on again"
                    + " begins by clearing their ages, which takes up to three times as long as counting them did.");
        }
    }

    private static String paceOf(Privacy.Retention retention) {
        RetentionPolicy.Pace pace =
                retention.retentionS() == 0 ? null : retention.eras().getLast().pace();
        if (pace == null) {
            return "";
        }
        long stepMillis = retention.epochMs() * Settings.stepEpochs(retention.epochMs());
        return " So many are due that each may stay up to "
                + Words.number(Math.ceilDiv(stepMillis * pace.steps() * pace.laps(), 1_000)) + " s longer.";
    }

    private Privacy.Retention change(int wanted) {
        if (confirmed && wanted > 0) {
            Privacy.Estimate estimate = target.client().estimate(wanted);
            String window = Words.number(wanted) + " s";
            output.note(
                    estimate.leaving() == estimate.edges()
                            ? "All " + Words.number(estimate.edges())
                                    + " edges will leave once they have had no record for " + window + "."
                            : "About " + Words.number(estimate.leaving()) + " of " + Words.number(estimate.edges())
                                    + " edges are older than " + window
                                    + ", and will leave first. The others follow unless they are seen again.");
        }
        try {
            return target.client().setRetention(wanted, confirmed);
        } catch (TercetException e) {
            throw e.code() == ErrorCode.CONFLICT
                            && String.valueOf(e.getMessage()).contains("needs confirmation")
                    ? new TercetException(e.code(), e.getMessage() + ": repeat it with --yes")
                    : e;
        }
    }
}
