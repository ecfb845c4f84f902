package dev.tercet.bookkeeper;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * Links between the nodes of a {@link TestCluster}, with a delay, which can be cut in each direction. A cut is silent: bytes
 * wait for it to heal, and a new connection needs both directions.
 */
final class Wires {
    private record Packet(long dueMillis, byte[] bytes) {}

    private final Topology topology;
    private final long delayMillis;
    private final boolean isPlain;
    private final int[][] firstPorts;
    private final Set<Closeable> open = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile BiPredicate<Integer, Integer> carries = (_, _) -> true;

    /** @param isPlain false under TLS, where a voter that is asked to call back does so past these wires */
    Wires(Topology topology, long roundTripMillis, boolean isPlain) throws IOException {
        this.topology = topology;
        this.delayMillis = roundTripMillis / 2;
        this.isPlain = isPlain;
        int size = topology.sites().size();
        firstPorts = new int[size][size];
        for (int from = 0; from < size; from++) {
            for (int to = 0; to < size; to++) {
                firstPorts[from][to] = from == to ? node(to).port() : TestCluster.freePorts();
                for (int port = node(to).bookiePort(); from != to && port <= node(to).electionPort(); port++) {
                    listen(from, to, port);
                }
            }
        }
    }

    /** @param carries whether what the first node sends gets to the second */
    void set(BiPredicate<Integer, Integer> carries) {
        this.carries = carries;
    }

    Topology seenFrom(int from) {
        List<Topology.Site> sites = new ArrayList<>();
        for (Topology.Site site : topology.sites()) {
            Topology.Node node =
                    new Topology.Node(site.nodes().getFirst().name(), "localhost", firstPorts[from][sites.size()], 0);
            sites.add(new Topology.Site(site.name(), "4" + sites.size(), 1000, 10, List.of(node)));
        }
        return new Topology(sites, topology.links(), null);
    }

    <R> CompletableFuture<R> call(
            String caller, String callee, long timeoutMillis, Supplier<CompletableFuture<R>> handle) {
        int from = topology.siteOf(caller);
        int to = topology.siteOf(callee);
        CompletableFuture<R> reply = new CompletableFuture<>();
        afterDelay(
                from,
                to,
                () -> handle.get()
                        .whenComplete((value, failure) -> afterDelay(to, from, () -> {
                            var _ = failure == null ? reply.complete(value) : reply.completeExceptionally(failure);
                        })));
        CompletableFuture.delayedExecutor(timeoutMillis, TimeUnit.MILLISECONDS)
                .execute(() -> reply.completeExceptionally(new TercetException(ErrorCode.NO_REPLY, "timed out")));
        return reply;
    }

    private void afterDelay(int from, int to, Runnable arrival) {
        if (carries.test(from, to)) {
            CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS)
                    .execute(arrival);
        }
    }

    private Topology.Node node(int index) {
        return topology.sites().get(index).nodes().getFirst();
    }

    private int entrance(int from, int to, int port) {
        return firstPorts[from][to] + port - node(to).port();
    }

    private void listen(int from, int to, int port) throws IOException {
        ServerSocket server = new ServerSocket(entrance(from, to, port), 50, InetAddress.getLoopbackAddress());
        open.add(server);
        run(() -> {
            while (true) {
                Socket caller = server.accept();
                run(() -> connect(caller, from, to, port));
            }
        });
    }

    private Void connect(Socket caller, int from, int to, int port) throws Exception {
        open.add(caller);
        try (caller) {
            if (!carries.test(from, to) || !carries.test(to, from)) {
                // It hears nothing for as long as it waits.
                return drain(caller);
            }
            Thread.sleep(2 * delayMillis);
            try (Socket callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
                if (isPlain && port == node(to).electionPort()) {
                    callee.getOutputStream().write(greetingWithWayBack(caller.getInputStream(), from, to));
                }
                CompletableFuture.anyOf(pump(caller, callee, from, to), pump(callee, caller, to, from))
                        .get();
            }
        } finally {
            open.remove(caller);
        }
        return null;
    }

    private static Void drain(Socket socket) throws IOException {
        socket.getInputStream().readAllBytes();
        return null;
    }

    /** A call as it arrives. A greeting that comes by a detour must not reveal a way past these wires either. */
    Object arrived(Object request, String callee) {
        if (!(isPlain
                && request instanceof Detours.Piece piece
                && piece.port() == Detours.Port.ELECTION
                && piece.number() == 0
                && piece.bytes().length > 0
                && piece.path().getLast().equals(callee))) {
            return request;
        }
        try (InputStream bytes = new ByteArrayInputStream(piece.bytes())) {
            byte[] greeting =
                    greetingWithWayBack(bytes, topology.siteOf(piece.path().getFirst()), topology.siteOf(callee));
            return new Detours.Piece(
                    piece.path(), piece.pipe(), 0, piece.port(), Bytes.concat(greeting, bytes.readAllBytes()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** ZooKeeper's first message has the address at which to call back. */
    private byte[] greetingWithWayBack(InputStream caller, int from, int to) throws IOException {
        DataInputStream in = new DataInputStream(caller);
        byte[] versionAndId = in.readNBytes(2 * Long.BYTES);
        in.readNBytes(in.readInt());
        byte[] address =
                ("localhost:" + entrance(to, from, node(from).electionPort())).getBytes(StandardCharsets.UTF_8);
        return Bytes.concat(versionAndId, Ints.toByteArray(address.length), address);
    }

    /** Is done once the end of the stream has arrived. */
    private CompletableFuture<Void> pump(Socket source, Socket sink, int from, int to) throws IOException {
        sink.setTcpNoDelay(true);
        BlockingQueue<Packet> packets = new LinkedBlockingQueue<>();
        run(() -> {
            byte[] buffer = new byte[16 << 10];
            try {
                for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                    packets.add(new Packet(System.currentTimeMillis() + delayMillis, Arrays.copyOf(buffer, length)));
                }
            } finally {
                packets.add(new Packet(System.currentTimeMillis() + delayMillis, new byte[0]));
            }
            return null;
        });
        CompletableFuture<Void> ended = new CompletableFuture<>();
        run(() -> {
            while (true) {
                Packet packet = packets.take();
                Thread.sleep(Math.max(0, packet.dueMillis - System.currentTimeMillis()));
                while (!carries.test(from, to)) {
                    Thread.sleep(50);
                }
                if (packet.bytes.length == 0) {
                    return ended.complete(null);
                }
                sink.getOutputStream().write(packet.bytes);
            }
        });
        return ended;
    }

    private void run(Callable<?> task) {
        var _ = threads.submit(task);
    }

    void close() {
        threads.shutdownNow();
        for (Closeable socket : open) {
            try {
                socket.close();
            } catch (IOException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
