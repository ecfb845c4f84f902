package dev.tercet.cli;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.workload.Figures;
import dev.tercet.workload.Load;
import dev.tercet.workload.Report;
import dev.tercet.workload.Spec;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a run of the load driver asks, waits and reports. */
final class AnalystOptions {
    private static final int USUAL_ANALYSTS = 40;

    @Option(names = "--analysts", paramLabel = "N", description = "Default: 40, shared among the drivers of a run.")
    private @Nullable Integer analysts;

    @Option(names = "--producers", paramLabel = "N", description = "How many producers send at each site. Default: 64.")
    private int producers = Load.USUAL_PRODUCERS;

    @Option(names = "--surges", description = "The analysts also ask for surges.")
    private boolean surges;

    @Option(names = "--rings", description = "The analysts also ask for rings, which verify scores.")
    private boolean rings;

    @Option(
            names = "--warm-up",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "Leave the start of the run out of the delays.")
    private int warmUpS;

    Load load(
            Spec spec,
            List<Integer> sites,
            long fromRecord,
            long untilRecord,
            StreamOptions stream,
            long startMs,
            Duration timeout) {
        if (producers < 1) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--producers must be at least 1");
        }
        int count = analysts != null
                ? analysts
                : Math.ceilDiv(USUAL_ANALYSTS * sites.size(), spec.sites().size());
        return new Load(
                spec,
                sites,
                fromRecord,
                untilRecord,
                stream.rate(),
                startMs,
                timeout,
                producers,
                count,
                surges,
                rings,
                stream.pressure());
    }

    Figures figures(Report report) {
        return report.figures(warmUpS);
    }
}
