package dev.tercet.jvm;

import dev.tercet.model.Addresses;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Wire;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Calls between nodes over gRPC. Messages are encoded and decoded off the scheduler's turn, while other tasks run. Thread-safe. */
public final class GrpcNetwork implements Network, AutoCloseable {
    private static final long PROBE_MILLIS = 250;
    private static final int MAX_PEERS_DIALLED_AHEAD = 40;

    /** What gRPC and HTTP/2 put before a message. */
    private static final int FRAMING_BYTES = 14;

    private final HostScheduler scheduler;
    private final String site;
    private final String ownName;
    private final Sockets sockets;
    private final Server server;
    private final Future<?> probing;
    private final Map<String, ServerMethodDefinition<byte[], Reply>> methods = new ConcurrentHashMap<>();
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> bytesBySite = new ConcurrentHashMap<>();

    private GrpcNetwork(HostScheduler scheduler, Topology topology, String node, Sockets sockets) throws IOException {
        this.scheduler = scheduler;
        this.site = topology.siteName(topology.siteOf(node));
        this.ownName = node;
        this.sockets = sockets;
        learn(topology);
        register(Protocol.PING, (call, _) -> {
            call.close(Status.OK, new Metadata());
            return new ServerCall.Listener<>() {};
        });
        server = sockets.listen(topology.node(node).orElseThrow(), new HandlerRegistry() {
            @Override
            public @Nullable ServerMethodDefinition<?, ?> lookupMethod(String name, String authority) {
                return methods.containsKey(name) ? methods.get(name) : Protocol.refusal(name, node);
            }
        });
        probing = sockets.loops.scheduleWithFixedDelay(
                () -> sockets.callers.execute(() -> peers.values().forEach(Peer::probe)),
                PROBE_MILLIS,
                PROBE_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** @param tlsFolder holds ca.pem, NODE.pem and NODE.key; without it, traffic is in the clear */
    public static GrpcNetwork listen(
            HostScheduler scheduler, Topology topology, String node, Optional<Path> tlsFolder, Addresses addresses)
            throws IOException {
        Sockets sockets = new Sockets(node, tlsFolder, addresses);
        try {
            return new GrpcNetwork(scheduler, topology, node, sockets);
        } catch (IOException | RuntimeException e) {
            sockets.close();
            throw e;
        }
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeoutMillis, TimeUnit.MILLISECONDS);
        AtomicBoolean hasEnded = new AtomicBoolean();
        Connection.Receiver receiver = new Connection.Receiver() {
            @Override
            public void message(byte[] bytes) {
                try {
                    reply.complete(Wire.decode(bytes, rpc.reply()));
                } catch (TercetException corrupt) {
                    end(new TercetException(ErrorCode.NO_REPLY, node + " sent " + corrupt.getMessage()));
                }
            }

            @Override
            public void end(TercetException why) {
                hasEnded.set(true);
                reply.completeExceptionally(why);
            }
        };
        send(node, request, receiver, (peer, bytes) -> {
            ClientCall<?, ?> call = peer.connectionFor(bytes).start(rpc.name(), bytes, options, 2, receiver);
            reply.whenComplete((_, failure) -> {
                if (failure != null && !hasEnded.get()) {
                    call.cancel("the caller has gone", null);
                }
            });
        });
        return reply;
    }

    @Override
    public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
        GrpcInbound<R> inbound = new GrpcInbound<>(scheduler, rpc.reply());
        send(
                node,
                request,
                inbound,
                (peer, bytes) ->
                        inbound.attach(() -> peer.bulk().start(rpc.name(), bytes, CallOptions.DEFAULT, 1, inbound)));
        return inbound;
    }

    private void send(String node, Object request, Connection.Receiver receiver, BiConsumer<Peer, byte[]> start) {
        Peer peer = peers.get(node);
        if (peer == null) {
            receiver.end(new TercetException(ErrorCode.NOT_READY, "no address is known for " + node));
            return;
        }
        try {
            sockets.callers.execute(() -> {
                try {
                    byte[] bytes = Wire.encode(request);
                    countSent(peer.site(), bytes.length);
                    start.accept(peer, bytes);
                } catch (RuntimeException e) {
                    receiver.end(new TercetException(ErrorCode.NO_REPLY, "could not call " + node + ": " + e));
                }
            });
        } catch (RejectedExecutionException closed) {
            receiver.end(new TercetException(ErrorCode.NOT_READY, "this node is shutting down"));
        }
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
        register(rpc, false, (request, out) -> out.accept(handler.apply(request)));
    }

    @Override
    public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
        register(rpc, true, handler);
    }

    private <Q, R> void register(Rpc<Q, R> rpc, boolean isStream, BiConsumer<Q, Consumer<R>> handler) {
        register(rpc.name(), (call, headers) -> {
            String caller = Objects.requireNonNullElse(headers.get(Protocol.SITE), site);
            return new Served<>(scheduler, call, rpc, handler, isStream, bytes -> countSent(caller, bytes));
        });
    }

    private void register(String name, ServerCallHandler<byte[], Reply> handler) {
        var method = Protocol.served(name);
        methods.put(method.getFullMethodName(), ServerMethodDefinition.create(method, (call, headers) -> {
            String callee = headers.get(Protocol.CALLEE);
            if (ownName.equals(callee)) {
                return handler.startCall(call, headers);
            }
            Protocol.fail(
                    call, new TercetException(ErrorCode.NOT_READY, "a call to " + callee + " reached " + ownName));
            return new ServerCall.Listener<>() {};
        }));
    }

    @Override
    public synchronized void learn(Topology topology) {
        for (Topology.Site there : topology.sites()) {
            bytesBySite.putIfAbsent(there.name(), new LongAdder());
            for (Topology.Node node : there.nodes()) {
                Peer known = peers.get(node.name());
                if (known == null || !known.address().equals(node)) {
                    peers.put(node.name(), Peer.at(node, there.name(), site, sockets));
                    Optional.ofNullable(known).ifPresent(Peer::drop);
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
            sockets.callers.execute(
                    () -> peers.values().forEach(peer -> peer.calls().ping(peer.calls()::drop)));
        }
    }

    private void countSent(String toSite, long messageBytes) {
        LongAdder counter = bytesBySite.get(toSite);
        if (counter != null) {
            counter.add(FRAMING_BYTES + messageBytes);
        }
    }

    /** Messages and their framing, by the name of the receiving site. Headers, TLS and TCP come on top. */
    public Map<String, Long> bytesSent() {
        Map<String, Long> sent = new TreeMap<>();
        bytesBySite.forEach((name, counter) -> sent.put(name, counter.sum()));
        return sent;
    }

    @Override
    public void close() {
        probing.cancel(false);
        server.shutdownNow();
        List<Peer> known = List.copyOf(peers.values());
        peers.clear();
        known.forEach(Peer::drop);
        sockets.close();
    }
}
