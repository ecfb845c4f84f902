package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;

/** A full disk stalls a tally, which goes on answering at the epochs that it has. */
final class FullDisk {
    private static final long RETRY_MILLIS = 1_000;

    private FullDisk() {}

    /** @param step must be safe to repeat after DISK_FULL */
    static void outlast(Scheduler scheduler, Runnable step) {
        while (true) {
            try {
                step.run();
                return;
            } catch (TercetException e) {
                if (e.code() != ErrorCode.DISK_FULL) {
                    throw e;
                }
                scheduler.sleep(RETRY_MILLIS);
            }
        }
    }
}
