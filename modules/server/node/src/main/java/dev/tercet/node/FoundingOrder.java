package dev.tercet.node;

import com.google.common.base.Stopwatch;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/**
 * The word without which empty nodes found no cluster, since they cannot tell a first start from volumes that are not
 * mounted. It is a lock on a file in one node's data folder, so it ends with the command that gives it, and cannot be left
 * behind. See journal/finding-the-cluster.md.
 */
public final class FoundingOrder {
    private static final String FILE = "founding-order";
    private static final long POLL_MILLIS = 200;

    private final Path order;

    FoundingOrder(Path data) {
        this.order = data.resolve(FILE);
    }

    /** Holds the order until the node that runs on this folder is in a cluster. */
    public static void give(Path data, Duration patience) throws IOException, InterruptedException {
        if (DataFolder.hasJoined(data)) {
            throw new TercetException(ErrorCode.CONFLICT, data + " belongs to a cluster already");
        }
        Stopwatch waited = Stopwatch.createStarted();
        while (!DataFolder.hasBeenOpened(data)) {
            pause(waited, patience, "no node has been started on " + data);
        }
        try (Closeable _ = hold(data)) {
            while (!DataFolder.hasJoined(data)) {
                pause(
                        waited,
                        patience,
                        "every node of the file must be up and empty; this node's log says which are not");
            }
        }
    }

    /** The order stands until the result is closed. A node that has files ignores it. */
    public static Closeable hold(Path data) throws IOException {
        FileChannel file = FileChannel.open(data.resolve(FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            file.lock();
            return file;
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private static void pause(Stopwatch waited, Duration patience, String obstacle) throws InterruptedException {
        if (waited.elapsed().compareTo(patience) >= 0) {
            throw new TercetException(ErrorCode.NOT_READY, "no cluster has been founded yet: " + obstacle);
        }
        Thread.sleep(POLL_MILLIS);
    }

    synchronized boolean isGiven() {
        try (FileChannel file = FileChannel.open(order)) {
            return file.tryLock(0, Long.MAX_VALUE, true) == null;
        } catch (IOException absent) {
            return false;
        }
    }
}
