package dev.tercet.tally;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.TallyReport;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** What one replica of a tally knows about the others in its generation, and what it can fetch from them. */
final class OtherTallies {
    private final Scheduler scheduler;
    private final ClusterState state;
    private final Peers peers;
    private final Network network;
    private final Part part;
    private final long timeoutMillis;

    OtherTallies(Platform platform, ClusterState state, Peers peers, Network network, Part part) {
        this.scheduler = platform.scheduler();
        this.state = state;
        this.peers = peers;
        this.network = network;
        this.part = part;
        this.timeoutMillis = platform.tuning().tally().callTimeoutMillis;
    }

    List<Part> allParts() {
        return state.record().layout().allParts();
    }

    /** The node with the other replica of the same part, unless the site has only one node. */
    Optional<String> otherReplica() {
        return state.record().replicas(part).stream()
                .filter(node -> !node.equals(state.self()))
                .findFirst();
    }

    boolean isDown(String node) {
        return peers.isSettled() && !peers.isAlive(node);
    }

    /** Every other live replica of every tally in the generation, with those at this site first. */
    List<From<TallyReport>> live() {
        return allParts().stream()
                .sorted(Comparator.comparing(other -> other.duty() != part.duty()))
                .flatMap(other -> peers.tallies(other).stream())
                .filter(other -> !(other.node().equals(state.self())
                        && other.report().part().equals(part)))
                .toList();
    }

    /** Whether this replica disagrees with another now, or any two in the generation ever have. */
    boolean isDisputed(TallyReport own) {
        return state.progress().disputed()
                || live().stream().anyMatch(other -> other.report().disagreesWith(own));
    }

    ReplicaCopy.Tail tail(String node, long after) {
        return call(node, ReplicaCopy.TAIL, new ReplicaCopy.AskTail(part, after));
    }

    Network.Inbound<ReplicaCopy.Piece> files(String node) {
        return network.open(node, ReplicaCopy.FILES, part);
    }

    /** The other replica's copy of an entry. Empty if it will never have one. Fails if it may have one later. */
    Optional<byte[]> entry(long epoch) {
        return otherReplica()
                .map(node -> call(node, ReplicaCopy.ENTRY, new ReplicaCopy.AskEntry(part, epoch))
                        .bytes())
                .filter(bytes -> bytes.length > 0);
    }

    /** The first intervals that the other tally has in a range of epochs. None if it cannot be asked just now. */
    List<Interval> history(From<TallyReport> other, long from, long until) {
        try {
            var ask = new ReplicaCopy.AskHistory(other.report().part(), from, until);
            return Interval.decodeAll(
                    call(other.node(), ReplicaCopy.HISTORY, ask).bytes());
        } catch (TercetException unavailable) {
            return List.of();
        }
    }

    private <Q, R> R call(String node, Rpc<Q, R> rpc, Q request) {
        return scheduler.await(network.call(node, rpc, request, timeoutMillis));
    }
}
