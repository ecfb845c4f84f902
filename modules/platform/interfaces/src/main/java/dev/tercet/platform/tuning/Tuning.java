package dev.tercet.platform.tuning;

/**
 * All the protocol's timeouts, periods and sizes. They decide only how fast things happen, never what an answer is.
 * Nodes run with {@link #SHIPPED}; the simulation draws others from its seed. Rules that span sections are checked here.
 */
public record Tuning(
        Deadlines deadlines,
        DiskTuning disk,
        ClusterTuning cluster,
        LinkTuning links,
        LogTuning log,
        FeedTuning feed,
        IngestTuning ingest,
        AdmissionTuning admission,
        ClosingTuning closing,
        StoreTuning store,
        TallyTuning tally,
        QueryTuning query,
        AlertTuning alerts,
        ForgettingTuning forgetting,
        EngineTuning engine) {
    public static final Tuning SHIPPED = from(Draw.SHIPPED);

    public Tuning {
        Section.requireOrder(
                "a query waits for a tally that is catching up", tally.catchUpWaitMillis, query.lookupTimeoutMillis);
    }

    public static Tuning from(Draw draw) {
        Deadlines deadlines = new Deadlines(draw);
        return new Tuning(
                deadlines,
                new DiskTuning(draw, deadlines),
                new ClusterTuning(draw, deadlines),
                new LinkTuning(draw, deadlines),
                new LogTuning(draw, deadlines),
                new FeedTuning(draw, deadlines),
                new IngestTuning(draw, deadlines),
                new AdmissionTuning(draw, deadlines),
                new ClosingTuning(draw, deadlines),
                new StoreTuning(draw, deadlines),
                new TallyTuning(draw, deadlines),
                new QueryTuning(draw, deadlines),
                new AlertTuning(draw, deadlines),
                new ForgettingTuning(draw, deadlines),
                new EngineTuning(draw, deadlines));
    }
}
