package dev.tercet.platform;

import java.util.Locale;

/** What stood still on a node. */
public enum Stall {
    /** The process did not run, because its host, its kernel or a signal held it up. */
    PROCESS,
    /** The garbage collector had stopped the process. */
    COLLECTOR,
    /** The device under the data folder had requests to serve, and finished none. */
    DISK;

    /** Its name in metrics. */
    public String id() {
        return name().toLowerCase(Locale.ROOT);
    }
}
