package dev.tercet.bookkeeper;

import com.google.common.primitives.Longs;
import dev.tercet.platform.Registry;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/**
 * A positive random number, drawn once when a registry is first used and kept in it. It tells clusters apart even if
 * their nodes have the same names and addresses.
 */
final class ClusterId {
    /** Of a registry or a folder that no cluster has used yet. */
    static final long NONE = 0;
    /** Of a folder that some cluster has used, but whose label is lost. */
    static final long UNKNOWN = -1;

    private static final String KEY = "cluster-id";

    private ClusterId() {}

    /** Succeeds only once a quorum has committed a write, as every read of the registry does. */
    static CompletableFuture<Long> read(Registry registry) {
        return registry.read(KEY)
                .thenApply(found -> found.version() == Registry.ABSENT ? NONE : Longs.fromByteArray(found.bytes()));
    }

    /** Has no effect if another node was first. */
    static CompletableFuture<Boolean> create(Registry registry) {
        return registry.write(KEY, Longs.toByteArray(new SecureRandom().nextLong(1, Long.MAX_VALUE)), Registry.ABSENT);
    }

    /** The id in one voter's copy of the registry. */
    static long in(DataTree tree) {
        DataNode node = tree.getNode(ZooRegistry.path(KEY));
        return node == null ? NONE : Longs.fromByteArray(node.getData());
    }

    static String toString(long cluster) {
        return HexFormat.of().toHexDigits(cluster);
    }
}
