package dev.tercet.http;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.Request;

/**
 * Closes connections that take too long over the head of a request. An idle timeout cannot: a client that sends one
 * byte now and then is never idle. A connection that is merely kept alive between requests is left alone, unless
 * others wait for its place.
 */
final class Connections implements Connection.Listener {
    static final long KEEP_ALIVE_MS = 600_000;

    private final Map<Connection, Turn> open = new ConcurrentHashMap<>();
    private final long patienceMs;

    /** The handler's hold on a connection. */
    static final class Turn implements AutoCloseable {
        private static final long NEVER_SERVED = -1;

        private final Connection connection;
        private boolean serving;
        private long servedBytes = NEVER_SERVED;
        private long idleSinceNanos = System.nanoTime();
        private boolean suspect;

        private Turn(Connection connection) {
            this.connection = connection;
        }

        private synchronized void begin(long patienceMs) {
            serving = true;
            suspect = false;
            connection.getEndPoint().setIdleTimeout(patienceMs);
        }

        @Override
        public synchronized void close() {
            serving = false;
            servedBytes = connection.getBytesIn();
            idleSinceNanos = System.nanoTime();
            connection.getEndPoint().setIdleTimeout(KEEP_ALIVE_MS);
        }

        private synchronized boolean isIdleFor(long millis) {
            return !serving && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - idleSinceNanos) >= millis;
        }

        private synchronized boolean isStuckSinceLastSweep() {
            boolean stuck = suspect;
            suspect = !serving && connection.getBytesIn() > servedBytes;
            return stuck;
        }
    }

    Connections(long patienceMs) {
        this.patienceMs = patienceMs;
    }

    @Override
    public void onOpened(Connection connection) {
        open.put(connection, new Turn(connection));
    }

    @Override
    public void onClosed(Connection connection) {
        open.remove(connection);
    }

    int count() {
        return open.size();
    }

    Turn begin(Request request) {
        Connection connection = request.getConnectionMetaData().getConnection();
        Turn turn = Objects.requireNonNullElseGet(open.get(connection), () -> new Turn(connection));
        turn.begin(patienceMs);
        return turn;
    }

    void closeIdle(long idleMs) {
        open.forEach((connection, turn) -> {
            if (turn.isIdleFor(idleMs)) {
                connection.getEndPoint().close();
            }
        });
    }

    /** To be called once in each span of patience. */
    void sweep() {
        open.forEach((connection, turn) -> {
            if (turn.isStuckSinceLastSweep()) {
                connection.getEndPoint().close();
            }
        });
    }
}
