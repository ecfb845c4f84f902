package dev.tercet.engine;

import dev.tercet.api.Releases;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.FolderCheck;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Network;
import dev.tercet.platform.Owner;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in raising the cluster's format, which shuts older builds out for good. In a running cluster, an
 * operator does that through the {@link Finalizer}. A cluster that is too old to run beside this build is taken over
 * once it has stopped, and not by a node that was started among the old ones by mistake.
 */
record Upgrade(Platform platform) {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);

    /** A node answers this even before it has joined. */
    private static final Rpc<Boolean, Boolean> HELLO = new Rpc<>("upgrade.hello", Boolean.class, Boolean.class);

    static final Rpc<Boolean, Releases.Node> RELEASE = new Rpc<>("upgrade.release", Boolean.class, Releases.Node.class);
    /** The node makes its data folder refuse builds that are older than the format. */
    static final Rpc<Integer, Boolean> COMMIT = new Rpc<>("upgrade.commit", Integer.class, Boolean.class);

    void serve() {
        platform.network().serve(HELLO, hello -> hello);
    }

    /** For a node that has joined. */
    void follow(Membership membership, Owner owner) {
        Scheduler scheduler = platform.scheduler();
        membership
                .network()
                .serve(
                        RELEASE,
                        _ -> new Releases.Node(
                                owner.node(), Build.VERSION, Build.FORMAT, platform.heapBytes() >> 20, Build.JAVA));
        Mutex relabelling = new Mutex(scheduler);
        membership.network().serve(COMMIT, format -> {
            requireReadable(format);
            relabelling.run(() -> scheduler.offload(() -> FolderCheck.raiseFormat(platform.disk(), owner, format)));
            return true;
        });
    }

    /** Before anything else is read, since the rest of another format's record may not parse. */
    static void requireReadable(byte[] record) {
        record Head(int format) {}
        requireReadable(Json.read(record, Head.class).format);
    }

    private static void requireReadable(int format) {
        if (!Build.reads(format)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the cluster has format " + format + ", but this node's release " + Build.VERSION + " has format "
                            + Build.FORMAT + ". Run a release of the cluster's format; CHANGELOG.md lists them");
        }
    }

    /**
     * Fails with CONFLICT if a node of another format is running, and with NOT_READY until most voters run this one.
     * Does nothing if another node was first.
     */
    void raiseFormat(ClusterRecord record) {
        List<String> voters = record.topology().voters();
        List<String> upgraded = upgradedNodes(record);
        if (2 * voters.stream().filter(upgraded::contains).count() <= voters.size()) {
            throw new TercetException(
                    ErrorCode.NOT_READY,
                    "the cluster has format " + record.format() + ", and is upgraded once most of " + voters
                            + " run format " + Build.FORMAT);
        }
        byte[] raised = Json.write(record.inFormat(Build.OLDEST_LIVE_FORMAT));
        if (platform.scheduler().await(platform.registry().write(ClusterRecord.KEY, raised, record.version()))) {
            LOG.info("Upgraded the cluster from format {} to format {}", record.format(), Build.OLDEST_LIVE_FORMAT);
        }
    }

    private List<String> upgradedNodes(ClusterRecord record) {
        long timeoutMillis = platform.tuning().deadlines().refusalMillis;
        Map<String, CompletableFuture<Boolean>> calls = new TreeMap<>();
        record.topology()
                .nodeNames()
                .forEach(node -> calls.put(node, platform.network().call(node, HELLO, true, timeoutMillis)));
        List<String> upgraded = new ArrayList<>();
        calls.forEach((node, call) -> {
            try {
                platform.scheduler().await(call);
                upgraded.add(node);
            } catch (TercetException failure) {
                if (String.valueOf(failure.getMessage()).endsWith(Network.OTHER_FORMAT)) {
                    throw new TercetException(
                            ErrorCode.CONFLICT,
                            failure.getMessage() + ". This node has format " + Build.FORMAT
                                    + ". To upgrade the cluster, stop every node first, and then start all of them"
                                    + " with the new release");
                }
            }
        });
        return upgraded;
    }
}
