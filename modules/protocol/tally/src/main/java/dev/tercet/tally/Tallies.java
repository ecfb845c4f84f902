package dev.tercet.tally;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Digest;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.feed.Feeds;
import dev.tercet.model.Part;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Runs a {@link Replica} for each tally that this node hosts, and routes calls to them. */
public final class Tallies {
    private final Platform platform;
    private final Membership membership;
    private final Feeds feeds;
    private final Consumer<UnaryOperator<ClusterRecord>> editor;
    private final MemoryShare share;
    private final HostedParts<Replica> replicas;

    /** @param editor makes a change to the cluster's record in the registry */
    public Tallies(
            Platform platform, Membership membership, Feeds feeds, Consumer<UnaryOperator<ClusterRecord>> editor) {
        this.editor = editor;
        this.platform = platform;
        this.membership = membership;
        this.feeds = feeds;
        this.share = new MemoryShare(platform);
        this.replicas = new HostedParts<>(
                platform, membership.state(), membership.peers(), HostedParts.TALLIES, this::newReplica);
    }

    public void start() {
        Network network = membership.network();
        network.serve(TallyCalls.GLOBAL, ask -> session(ask.part()).global(ask));
        network.serve(TallyCalls.SUBSCRIBERS, ask -> session(ask.part()).subscribers(ask));
        network.serve(TallyCalls.SURGES, ask -> session(ask.part()).surges(ask));
        network.serve(TallyCalls.SCAN, ask -> session(ask.part()).scan(ask));
        network.serve(TallyCalls.CHANGES, ask -> session(ask.scan().part()).changes(ask));
        network.serve(TallyCalls.RANKS, ask -> session(ask.part()).ranks(ask));
        network.serve(TallyCalls.DAYS, ask -> session(ask.part()).days(ask));
        network.serve(ReplicaCopy.DAY_OFFER, ask -> session(ask.part()).dayOffer(ask.through()));
        network.serveStream(
                ReplicaCopy.DAY_FILE, (ask, out) -> donor(ask.part()).sendDayFile(ask, out));
        network.serveStream(ReplicaCopy.ENTRIES, (ask, out) -> donor(ask.part()).sendEntries(ask, out));
        network.serveStream(
                ReplicaCopy.FOLLOW, (ask, out) -> session(ask.part()).lead(ask, out));
        network.serveStream(ReplicaCopy.BLOCKS, (ask, out) -> donor(ask.part()).sendBlocks(ask, out));
        network.serveStream(ReplicaCopy.SECTION, (ask, out) -> donor(ask.part()).sendSection(ask, out));
        network.serve(ReplicaCopy.INVENTORY, part -> donor(part).inventories());
        network.serve(Digest.OF_TALLY, ask -> replicas.get(ask.part()).digest(ask.epoch()));
        network.serve(ReplicaCopy.HISTORY, ask -> session(ask.part()).history(ask));
        membership
                .reporter()
                .tallies(() -> replicas.all().stream().map(Replica::report).toList());
        replicas.start();
    }

    /** The epoch through which no tally on this node names an erased number. Fails with NOT_READY while one is loading. */
    public long purgedThrough() {
        List<Session> sessions = replicas.all().stream().map(Replica::session).toList();
        boolean hasStrays = platform.scheduler().offload(platform.disk()::paths).stream()
                .filter(path -> path.startsWith(HostedParts.TALLIES + "/"))
                .anyMatch(path -> sessions.stream().noneMatch(session -> session.uses(path)));
        return hasStrays
                ? 0
                : sessions.stream().mapToLong(Session::purgedThrough).min().orElse(Long.MAX_VALUE);
    }

    private Session session(Part part) {
        return replicas.get(part).session();
    }

    private Donor donor(Part part) {
        return replicas.get(part).donor();
    }

    private Replica newReplica(Part part, Scope scope, String folder) {
        ClusterState state = membership.state();
        ClusterRecord record = state.record();
        Identity identity = Identity.of(record, part, folder);
        OtherTallies others = new OtherTallies(
                platform, state, membership.peers(), membership.network(), membership.copyThrottle(), editor, identity);
        return new Replica(platform, share, identity, others, scope, (store, serving) -> {
            Days days = new Days(platform, store, () -> state.record().daysBegin(), record.firstEpoch());
            days.load();
            Follower follower = new Follower(
                    platform,
                    feeds,
                    others,
                    store,
                    serving,
                    epoch -> membership.reporter().noteTallied(part, epoch));
            return new Session(
                    platform, store, days, follower, others, membership.scrubber(), membership.readBudget(), serving);
        });
    }
}
