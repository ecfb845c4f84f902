package dev.tercet.engine;

import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A network in which the name of every call includes the cluster's. A node that is left over from an earlier cluster
 * may have the right name, address and secrets. It serves none of our calls, and we serve none of its own.
 */
record ClusterNetwork(Network network, String cluster) implements Network {
    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        return network.call(node, ours(rpc), request, timeoutMillis);
    }

    @Override
    public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
        return network.open(node, ours(rpc), request);
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
        network.serve(ours(rpc), handler);
    }

    @Override
    public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
        network.serveStream(ours(rpc), handler);
    }

    @Override
    public void learn(Topology topology) {
        network.learn(topology);
    }

    private <Q, R> Rpc<Q, R> ours(Rpc<Q, R> rpc) {
        return new Rpc<>(rpc.name() + "@" + cluster, rpc.request(), rpc.reply());
    }
}
