package dev.tercet.runner;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The cores and the memory that the tests may use. */
record Machine(int cores, int gigabytes) {
    static Machine current() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new Machine(system.getAvailableProcessors(), (int) (system.getTotalMemorySize() / 1_000_000_000));
    }

    /** What one job of the stage uses, with the processes that it starts. */
    int gigabytesFor(Stage stage) {
        return switch (stage) {
            case VIRTUAL -> 3;
            case REALTIME -> 2;
            // Each core simulates a whole cluster. In a small heap, a sixth of the time goes to collecting garbage.
            case SEEDS -> Math.clamp(Math.min(cores * 3 / 4, gigabytes / 2), 4, 24);
            case CLUSTERS -> 11;
        };
    }
}
