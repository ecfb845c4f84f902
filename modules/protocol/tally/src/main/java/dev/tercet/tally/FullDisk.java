package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;

/** Waits for room on a full disk. Meanwhile the tally stands still, but answers at the epochs that it has. */
record FullDisk(Platform platform) {
    /** @param step must be safe to repeat after DISK_FULL */
    void retry(Runnable step) {
        while (true) {
            try {
                step.run();
                return;
            } catch (TercetException e) {
                if (e.code() != ErrorCode.DISK_FULL) {
                    throw e;
                }
                platform.counters().increment(Counter.TALLY_FULL_DISK_WAITS);
                platform.scheduler().sleep(platform.tuning().tally().maintenanceMillis);
            }
        }
    }
}
