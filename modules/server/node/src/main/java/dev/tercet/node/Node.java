package dev.tercet.node;

import com.sun.management.OperatingSystemMXBean;
import dev.tercet.bookkeeper.Storage;
import dev.tercet.engine.Engine;
import dev.tercet.engine.Witness;
import dev.tercet.http.ApiServer;
import dev.tercet.http.Limits;
import dev.tercet.jvm.DirectMemoryWatch;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.jvm.PageCache;
import dev.tercet.jvm.StallWatch;
import dev.tercet.jvm.TurnWatch;
import dev.tercet.jvm.calls.HostNetwork;
import dev.tercet.jvm.tunnel.Tunnels;
import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Disk;
import dev.tercet.platform.FolderCheck;
import dev.tercet.platform.HeapBudget;
import dev.tercet.platform.Listening;
import dev.tercet.platform.Owner;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Scrubber;
import dev.tercet.platform.tuning.Tuning;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One production process: the engine on real threads, files and storage, behind the HTTP API. */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    /** Nothing depends on a clean stop, so the process exits after this long even if one has not finished. */
    private static final long STOP_S = 5;

    private static final long MIB = 1 << 20;
    /** Ingest is then refused for lack of memory before a tally runs out of ids, which takes over 1.6 TB. */
    private static final long MAX_MEMORY_BYTES = 1L << 40;

    private final NodeOptions options;
    private final Topology topology;
    private final Topology.Node self;
    private final Secrets secrets;
    private final FoundingOrder order;
    private Bridge bridge;
    /** The cluster that this node is to join, since the one that it had founded has been disbanded. */
    private volatile @Nullable Roster successor;

    private Scrubber.@Nullable Item storageScrub;
    private volatile Runnable handOver = () -> {};

    private Node(NodeOptions options) throws IOException {
        this.options = options;
        this.topology = TopologyFile.read(options.config());
        this.self = topology.node(options.name())
                .orElseThrow(() -> new TercetException(
                        ErrorCode.BAD_REQUEST, options.config() + " has no node named " + options.name()));
        requireHeapForStatedParts(topology, options.name(), Runtime.getRuntime().maxMemory());
        this.secrets = Secrets.load(options.secrets(), options.name());
        Secrets.requireOutside(options.secrets(), options.data());
        this.order = new FoundingOrder(options.data());
        this.bridge = newBridge();
        if (options.listenAll()) {
            Listening.everywhere();
        }
        if (!options.insecure()) {
            secrets.requireSafeToListenAt(Listening.hostOf(self));
            secrets.requireSafeToListenAt(httpHost());
        }
    }

    /**
     * Returns when the process is told to end. Fails with CONFLICT if the node has no place in the cluster any more.
     */
    public static void run(NodeOptions options) throws IOException {
        HostScheduler.useOneCarrier();

        Node node = new Node(options);
        Thread running = Thread.currentThread();
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        AtomicBoolean told = new AtomicBoolean();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            told.set(true);
            node.handOver.run();
            running.interrupt();
            stopped.completeOnTimeout(null, STOP_S, TimeUnit.SECONDS).join();
        }));
        try (DataFolder data = new DataFolder(options.data())) {
            data.requireFilled();
            while (true) {
                node.serve(data);
                LOG.warn(
                        "{} has left the empty cluster that it had founded, to join the one that has added it. You may delete {}",
                        options.name(),
                        data.setAside());
                node.bridge = node.newBridge();
            }
        } catch (InterruptedException e) {
            LOG.info("{} has stopped", options.name());
        } catch (IOException | RuntimeException e) {
            // Whatever was still being started fails in its own way when it is interrupted.
            if (!told.get()) {
                throw e;
            }
        } finally {
            stopped.complete(null);
        }
    }

    /** A file that leaves the parts out says nothing about them: their default may have changed since the founding. */
    static void requireHeapForStatedParts(Topology file, String name, long heapBytes) {
        if (file.settings().parts() > 0) {
            requireHeap(file, name, heapBytes);
        }
    }

    static void requireHeapForFoundedParts(Topology file, Settings founded, String name, long heapBytes) {
        requireHeap(file.with(file.settings().withParts(founded.parts(), founded.shardsPerPart())), name, heapBytes);
    }

    /** An acknowledged batch that does not fit would end the node again at each start. */
    private static void requireHeap(Topology topology, String name, long heapBytes) {
        long neededMb = topology.leastHeapMb(name);
        if (heapBytes >> 20 < neededMb) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    name + " has a heap of " + (heapBytes >> 20) + " MB, and needs " + neededMb
                            + " MB for its share of "
                            + topology.parts() + " parts; set TERCET_JAVA_OPTS=-Xmx" + Topology.heapOptionMb(neededMb)
                            + "m or more" + (neededMb > Topology.LEAST_HEAP_MB ? ", or give its site more nodes" : ""));
        }
    }

    private Bridge newBridge() {
        return new Bridge(
                options.linkCounters() == null ? UnaryOperator.identity() : new LinkCounters(options.linkCounters()));
    }

    /** Returns only if the node's cluster has been disbanded. */
    private void serve(DataFolder data) throws IOException, InterruptedException {
        // Refuses another node's files before anything votes or serves. Storage checks its own folders.
        Optional<Long> cluster = FolderCheck.ownerOf(data.disk(), self.name()).map(Owner::cluster);
        Disk standing = data.standing();
        CompletableFuture<Void> warmUp =
                WarmUp.start(data.scratch(), threads(), secrets.tls() != null, Duration.ofSeconds(options.warmUpS()));
        Optional<Path> tlsFolder = Optional.ofNullable(options.secrets()).filter(_ -> secrets.tls() != null);
        Counters counters = new Counters();
        try (ApiServer server = serveClients(data);
                SecretsWatch _ = new SecretsWatch(options.secrets(), secrets, server).start();
                ClockOffset offset = new ClockOffset(options.clockOffsetFile());
                HostScheduler scheduler = new HostScheduler(offset);
                DirectMemoryWatch _ = DirectMemoryWatch.start(scheduler::halt);
                TurnWatch _ = TurnWatch.start(scheduler);
                StallWatch _ = StallWatch.start(options.data(), server::stalled);
                Tunnels tunnels = Tunnels.listen(topology, self.name(), counters);
                HostNetwork network = HostNetwork.listen(scheduler, topology, self.name(), tlsFolder, tunnels);
                Discovery discovery = discover(
                        network,
                        cluster,
                        Roster.load(
                                standing,
                                Witness.lastBoot(self.name(), data.disk(), scheduler)
                                        .orElse(0)),
                        warmUp);
                Storage storage = Storage.start(
                        topology,
                        discovery,
                        self.name(),
                        data.storage(),
                        options.secrets(),
                        network,
                        tunnels,
                        counters,
                        Witness.checkFor(
                                self,
                                data.disk(),
                                scheduler,
                                millis -> new CompletableFuture<>()
                                        .completeOnTimeout(true, millis, TimeUnit.MILLISECONDS)));
                // Closed first, so that no task finds its storage or network gone.
                HostScheduler _ = scheduler) {
            storage.failure().thenAccept(scheduler::halt);
            warmUp.get();
            discovery.awaitCluster(storage.registry());
            server.expose(counters);
            Function<Scope, Platform> platforms = scope -> new Platform(
                    scheduler,
                    scope,
                    new SharedTopology(network, learned -> {
                        discovery.stopAsking();
                        learn(storage, learned);
                    }),
                    storage.registry(),
                    storage.ledgers(),
                    data.disk(),
                    threads(),
                    memoryBytes(),
                    HeapBudget.OF_THIS_PROCESS,
                    () -> sum(sum(network.bytesSent(), storage.bytesSent()), tunnels.resentBytes()),
                    Tuning.SHIPPED,
                    counters);
            String reason = Engines.run(
                    scheduler,
                    network,
                    bridge,
                    scope -> {
                        Platform platform = platforms.apply(scope);
                        Engine engine = join(platform, storage, network, server);
                        welcomeOthers(platform, network, engine, discovery, standing);
                        return engine;
                    },
                    storage::awaitRestore);
            if (successor == null) {
                throw new TercetException(ErrorCode.CONFLICT, reason);
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof TercetException known
                    ? known
                    : new IllegalStateException("the engine did not start", e.getCause());
        }
    }

    private Discovery discover(
            HostNetwork network, Optional<Long> cluster, Optional<Roster> stored, CompletableFuture<Void> warmUp)
            throws InterruptedException, ExecutionException {
        if (cluster.isEmpty()) {
            // Otherwise it would come between a new registry and its first record, when no replan can take the node
            // over.
            warmUp.get();
        }
        Discovery discovery = new Discovery(network, topology, self.name(), cluster.orElse(null), order::isGiven);
        discovery.hear(cluster.isPresent() ? stored.orElse(null) : successor);
        successor = null;
        discovery.start();
        return discovery;
    }

    private void welcomeOthers(
            Platform platform, HostNetwork network, Engine engine, Discovery discovery, Disk standing) {
        Newcomers newcomers = new Newcomers(platform, network, engine, discovery);
        bridge.vetWith((wanted, isDryRun) -> {
            HeapCheck.require(
                    engine.membership().state().record().topology(),
                    wanted,
                    () -> engine.operations().releases().nodes());
            if (!isDryRun) {
                newcomers.enlist(wanted);
            }
        });
        newcomers.serve(bridge, roster -> {
            successor = roster;
            engine.leave("its cluster has been disbanded");
        });
        // From here on the node names its cluster, and may be asked to disband it.
        new RosterKeeper(platform, engine.membership(), engine.cluster(), discovery, standing).start();
    }

    private Engine join(Platform platform, Storage storage, HostNetwork network, ApiServer server) {
        storageScrub = null;
        Engine engine = new Engine(platform, topology, self.name());
        engine.startChecked(
                founded -> requireHeapForFoundedParts(topology, founded, self.name(), platform.heapBytes()));
        storageScrub = engine.scrubber()
                .register(
                        platform.scope(),
                        Engine.STORAGE,
                        throttle -> throttle.accept(
                                platform.scheduler().offload(() -> storage.scrub(PageCache::dropIfPossible))));
        engine.watchForRings(new HttpPoster());
        network.dialAhead();
        handOver = () -> handOver(platform, engine, server);
        return engine;
    }

    /** Without this the node's stop is a death, which costs time but nothing else. So its failure is ignored. */
    private static void handOver(Platform platform, Engine engine, ApiServer server) {
        if (!platform.scope().isClosed()) {
            server.announceStop();
            platform.scope()
                    .async(() -> {
                        engine.handOver();
                        return true;
                    })
                    .exceptionally(_ -> false)
                    .completeOnTimeout(false, platform.tuning().closing().handoverMillis + 1_000, TimeUnit.MILLISECONDS)
                    .join();
            server.drain();
        }
    }

    /** No other voter is replaced until this one has caught up, so the node's very next report must say that it has not. */
    private void learn(Storage storage, Topology learned) {
        if (storage.learn(learned) && storageScrub != null) {
            storageScrub.checkAgain("the node has just become a voter");
        }
    }

    private ApiServer serveClients(DataFolder data) throws IOException {
        Limits limits = Limits.forHeap(Runtime.getRuntime().maxMemory());
        ApiServer server = ApiServer.start(
                new ApiServer.Options(
                        httpHost(), self.httpPort(), secrets.tls(), secrets.tokens(), data.audit(), limits),
                bridge.outside());
        secrets.expiries().forEach(server::exposeExpiry);
        LOG.info("This is Tercet {}, of format {}", Build.VERSION, Build.FORMAT);
        LOG.info(
                "{} serves {}://{}:{} {}, with {} threads and {} MB for the graph; waiting for a majority of the sites",
                self.name(),
                secrets.tls() == null ? "http" : "https",
                httpHost(),
                server.port(),
                secrets.tokens() == null ? "to anybody" : "to holders of tokens",
                threads(),
                memoryBytes() / MIB);
        return server;
    }

    private String httpHost() {
        return Objects.requireNonNullElse(options.httpHost(), Listening.hostOf(self));
    }

    private int threads() {
        return options.threads() > 0 ? options.threads() : Runtime.getRuntime().availableProcessors();
    }

    /** The graph lies off the heap. A quarter of what the heap leaves goes to network buffers and the page cache. */
    private long memoryBytes() {
        if (options.memoryMb() > 0) {
            return Math.min(options.memoryMb() * MIB, MAX_MEMORY_BYTES);
        }
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((machineBytes - Runtime.getRuntime().maxMemory()) / 4 * 3, 256 * MIB, MAX_MEMORY_BYTES);
    }

    private static Map<String, Long> sum(Map<String, Long> some, Map<String, Long> more) {
        Map<String, Long> all = new TreeMap<>(some);
        more.forEach((site, bytes) -> all.merge(site, bytes, Long::sum));
        return all;
    }
}
