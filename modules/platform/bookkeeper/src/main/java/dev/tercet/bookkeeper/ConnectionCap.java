package dev.tercet.bookkeeper;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Keeps a flood of connections from taking the file descriptors that the disks need. */
final class ConnectionCap {
    /** A node needs about one connection to each voter and bookie. */
    private static final int PLENTY = 1024;

    /** For the voter's client port, and for the bookie's port: a sixteenth of the process's descriptors each. */
    static final int PER_PORT = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? Math.clamp(unix.getMaxFileDescriptorCount() / 16, 64, PLENTY)
            : PLENTY;

    private ConnectionCap() {}
}
