package dev.tercet.http;

import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the number of connections within its limit, and closes those that take too long over the head of a request.
 *
 * <p>At the limit, a new connection displaces one of whoever holds the most. A connection belongs to the token that it
 * last showed. Those that have shown none count as one holder, and among them the address with the most loses. So
 * neither strangers nor one token can lock the others out.
 *
 * <p>An idle timeout cannot end a slow head, because a client that sends one byte now and then is never idle.
 */
final class Connections implements Connection.Listener {
    static final long KEEP_ALIVE_MS = 600_000;

    private final int limit;
    private final long timeoutMs;
    private final Map<Connection, Client> open = new HashMap<>();
    // In both maps, each set has the least recently used connection first.
    private final Map<String, SequencedSet<Client>> byToken = new HashMap<>();
    private final Map<String, SequencedSet<Client>> anonymousByAddress = new HashMap<>();
    private int anonymous;
    private long displaced;

    /** One connection. The handler holds it while it serves a request. */
    final class Client implements AutoCloseable {
        private static final long NEVER_SERVED = -1;

        private final Connection connection;
        private final String address;
        private @Nullable String tokenId;
        private boolean serving;
        private long servedBytes = NEVER_SERVED;
        private boolean suspect;

        private Client(Connection connection) {
            this.connection = connection;
            this.address = connection.getEndPoint().getRemoteSocketAddress() instanceof InetSocketAddress remote
                    ? remote.getHostString()
                    : "";
        }

        /** Called once a request's token has been accepted. */
        void belongsTo(String id) {
            synchronized (Connections.this) {
                if (open.containsKey(connection)) {
                    unlink(this);
                    tokenId = id;
                    link(this);
                }
            }
        }

        @Override
        public void close() {
            synchronized (Connections.this) {
                serving = false;
                servedBytes = connection.getBytesIn();
            }
            connection.getEndPoint().setIdleTimeout(KEEP_ALIVE_MS);
        }

        private boolean isStuckSinceLastSweep() {
            boolean stuck = suspect;
            suspect = !serving && connection.getBytesIn() > servedBytes;
            return stuck;
        }

        private void disconnect() {
            connection.getEndPoint().close();
        }
    }

    Connections(int limit, long timeoutMs) {
        this.limit = limit;
        this.timeoutMs = timeoutMs;
    }

    @Override
    public void onOpened(Connection connection) {
        Client victim = null;
        synchronized (this) {
            if (open.size() >= limit) {
                victim = chooseVictim();
                onClosed(victim.connection);
                displaced++;
            }
            Client client = new Client(connection);
            open.put(connection, client);
            link(client);
        }
        if (victim != null) {
            victim.disconnect();
        }
    }

    @Override
    public synchronized void onClosed(Connection connection) {
        Client client = open.remove(connection);
        if (client != null) {
            unlink(client);
        }
    }

    synchronized int count() {
        return open.size();
    }

    synchronized long displaced() {
        return displaced;
    }

    Client begin(Request request) {
        Connection connection = request.getConnectionMetaData().getConnection();
        connection.getEndPoint().setIdleTimeout(timeoutMs);
        synchronized (this) {
            Client client = open.containsKey(connection) ? open.get(connection) : new Client(connection);
            client.serving = true;
            client.suspect = false;
            return client;
        }
    }

    /** To be called once in each span of the timeout. */
    void sweep() {
        List<Client> stuck;
        synchronized (this) {
            stuck = open.values().stream().filter(Client::isStuckSinceLastSweep).toList();
        }
        stuck.forEach(Client::disconnect);
    }

    private Client chooseVictim() {
        SequencedSet<Client> ofToken = largest(byToken);
        if (anonymous >= ofToken.size()) {
            return largest(anonymousByAddress).getFirst();
        }
        // Closing a connection in the middle of a batch leaves its outcome unknown, so an idle one goes first.
        return Stream.concat(ofToken.stream().filter(client -> !client.serving), ofToken.stream())
                .findFirst()
                .orElseThrow();
    }

    private static SequencedSet<Client> largest(Map<String, SequencedSet<Client>> groups) {
        return groups.values().stream()
                .max(Comparator.comparingInt(SequencedSet::size))
                .orElseGet(LinkedHashSet::new);
    }

    private void link(Client client) {
        groupsOf(client)
                .computeIfAbsent(keyOf(client), _ -> new LinkedHashSet<>())
                .add(client);
        anonymous += client.tokenId == null ? 1 : 0;
    }

    private void unlink(Client client) {
        groupsOf(client).computeIfPresent(keyOf(client), (_, group) -> {
            group.remove(client);
            return group.isEmpty() ? null : group;
        });
        anonymous -= client.tokenId == null ? 1 : 0;
    }

    private Map<String, SequencedSet<Client>> groupsOf(Client client) {
        return client.tokenId == null ? anonymousByAddress : byToken;
    }

    private static String keyOf(Client client) {
        return client.tokenId == null ? client.address : client.tokenId;
    }
}
