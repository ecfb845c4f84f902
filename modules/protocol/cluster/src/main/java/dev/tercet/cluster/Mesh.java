package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Wire;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The network, mended: when two nodes cannot reach each other but a neighbour reaches both, calls and streams go
 * through the neighbour. So the rest of the protocol needs to know only of dead nodes and dead links between sites.
 */
final class Mesh implements Network {
    record Parcel(String node, String rpc, byte[] request, long timeoutMillis) {}

    private static final Rpc<Boolean, Boolean> PROBE = new Rpc<>("mesh.probe", Boolean.class, Boolean.class);
    private static final Rpc<Parcel, byte[]> CALL = new Rpc<>("mesh.call", Parcel.class, byte[].class);
    private static final Rpc<Parcel, byte[]> STREAM = new Rpc<>("mesh.stream", Parcel.class, byte[].class);
    private static final Rpc<Parcel, byte[]> FORWARD = new Rpc<>("mesh.forward", Parcel.class, byte[].class);

    private final Network direct;
    private final Scheduler scheduler;
    private final String self;
    private final Paths paths;
    private final Map<String, UnaryOperator<byte[]>> handlers = new HashMap<>();
    private final Map<String, BiConsumer<byte[], Consumer<byte[]>>> streamHandlers = new HashMap<>();

    Mesh(Platform platform, ClusterState state, Peers peers) {
        this.direct = platform.network();
        this.scheduler = platform.scheduler();
        this.self = state.self();
        this.paths = new Paths(
                scheduler, state, peers, (node, relay, timeoutMillis) -> call(node, relay, PROBE, true, timeoutMillis));
    }

    void start(Scope scope) {
        direct.serve(CALL, this::carry);
        direct.serveStream(STREAM, this::carryStream);
        serve(PROBE, alive -> alive);
        serve(FORWARD, this::forward);
        scope.spawn("path watch", paths::keepWatch);
    }

    Paths paths() {
        return paths;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        String relay = paths.relayTo(node);
        CompletableFuture<R> reply = call(node, relay, rpc, request, timeoutMillis);
        if (relay == null) {
            paths.calling(node, reply);
        }
        return reply;
    }

    /** By way of a node of the caller's choice. Either leg is mended if need be. */
    <Q, R> CompletableFuture<R> callThrough(String stop, String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        return call(stop, FORWARD, new Parcel(node, rpc.name(), Wire.encode(request), timeoutMillis), timeoutMillis)
                .thenApply(reply -> Wire.decode(reply, rpc.reply()));
    }

    @Override
    public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
        String relay = paths.relayTo(node);
        if (relay == null) {
            return new Watched<>(node, null, direct.open(node, rpc, request), message -> message);
        }
        Parcel parcel = new Parcel(node, rpc.name(), Wire.encode(request), 0);
        return new Watched<>(node, relay, direct.open(relay, STREAM, parcel), bytes -> Wire.decode(bytes, rpc.reply()));
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
        direct.serve(rpc, handler);
        handlers.put(rpc.name(), request -> Wire.encode(handler.apply(Wire.decode(request, rpc.request()))));
    }

    @Override
    public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
        direct.serveStream(rpc, handler);
        streamHandlers.put(
                rpc.name(),
                (request, out) -> handler.accept(
                        Wire.decode(request, rpc.request()), message -> out.accept(Wire.encode(message))));
    }

    @Override
    public void learn(Topology topology) {
        direct.learn(topology);
    }

    private <Q, R> CompletableFuture<R> call(String node, String relay, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        return relay == null
                ? direct.call(node, rpc, request, timeoutMillis)
                : direct.call(
                                relay,
                                CALL,
                                new Parcel(node, rpc.name(), Wire.encode(request), timeoutMillis),
                                timeoutMillis)
                        .thenApply(reply -> Wire.decode(reply, rpc.reply()));
    }

    /** A relay goes on only directly, so that paths cannot loop. */
    private byte[] carry(Parcel parcel) {
        return parcel.node.equals(self)
                ? served(handlers, parcel).apply(parcel.request)
                : scheduler.await(direct.call(parcel.node, CALL, parcel, parcel.timeoutMillis));
    }

    private void carryStream(Parcel parcel, Consumer<byte[]> out) {
        if (parcel.node.equals(self)) {
            served(streamHandlers, parcel).accept(parcel.request, out);
            return;
        }
        try (Inbound<byte[]> stream = direct.open(parcel.node, STREAM, parcel)) {
            while (true) {
                out.accept(stream.next(Scheduler.FOREVER));
            }
        }
    }

    private byte[] forward(Parcel parcel) {
        return parcel.node.equals(self)
                ? carry(parcel)
                : scheduler.await(call(parcel.node, FORWARD, parcel, parcel.timeoutMillis));
    }

    private <H> H served(Map<String, H> byName, Parcel parcel) {
        H handler = byName.get(parcel.rpc);
        if (handler == null) {
            throw new TercetException(ErrorCode.NOT_READY, self + " does not serve " + parcel.rpc);
        }
        return handler;
    }

    /** Breaks off when its path has changed, so that the reader opens it again. */
    private final class Watched<M, R> implements Inbound<R> {
        private final String node;
        private final String relay;
        private final Inbound<M> stream;
        private final Function<M, R> unwrap;

        Watched(String node, String relay, Inbound<M> stream, Function<M, R> unwrap) {
            this.node = node;
            this.relay = relay;
            this.stream = stream;
            this.unwrap = unwrap;
        }

        @Override
        public R next(long timeoutMillis) {
            if (!Objects.equals(relay, paths.relayTo(node))) {
                throw new TercetException(ErrorCode.NO_REPLY, "the path to " + node + " has changed");
            }
            return unwrap.apply(stream.next(timeoutMillis));
        }

        @Override
        public void close() {
            stream.close();
        }
    }
}
