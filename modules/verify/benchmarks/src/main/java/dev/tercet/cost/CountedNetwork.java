package dev.tercet.cost;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.FeedReader;
import dev.tercet.graph.Changes;
import dev.tercet.model.Sections;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Wire;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Counts requests and replies at the caller, by encoding them once more. A call's kind is its name, a feed's is what it
 * carries, and changes are told apart by their cause. Calls within a site are passed on uncounted.
 */
final class CountedNetwork implements Network {
    /** A local cluster gives each process a marker that ends in its name, and names a node SITE-NUMBER. */
    static final String OWN_SITE =
            siteOf(System.getProperty("tercet.process", "").replaceFirst(".*:", ""));

    private final Network network;
    private final Traffic traffic;

    CountedNetwork(Network network, Traffic traffic) {
        this.network = network;
        this.traffic = traffic;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        CompletableFuture<R> reply = network.call(node, rpc, request, timeoutMillis);
        if (isAtAnotherSite(node)) {
            traffic.add(nameOf(rpc), bytesOf(request), 0);
            reply.thenAccept(message -> traffic.add(nameOf(rpc), bytesOf(message), 0));
        }
        return reply;
    }

    @Override
    public <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request) {
        Inbound<R> stream = network.open(node, rpc, request);
        if (!isAtAnotherSite(node)) {
            return stream;
        }
        Optional<FeedReader> feed = FeedReader.of(request);
        String kind = feed.map(reader -> "feed: " + reader.kind().name().toLowerCase(Locale.ROOT))
                .orElse(nameOf(rpc));
        Optional<FeedReader> changes = feed.filter(reader -> reader.kind() == FeedId.Kind.CHANGES);
        traffic.add(kind, bytesOf(request), 0);
        return new Inbound<>() {
            @Override
            public R next(long timeoutMillis) {
                R message = stream.next(timeoutMillis);
                traffic.add(kind, bytesOf(message), 0);
                if (changes.isPresent() && message instanceof Chunk piece) {
                    changes.get().payloads(piece).forEach(payload -> sortByCause(kind, payload));
                }
                return message;
            }

            @Override
            public void close() {
                stream.close();
            }
        };
    }

    /** What is left under the feed's own name is its framing. */
    private void sortByCause(String kind, byte[] payload) {
        Sections.forEach(payload, Sections.ALL, (_, bytes, offset, length) -> {
            Changes changes = Changes.decode(Arrays.copyOfRange(bytes, offset, offset + length));
            traffic.add(kind, -length, 0);
            traffic.add(kind + ", " + causeOf(changes), length, changes.size());
        });
    }

    private static String causeOf(Changes changes) {
        if (changes.isOfAges()) {
            return "ages";
        }
        if (changes.isMove()) {
            return "hubs' moves";
        }
        return changes.removes() ? "departures" : "arrivals";
    }

    /** Without the cluster's id. */
    private static String nameOf(Rpc<?, ?> rpc) {
        return rpc.name().split("@")[0];
    }

    private static long bytesOf(Object message) {
        return Wire.encodeInParts(message).bytes();
    }

    private static boolean isAtAnotherSite(String node) {
        return !siteOf(node).equals(OWN_SITE);
    }

    private static String siteOf(String node) {
        return node.substring(0, node.lastIndexOf('-'));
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
