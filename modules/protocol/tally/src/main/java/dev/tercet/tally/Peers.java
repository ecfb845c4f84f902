package dev.tercet.tally;

import dev.tercet.cluster.Membership;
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

/** What one replica of a tally knows of the others in its generation, and what it can fetch from them. */
final class Peers {
    private static final long CALL_TIMEOUT_MILLIS = 5_000;

    record Peer(String node, TallyReport report) {}

    private final Scheduler scheduler;
    private final Membership membership;
    private final Network network;
    private final Part part;

    Peers(Platform platform, Membership membership, Part part) {
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.network = membership.network();
        this.part = part;
    }

    /** The node with the other replica of the same part, unless the site has only one node. */
    Optional<String> otherReplica() {
        return membership.replicas(part).stream()
                .filter(node -> !node.equals(membership.self()))
                .findFirst();
    }

    boolean isDown(String node) {
        return membership.isSettled() && !membership.isAlive(node);
    }

    /** All other replicas of all the generation's tallies, those at this site first. */
    List<Peer> liveTallies() {
        return membership.record().generation(part.generation()).stream()
                .flatMap(generation -> generation.allParts().stream())
                .sorted(Comparator.comparing(other -> other.site() != part.site()))
                .flatMap(other -> membership.tallies(other).stream())
                .map(heard -> new Peer(heard.node(), heard.report()))
                .filter(peer -> !(peer.node.equals(membership.self())
                        && peer.report.part().equals(part)))
                .toList();
    }

    /** Whether this replica disagrees with another now, or any two of the generation ever have. */
    boolean isDisputed(TallyReport own) {
        return membership.progress().isDisputed(part.generation())
                || liveTallies().stream().anyMatch(peer -> peer.report.disagreesWith(own));
    }

    ReplicaCopy.Tail tail(String node, long after) {
        return call(node, ReplicaCopy.TAIL, new ReplicaCopy.AskTail(part, after));
    }

    Network.Inbound<ReplicaCopy.Piece> files(String node) {
        return network.open(node, ReplicaCopy.FILES, part);
    }

    /** The other replica's copy. Empty if it will never have one; any failure means that it may have one later. */
    Optional<byte[]> entry(long epoch) {
        return otherReplica()
                .map(node -> call(node, ReplicaCopy.ENTRY, new ReplicaCopy.AskEntry(part, epoch))
                        .bytes())
                .filter(bytes -> bytes.length > 0);
    }

    /** The first intervals in the range that the peer has. None if it cannot be asked just now. */
    List<Interval> history(Peer peer, long from, long until) {
        try {
            var ask = new ReplicaCopy.AskHistory(peer.report.part(), from, until);
            return Interval.decodeAll(call(peer.node, ReplicaCopy.HISTORY, ask).bytes());
        } catch (TercetException unavailable) {
            return List.of();
        }
    }

    private <Q, R> R call(String node, Rpc<Q, R> rpc, Q request) {
        return scheduler.await(network.call(node, rpc, request, CALL_TIMEOUT_MILLIS));
    }
}
