package dev.tercet.bookkeeper;

import com.google.common.primitives.Longs;
import dev.tercet.model.Build;
import dev.tercet.platform.Registry;
import java.nio.ByteBuffer;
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

    static final int BADGE_BYTES = Integer.BYTES + Long.BYTES;

    private static final String KEY = Registry.CLUSTER_ID;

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

    /** Whether both are known, and are not the same. */
    static boolean differ(long one, long other) {
        return one > 0 && other > 0 && one != other;
    }

    /** What a node shows to voters and bookies. To a voter of format 5, which expects none, it is a negative length. */
    static byte[] badge(long cluster) {
        return ByteBuffer.allocate(BADGE_BYTES)
                .putInt(-Build.PROTOCOL)
                .putLong(cluster)
                .array();
    }

    /** Whether the badge is of this format, and not known to be another cluster's. */
    static boolean accepts(long cluster, byte[] badge) {
        ByteBuffer shown = ByteBuffer.wrap(badge);
        return badge.length >= BADGE_BYTES && shown.getInt() == -Build.PROTOCOL && !differ(cluster, shown.getLong());
    }

    static String toString(long cluster) {
        return HexFormat.of().toHexDigits(cluster);
    }
}
