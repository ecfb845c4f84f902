package dev.tercet.bookkeeper;

import dev.tercet.platform.Registry;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.curator.framework.api.CuratorEvent;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/** Each document is a znode, and its version is the znode's. */
final class ZooRegistry implements Registry {
    private final Quorum quorum;
    private final Function<String, Optional<InetSocketAddress>> addressOfVoter;

    ZooRegistry(Quorum quorum) {
        this(quorum, _ -> Optional.empty());
    }

    ZooRegistry(Quorum quorum, Function<String, Optional<InetSocketAddress>> addressOfVoter) {
        this.quorum = quorum;
        this.addressOfVoter = addressOfVoter;
    }

    @Override
    public void avoid(String node) {
        addressOfVoter.apply(node).ifPresent(quorum::avoid);
    }

    @Override
    public CompletableFuture<Document> read(String key) {
        Session.Request get = (zk, done) -> zk.getData().inBackground(done).forPath(path(key));
        return quorum.repeatable(session -> session.readLatest(get, Code.NONODE)
                .thenApply(event -> succeeded(event)
                        ? new Document(event.getStat().getVersion(), event.getData())
                        : new Document(ABSENT, new byte[0])));
    }

    /** Never sent twice, since the second attempt could not tell the first from a rival's write. */
    @Override
    public CompletableFuture<Boolean> write(String key, byte[] bytes, int expectedVersion) {
        Session.Request put = switch (expectedVersion) {
            case ABSENT -> (zk, done) -> zk.create().inBackground(done).forPath(path(key), bytes);
            // The next version would be -1, which ZooKeeper takes for "any version". Two writes in one transaction skip
            // it.
            case LAST ->
                (zk, done) -> zk.transaction()
                        .inBackground(done)
                        .forOperations(
                                zk.transactionOp().setData().withVersion(LAST).forPath(path(key), bytes),
                                zk.transactionOp().setData().forPath(path(key), bytes));
            default ->
                (zk, done) -> zk.setData()
                        .withVersion(expectedVersion)
                        .inBackground(done)
                        .forPath(path(key), bytes);
        };
        return quorum.once(session ->
                session.send(put, Code.NODEEXISTS, Code.NONODE, Code.BADVERSION).thenApply(ZooRegistry::succeeded));
    }

    private static boolean succeeded(CuratorEvent event) {
        return event.getResultCode() == Code.OK.intValue();
    }

    /** The document in one voter's copy of the registry. */
    static Document in(DataTree tree, String key) {
        DataNode node = tree.getNode(path(key));
        if (node == null) {
            return new Document(ABSENT, new byte[0]);
        }
        synchronized (node) {
            return new Document(node.stat.getVersion(), node.getData());
        }
    }

    static String path(String key) {
        return Session.DOCUMENTS + "/" + URLEncoder.encode(key, StandardCharsets.UTF_8);
    }
}
