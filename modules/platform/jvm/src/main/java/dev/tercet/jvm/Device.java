package dev.tercet.jvm;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What Linux counts of a block device. That covers the voter's and the bookie's files too, and tells a long sync, whose
 * writes keep finishing, from a device that stands still.
 */
final class Device implements AutoCloseable {
    /** The places of the finished reads, writes, discards and flushes in the file. Kernels before 5.5 have fewer. */
    private static final int[] FINISHED = {0, 4, 11, 15};

    private static final int IN_FLIGHT = 8;
    private static final int MAX_BYTES = 512;

    record Requests(long finished, long inFlight) {
        static final Requests NONE = new Requests(0, 0);
    }

    private final Path statistics;

    /** Opening it takes five times as long as reading it, so it stays open. */
    private @Nullable RandomAccessFile file;

    Device(Path statistics) {
        this.statistics = statistics;
    }

    Path statistics() {
        return statistics;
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
    synchronized Requests requests() {
        byte[] text = new byte[MAX_BYTES];
        try {
            if (file == null) {
                file = new RandomAccessFile(statistics.toFile(), "r");
            }
            file.seek(0);
            long[] fields = numbersIn(text, file.read(text));
            long finished = 0;
            for (int place : FINISHED) {
                finished += fields[place];
            }
            return new Requests(finished, fields[IN_FLIGHT]);
        } catch (IOException unreadable) {
            close();
            return Requests.NONE;
        }
    }

    /** A later look opens the file again. */
    @Override
    public synchronized void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException harmless) {
            // Nothing was written to it.
        }
        file = null;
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
