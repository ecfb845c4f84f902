package dev.tercet.node;

import com.google.common.base.Stopwatch;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The word without which empty nodes found no cluster, since they cannot tell a first start from volumes that are not
 * mounted. It is a lock on a file in one node's data folder, so it ends with the command that gives it, and cannot be left
 * behind. Only a <i>trial</i>, whose nodes are all on loopback, needs none the first time that its file is used. See
 * journal/finding-the-cluster.md.
 */
public final class FoundingOrder {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingOrder.class);
    private static final String FILE = "founding-order";
    private static final long POLL_MILLIS = 200;

    private final Path order;

    /** Lies beside the file of a trial, and is null for any other. */
    private final @Nullable Path usedMark;

    FoundingOrder(Path data, Path config, Topology file) {
        this.order = data.resolve(FILE);
        boolean isTrial = file.sites().stream()
                .flatMap(site -> site.nodes().stream())
                .allMatch(node -> Secrets.isLoopback(node.host()));
        this.usedMark = isTrial && Files.isWritable(config.toAbsolutePath().resolveSibling("."))
                ? Path.of(config + ".founded")
                : null;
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
        try (FileChannel file =
                FileChannel.open(data.resolve(FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            file.lock();
            while (!DataFolder.hasJoined(data)) {
                pause(
                        waited,
                        patience,
                        "every node of the file must be up and empty; this node's log says which are not");
            }
        }
    }

    private static void pause(Stopwatch waited, Duration patience, String obstacle) throws InterruptedException {
        if (waited.elapsed().compareTo(patience) >= 0) {
            throw new TercetException(ErrorCode.NOT_READY, "no cluster has been founded yet: " + obstacle);
        }
        Thread.sleep(POLL_MILLIS);
    }

    synchronized boolean isGiven() {
        if (usedMark != null && Files.notExists(usedMark)) {
            return true;
        }
        try (FileChannel file = FileChannel.open(order)) {
            return file.tryLock(0, Long.MAX_VALUE, true) == null;
        } catch (IOException absent) {
            return false;
        }
    }

    /** For a node that has joined, before it serves anybody. */
    void useUp() {
        try {
            if (usedMark != null && Files.notExists(usedMark)) {
                Files.writeString(
                        usedMark,
                        "The file beside this one has a cluster. To found another, run `tercet found`.\n",
                        StandardOpenOption.CREATE,
                        StandardOpenOption.SYNC);
            }
        } catch (IOException failed) {
            LOG.warn("Empty nodes may found another cluster, since {} cannot be written", usedMark, failed);
        }
    }
}
