package dev.tercet.jvm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What Linux counts of a block device. That covers the voter's and the bookie's files too, and tells a long sync, whose
 * writes keep finishing, from a device that stands still.
 */
record Device(Path statistics) {
    /** The places of the finished reads, writes, discards and flushes in the file. Kernels before 5.5 have fewer. */
    private static final int[] FINISHED = {0, 4, 11, 15};

    private static final int IN_FLIGHT = 8;

    record Requests(long finished, long inFlight) {
        static final Requests NONE = new Requests(0, 0);
    }

    /** Empty for a file system without one device of its own, such as tmpfs, NFS or ZFS. */
    static Optional<Device> under(Path folder) throws IOException {
        long id = (Long) Files.getAttribute(folder, "unix:dev");
        long major = (id >>> 8 & 0xfff) | (id >>> 32 & 0xfffff000L);
        long minor = (id & 0xff) | (id >>> 12 & 0xffffff00L);
        return Optional.of(Path.of("/sys/dev/block", major + ":" + minor, "stat"))
                .filter(Files::isReadable)
                .map(Device::new);
    }

    /** A device that cannot be looked at counts as idle, since a metric is no reason to stop a node. */
    Requests requests() {
        try {
            String[] fields = Files.readString(statistics).strip().split(" +", -1);
            long finished = 0;
            for (int place : FINISHED) {
                finished += place < fields.length ? Long.parseLong(fields[place]) : 0;
            }
            return new Requests(finished, Long.parseLong(fields[IN_FLIGHT]));
        } catch (IOException unreadable) {
            return Requests.NONE;
        }
    }
}
