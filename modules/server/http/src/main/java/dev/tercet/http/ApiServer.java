package dev.tercet.http;

import dev.tercet.platform.Counters;
import dev.tercet.platform.Stall;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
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
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** Serves the API of {@code openapi.json} with Jetty, on a thread for each request. */
public final class ApiServer implements AutoCloseable {
    /** Room for 1,000 numbers in a query, commas escaped. */
    private static final int HEAD_BYTES = 32 << 10;

    private static final int ACCEPT_QUEUE = 1_024;
    private static final long HSTS_S = 31_536_000;

    /** A usual request ends within this. A watch never does, so a stop cannot wait for all. */
    private static final long DRAIN_MS = 1_000;

    /**
     * @param port 0 for any
     * @param tls null for plain HTTP
     * @param tokens null to let everybody in
     */
    public record Options(
            String host,
            int port,
            @Nullable SSLContext tls,
            @Nullable Tokens tokens,
            Path auditFolder,
            Limits limits) {}

    /**
     * Platform threads, not virtual ones. A virtual thread pins its carrier while it loads a class, so many first
     * requests at once could pin every carrier and deadlock the node.
     */
    private final ExecutorService requests = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("request-", 0).factory());

    private final ScheduledExecutorService sweeper = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("sweeper").factory());
    private final List<Route> routes = new ArrayList<>();
    private final AuditLog audit;
    private final AuditCounts auditCounts;
    private final Metrics metrics;
    private final RecentStatus status;
    private final WatchEndpoint watches;
    private final Server server;
    private final ServerConnector connector;

    private ApiServer(Options options, Backend backend) throws IOException {
        Limits limits = options.limits();
        File disk = options.auditFolder().toFile();
        AuditQuota auditQuota =
                new AuditQuota(limits.auditBytesPerDay(), () -> (double) disk.getUsableSpace() / disk.getTotalSpace());
        audit = new AuditLog(options.auditFolder(), auditQuota, InstantSource.system());
        auditCounts = new AuditCounts(audit);
        Connections connections = new Connections(limits.connections(), limits.timeoutMs());
        status = new RecentStatus(backend.operations());
        metrics = new Metrics(status, connections);
        Gate gate = new Gate(
                options.tokens(),
                backend.operations(),
                requests,
                metrics.quota("anonymous requests", limits.connections() / 4));
        metrics.expose(gate.inUse());
        IngestQuota quota = new IngestQuota(backend.operations(), requests);
        routes.addAll(new IngestEndpoints(backend.ingest(), quota, auditCounts, metrics, limits).routes());
        ReadAudit reads = new ReadAudit(audit, auditCounts);
        Floors floors = new Floors();
        routes.addAll(new AnswerEndpoints(backend, floors, reads, metrics, limits).routes());
        routes.add(new SignInEndpoint(gate).route());
        routes.addAll(WrittenNumber.routes(status));
        OtherSpellings spellings = new OtherSpellings(backend.answers(), backend.alerts());
        routes.addAll(new AlertEndpoints(backend.alerts(), spellings, audit, metrics, limits).routes());
        watches = new WatchEndpoint(backend.answers(), spellings, floors, status, reads, metrics, limits);
        routes.add(watches.route());
        routes.addAll(new OperatorEndpoints(backend.operations(), status, gate, audit, metrics).routes());
        routes.addAll(new PrivacyEndpoints(backend.privacy(), backend.alerts(), spellings, audit).routes());
        routes.addAll(new TokenEndpoints(backend.operations(), gate, audit, metrics).routes());

        server = new Server(threads());
        connector = connector(options, connections);
        server.addConnector(connector);
        // Connections enforces the real limit as each one opens. This one bounds those accepted but not yet opened.
        server.addBean(new NetworkConnectionLimit(limits.connections() + limits.connections() / 8, connector));
        server.setHandler(new Router(routes, gate, auditCounts, metrics, connections, limits));
        server.setErrorHandler(Router::reject);
        sweeper.scheduleWithFixedDelay(
                connections::sweep, limits.timeoutMs(), limits.timeoutMs(), TimeUnit.MILLISECONDS);
        sweeper.scheduleWithFixedDelay(
                auditCounts::flush, AuditCounts.FLUSH_MS, AuditCounts.FLUSH_MS, TimeUnit.MILLISECONDS);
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

    /** Adds the protocol's counters to {@code /metrics}. The server starts first, so it gets them later. */
    public void expose(Counters counters) {
        metrics.expose(counters);
    }

    /** Counts a stall in {@code /metrics}. */
    public void stalled(Stall stall, Duration length) {
        metrics.stalls(stall).record(length);
    }

    /** Adds a certificate's expiry to {@code /metrics}. */
    public void exposeExpiry(String certificate, Instant expiry) {
        metrics.exposeExpiry(certificate, expiry);
    }

    /** New connections get this certificate, and open ones go on. The server must have started with TLS. */
    public void useTls(SSLContext context) throws IOException {
        try {
            connector
                    .getConnectionFactory(SslConnectionFactory.class)
                    .getSslContextFactory()
                    .reload(tls -> tls.setSslContext(context));
        } catch (Exception e) {
            throw new IOException("cannot use the new certificate", e);
        }
    }

    public int port() {
        return connector.getLocalPort();
    }

    List<Route> routes() {
        return routes;
    }

    /** Makes {@code /readyz} fail, so that load balancers turn away while everything else is still served. */
    public void announceStop() {
        status.announceStop();
    }

    /** Takes no more connections, ends each open one after its next reply, and waits a moment for that. */
    public void drain() {
        connector
                .shutdown()
                .copy()
                .completeOnTimeout(null, DRAIN_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** Drops the connections. A batch in flight gets no reply, so its outcome is unknown. */
    @Override
    public void close() throws IOException {
        try (watches) {
            server.stop();
        } catch (Exception e) {
            throw new IOException("the HTTP server did not stop cleanly", e);
        } finally {
            sweeper.shutdownNow();
            requests.shutdownNow();
            auditCounts.flush();
            audit.close();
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
        // This cache of fields would take 100 kB for each connection.
        http.setHeaderCacheSize(0);
        // Paths are never mapped to files after decoding, so an escaped slash or percent sign is just a character.
        http.setUriCompliance(UriCompliance.DEFAULT.with(
                "names",
                UriCompliance.Violation.AMBIGUOUS_PATH_SEPARATOR,
                UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING,
                UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
        HttpConnectionFactory factory = new BoundedHeads(http);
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
