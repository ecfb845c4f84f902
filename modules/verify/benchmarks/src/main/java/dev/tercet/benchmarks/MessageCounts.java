package dev.tercet.benchmarks;

import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Wire;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What simulated nodes send, by the kind of call and by the sender. A request, a reply and each message of a stream
 * count as one each, also from a node to itself. The ledgers' and the registry's own traffic is left out.
 */
final class MessageCounts {
    private static final String ROW = "%-28s %12s %12s%n";

    private final Map<String, LongSummaryStatistics> byKind = new TreeMap<>();
    private final Map<String, LongSummaryStatistics> bySender = new TreeMap<>();

    Network around(Network network, String self) {
        return new Network() {
            @Override
            public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
                return network.call(node, rpc, counted(self, rpc, request), timeoutMillis);
            }

            @Override
            public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
                return network.open(node, rpc, counted(self, rpc, request));
            }

            @Override
            public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
                network.serve(rpc, request -> counted(self, rpc, handler.apply(request)));
            }

            @Override
            public <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler) {
                network.serveStream(
                        rpc,
                        (request, out) -> handler.accept(request, message -> out.accept(counted(self, rpc, message))));
            }

            @Override
            public void learn(Topology topology) {
                network.learn(topology);
            }
        };
    }

    private <T> T counted(String sender, Rpc<?, ?> rpc, T message) {
        int bytes = Wire.encode(message).length;
        // The rest of the name is the cluster's id.
        String kind = rpc.name().split("@", 2)[0];
        byKind.computeIfAbsent(kind, _ -> new LongSummaryStatistics()).accept(bytes);
        bySender.computeIfAbsent(sender, _ -> new LongSummaryStatistics()).accept(bytes);
        return message;
    }

    void clear() {
        byKind.clear();
        bySender.clear();
    }

    void print(int epochs, int nodes) {
        LongSummaryStatistics all = new LongSummaryStatistics();
        byKind.values().forEach(all::combine);
        System.out.printf(ROW, "", "Messages", "kB");
        byKind.entrySet().stream()
                .sorted(Comparator.comparingLong(kind -> -kind.getValue().getCount()))
                .forEach(kind -> print(kind.getKey(), kind.getValue(), epochs));
        print("All", all, epochs);
        print("A node, on average", all, epochs * nodes);
        printMost("Most messages", Comparator.comparingLong(LongSummaryStatistics::getCount), epochs);
        printMost("Most bytes", Comparator.comparingLong(LongSummaryStatistics::getSum), epochs);
    }

    private void printMost(String title, Comparator<LongSummaryStatistics> order, int epochs) {
        bySender.entrySet().stream()
                .max(Map.Entry.comparingByValue(order))
                .ifPresent(most -> print(title + ": " + most.getKey(), most.getValue(), epochs));
    }

    private static void print(String name, LongSummaryStatistics sent, int divisor) {
        System.out.printf(ROW, name, sent.getCount() / divisor, sent.getSum() / divisor / 1_000);
    }
}
