package dev.tercet.ingest;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Takes a lane from a neighbour that is well. That one goes on sealing and saving until its successor has a ledger, the
 * receipts and the readers' connections, so the lane loses no seal's time (journal/lane-handover.md).
 */
final class Handovers {
    /** Older releases fence a lane's leader without asking. */
    static final int FORMAT = 11;

    record Request(LaneId lane, long term) {}

    private static final Rpc<Request, ReplicatedLog.Ending> HAND_OVER =
            new Rpc<>("lane-hand-over", Request.class, ReplicatedLog.Ending.class);

    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final long pollMillis;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final Network network;

    Handovers(Platform platform, Membership membership) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.pollMillis = platform.tuning().deadlines().pollMillis;
        this.state = membership.state();
        this.peers = membership.peers();
        this.links = membership.links();
        this.network = membership.network();
    }

    void serve(Function<LaneId, Lane> lanes) {
        network.serve(HAND_OVER, request -> lanes.apply(request.lane).handOver(request.term));
    }

    /**
     * While the lane's leader is well, gives the readers time to hear of this node, and the receipts' log to be taken.
     * Returns that leader, if it is still well then.
     */
    Optional<ReplicatedLog.Predecessor> prepare(LaneId id, CompletableFuture<?> receiptsTaken) {
        long startMillis = scheduler.monotonicMillis();
        while (wellLeader(id).isPresent()
                && scheduler.monotonicMillis() - startMillis
                        < (receiptsTaken.isDone() ? tuning.announceMillis : tuning.prepareMillis)) {
            scheduler.sleep(pollMillis);
        }
        return wellLeader(id).map(leader -> term -> ask(leader, new Request(id, term)));
    }

    /** Any other lane stands still already, and must not wait for a handover. */
    private Optional<String> wellLeader(LaneId id) {
        return id.lastReport(peers)
                .filter(lane -> state.record().format() >= FORMAT
                        && lane.report().laggards().isEmpty()
                        && peers.laneWait(id.site(), id.index()).isEmpty())
                .map(From::node)
                .filter(state.record().topology().nodeNames(state.site())::contains)
                .filter(node -> !node.equals(state.self()) && peers.isAlive(node) && !links.isHardToReach(node));
    }

    private Optional<ReplicatedLog.Ending> ask(String leader, Request request) {
        CompletableFuture<ReplicatedLog.Ending> reply =
                network.call(leader, HAND_OVER, request, 2 * tuning.confirmMillis + tuning.hopMillis);
        while (!reply.isDone() && peers.isAlive(leader)) {
            scheduler.awaitWaking(reply.handle((_, _) -> true), pollMillis);
        }
        return reply.state() == Future.State.SUCCESS ? Optional.of(reply.resultNow()) : Optional.empty();
    }
}
