package dev.tercet.jvm;

import java.io.FileInputStream;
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
    private static final int MAX_BYTES = 512;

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
        byte[] text = new byte[MAX_BYTES];
        try (FileInputStream in = new FileInputStream(statistics.toFile())) {
            long[] fields = numbersIn(text, in.read(text));
            long finished = 0;
            for (int place : FINISHED) {
                finished += fields[place];
            }
            return new Requests(finished, fields[IN_FLIGHT]);
        } catch (IOException unreadable) {
            return Requests.NONE;
        }
    }

    /** This runs many times a second, and a pattern and strings would cost more than reading the file does. */
    private static long[] numbersIn(byte[] text, int length) {
        long[] numbers = new long[FINISHED[FINISHED.length - 1] + 1];
        for (int at = 0, place = 0; at < length && place < numbers.length; at++) {
            if (text[at] >= '0') {
                numbers[place] = 10 * numbers[place] + text[at] - '0';
            } else if (at > 0 && text[at - 1] >= '0') {
                place++;
            }
        }
        return numbers;
    }
}
