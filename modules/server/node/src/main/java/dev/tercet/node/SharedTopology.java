package dev.tercet.node;

import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** The network, except that storage also hears of each new topology. */
record SharedTopology(Network network, Consumer<Topology> storage) implements Network {
    @Override
    public void learn(Topology topology) {
        storage.accept(topology);
        network.learn(topology);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        return network.call(node, rpc, request, timeoutMillis);
    }

    @Override
    public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
        return network.open(node, rpc, request);
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
        network.serve(rpc, handler);
    }

    @Override
    public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
        network.serveStream(rpc, handler);
    }
}
