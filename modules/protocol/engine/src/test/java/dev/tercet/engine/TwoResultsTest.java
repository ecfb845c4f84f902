package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Operations;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Racing twins send different messages. Every replica has used the first, so all of them match, whichever was wrong. */
@Tag("slow")
class TwoResultsTest {
    private static final Tuning CRAMPED = Tuning.from(Draw.random(new Random(1), true));

    private boolean isFaulty;
    private Runnable whenFaulty = () -> {};

    /** Without a quorum, only the nodes that have found it can know. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theirDisputeCannotBeEndedEvenAfterARestart(boolean isRegistryAway) {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 3, Cluster.FEW_SHARDS)).with(CRAMPED)) {
            World world = cluster.world;
            cluster.startAll();
            for (Machine machine : world.machines(0)) {
                Platform platform = machine.boot(CRAMPED);
                cluster.start(machine.name(), platform.withNetwork(new OtherSeconds(platform)), cluster.topology);
            }
            world.runFor(8_000);
            cluster.grow(60);
            assertThat(cluster.count(Counter.GRAPH_LETTERS_COMPARED)).isPositive();

            isFaulty = true;
            if (isRegistryAway) {
                whenFaulty = () -> world.cutSite(0);
                assertThatThrownBy(() -> cluster.grow(100)).isInstanceOf(TercetException.class);
            } else {
                cluster.grow(10);
            }
            world.runFor(5_000);
            isFaulty = false;
            world.machines().forEach(Machine::kill);
            world.heal();
            world.machines().forEach(cluster::start);
            world.runFor(40_000);

            assertThatThrownBy(() -> cluster.operate(Operations::endDispute)).hasMessageContaining("restore a backup");
            assertThat(cluster.status().heldBackBy())
                    .anyMatch(cause ->
                            cause.kind().equals("alarm") && cause.remedy().contains("restore a backup"));
        }
    }

    /** Cuts the second copy of each message between leaders short, as it arrives. */
    private final class OtherSeconds implements Network {
        private final Network network;
        private final Set<List<Object>> heard = new HashSet<>();

        OtherSeconds(Platform platform) {
            this.network = platform.network();
        }

        @Override
        public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
            Inbound<R> stream = network.open(node, rpc, request);
            if (!rpc.name().startsWith("graph.listen")) {
                return stream;
            }
            var listen = Json.MAPPER.valueToTree(request);
            return new Inbound<>() {
                @Override
                @SuppressWarnings("unchecked")
                public R next(long timeoutMillis) {
                    R letter = stream.next(timeoutMillis);
                    var fields = Json.MAPPER.valueToTree(letter);
                    if (fields.get(0).isNull()
                            || heard.add(List.of(
                                    listen.get("sender"), listen.get("receiver"), listen.get("node"), fields.get(0)))
                            || !isFaulty) {
                        return letter;
                    }
                    whenFaulty.run();
                    byte[] body = Json.MAPPER.convertValue(fields.get(1), byte[].class);
                    return (R) Json.MAPPER.convertValue(
                            List.of(fields.get(0), Arrays.copyOf(body, body.length / 2)), letter.getClass());
                }

                @Override
                public void close() {
                    stream.close();
                }
            };
        }

        @Override
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
            return network.call(node, rpc, request, timeoutMillis);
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
}
