package dev.tercet.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Checks histories against every {@link Promise}. */
public final class Judge {
    /** How far a stamp may be from true time. */
    static final long STAMP_TOLERANCE_MS = 2_000;

    private Judge() {}

    /**
     * @param histories of all the clients that the cluster has ever had
     * @param clockErrorMs how far apart the recorders' clocks may be
     */
    public static Verdict judge(List<Path> histories, List<Fault> faults, long clockErrorMs) throws IOException {
        return judge(History.read(histories), faults, clockErrorMs);
    }

    static Verdict judge(History history, List<Fault> faults, long clockErrorMs) {
        Verdict verdict = new Verdict();
        new IngestChecks(history, faults, clockErrorMs, verdict).run();
        new ExactnessChecks(history, verdict).run();
        new WatermarkChecks(history, faults, clockErrorMs, verdict).run();
        new ReviewChecks(history, clockErrorMs, verdict).run();
        new LivenessChecks(history, faults, verdict).run();
        return verdict;
    }
}
