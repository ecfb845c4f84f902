package dev.tercet.bookkeeper;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tercet.model.Addresses;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Wire;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.zookeeper.server.quorum.LearnerHandler;

/** Real bookies and voters in this process, one node per site, on loopback. */
final class TestCluster implements AutoCloseable {
    /** Below the ports of local clusters and of outgoing connections, which could take a stopped node's. */
    private static final int FIRST_PORT = 4_000;

    private static final int PORTS_OF_A_NODE = 6;
    private static final int RUNS_OF_PORTS = 770;
    private static final AtomicInteger NEXT_RUN = new AtomicInteger(new Random().nextInt(RUNS_OF_PORTS));

    /** The port after each node's own stays open until this JVM ends, so that tests in other JVMs keep away. */
    private static final List<ServerSocket> CLAIMS = new ArrayList<>();

    final Topology topology;
    /** The nodes whose other files have seen more than the registry holds. */
    final Set<Integer> ahead = ConcurrentHashMap.newKeySet();
    /** The nodes whose voters find that each of their ticks has come over a second late. */
    final Set<Integer> stalling = ConcurrentHashMap.newKeySet();

    /** If this is set before the nodes start, all that passes between them goes through it. */
    Wires wires;

    /** The nodes whose voters have stalled so often since their launch that a leader would have resigned. */
    private final Set<Integer> mayHaveResigned = ConcurrentHashMap.newKeySet();

    private final Path root;
    private final Path secrets;
    private final Map<String, Map<Rpc<?, ?>, Function<Object, Object>>> handlers = new ConcurrentHashMap<>();
    private final Map<Integer, java.util.concurrent.Future<Storage>> nodes = new HashMap<>();
    private final Map<Integer, Object> folderLocks = new HashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    /** That of a cluster which was open when this one was made, or null. */
    private final String outerMemoryFolder;

    TestCluster(int size, Path root, Path secrets) {
        this(topology(size), root, secrets);
    }

    TestCluster(Topology topology, Path root, Path secrets) {
        this.topology = topology;
        this.root = root;
        this.secrets = secrets;
        // The voters' memories go with the test's folder.
        Path memory = root.resolve("memory");
        memory.toFile().mkdirs();
        outerMemoryFolder = System.setProperty(VoterMemory.PROPERTY, memory.toString());
    }

    static Topology topology(int size) {
        List<Topology.Site> sites = new ArrayList<>();
        List<Topology.Link> links = new ArrayList<>();
        for (int site = 0; site < size; site++) {
            Topology.Node node = new Topology.Node(name(site), "localhost", freePorts(), 0);
            sites.add(new Topology.Site("site" + site, "4" + site, 1000, 10, List.of(node)));
            for (int other = 0; other < site; other++) {
                links.add(new Topology.Link(List.of("site" + other, "site" + site), 10, 1000));
            }
        }
        return new Topology(sites, links, null);
    }

    static synchronized int freePorts() {
        for (int tried = 0; tried < RUNS_OF_PORTS; tried++) {
            int first = FIRST_PORT + NEXT_RUN.getAndIncrement() % RUNS_OF_PORTS * (PORTS_OF_A_NODE + 1);
            if (claim(first + PORTS_OF_A_NODE)
                    && IntStream.range(first, first + PORTS_OF_A_NODE).allMatch(TestCluster::isFree)) {
                return first;
            }
        }
        throw new IllegalStateException("no ports are free");
    }

    private static boolean claim(int port) {
        try {
            return CLAIMS.add(new ServerSocket(port));
        } catch (IOException taken) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    static String name(int node) {
        return "host-" + node;
    }

    /** Does not wait, since a node may need the others. */
    void launch(int... which) {
        for (int node : which) {
            handlers.remove(name(node)); // Any stand-in goes.
            mayHaveResigned.remove(node);
            Object folderInUse = folderLock(node);
            Topology seen = wires == null ? topology : wires.seenFrom(node);
            nodes.put(node, threads.submit(() -> {
                // A start that was cancelled takes a moment to let go of the folder.
                synchronized (folderInUse) {
                    return Storage.start(
                            seen,
                            new FixedBearings(seen),
                            name(node),
                            data(node),
                            secrets,
                            new Calls(name(node)),
                            Addresses.DIRECT,
                            new Counters(),
                            _ -> ahead.contains(node)
                                    ? CompletableFuture.failedFuture(
                                            new TercetException(ErrorCode.CONFLICT, "its files are ahead"))
                                    : CompletableFuture.completedFuture(true),
                            ticker(node));
                }
            }));
        }
    }

    /** The real time, and the stalls that a test asks for. A voter reads it before and after each tick. */
    private Ticker ticker(int node) {
        return new Ticker() {
            private final Stalls stalls = new Stalls();
            private long lostNanos;
            private long lastNanos;
            private boolean isInTick;

            @Override
            public long read() {
                lostNanos += stalling.contains(node) ? 1_200_000_000 : 0;
                long nanos = System.nanoTime() + lostNanos;
                if (isInTick && stalls.areTooMany(VoterServer.TICK_MILLIS, (nanos - lastNanos) / 1_000_000)) {
                    mayHaveResigned.add(node);
                }
                isInTick = !isInTick;
                lastNanos = nanos;
                return nanos;
            }
        };
    }

    /** The ZooKeeper servers of this cluster that have been started, and not stopped. */
    List<VoterPeer> runningVoters() {
        List<Integer> ports = new Voters(topology)
                .all().stream().map(Topology.Node::quorumPort).toList();
        return Thread.getAllStackTraces().keySet().stream()
                .filter(VoterPeer.class::isInstance)
                .map(VoterPeer.class::cast)
                .filter(peer -> ports.containsAll(peer.getQuorumAddress().getAllPorts()))
                .toList();
    }

    /** The running nodes whose voters lead. */
    List<Integer> leaders() {
        return nodes.keySet().stream()
                .filter(node -> nodes.get(node).resultNow().leadsRegistry())
                .toList();
    }

    void start(int... which) throws Exception {
        launch(which);
        for (int node : which) {
            node(node);
        }
    }

    Storage node(int node) throws Exception {
        return nodes.get(node).get(60, TimeUnit.SECONDS);
    }

    /** Waits until the node's start has failed, and returns why. */
    Throwable refusal(int node) throws Exception {
        try {
            node(node);
            throw new AssertionError(name(node) + " has started");
        } catch (ExecutionException refused) {
            nodes.remove(node);
            handlers.remove(name(node));
            return refused.getCause();
        }
    }

    /** Waits until the node's voter has read its disk, and answers the others. */
    void awaitVoter(int node) throws InterruptedException {
        Voter.Question question = new Voter.Question("test", 0, 0);
        Outcomes.await(
                name(node) + " reports",
                () -> !new Calls("test")
                        .call(name(node), Voter.REPORT, question, 0)
                        .handle((_, failure) -> failure != null)
                        .join());
    }

    /** A node can serve before its own voter has joined, and until then that voter is empty. */
    boolean hasCopy(int node) {
        try {
            return nodes.get(node).resultNow().scrub(_ -> {}) > 0;
        } catch (TercetException notYet) {
            return false;
        }
    }

    ColdStart.State stateOf(int node) {
        return reportOf(node).state();
    }

    ColdStart.Report reportOf(int node) {
        return ask(node, new Voter.Question("test", 0, 0)).report();
    }

    long memoryKnownTo(int node, int voter) {
        return replyOf(node, voter).memory();
    }

    Voter.Reply replyOf(int node, int voter) {
        return ask(node, new Voter.Question(name(voter), new Voters(topology).id(name(voter)), 0));
    }

    /** A voter that does not reply at once fails the test, unless a busy machine may have made it resign. */
    private Voter.Reply ask(int node, Voter.Question question) {
        return ask(node, question, () -> mayHaveResigned.contains(node));
    }

    /** For a node that may not have read its disk yet. */
    void askUntilAnswered(int node, Voter.Question question) {
        ask(node, question, () -> true);
    }

    private Voter.Reply ask(int node, Voter.Question question, BooleanSupplier mayWait) {
        Instant deadline = Instant.now().plusSeconds(60);
        while (true) {
            CompletableFuture<Voter.Reply> call = new Calls("test").call(name(node), Voter.REPORT, question, 0);
            if (Outcomes.failure(call) != ErrorCode.NOT_READY
                    || !mayWait.getAsBoolean()
                    || Instant.now().isAfter(deadline)) {
                return call.join();
            }
            Uninterruptibles.sleepUninterruptibly(50, TimeUnit.MILLISECONDS);
        }
    }

    /** For a node that is stopped. Its leader serves each follower on a thread, which ends a moment later. */
    void awaitMissed(int node) throws InterruptedException {
        Long id = new Voters(topology).id(name(node));
        Outcomes.await(
                "no leader counts on " + name(node),
                () -> Thread.getAllStackTraces().keySet().stream()
                        .noneMatch(thread -> thread instanceof LearnerHandler follower
                                && id.equals(follower.getLearnerHandlerInfo().get("sid"))));
    }

    /** For a node that is stopped. It gives the other voters this reply, and takes no other part. */
    void standIn(int node, Voter.Reply reply) {
        handlers.put(name(node), new ConcurrentHashMap<>(Map.of(Voter.REPORT, _ -> reply)));
    }

    /** The node answers no voter's call until the result is run. */
    Runnable silence(int node) {
        Map<Rpc<?, ?>, Function<Object, Object>> served = handlers.remove(name(node));
        return () -> handlers.put(name(node), served);
    }

    boolean hasStarted(int node) {
        return nodes.get(node).isDone();
    }

    void stop(int... which) {
        IntStream.of(which)
                .mapToObj(node -> {
                    java.util.concurrent.Future<Storage> storage = nodes.remove(node);
                    handlers.remove(name(node));
                    return CompletableFuture.runAsync(
                            () -> {
                                if (!storage.cancel(true)) {
                                    storage.resultNow().close();
                                }
                            },
                            threads);
                })
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** For a node that is stopped. Its machine forgets what the voter kept in memory. */
    void reboot(int node) throws IOException {
        // A start that was cancelled may still write to it for a moment.
        synchronized (folderLock(node)) {
            Files.deleteIfExists(memory(node));
        }
    }

    private Object folderLock(int node) {
        return folderLocks.computeIfAbsent(node, _ -> new Object());
    }

    /** Waits until the voter's memory has noted more than this state of its disk. */
    void awaitMemory(int node, ColdStart.Report disk) throws InterruptedException {
        Outcomes.await(name(node) + " remembers more", () -> {
            try (VoterMemory memory = VoterMemory.open(data(node).resolve("voter"))) {
                return memory.forgottenBy(disk) > 0;
            }
        });
    }

    Path memory(int node) {
        return VoterMemory.pathFor(data(node).resolve("voter"));
    }

    Path data(int node) {
        return root.resolve(name(node));
    }

    /** Begins again if a running node moves a file meanwhile, as a voter does while it joins. */
    void backUp(int node) throws IOException {
        Path backup = root.resolve("backup" + node);
        for (int attempt = 1; ; attempt++) {
            try {
                FileUtils.copyDirectory(data(node).toFile(), backup.toFile());
                return;
            } catch (IOException | IllegalArgumentException moved) {
                if (attempt == 20) {
                    throw moved;
                }
                Folders.delete(backup);
            }
        }
    }

    void rollBack(int node) throws IOException {
        Folders.delete(data(node));
        Files.move(root.resolve("backup" + node), data(node));
    }

    List<Path> files(int node, String folder) throws IOException {
        return FileUtils.listFiles(data(node).resolve(folder).toFile(), null, true).stream()
                .map(java.io.File::toPath)
                .toList();
    }

    @Override
    public void close() {
        stop(nodes.keySet().stream().mapToInt(node -> node).toArray());
        threads.close();
        if (wires != null) {
            wires.close();
        }
        if (outerMemoryFolder == null) {
            System.clearProperty(VoterMemory.PROPERTY);
        } else {
            System.setProperty(VoterMemory.PROPERTY, outerMemoryFolder);
        }
    }

    private record FixedBearings(Topology topology) implements Bearings {
        @Override
        public void follow(Consumer<Topology> listener) {
            listener.accept(topology);
        }

        @Override
        public boolean mayFound() {
            return true;
        }
    }

    /** Enough of a network for the voters' calls. */
    private final class Calls implements Network {
        private final String self;

        Calls(String self) {
            this.self = self;
        }

        @Override
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
            return wires == null || self.equals("test")
                    ? handle(node, rpc, request)
                    : wires.call(
                            self,
                            node,
                            timeoutMillis,
                            () -> handle(node, rpc, rpc.request().cast(wires.arrived(request, node))));
        }

        private <Q, R> CompletableFuture<R> handle(String node, Rpc<Q, R> rpc, Q request) {
            Function<Object, Object> handler =
                    handlers.getOrDefault(node, Map.of()).get(rpc);
            return handler == null
                    ? CompletableFuture.failedFuture(new TercetException(ErrorCode.NOT_READY, node + " is down"))
                    : CompletableFuture.supplyAsync(
                            () -> Wire.decode(Wire.encode(handler.apply(request)), rpc.reply()));
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
            handlers.computeIfAbsent(self, _ -> new ConcurrentHashMap<>())
                    .put(rpc, request -> handler.apply(Wire.decode(Wire.encode(request), rpc.request())));
        }

        @Override
        public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void learn(Topology topology) {
            throw new UnsupportedOperationException();
        }
    }
}
