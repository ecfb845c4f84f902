package dev.tercet.closing;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Usage;
import dev.tercet.feed.Bulk;
import dev.tercet.feed.Feeds;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Stage;
import dev.tercet.store.PartStore;
import dev.tercet.store.Stores;
import java.util.Comparator;
import java.util.List;

/** Runs a {@link GraphReplica} for each part that this node holds, and deals out the lanes that pass through it. */
public final class Graphs {
    private final Scheduler scheduler;
    private final Membership membership;
    private final ClueBox clues;
    private final HostedParts<GraphReplica> replicas;

    public Graphs(Platform platform, Membership membership, Feeds feeds, Stores stores) {
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.clues = new ClueBox(platform.scheduler(), membership.state());
        Surroundings node = new Surroundings(
                platform,
                membership.state(),
                membership.peers(),
                membership.links(),
                membership.network(),
                feeds,
                membership.copyThrottle(),
                membership.crossSite(),
                clues);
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
        clues.serve(membership.network());
        membership
                .network()
                .serveStream(
                        Bulk.RPC,
                        (ask, out) -> replicas.get(ask.finder()).credits().serveBulk(ask, out));
        membership
                .network()
                .serveStream(
                        Listen.RPC,
                        (listen, out) -> replicas.get(listen.sender()).serve(listen, out));
        membership
                .network()
                .serve(
                        Scout.HINT,
                        hint -> replicas.get(hint.part()).leader().scout().take(hint));
        membership
                .network()
                .serve(AgeSurvey.COST, part -> replicas.get(part).leader().millisPerEntry());
        membership
                .network()
                .serve(
                        CostKeeper.MEASURED,
                        part -> replicas.get(part).leader().cost().measured());
        membership
                .reporter()
                .graphs(() -> replicas.all().stream().map(GraphReplica::report).toList());
        membership.reporter().usage(this::usage);
        replicas.start();
    }

    /** Whether this node's replica of the part {@linkplain Race#isFree races at no cost} to anybody. */
    public boolean racesFreely(Part part) {
        return replicas.all().stream().anyMatch(replica -> replica.racesFreelyFor(part));
    }

    private Usage usage() {
        List<PartStore> stores =
                replicas.all().stream().map(GraphReplica::store).toList();
        return new Usage(
                replicas.all().stream()
                        .map(replica -> replica.leader().stopwatch().percents())
                        .filter(percents -> !percents.isEmpty())
                        .min(Comparator.comparingInt(percents -> percents.get(Stage.IDLE.ordinal())))
                        .orElse(List.of()),
                stores.stream().mapToLong(PartStore::deltaBytes).sum(),
                stores.stream().mapToLong(PartStore::cacheBytes).sum(),
                (int) Math.round(100 * scheduler.processorLoad()));
    }
}
