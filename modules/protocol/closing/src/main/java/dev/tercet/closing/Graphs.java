package dev.tercet.closing;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.feed.Feeds;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.platform.Platform;
import dev.tercet.store.Stores;

/** Runs a {@link GraphReplica} for each part that this node holds, and deals out the lanes that pass through it. */
public final class Graphs {
    private final Membership membership;
    private final HostedParts<GraphReplica> replicas;

    public Graphs(Platform platform, Membership membership, Feeds feeds, Stores stores) {
        this.membership = membership;
        Surroundings node = new Surroundings(
                platform,
                membership.state(),
                membership.peers(),
                membership.network(),
                feeds,
                membership.copyThrottle());
        this.replicas = new HostedParts<>(
                platform,
                membership.state(),
                membership.peers(),
                HostedParts.GRAPHS,
                (part, scope, folder) ->
                        new GraphReplica(node, part, scope, folder, stores.create(part, scope, folder)));
        ClusterRecord record = membership.state().record();
        int parts = record.settings().parts();
        Sharding sharding =
                new Sharding(record.seed(), parts * record.settings().shardsPerPart());
        feeds.dealWith(new Dealer(platform, Grouping.ofParts(sharding, parts)));
    }

    public void start() {
        membership
                .network()
                .serveStream(
                        Listen.RPC,
                        (listen, out) -> replicas.get(listen.sender()).leader().serve(listen, out));
        membership
                .reporter()
                .graphs(() -> replicas.all().stream().map(GraphReplica::report).toList());
        replicas.start();
    }
}
