package dev.tercet.tally;

import dev.tercet.membership.ClusterRecord;
import dev.tercet.membership.Courier;
import dev.tercet.membership.HostedParts;
import dev.tercet.membership.Membership;
import dev.tercet.model.Part;
import dev.tercet.route.Feeds;
import dev.tercet.runtime.Platform;
import java.util.function.Function;

/** Runs this node's tallies, and takes the calls for them. */
public final class Tallies {
    private final Platform platform;
    private final Membership membership;
    private final Courier courier;
    private final HostedParts<Replica> replicas;

    public Tallies(Platform platform, Membership membership, Feeds feeds, Courier courier) {
        this.platform = platform;
        this.membership = membership;
        this.courier = courier;
        this.replicas = new HostedParts<>(platform, membership, "tallies", (part, scope, folder) -> {
            ClusterRecord record = membership.record();
            Identity identity = new Identity(part, folder, record.seed(), record.firstEpoch(), record.settings());
            return new Replica(platform, membership, feeds, identity, scope);
        });
    }

    public void start() {
        courier.serve(TallyCalls.GLOBAL, ask -> on(ask.part(), session -> session.global(ask)));
        courier.serve(TallyCalls.SUBSCRIBERS, ask -> on(ask.part(), session -> session.subscribers(ask)));
        courier.serve(TallyCalls.SURGES, ask -> on(ask.part(), session -> session.surges(ask)));
        platform.network().serve(TwinCopy.TAIL, ask -> on(ask.part(), session -> session.tail(ask.after())));
        platform.network()
                .serveStream(
                        TwinCopy.FILES,
                        (part, out) -> replicas.get(part).session().sendFiles(out));
        membership
                .reporter()
                .tallies(() -> replicas.all().stream().map(Replica::report).toList());
        replicas.start();
    }

    private <T> T on(Part part, Function<Session, T> call) {
        return call.apply(replicas.get(part).session());
    }
}
