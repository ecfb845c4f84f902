package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Caller;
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
import org.jspecify.annotations.Nullable;

/**
 * A {@link Network} that relays calls and streams through one other node while the direct path between two nodes is
 * broken. It cannot carry BookKeeper's or ZooKeeper's traffic, so logs and lanes still avoid nodes that need a relay.
 */
final class Mesh implements Network {
    record Envelope(String node, String rpc, byte[] request, long timeoutMillis) {}

    private static final Rpc<Boolean, Boolean> PING = new Rpc<>("mesh.probe", Boolean.class, Boolean.class);
    private static final Rpc<Envelope, byte[]> CALL = new Rpc<>("mesh.call", Envelope.class, byte[].class);
    private static final Rpc<Envelope, byte[]> STREAM = new Rpc<>("mesh.stream", Envelope.class, byte[].class);
    private static final Rpc<Envelope, byte[]> FORWARD = new Rpc<>("mesh.forward", Envelope.class, byte[].class);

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
                platform, state, peers, (node, relay, timeoutMillis) -> call(node, relay, PING, true, timeoutMillis));
    }

    void start(Scope scope) {
        direct.serve(CALL, this::carry);
        direct.serveStream(STREAM, this::carryStream);
        serve(PING, alive -> alive);
        serve(FORWARD, this::forward);
        scope.spawn("path watch", paths::keepWatch);
    }

    CompletableFuture<Boolean> ping(String node, long timeoutMillis) {
        return call(node, PING, true, timeoutMillis);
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

    /** Calls by way of a node of the caller's choice. Either leg may itself be relayed. */
    <Q, R> CompletableFuture<R> callThrough(String stop, String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        return decoded(
                rpc,
                call(
                        stop,
                        FORWARD,
                        new Envelope(node, rpc.name(), Wire.encode(request), timeoutMillis),
                        timeoutMillis));
    }

    @Override
    public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
        String relay = paths.relayTo(node);
        if (relay == null) {
            return new Watched<>(node, null, direct.open(node, rpc, request), message -> message);
        }
        Envelope envelope = new Envelope(node, rpc.name(), Wire.encode(request), 0);
        return new Watched<>(
                node, relay, direct.open(relay, STREAM, envelope), bytes -> Wire.decode(bytes, rpc.reply()));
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

    private <Q, R> CompletableFuture<R> call(
            String node, @Nullable String relay, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        return relay == null
                ? direct.call(node, rpc, request, timeoutMillis)
                : decoded(
                        rpc,
                        direct.call(
                                relay,
                                CALL,
                                new Envelope(node, rpc.name(), Wire.encode(request), timeoutMillis),
                                timeoutMillis));
    }

    private static <R> CompletableFuture<R> decoded(Rpc<?, R> rpc, CompletableFuture<byte[]> call) {
        CompletableFuture<R> reply = call.thenApply(bytes -> Wire.decode(bytes, rpc.reply()));
        reply.whenComplete((_, _) -> Caller.abandon(call));
        return reply;
    }

    /** A relay forwards only over a direct path, so that paths cannot loop. */
    private byte[] carry(Envelope envelope) {
        return envelope.node.equals(self)
                ? served(handlers, envelope).apply(envelope.request)
                : scheduler.await(
                        scheduler.caller().passOn(direct.call(envelope.node, CALL, envelope, envelope.timeoutMillis)));
    }

    private void carryStream(Envelope envelope, Consumer<byte[]> out) {
        if (envelope.node.equals(self)) {
            served(streamHandlers, envelope).accept(envelope.request, out);
            return;
        }
        try (Inbound<byte[]> stream = direct.open(envelope.node, STREAM, envelope)) {
            while (true) {
                out.accept(stream.next(Scheduler.FOREVER));
            }
        }
    }

    private byte[] forward(Envelope envelope) {
        return envelope.node.equals(self)
                ? carry(envelope)
                : scheduler.await(
                        scheduler.caller().passOn(call(envelope.node, FORWARD, envelope, envelope.timeoutMillis)));
    }

    private <H> H served(Map<String, H> byName, Envelope envelope) {
        H handler = byName.get(envelope.rpc);
        if (handler == null) {
            throw new TercetException(ErrorCode.NOT_READY, self + " does not serve " + envelope.rpc);
        }
        return handler;
    }

    /** A stream that fails when its path has changed, so that the reader opens it again. */
    private final class Watched<M, R> implements Inbound<R> {
        private final String node;
        private final @Nullable String relay;
        private final Inbound<M> stream;
        private final Function<M, R> unwrap;

        Watched(String node, @Nullable String relay, Inbound<M> stream, Function<M, R> unwrap) {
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
            M message = stream.next(timeoutMillis);
            if (relay == null) {
                paths.heard(node);
            }
            return unwrap.apply(message);
        }

        @Override
        public void close() {
            stream.close();
        }
    }
}
