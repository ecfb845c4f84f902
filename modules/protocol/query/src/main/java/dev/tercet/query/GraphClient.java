package dev.tercet.query;

import dev.tercet.cluster.Courier;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Puts one question to several sites' graphs at once. */
final class GraphClient {
    private static final long TIMEOUT_MILLIS = 10_000;

    private final Platform platform;
    private final Membership membership;
    private final Hedge hedge;

    GraphClient(Platform platform, Membership membership, Courier courier) {
        this.platform = platform;
        this.membership = membership;
        this.hedge = new Hedge(platform.scheduler(), membership, courier);
    }

    /** Every site's reply, or a failure. These questions are costly, so a live node is waited for, not hedged. */
    <Q, R> List<R> ask(Generation generation, IntStream sites, Rpc<Q, R> rpc, Q question) {
        List<CompletableFuture<R>> asked = sites.distinct()
                .mapToObj(site -> platform.scope()
                        .async(() ->
                                hedge.call(List.of(anyNode(generation, site)), rpc, _ -> question, TIMEOUT_MILLIS)))
                .toList();
        return asked.stream().map(platform.scheduler()::await).toList();
    }

    private Hedge.Target anyNode(Generation generation, int site) {
        List<String> live = membership.liveNodes(site);
        List<String> nodes = live.isEmpty() ? membership.record().topology().nodeNames(site) : live;
        return new Hedge.Target(
                nodes.get(platform.scheduler().random().nextInt(nodes.size())), new Part(generation.id(), site, 0));
    }
}
