package dev.tercet.node;

import dev.tercet.api.Role;
import dev.tercet.engine.Engine;
import dev.tercet.http.ApiServer;
import dev.tercet.http.Backend;
import dev.tercet.http.Limits;
import dev.tercet.http.TokenIssuer;
import dev.tercet.http.Tokens;
import dev.tercet.jvm.FileDisk;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.jvm.calls.HostNetwork;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a miniature cluster inside this process for a few seconds, on made-up records, and throws it away. The JVM then
 * has the classes loaded and the hot loops compiled before the first real record comes. It shares no state with the
 * node.
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int SITES = 3;
    private static final int NODES_PER_SITE = 2;
    private static final int PARTS = 2;
    private static final int ATTEMPTS = 4;
    private static final Duration OVERTIME = Duration.ofMinutes(1);
    private static final long MEMORY_BYTES = 512 << 20;
    private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();

    private final Path folder;
    private final int threads;
    private final boolean usesTls;
    private final Topology topology = topology();
    private final Registry registry = new ScratchRegistry();
    private final Ledgers ledgers = new ScratchLedgers();
    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    private WarmUp(Path folder, int threads, boolean usesTls) throws IOException {
        this.folder = folder;
        this.threads = threads;
        this.usesTls = usesTls;
    }

    /**
     * The future never fails: a node that could not warm up is only slower at first.
     *
     * @param usesTls whether the scratch nodes get certificates, which keep the machine's other users out of their ports
     */
    static CompletableFuture<Void> start(Path folder, int threads, boolean usesTls, Duration length) {
        if (!length.isPositive()) {
            return CompletableFuture.completedFuture(null);
        }
        Instant end = Instant.now().plus(length);
        return waitAtMost(length.plus(OVERTIME), () -> {
            LOG.info("Warming up on a scratch cluster for {} s", length.toSeconds());
            try {
                LOG.info(
                        "The warm-up is over, after {} made-up records",
                        run(folder, threads, usesTls, _ -> Instant.now().isAfter(end)));
            } catch (IOException | RuntimeException e) {
                LOG.warn("The warm-up was cut short: {}", e.toString());
            }
            // Now, while a pause hurts nobody.
            System.gc();
        });
    }

    /** A warm-up that hangs must not keep the node from starting. */
    static CompletableFuture<Void> waitAtMost(Duration limit, Runnable warmUp) {
        return CompletableFuture.runAsync(warmUp, Thread.ofPlatform().daemon().name("warm-up")::start)
                .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    LOG.warn("The warm-up has not ended, so the node starts without it: {}", failure.toString());
                    return null;
                });
    }

    /**
     * Returns how many records were acknowledged.
     *
     * @param isOver is given their number so far
     */
    static long run(Path folder, int threads, boolean usesTls, LongPredicate isOver) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try (WarmUp warmUp = new WarmUp(folder, threads, usesTls)) {
                return warmUp.play(isOver);
            } catch (IOException portTaken) {
                if (attempt == ATTEMPTS) {
                    throw portTaken;
                }
            }
        }
    }

    private long play(LongPredicate isOver) throws IOException {
        // A crash may have left the last one's files.
        deleteFolder();
        TokenIssuer issuer = TokenIssuer.loadOrCreate(folder);
        Tokens tokens = Tokens.load(folder);
        if (usesTls) {
            Certificates.make(topology, folder, List.of());
        }
        List<URI> urls = new ArrayList<>();
        for (Topology.Site site : topology.sites()) {
            List<Backend> backends = new ArrayList<>();
            for (Topology.Node node : site.nodes()) {
                backends.add(startEngine(node.name()));
            }
            Limits limits = Limits.forHeap(0);
            ApiServer server = ApiServer.start(
                    new ApiServer.Options(HOST, 0, null, tokens, folder.resolve(site.name()), limits),
                    backends.getFirst());
            opened.push(server);
            urls.add(URI.create("http://" + HOST + ":" + server.port()));
        }
        // No private key stays in a data folder, not even one for a cluster that lives for seconds.
        FileDisk files = new FileDisk(folder);
        files.list("").stream().filter(name -> name.endsWith(".key")).forEach(files::delete);
        return new ScratchClients(urls, issuer.issue("warm-up", Role.OPERATOR).token()).runUntil(isOver);
    }

    private Backend startEngine(String name) throws IOException {
        HostScheduler scheduler = new HostScheduler(() -> 0);
        HostNetwork network = HostNetwork.listen(
                scheduler, topology, name, Optional.of(folder).filter(_ -> usesTls), null);
        opened.addLast(network);
        opened.push(scheduler);
        Platform platform = new Platform(
                scheduler,
                scheduler.scope(),
                new SharedTopology(network, _ -> {}),
                registry,
                ledgers,
                new FileDisk(folder.resolve(name)),
                threads,
                MEMORY_BYTES,
                network::bytesSent);
        Engine engine = new Engine(platform, topology, name);
        Bridge bridge = new Bridge(UnaryOperator.identity());
        platform.scope().spawn("start", () -> {
            engine.start();
            bridge.open(platform.scheduler(), platform.scope(), Engines.backendOf(engine));
        });
        return bridge.outside();
    }

    static Topology topology() throws IOException {
        List<Topology.Site> sites = new ArrayList<>();
        List<Topology.Link> links = new ArrayList<>();
        for (int site = 0; site < SITES; site++) {
            String name = "scratch" + site;
            List<Topology.Node> nodes = new ArrayList<>();
            for (int node = 1; node <= NODES_PER_SITE; node++) {

                nodes.add(new Topology.Node(name + "-" + node, HOST, freePort(), 0));
            }
            sites.forEach(other -> links.add(new Topology.Link(List.of(other.name(), name), 1, 1_000)));
            sites.add(new Topology.Site(name, ScratchClients.prefix(site), 1_000_000, 100_000, nodes));
        }
        return new Topology(sites, links, Settings.DEFAULT.withParts(PARTS, Settings.DEFAULT.shardsPerPart()));
    }

    /** Another process may be given it before it is used, which costs an attempt. */
    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    private void deleteFolder() {
        new FileDisk(Objects.requireNonNull(folder.getParent()))
                .delete(folder.getFileName().toString());
    }

    @Override
    public void close() {
        for (AutoCloseable part : opened) {
            try {
                part.close();
            } catch (Exception e) {
                LOG.warn("A part of the scratch cluster did not stop cleanly: {}", e.toString());
            }
        }
        deleteFolder();
    }
}
