package dev.tercet.fakes;

import dev.tercet.fakes.Links.Traffic;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Wire;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's end of the network. Messages cross as bytes, so two nodes never share an object. */
final class FakeNetwork implements Network {
    final Machine machine;
    final FakeScheduler process;
    private final World world;
    private final Map<String, Function<byte[], byte[]>> handlers = new HashMap<>();
    private final Map<String, BiConsumer<byte[], Consumer<byte[]>>> streamHandlers = new HashMap<>();

    /** Run when this process dies, to tell each peer that its connection has broken. */
    final Set<Runnable> resets = new LinkedHashSet<>();

    FakeNetwork(World world, Machine machine, FakeScheduler process) {
        this.world = world;
        this.machine = machine;
        this.process = process;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        CompletableFuture<R> reply = Futures.within(process, timeoutMillis, ErrorCode.NO_REPLY, node);
        Machine target = world.find(node);
        if (target == null) {
            Futures.fail(reply, ErrorCode.NOT_READY, "no address is known for " + node);
        } else if (process.isAlive()) {
            byte[] bytes = Wire.encode(request);
            Call<R> call = new Call<>(target, rpc, reply);
            world.links.send(machine, target, Traffic.CALL, bytes.length, () -> call.arrive(bytes));
            reply.whenComplete((_, _) -> call.end());
        }
        return reply;
    }

    private final class Call<R> {
        private final Machine target;
        private final Rpc<?, R> rpc;
        private final CompletableFuture<R> reply;
        private final Caller caller = new Caller();
        private boolean isAnswered;

        Call(Machine target, Rpc<?, R> rpc, CompletableFuture<R> reply) {
            this.target = target;
            this.rpc = rpc;
            this.reply = reply;
        }

        void arrive(byte[] request) {
            FakeNetwork server = target.network;
            Function<byte[], byte[]> handler = target.isUp() ? server.handlers.get(rpc.name()) : null;
            if (handler == null) {
                if (target.powered) {
                    fail(ErrorCode.NOT_READY, target.name() + " does not serve " + rpc.name());
                }
                return;
            }
            Runnable reset = () -> fail(ErrorCode.NO_REPLY, "the connection to " + target.name() + " broke");
            server.resets.add(reset);
            server.process.root.spawn(rpc.name(), () -> {
                try {
                    server.process.workFor(caller);
                    byte[] bytes = handler.apply(request);
                    if (server.process.isAlive()) {
                        answer(bytes.length, () -> reply.complete(Wire.decode(bytes, rpc.reply())));
                    }
                } catch (TercetException failure) {
                    if (server.process.isAlive()) {
                        fail(failure.code(), failure.getMessage());
                    }
                } finally {
                    server.resets.remove(reset);
                }
            });
        }

        void end() {
            if (!isAnswered) {
                world.links.send(machine, target, Traffic.CALL, 0, caller::leave);
            }
        }

        private void fail(ErrorCode code, String message) {
            answer(0, () -> Futures.fail(reply, code, message));
        }

        private void answer(int bytes, Runnable outcome) {
            isAnswered = true;
            world.links.send(target, machine, Traffic.CALL, bytes, () -> process.accept(outcome));
        }
    }

    @Override
    public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
        Machine target = world.find(node);
        if (target == null) {
            return new UnknownAddress<>(node);
        }
        FakeStream<R> stream = new FakeStream<>(world.links, this, target, rpc);
        stream.open(Wire.encode(request));
        return stream;
    }

    private record UnknownAddress<R>(String node) implements Inbound<R> {
        @Override
        public R next(long timeoutMillis) {
            throw new TercetException(ErrorCode.NOT_READY, "no address is known for " + node);
        }

        @Override
        public void close() {}
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
        handlers.put(rpc.name(), request -> Wire.encode(handler.apply(Wire.decode(request, rpc.request()))));
    }

    @Override
    public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
        streamHandlers.put(
                rpc.name(),
                (request, out) -> handler.accept(
                        Wire.decode(request, rpc.request()), message -> out.accept(Wire.encode(message))));
    }

    @Nullable
    BiConsumer<byte[], Consumer<byte[]>> streamHandler(String name) {
        return streamHandlers.get(name);
    }

    @Override
    public void learn(Topology topology) {
        // Names are addresses here, and the world knows them all.
    }

    void resetConnections() {
        List.copyOf(resets).forEach(Runnable::run);
    }
}
