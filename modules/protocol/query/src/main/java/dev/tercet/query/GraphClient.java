package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends one query to the graphs of several sites at once. */
final class GraphClient {
    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final Hedge hedge;

    GraphClient(Platform platform, ClusterState state, Peers peers, Hedge hedge) {
        this.platform = platform;
        this.state = state;
        this.peers = peers;
        this.hedge = hedge;
    }

    /** Returns every site's reply, or fails. These queries are costly, so only one node of each site is asked. */
    <Q, R> List<R> ask(Layout layout, IntStream sites, Rpc<Q, R> rpc, IntFunction<Q> question) {
        long timeoutMillis = platform.tuning().query().graphTimeoutMillis;
        List<CompletableFuture<R>> asked = sites.distinct()
                .mapToObj(site -> platform.scope()
                        .async(() -> hedge.call(
                                List.of(anyNode(layout, site)), rpc, _ -> question.apply(site), timeoutMillis)))
                .toList();
        return asked.stream().map(platform.scheduler()::await).toList();
    }

    private Hedge.Target anyNode(Layout layout, int site) {
        List<String> live = peers.liveNodes(site);
        List<String> nodes = live.isEmpty() ? state.record().topology().nodeNames(site) : live;
        return new Hedge.Target(nodes.get(platform.scheduler().random().nextInt(nodes.size())), new Part(site, 0));
    }
}
