package dev.tercet.tally;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.feed.Feeds;
import dev.tercet.model.Part;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import java.util.function.Function;

/** Runs this node's tallies, and takes the calls for them. */
public final class Tallies {
    private final Membership membership;
    private final HostedParts<Replica> replicas;

    public Tallies(Platform platform, Membership membership, Feeds feeds) {
        this.membership = membership;
        this.replicas = new HostedParts<>(
                platform, membership.state(), membership.peers(), "tallies", (part, scope, folder) -> {
                    ClusterRecord record = membership.record();
                    Identity identity =
                            new Identity(part, folder, record.seed(), record.firstEpoch(), record.settings());
                    return new Replica(platform, membership, feeds, identity, scope);
                });
    }

    public void start() {
        Network network = membership.network();
        network.serve(TallyCalls.GLOBAL, ask -> on(ask.part(), session -> session.global(ask)));
        network.serve(TallyCalls.SUBSCRIBERS, ask -> on(ask.part(), session -> session.subscribers(ask)));
        network.serve(TallyCalls.SURGES, ask -> on(ask.part(), session -> session.surges(ask)));
        network.serve(ReplicaCopy.TAIL, ask -> on(ask.part(), session -> session.tail(ask.after())));
        network.serve(ReplicaCopy.ENTRY, ask -> replicas.get(ask.part()).entry(ask.epoch()));
        network.serve(ReplicaCopy.HISTORY, ask -> on(ask.part(), session -> session.history(ask)));
        network.serveStream(
                ReplicaCopy.FILES, (part, out) -> replicas.get(part).session().sendFiles(out));
        membership
                .reporter()
                .tallies(() -> replicas.all().stream().map(Replica::report).toList());
        replicas.start();
    }

    private <T> T on(Part part, Function<Session, T> call) {
        return call.apply(replicas.get(part).session());
    }
}
