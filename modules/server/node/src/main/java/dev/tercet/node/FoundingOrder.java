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
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The word without which empty nodes found no cluster, since they cannot tell a first start from volumes that are not
 * mounted. It is a lock on a file in one node's data folder, so it ends with the command that gives it, and cannot be left
 * behind. Only a <i>trial</i>, whose nodes are all on loopback, needs none the first time that its file and its folders are used. See
 * journal/finding-the-cluster.md.
 */
public final class FoundingOrder {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingOrder.class);
    private static final String FILE = "founding-order";
    private static final long POLL_MILLIS = 200;

    private final Path order;

    /** A trial has one beside its file, and one beside the data folder, since either may be renamed. Any other has none. */
    private final List<Path> usedMarks;

    FoundingOrder(Path data, Path config, Topology file) {
        this.order = data.resolve(FILE);
        boolean isTrial = file.sites().stream()
                .flatMap(site -> site.nodes().stream())
                .allMatch(node -> Secrets.isLoopback(node.host()));
        Path folder = data.toAbsolutePath().normalize();
        this.usedMarks = isTrial && mayWriteBeside(config)
                ? List.of(Path.of(config + ".founded"), folder.resolveSibling("." + folder.getFileName() + ".founded"))
                : List.of();
    }

    private static boolean mayWriteBeside(Path path) {
        return Files.isWritable(path.toAbsolutePath().resolveSibling("."));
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
        if (!usedMarks.isEmpty() && usedMarks.stream().allMatch(Files::notExists)) {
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
        usedMarks.stream().filter(FoundingOrder::mayWriteBeside).forEach(FoundingOrder::leave);
    }

    private static void leave(Path usedMark) {
        try {
            if (Files.notExists(usedMark)) {
                Files.writeString(
                        usedMark,
                        "What this file is named after has had a cluster. To found another, run `tercet found`.\n",
                        StandardOpenOption.CREATE,
                        StandardOpenOption.SYNC);
            }
        } catch (IOException failed) {
            LOG.warn("Empty nodes may found another cluster, since {} cannot be written", usedMark, failed);
        }
    }
}
