package dev.tercet.bookkeeper;

import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Wire;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;

/**
 * A ledger exists while a znode with its number does. ZooKeeper knows only its author: the log that owns it
 * records its bookies and its end. Numbers only grow.
 */
final class LedgerIds {
    private static final String PREFIX = Session.LEDGERS + "/";

    private final Quorum quorum;

    LedgerIds(Quorum quorum) {
        this.quorum = quorum;
    }

    CompletableFuture<Long> create(Ledgers.Author author) {
        Session.Request create = (zk, done) -> zk.create()
                .withMode(CreateMode.PERSISTENT_SEQUENTIAL)
                .inBackground(done)
                .forPath(PREFIX, Wire.encode(author));
        return quorum.repeatable(session -> session.send(create)
                .thenApply(event -> Long.parseLong(event.getName().substring(PREFIX.length()))));
    }

    CompletableFuture<Void> delete(long ledger) {
        return quorum.repeatable(session -> session.send(
                        (zk, done) -> zk.delete().inBackground(done).forPath(path(ledger)), Code.NONODE)
                .thenApply(event -> null));
    }

    CompletableFuture<List<Long>> leftBefore(Ledgers.Author author) {
        return live().thenCompose(live -> quorum.repeatable(session -> {
            Map<Long, CompletableFuture<Boolean>> earlier = new TreeMap<>();
            live.forEach(ledger -> earlier.put(ledger, precedes(session, ledger, author)));
            return CompletableFuture.allOf(earlier.values().toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> earlier.entrySet().stream()
                            .filter(ledger -> ledger.getValue().join())
                            .map(Map.Entry::getKey)
                            .toList());
        }));
    }

    private static CompletableFuture<Boolean> precedes(Session session, long ledger, Ledgers.Author author) {
        return session.send((zk, done) -> zk.getData().inBackground(done).forPath(path(ledger)), Code.NONODE)
                .thenApply(event -> event.getData() != null
                        && event.getData().length > 0
                        && Wire.decode(event.getData(), Ledgers.Author.class).precedes(author));
    }

    private static String path(long ledger) {
        return PREFIX + String.format(Locale.ROOT, "%010d", ledger);
    }

    /** A number above those of all ledgers that were created before the call. */
    CompletableFuture<Long> next() {
        Session.Request stat = (zk, done) -> zk.checkExists().inBackground(done).forPath(Session.LEDGERS);
        // The version counts creations plus deletions, and the children are creations minus deletions.
        return quorum.repeatable(session -> session.readLatest(stat)
                .thenApply(event -> Integer.toUnsignedLong(
                                event.getStat().getCversion() + event.getStat().getNumChildren())
                        / 2));
    }

    /** Includes every ledger that was created before the call and has not been deleted. */
    CompletableFuture<Set<Long>> live() {
        Session.Request list = (zk, done) -> zk.getChildren().inBackground(done).forPath(Session.LEDGERS);
        return quorum.repeatable(session -> session.readLatest(list)
                .thenApply(
                        event -> event.getChildren().stream().map(Long::valueOf).collect(Collectors.toSet())));
    }
}
