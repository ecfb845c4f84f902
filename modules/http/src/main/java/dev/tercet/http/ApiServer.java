package dev.tercet.http;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** The public contract over HTTP: Jetty, with a thread for each request. */
public final class ApiServer implements AutoCloseable {
    /** Room for 1,000 numbers in a query, commas escaped. */
    private static final int HEAD_BYTES = 32 << 10;

    private static final int ACCEPT_QUEUE = 1_024;
    private static final long CROWDED_KEEP_ALIVE_MS = 2_000;
    private static final long CROWD_CHECK_MS = 250;
    private static final long HSTS_S = 31_536_000;

    /**
     * @param port 0 for any
     * @param tls null for plain HTTP
     * @param tokens null to let everybody in
     */
    public record Options(String host, int port, SSLContext tls, Tokens tokens, Path auditFolder, Limits limits) {}

    /**
     * At most one a connection. They are not virtual: those stay on their carriers while they load a class, so a crowd
     * of first requests could take every carrier, and wait for good for a thread that needs one.
     */
    private final ExecutorService requests = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("request-", 0).factory());

    private final ScheduledExecutorService sweeper = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("sweeper").factory());
    private final List<Route> routes = new ArrayList<>();
    private final AuditLog audit;
    private final Ticker ticker;
    private final Server server;
    private final ServerConnector connector;

    private ApiServer(Options options, Backend backend) throws IOException {
        Limits limits = options.limits();
        audit = new AuditLog(options.auditFolder(), AuditLog.FILE_BYTES);
        ticker = new Ticker(backend.answers());
        Connections connections = new Connections(limits.patienceMs());
        RecentStatus status = new RecentStatus(backend.operations());
        Metrics metrics = new Metrics(status, connections);
        Gate gate = new Gate(options.tokens(), backend.operations());
        routes.addAll(new IngestEndpoints(backend.ingest(), metrics, limits).routes());
        routes.addAll(new AnswerEndpoints(backend.answers(), audit, metrics, limits).routes());
        routes.add(new WatchEndpoint(backend.answers(), ticker, status, gate, audit, metrics, limits).route());
        routes.addAll(new OperatorEndpoints(backend.operations(), status, audit, metrics).routes());

        server = new Server(threads());
        connector = connector(options, connections);
        server.addConnector(connector);
        server.addBean(new NetworkConnectionLimit(limits.connections(), connector));
        server.setHandler(new Router(routes, gate, metrics, connections, limits));
        server.setErrorHandler(Router::reject);
        sweeper.scheduleWithFixedDelay(
                connections::sweep, limits.patienceMs(), limits.patienceMs(), TimeUnit.MILLISECONDS);
        sweeper.scheduleWithFixedDelay(
                () -> makeWay(connections), CROWD_CHECK_MS, CROWD_CHECK_MS, TimeUnit.MILLISECONDS);
    }

    public static ApiServer start(Options options, Backend backend) throws IOException {
        ApiServer api = new ApiServer(options, backend);
        try {
            api.server.start();
        } catch (Exception e) {
            api.close();
            throw new IOException(
                    "cannot serve clients at " + options.host() + ":" + options.port() + ": "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
        return api;
    }

    public int port() {
        return connector.getLocalPort();
    }

    List<Route> routes() {
        return routes;
    }

    /** Drops the connections. A batch in flight gets no reply, which the contract calls unknown. */
    @Override
    public void close() throws IOException {
        try (audit;
                ticker) {
            server.stop();
        } catch (Exception e) {
            throw new IOException("the HTTP server did not stop cleanly", e);
        } finally {
            sweeper.shutdownNow();
            requests.shutdownNow();
        }
    }

    /** Jetty would shorten the idle timeouts only once, on reaching the limit, and each request restores its own. */
    private void makeWay(Connections connections) {
        if (!connector.isAccepting()) {
            connections.closeIdle(CROWDED_KEEP_ALIVE_MS);
        }
    }

    private QueuedThreadPool threads() {
        QueuedThreadPool pool = new QueuedThreadPool(16, 2);
        pool.setName("http");
        pool.setReservedThreads(0);
        pool.setStopTimeout(0);
        pool.setVirtualThreadsExecutor(requests);
        return pool;
    }

    private ServerConnector connector(Options options, Connections connections) {
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        http.setRequestHeaderSize(HEAD_BYTES);
        // Paths are never mapped to files after decoding, so an escaped slash or percent sign is just a character.
        http.setUriCompliance(UriCompliance.DEFAULT.with(
                "names",
                UriCompliance.Violation.AMBIGUOUS_PATH_SEPARATOR,
                UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING,
                UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
        HttpConnectionFactory factory = new HttpConnectionFactory(http);
        factory.setInputBufferSize(64 << 10);
        factory.addEventListener(connections);
        SslContextFactory.Server tls = null;
        if (options.tls() != null) {
            http.addCustomizer(new SecureRequestCustomizer(false, false, HSTS_S, false));
            tls = new SslContextFactory.Server();
            tls.setSslContext(options.tls());
        }
        ServerConnector made = new ServerConnector(server, 1, 1, AbstractConnectionFactory.getFactories(tls, factory));
        made.setHost(options.host());
        made.setPort(options.port());
        made.setAcceptQueueSize(ACCEPT_QUEUE);
        made.setIdleTimeout(Connections.KEEP_ALIVE_MS);
        return made;
    }
}
