package dev.tercet.bookkeeper;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Registry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the {@link Label labels} of this node's voter and bookie say about whose they are. Another node's folder is
 * refused at once. Another cluster's folder looks right by itself, so it is refused once a quorum has told which
 * cluster this is. Until then the bookie stays closed, and {@link ColdStart} keeps the voter from voting. A folder that
 * is refused is left as it was. Thread-safe.
 */
final class Identity {
    private static final Logger LOG = LoggerFactory.getLogger(Identity.class);
    private static final long RETRY_MILLIS = 100;

    private final String node;
    private final Optional<Path> voterFolder;
    private final BookieFolders bookieFolders;
    private final Function<Registry, CompletableFuture<?>> fitsRegistry;
    /** By folder, the voter's first. */
    private final Map<Path, Long> clusters = new LinkedHashMap<>();

    /** Fails with CONFLICT if a folder is another node's or has another format. Labels those that are new. */
    Identity(
            String node,
            Optional<Path> voterFolder,
            BookieFolders bookieFolders,
            Function<Registry, CompletableFuture<?>> fitsRegistry)
            throws IOException {
        this.fitsRegistry = fitsRegistry;
        this.node = node;
        this.voterFolder = voterFolder;
        this.bookieFolders = bookieFolders;
        for (Path folder : folders()) {
            clusters.put(folder, readCluster(folder));
        }
        for (Path folder : folders()) {
            if (says(folder, ClusterId.NONE)) {
                new Label(node, ClusterId.NONE).write(folder);
            }
        }
    }

    private List<Path> folders() throws IOException {
        List<Path> folders = new ArrayList<>(voterFolder.stream().toList());
        folders.add(bookieFolders.current());
        return folders;
    }

    private boolean says(Path folder, long cluster) {
        return Objects.equals(clusters.get(folder), cluster);
    }

    private long readCluster(Path folder) throws IOException {
        Label label = Label.read(folder).orElse(null);
        if (label == null) {
            return Folders.names(folder).stream().allMatch(name -> name.startsWith(Label.FILE))
                    ? ClusterId.NONE
                    : ClusterId.UNKNOWN;
        }
        if (label.format() != Label.FORMAT) {
            throw refusal(folder, "has format " + label.format() + ", and this version reads format " + Label.FORMAT);
        }
        if (!label.node().equals(node)) {
            throw refusal(folder, "belongs to node " + label.node() + ", not to " + node);
        }
        return label.cluster();
    }

    /** The cluster that the labels name. If they name none, it is UNKNOWN if one of them is lost, and otherwise NONE. */
    synchronized long cluster() {
        return clusters.values().stream()
                .filter(cluster -> cluster > 0)
                .findFirst()
                .orElse(clusters.containsValue(ClusterId.UNKNOWN) ? ClusterId.UNKNOWN : ClusterId.NONE);
    }

    /** False if the voter's label is lost, or names another cluster than the bookie's does. */
    synchronized boolean vouchesForVoter() {
        return voterFolder.map(clusters::get).orElse(ClusterId.UNKNOWN) != ClusterId.UNKNOWN && belongsTo(cluster());
    }

    /** Succeeds once a quorum has committed a write, if it is this node's cluster and not behind the node's files. */
    CompletableFuture<?> recognise(Registry registry) {
        return ClusterId.read(registry).thenAcceptBoth(fitsRegistry.apply(registry), (cluster, _) -> {
            if (!belongsTo(cluster)) {
                throw new TercetException(ErrorCode.CONFLICT, "the quorum is another cluster's");
            }
        });
    }

    private synchronized boolean belongsTo(long cluster) {
        return foreignFolder(cluster).isEmpty();
    }

    private Optional<Map.Entry<Path, Long>> foreignFolder(long cluster) {
        return clusters.entrySet().stream()
                .filter(labelled -> labelled.getValue() > 0 && labelled.getValue() != cluster)
                .findFirst();
    }

    /**
     * Waits for a quorum, and puts its cluster's id on the labels. Fails with CONFLICT if a label names another
     * cluster, or if the registry is behind the node's files.
     */
    void confirm(Registry registry) throws IOException, InterruptedException {
        while (true) {
            try {
                long cluster = ClusterId.read(registry).get();
                if (cluster != ClusterId.NONE || cluster() != ClusterId.NONE) {
                    fitsRegistry.apply(registry).get();
                    adopt(cluster);
                    return;
                }
                ClusterId.create(registry).get();
            } catch (ExecutionException failure) {
                if (failure.getCause() instanceof TercetException refusal && refusal.code() == ErrorCode.CONFLICT) {
                    throw refusal;
                }
                Thread.sleep(RETRY_MILLIS);
            }
        }
    }

    private synchronized void adopt(long cluster) throws IOException {
        if (cluster == ClusterId.NONE) {
            throw refusal(
                    bookieFolders.root().resolve("..").normalize(),
                    "belongs to a cluster that the registry does not know");
        }
        foreignFolder(cluster).ifPresent(foreign -> requireSame(foreign.getKey(), foreign.getValue(), cluster));
        if (says(bookieFolders.current(), ClusterId.UNKNOWN)) {
            LOG.error("The bookie's files in {} have lost their label, and are set aside", bookieFolders.current());
            bookieFolders.startAfresh(new Label(node, cluster));
        }
        clusters.clear();
        folders().forEach(folder -> clusters.put(folder, cluster));
        checkLabels();
    }

    /**
     * Replaces labels that are damaged or missing. Fails with CONFLICT if somebody has put another folder in the place
     * of the node's own. Only once the cluster is confirmed.
     */
    synchronized void checkLabels() throws IOException {
        for (Path folder : folders()) {
            requireSame(folder, readCluster(folder), cluster());
            new Label(node, cluster()).write(folder);
        }
    }

    /** Only once the cluster is confirmed. */
    synchronized void setBookieAside() throws IOException {
        bookieFolders.startAfresh(new Label(node, cluster()));
    }

    private static void requireSame(Path folder, long labelled, long cluster) {
        if (labelled > 0 && labelled != cluster) {
            throw refusal(
                    folder,
                    "belongs to another cluster (" + ClusterId.toString(labelled) + ", not "
                            + ClusterId.toString(cluster) + ")");
        }
    }

    private static TercetException refusal(Path folder, String why) {
        return new TercetException(
                ErrorCode.CONFLICT,
                folder + " " + why
                        + ". It was left as it is. Start this node on its own data folder, or on an empty one");
    }
}
