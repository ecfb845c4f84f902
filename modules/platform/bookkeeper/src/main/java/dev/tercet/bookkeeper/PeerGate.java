package dev.tercet.bookkeeper;

import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * Caps the connections on a voter's quorum and election ports, and checks their {@link Password}. ZooKeeper would give
 * each of any number of connections a thread. Thread-safe.
 */
final class PeerGate implements QuorumAuthServer, QuorumAuthLearner {
    /** Each of at most seven other voters needs one, and a few more while its old ones time out. */
    static final int MAX_CONNECTIONS_PER_PORT = 32;

    private final Optional<Password> password;
    private final List<Socket> admitted = new ArrayList<>();

    PeerGate(Optional<Password> password) {
        this.password = password;
    }

    /** ZooKeeper calls these two interfaces for every connection, but has no setter for them. */
    void guard(QuorumPeer peer) {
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
        if (password.isPresent() && !password.get().matches(in.readNBytes(Password.TOKEN_BYTES))) {
            throw new IOException("wrong password from " + socket.getRemoteSocketAddress());
        }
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
    }

    @Override
    public void shutdown() {}
}
