package dev.tercet.cli;

import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Chooses the moment of a backup. It has all that was acknowledged before the command, or a note says that it may not. */
final class BackupStart {
    static final long POLL_MILLIS = 250;

    /** Status calls T late much sooner, but up to this age it is as fresh as promised. */
    private static final long FRESH_MILLIS = 15_000;

    private BackupStart() {}

    /** @param pause lasts for {@link #POLL_MILLIS} */
    static Moment choose(Supplier<Status> cluster, Runnable pause, Consumer<String> note) {
        Status status = cluster.get();
        long began = status.now();
        for (long waited = 0; status.watermark() < began; waited += POLL_MILLIS) {
            if (status.now() - status.watermark() > FRESH_MILLIS || waited > FRESH_MILLIS) {
                return heldBack(status, note);
            }
            pause.run();
            status = cluster.get();
        }
        return Moment.atLeast(began);
    }

    private static Moment heldBack(Status status, Consumer<String> note) {
        Moment start = status.lastReadableBeforeT().orElse(Moment.LATEST);
        note.accept(
                start.at() == null
                        ? "T is held back, so this backup may lack batches that were acknowledged after "
                                + status.watermark() + "."
                        : "A lane has lost records, so this backup is taken at " + start.at()
                                + ", which every duty has counted, and not at T, which is " + status.watermark() + ".");
        return start;
    }
}
