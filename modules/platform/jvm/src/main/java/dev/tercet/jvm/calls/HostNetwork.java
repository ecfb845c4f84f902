package dev.tercet.jvm.calls;

import dev.tercet.jvm.HostScheduler;
import dev.tercet.jvm.tunnel.Tunnels;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.HeapBudget;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Wire;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Calls between nodes. The network's threads decode all messages, and copy the large arrays in them, while the tasks go
 * on. They also run whatever is attached to a call's future, which therefore must not block. Thread-safe.
 */
public final class HostNetwork implements Network, AutoCloseable {
    private static final int MAX_PEERS_DIALLED_AHEAD = 40;

    final HostScheduler scheduler;
    final Greeting greeting;
    volatile RequestRoom requestRoom;

    private final Sockets sockets;
    private final Map<String, Handler<?, ?>> handlers = new ConcurrentHashMap<>();
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> bytesBySite = new ConcurrentHashMap<>();
    private volatile Scope serving;

    private HostNetwork(HostScheduler scheduler, Greeting greeting, Sockets sockets) {
        this.scheduler = scheduler;
        this.greeting = greeting;
        this.sockets = sockets;
        this.serving = scheduler.scope();
        this.requestRoom = newRoom(Runtime.getRuntime().maxMemory() / 2);
    }

    /**
     * @param tlsFolder holds ca.pem, NODE.pem and NODE.key; without it, traffic is in the clear
     * @param tunnels without them, other sites are dialled directly
     */
    public static HostNetwork listen(
            HostScheduler scheduler,
            Topology topology,
            String node,
            Optional<Path> tlsFolder,
            @Nullable Tunnels tunnels)
            throws IOException {
        Greeting greeting = Greeting.from(node, topology.siteName(topology.siteOf(node)));
        Sockets sockets = new Sockets(greeting, tlsFolder, tunnels);
        try {
            HostNetwork network = new HostNetwork(scheduler, greeting, sockets);
            network.learn(topology);
            sockets.listen(topology.node(node).orElseThrow(), loop -> new Serving(loop, network));
            return network;
        } catch (IOException | RuntimeException e) {
            sockets.close();
            throw e;
        }
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        return start(node, request, loop -> new SingleReply<>(node, loop, rpc, timeoutMillis))
                .future();
    }

    @Override
    public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
        return start(node, request, loop -> new Replies<>(node, loop, rpc, scheduler));
    }

    private <C extends Call<?>> C start(String node, Object request, Function<Loop, C> newCall) {
        Peer peer = peers.get(node);
        C call = newCall.apply(peer == null ? sockets.loopFor(greeting.site()) : peer.loop);
        if (peer == null) {
            call.cancel(new TercetException(ErrorCode.NOT_READY, "no address is known for " + node));
        } else if (!peer.loop.execute(() -> peer.start(call, request))) {
            call.cancel(new TercetException(ErrorCode.NOT_READY, Loop.STOPPING));
        }
        return call;
    }

    /** A message that is too large fails only its own call. The other end would have to close the connection. */
    static Wire.Parts encode(Object message) {
        Wire.Parts parts = Wire.encodeInParts(message);
        if (parts.bytes() > Assembly.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("a message cannot have " + parts.bytes() + " bytes");
        }
        return parts;
    }

    /** Sets the size of the {@link RequestRoom} for the connections that are accepted from now on. */
    public void limitRequests(long bytes) {
        requestRoom = newRoom(bytes);
    }

    /** All strangers together count as one more peer. */
    private RequestRoom newRoom(long bytes) {
        return new RequestRoom(bytes, HeapBudget.OF_THIS_PROCESS, () -> peers.size() + 1);
    }

    /** The handlers that are added from now on run in this scope, and their calls are refused once it is closed. */
    public void serveIn(Scope scope) {
        serving = scope;
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
        handlers.put(
                rpc.name(), new Handler<>(serving, rpc, false, (request, out) -> out.accept(handler.apply(request))));
    }

    @Override
    public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
        handlers.put(rpc.name(), new Handler<>(serving, rpc, true, handler));
    }

    boolean knows(@Nullable String node) {
        return node != null && peers.containsKey(node);
    }

    Handler<?, ?> handlerOf(String name) {
        Handler<?, ?> handler = handlers.get(name);
        if (handler == null || handler.scope().isClosed()) {
            throw new TercetException(ErrorCode.NOT_READY, greeting.node() + " does not serve " + name);
        }
        return handler;
    }

    @Override
    public synchronized void learn(Topology topology) {
        for (Topology.Site there : topology.sites()) {
            LongAdder sent = bytesBySite.computeIfAbsent(there.name(), _ -> new LongAdder());
            for (Topology.Node node : there.nodes()) {
                Peer known = peers.get(node.name());
                if (known == null || !known.address.equals(node)) {
                    peers.put(node.name(), new Peer(node, there.name(), greeting, sockets, sent));
                    if (known != null) {
                        known.loop.execute(() -> known.drop("it has a new address"));
                    }
                }
            }
        }
    }

    /**
     * Connects to every peer in advance, so that the first query to a distant node does not wait for the handshakes. In a
     * large cluster most of those connections would never be used, and would only cost processor time.
     */
    public void dialAhead() {
        if (peers.size() <= MAX_PEERS_DIALLED_AHEAD) {
            peers.values().forEach(peer -> peer.loop.execute(peer::dialAhead));
        }
    }

    /** The site's name may come from a stranger, so it must not make the map grow. */
    LongAdder sentTo(String site) {
        return bytesBySite.getOrDefault(site, new LongAdder());
    }

    /** The bytes of all frames, by the name of the receiving site. TLS, tunnels and TCP come on top. */
    public Map<String, Long> bytesSent() {
        Map<String, Long> sent = new TreeMap<>();
        bytesBySite.forEach((name, counter) -> sent.put(name, counter.sum()));
        return sent;
    }

    @Override
    public void close() {
        peers.clear();
        sockets.close();
    }
}
