package dev.tercet.bookkeeper;

import com.google.common.base.Stopwatch;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Listening;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * <b>A voter that cannot reach another goes through those that can.</b> ZooKeeper elects the voter with the newest log,
 * whether or not a majority can reach it, and does so again when that fails. With detours, all voters that are linked in
 * any way reach each other, so ZooKeeper sees only clean splits.
 *
 * <p>A detour is a {@link Pipe} along one of the {@link Routes}. It only carries bytes: ZooKeeper's TLS and the {@link
 * PeerGate} work from end to end, as on a direct connection. Thread-safe.
 */
final class Detours implements AutoCloseable {
    enum Port {
        ELECTION,
        QUORUM
    }

    /**
     * @param path from the piece's sender to its receiver
     * @param port the one that is dialled, or null on the way back
     */
    record Piece(
            List<String> path,
            long pipe,
            int number,
            @Nullable Port port,
            byte[] bytes) {}

    private static final Rpc<Piece, Boolean> CARRY = new Rpc<>("storage.voter-piece", Piece.class, Boolean.class);
    private static final Logger LOG = LoggerFactory.getLogger(Detours.class);
    /** As long as ZooKeeper waits for a silent voter. */
    private static final int TIMEOUT_MILLIS = 2000;
    /** A new leader opens its port at about the time when its followers dial, so the far end tries this often. */
    private static final int CONNECT_ATTEMPTS = 10;

    private static final long CONNECT_PAUSE_MILLIS = 100;
    /** A detour ends once the direct link has worked for this long. That may cost an election, so it must not flap. */
    private static final Duration MENDED = Duration.ofSeconds(10);

    /** For this long, votes may still come for a voter to which the last path has been lost. */
    private static final Duration LATELY = Duration.ofSeconds(3);

    private final Voters voters;
    private final Topology.Node self;
    private final Network network;
    private final Routes routes;
    private final LongConsumer onNewPath;
    private final Map<Long, Pipe> pipes = new ConcurrentHashMap<>();
    private final Map<Long, String> dialled = new ConcurrentHashMap<>();
    private final Map<Long, Stopwatch> sinceChange = new ConcurrentHashMap<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("detours").daemon().factory());
    private volatile Map<String, List<String>> paths = Map.of();

    /** @param onNewPath is given the id of a voter to which the connections that have been made may be dead */
    Detours(Voters voters, Topology.Node self, Network network, LongConsumer onNewPath) {
        this.voters = voters;
        this.self = self;
        this.network = network;
        this.onNewPath = onNewPath;
        routes = new Routes(voters, self.name(), network);
        network.serve(CARRY, this::receive);
        var _ = thread.scheduleWithFixedDelay(this::maintain, 0, VoterServer.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** An address for one connection to that port of the voter. Empty if it is to be dialled directly. */
    Optional<InetSocketAddress> to(long voter, Port port) {
        List<String> path = paths.getOrDefault(voters.name(voter), List.of());
        try {
            return isDetour(path) ? Optional.of(entranceTo(path, port)) : Optional.empty();
        } catch (IOException e) {
            LOG.warn("Cannot open the detour {}: {}", path, e.toString());
            return Optional.empty();
        }
    }

    /** 0 if the voter is dialled directly. */
    int linksOfDetourTo(long voter) {
        List<String> path = paths.getOrDefault(voters.name(voter), List.of());
        return isDetour(path) ? path.size() - 1 : 0;
    }

    /** Whether a connection to the voter that was begun so long ago has probably gone along a dead link. */
    boolean doubts(long voter, Duration age) {
        Stopwatch changed = sinceChange.get(voter);
        Duration recent = paths.containsKey(voters.name(voter)) ? age : age.plus(LATELY);
        return changed != null && changed.elapsed().compareTo(recent) < 0;
    }

    private InetSocketAddress entranceTo(List<String> path, Port port) throws IOException {
        ServerSocket entrance = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        long id = ThreadLocalRandom.current().nextLong();
        dialled.put(id, path.getLast());
        open(id, path, port, _ -> {
            try (entrance) {
                entrance.setSoTimeout(TIMEOUT_MILLIS);
                return entrance.accept();
            }
        });
        return new InetSocketAddress(entrance.getInetAddress(), entrance.getLocalPort());
    }

    private static boolean isDetour(List<String> path) {
        return path.size() > 2;
    }

    private void open(long id, List<String> path, @Nullable Port dials, Pipe.LocalEnd end) {
        Pipe pipe = new Pipe((number, bytes) -> send(new Piece(path, id, number, dials, bytes)));
        pipes.put(id, pipe);
        Thread.ofPlatform().daemon().name("pipe").start(() -> {
            pipe.run(end);
            pipes.remove(id);
            dialled.remove(id);
        });
    }

    private CompletableFuture<Boolean> send(Piece piece) {
        return network.call(piece.path.get(piece.path.indexOf(self.name()) + 1), CARRY, piece, TIMEOUT_MILLIS);
    }

    /** Any piece may be the first to arrive. One that comes after its pipe has ended opens one that times out unused. */
    private synchronized boolean receive(Piece piece) {
        if (!piece.path.contains(self.name()) || !voters.includes(self.name())) {
            throw new TercetException(ErrorCode.CONFLICT, self.name() + " is no voter on the path " + piece.path);
        }
        if (!piece.path.getLast().equals(self.name())) {
            var _ = send(piece);
            return true;
        }
        Port port = piece.port;
        if (port != null && !pipes.containsKey(piece.pipe) && pipes.size() < 2 * PeerGate.MAX_CONNECTIONS_PER_PORT) {
            open(piece.pipe, piece.path.reversed(), null, opened -> connect(opened, port));
        }
        Pipe pipe = pipes.get(piece.pipe);
        if (pipe != null) {
            pipe.receive(piece.number, piece.bytes);
        }
        return true;
    }

    private Socket connect(Pipe pipe, Port port) throws IOException, InterruptedException {
        // ZooKeeper takes no other voter's call while it waits for the first bytes of one.
        if (!pipe.await(0)) {
            throw new IOException("the pipe has no beginning");
        }
        InetAddress host =
                Listening.isEverywhere() ? InetAddress.getLoopbackAddress() : InetAddress.getByName(self.host());
        for (int attempt = 1; ; attempt++) {
            try {
                return new Socket(host, port == Port.ELECTION ? self.electionPort() : self.quorumPort());
            } catch (ConnectException refused) {
                if (attempt == CONNECT_ATTEMPTS) {
                    throw refused;
                }
                Thread.sleep(CONNECT_PAUSE_MILLIS);
            }
        }
    }

    private void maintain() {
        try {
            routes.refresh();
            Map<String, List<String>> before = paths;
            paths = routes.byTarget();
            voters.all().forEach(voter -> noteChange(voter.name(), before.getOrDefault(voter.name(), List.of())));
            pipes.forEach((id, pipe) -> {
                if (routes.hasWorkedFor(dialled.getOrDefault(id, ""), MENDED)) {
                    pipe.close();
                }
            });
        } catch (RuntimeException e) {
            LOG.warn("Cannot look after the paths to the other voters", e);
        }
    }

    /** A voter to which no path is known is dialled directly, so it is no news when that turns out to work. */
    private void noteChange(String node, List<String> before) {
        List<String> path = paths.getOrDefault(node, List.of());
        if (!path.equals(before) && (!before.isEmpty() || isDetour(path))) {
            LOG.debug("The path to the voter {} is now {}", node, path);
            sinceChange.put(voters.id(node), Stopwatch.createStarted());
            onNewPath.accept(voters.id(node));
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
        pipes.values().forEach(Pipe::close);
    }
}
