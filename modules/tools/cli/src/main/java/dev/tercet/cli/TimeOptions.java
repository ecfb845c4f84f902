package dev.tercet.cli;

import dev.tercet.client.TercetClient;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the times of calls are written. */
final class TimeOptions {
    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Of the times that name none, as in UTC, +01:00 or Europe/Oslo.")
    private @Nullable ZoneId zone;

    @Option(names = "--date-order", paramLabel = "dmy|mdy|ymd", description = "For dates such as 01/02/2027.")
    private CallDates.@Nullable Order order;

    // Turn this on when loading old records, so that their rings do not flood the analysts; the gain was not measured.
    // It is off because it would hide the rings in live records (journal/dated-alerts.md).
    @Option(
            names = "--backfill",
            description = "These are old records, so they raise no alerts. Needs the role backfill or operator.")
    private boolean backfill;

    CallTimes reader() {
        return new CallTimes(zone, order, backfill);
    }

    /** The client that sends these calls. */
    TercetClient sender(TercetClient client) {
        return backfill ? client.forBackfill() : client;
    }
}
