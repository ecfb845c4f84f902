package dev.tercet.bookkeeper;

import com.google.common.primitives.Longs;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Registry;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.apache.curator.framework.AuthInfo;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.api.BackgroundCallback;
import org.apache.curator.framework.api.CuratorEvent;
import org.apache.curator.framework.state.ConnectionState;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.HostProvider;

/**
 * One connection to one voter. It is proven once the voter has shown that it can commit, and is thrown away at the
 * first trouble, because ZooKeeper's own reconnection sleeps for up to two seconds. Thread-safe.
 */
final class Session implements AutoCloseable {
    static final int TIMEOUT_MILLIS = 10_000;
    static final String ROOT = "/tercet";
    static final String DOCUMENTS = ROOT + "/documents";
    static final String LEDGERS = ROOT + "/ledgers";

    /** Several round trips to the farthest site, with a TLS handshake. */
    private static final long CONNECT_MILLIS = 4000;
    /** A write takes up to about half of this. After it, requests go to another voter. */
    private static final long SLOW_MILLIS = 900;
    /** As long as the voters wait for a silent leader. After it, the session is given up. */
    private static final long STALLED_MILLIS = 2000;

    interface Request {
        void send(CuratorFramework client, BackgroundCallback callback) throws Exception;
    }

    private final CuratorFramework client;
    private final long openedNanos = System.nanoTime();
    private final Outstanding outstanding = new Outstanding();
    private volatile boolean connected;
    private volatile boolean proven;
    private volatile boolean broken;

    /** @param isOurs is given the id in the voter's copy of the registry, before anything else is sent */
    Session(InetSocketAddress voter, Optional<Password> password, LongPredicate isOurs) {
        client = CuratorFrameworkFactory.builder()
                .connectString(voter.getHostString() + ":" + voter.getPort())
                .zookeeperFactory((address, timeout, watcher, readOnly) ->
                        new ZooKeeper(address, timeout, watcher, false, new OneAttempt(voter)))
                .authorization(password.stream()
                        .map(known -> new AuthInfo(RegistryAuthentication.SCHEME, known.token()))
                        .toList())
                .ensembleTracker(false)
                .defaultData(new byte[0])
                .sessionTimeoutMs(TIMEOUT_MILLIS)
                .connectionTimeoutMs((int) CONNECT_MILLIS)
                .retryPolicy(new RetryNTimes(0, 0))
                .build();
        client.getConnectionStateListenable().addListener((source, state) -> {
            if (state == ConnectionState.CONNECTED) {
                Request id =
                        (zk, done) -> zk.getData().inBackground(done).forPath(ZooRegistry.path(Registry.CLUSTER_ID));
                send(id, Code.NONODE)
                        .thenAccept(found -> begin(isOurs.test(
                                found.getData() == null ? ClusterId.NONE : Longs.fromByteArray(found.getData()))));
            }
        });
        client.start();
    }

    private void begin(boolean isOurs) {
        if (!isOurs) {
            broken = true;
            return;
        }
        create(ROOT);
        create(DOCUMENTS);
        create(LEDGERS).thenRun(() -> proven = true);
        connected = true;
    }

    /** Goes through the quorum even if the folder exists. */
    private CompletableFuture<CuratorEvent> create(String folder) {
        return send((zk, done) -> zk.create().inBackground(done).forPath(folder), Code.NODEEXISTS);
    }

    /** Fails, and breaks the session, on any result but success and the tolerated ones. */
    CompletableFuture<CuratorEvent> send(Request request, Code... tolerated) {
        CompletableFuture<CuratorEvent> reply = outstanding.add();
        try {
            request.send(client, (source, event) -> {
                Code code = Code.get(event.getResultCode());
                if (code == Code.OK || List.of(tolerated).contains(code)) {
                    reply.complete(event);
                } else {
                    fail(reply, code.toString());
                }
            });
        } catch (Exception e) {
            fail(reply, e.toString());
        }
        return reply;
    }

    private void fail(CompletableFuture<?> reply, String reason) {
        broken = true;
        reply.completeExceptionally(new TercetException(ErrorCode.NO_QUORUM, "the registry failed: " + reason));
    }

    /** A write that changes nothing. ZooKeeper's sync would not do: a deposed leader answers it without a quorum. */
    CompletableFuture<CuratorEvent> barrier() {
        return send((zk, done) -> zk.setData().inBackground(done).forPath(ROOT));
    }

    /** Sees every write that was complete before the call, in one round trip, since a session's requests keep order. */
    CompletableFuture<CuratorEvent> readLatest(Request read, Code... tolerated) {
        CompletableFuture<CuratorEvent> barrier = barrier();
        return send(read, tolerated).thenApply(event -> {
            if (!barrier.isDone() || barrier.isCompletedExceptionally()) {
                throw new TercetException(ErrorCode.NO_QUORUM, "the registry's answer may be stale");
            }
            return event;
        });
    }

    boolean isConnected() {
        return connected && !broken;
    }

    boolean isPrompt() {
        return isConnected() && proven && outstanding.oldestMillis() < SLOW_MILLIS;
    }

    boolean isLost() {
        return broken
                || outstanding.oldestMillis() > STALLED_MILLIS
                || !connected && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openedNanos) > CONNECT_MILLIS;
    }

    @Override
    public void close() {
        broken = true;
        outstanding.failAll(new TercetException(ErrorCode.NO_QUORUM, "the registry did not answer"));
        // Closing waits for the voter, which may be the one that has stopped answering.
        Thread.ofPlatform().daemon().name("hang-up").start(client::close);
    }

    /** Being asked for an address a second time is the earliest sign that the connection has failed. */
    private final class OneAttempt implements HostProvider {
        private final InetSocketAddress voter;
        private boolean tried;

        OneAttempt(InetSocketAddress voter) {
            this.voter = voter;
        }

        @Override
        public InetSocketAddress next(long spinDelay) {
            if (tried) {
                broken = true;
            }
            tried = true;
            return new InetSocketAddress(voter.getHostString(), voter.getPort());
        }

        @Override
        public int size() {
            return 1;
        }

        @Override
        public void onConnected() {}

        @Override
        public boolean updateServerList(Collection<InetSocketAddress> servers, InetSocketAddress current) {
            return false;
        }
    }
}
