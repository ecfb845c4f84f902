package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Erasure;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** An erasure that is stamped after its caller has given up would take the records that have come since. */
class LateErasureTest {
    private static final List<Erasure> ERASURES = List.of(new Erasure(47, 1));

    /** Keeps batches in the sender's buffers until the test lets them go. */
    private record Holding(Network network, List<Runnable> held) implements Network {
        @Override
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
            if (!(request instanceof BatchRouter.Delivery)) {
                return network.call(node, rpc, request, timeoutMillis);
            }
            held.add(() -> {
                var _ = network.call(node, rpc, request, timeoutMillis);
            });
            return new CompletableFuture<>();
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

        @Override
        public void learn(Topology topology) {
            network.learn(topology);
        }
    }

    @Test
    void oneThatLeavesAPausedNodeLateIsNotStamped() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            List<Runnable> held = new ArrayList<>();
            Machine sender = cluster.world.machine("a-2");
            sender.kill();
            cluster.world.runFor(5_000);
            cluster.intercept = platform -> platform.withNetwork(new Holding(platform.network(), held));
            cluster.boot(sender);
            cluster.world.runFor(5_000);

            var _ = erase(cluster, "a-2");
            cluster.world.runFor(50);
            assertThat(held).hasSize(1);
            sender.pause();
            cluster.world.runFor(10_000);
            sender.resume();
            sender.run(held.getFirst());
            assertItIsNotSaved(cluster);
        }
    }

    @Test
    void norIsOneThatAPausedNodeWasAboutToHandToItsLane() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            Machine sender = cluster.world.machine("a-2");
            sender.pause();
            var _ = erase(cluster, "a-2");
            cluster.world.runFor(10_000);
            sender.resume();
            assertItIsNotSaved(cluster);
        }
    }

    private static CompletableFuture<Ingest.Receipt> erase(Cluster cluster, String node) {
        Lanes lanes = cluster.nodes.get(node).lanes();
        return cluster.world.machine(node).start(() -> lanes.erase("erasure", 0, ERASURES));
    }

    private static void assertItIsNotSaved(Cluster cluster) {
        cluster.world.runFor(6_000);
        assertThat(Cluster.failureOf(() -> cluster.stampOf("a-1", "a", Cluster.batch("erasure", 0, 0))))
                .isEqualTo(ErrorCode.NOT_FOUND);
    }
}
