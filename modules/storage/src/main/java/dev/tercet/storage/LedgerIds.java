package dev.tercet.storage;

import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;

/**
 * A ledger exists while an empty znode with its number does. That is all that ZooKeeper knows of it: the log that owns it
 * records its bookies and its end. Numbers only grow.
 */
final class LedgerIds {
    private static final String PREFIX = Session.LEDGERS + "/";

    private final Quorum quorum;

    LedgerIds(Quorum quorum) {
        this.quorum = quorum;
    }

    CompletableFuture<Long> create() {
        Session.Request create = (zk, done) -> zk.create()
                .withMode(CreateMode.PERSISTENT_SEQUENTIAL)
                .inBackground(done)
                .forPath(PREFIX);
        return quorum.repeatable(session -> session.send(create)
                .thenApply(event -> Long.parseLong(event.getName().substring(PREFIX.length()))));
    }

    CompletableFuture<Void> delete(long ledger) {
        String path = PREFIX + String.format(Locale.ROOT, "%010d", ledger);
        return quorum.repeatable(session -> session.send(
                        (zk, done) -> zk.delete().inBackground(done).forPath(path), Code.NONODE)
                .thenApply(event -> null));
    }

    /** Includes every ledger that was created before the call and has not been deleted. */
    CompletableFuture<Set<Long>> live() {
        Session.Request list = (zk, done) -> zk.getChildren().inBackground(done).forPath(Session.LEDGERS);
        return quorum.repeatable(session -> session.readLatest(list)
                .thenApply(
                        event -> event.getChildren().stream().map(Long::valueOf).collect(Collectors.toSet())));
    }
}
