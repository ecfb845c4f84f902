package dev.tercet.bookkeeper;

import com.google.common.primitives.Longs;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * Caps the connections on a voter's quorum and election ports, and checks their {@link Password} and their cluster. ZooKeeper would give
 * each of any number of connections a thread. Thread-safe.
 *
 * <p>ZooKeeper takes the votes on a connection that it has made for those of the voter that it dialled. So under TLS the
 * caller says whom it wants, and any other voter hangs up. On the quorum port, any true leader is a safe one to follow.
 */
final class PeerGate implements QuorumAuthServer, QuorumAuthLearner {
    /** Each of at most seven other voters needs one, and a few more while its old ones time out. */
    static final int MAX_CONNECTIONS_PER_PORT = 32;

    /** The id of the voter whose election port this thread is dialling. */
    static final ScopedValue<Long> DIALLED = ScopedValue.newInstance();

    private final Optional<Password> password;
    private final QuorumPeer peer;
    private final boolean usesTls;
    private final LongSupplier cluster;
    private final List<Socket> admitted = new ArrayList<>();

    PeerGate(QuorumPeer peer, Credentials credentials, LongSupplier cluster) {
        this.cluster = cluster;
        this.peer = peer;
        this.password = credentials.password();
        this.usesTls = credentials.usesTls();
    }

    /** ZooKeeper calls these two interfaces for every connection, but has no setter for them. */
    void guard() {
        try {
            for (String name : List.of("authServer", "authLearner")) {
                Field field = QuorumPeer.class.getDeclaredField(name);
                field.setAccessible(true);
                field.set(peer, this);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of ZooKeeper is not supported", e);
        }
    }

    /** For a connection that another voter has made. ZooKeeper closes it if this throws. */
    @Override
    public void authenticate(Socket socket, DataInputStream in) throws IOException {
        admit(socket);
        if (password.isPresent() && !password.get().matches(read(socket, in, Password.TOKEN_BYTES))) {
            throw new IOException("wrong password from " + socket.getRemoteSocketAddress());
        }
        if (!ClusterId.accepts(cluster.getAsLong(), read(socket, in, ClusterId.BADGE_BYTES))) {
            throw new IOException(socket.getRemoteSocketAddress() + " has another format or another cluster");
        }
        if (usesTls && peer.getElectionAddress().getAllPorts().contains(socket.getLocalPort())) {
            long dialled = in.readLong();
            if (dialled != peer.getMyId()) {
                throw new IOException(socket.getRemoteSocketAddress() + " wanted to reach voter " + dialled);
            }
        }
    }

    private static byte[] read(Socket socket, DataInputStream in, int length) throws IOException {
        byte[] bytes = in.readNBytes(length);
        if (bytes.length < length) {
            throw new EOFException(socket.getRemoteSocketAddress() + " hung up before it had said who it is");
        }
        return bytes;
    }

    private synchronized void admit(Socket socket) throws IOException {
        admitted.removeIf(Socket::isClosed);
        int port = socket.getLocalPort();
        if (admitted.stream().filter(open -> open.getLocalPort() == port).count() >= MAX_CONNECTIONS_PER_PORT) {
            throw new IOException("too many connections on port " + port);
        }
        admitted.add(socket);
    }

    /** For a connection that this voter has made. */
    @Override
    public void authenticate(Socket socket, String host) throws IOException {
        if (password.isPresent()) {
            socket.getOutputStream().write(password.get().token());
        }
        socket.getOutputStream().write(ClusterId.badge(cluster.getAsLong()));
        if (usesTls && DIALLED.isBound()) {
            socket.getOutputStream().write(Longs.toByteArray(DIALLED.get()));
        }
    }

    @Override
    public void shutdown() {}
}
