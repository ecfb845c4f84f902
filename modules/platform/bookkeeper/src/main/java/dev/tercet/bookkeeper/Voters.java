package dev.tercet.bookkeeper;

import dev.tercet.model.Topology;
import dev.tercet.model.Topology.VoterPlace;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the nodes at the {@link Topology#voterPlaces} their ids in ZooKeeper. Thread-safe.
 *
 * <p>When a voter is removed, another node of its site takes over its id. To ZooKeeper, that is the same voter at
 * another address and with an empty disk, which {@link Voter} must cope with anyway.
 */
final class Voters {

    /** By id, from 1. */
    private final List<VoterPlace> seats = new ArrayList<>();

    private Topology configured;
    private @Nullable Topology learned;
    private volatile Topology topology;

    Voters(Topology configured) {
        this.configured = configured;
        this.topology = configured;
        // The ids follow only from the sites' order, which never changes. Among equals the highest id leads.
        seats.addAll(configured.voterPlaces().reversed());
    }

    /**
     * Takes the names from the registry's topology. Its addresses count only once they change there, since after a
     * move of all machines it has the old ones, and can be corrected only while the voters reach each other.
     */
    synchronized void learn(Topology committed) {
        for (Topology.Node moved :
                Objects.requireNonNullElse(learned, committed).nodesMovedIn(committed)) {
            configured = configured.withoutNode(moved.name());
        }
        learned = committed;
        if (seats.stream().allMatch(seat -> committed.nodeNames(seat.site()).size() > seat.place())) {
            topology = committed.withAddressesOf(configured);
        }
    }

    /** In the order of their ids. */
    List<Topology.Node> all() {
        Topology present = topology;
        return seats.stream().map(seat -> seat.holder(present)).toList();
    }

    boolean includes(String node) {
        return id(node) > 0;
    }

    /** Zero if the node is no voter. */
    long id(String node) {
        return all().stream().map(Topology.Node::name).toList().indexOf(node) + 1L;
    }

    /** Ascending. */
    List<Long> idsAt(List<Integer> sites) {
        return LongStream.rangeClosed(1, seats.size())
                .filter(id -> sites.contains(seats.get((int) id - 1).site()))
                .boxed()
                .toList();
    }

    String name(long id) {
        return all().get((int) id - 1).name();
    }

    /** The voters' client addresses, to be resolved at each connection. */
    List<InetSocketAddress> nearestFirst(String from) {
        Topology present = topology;
        int site = present.siteOf(from);
        return seats.stream()
                .sorted(Comparator.comparing((VoterPlace seat) -> seat.site() != site)
                        .thenComparingDouble(seat -> present.roundTripMs(site, seat.site())))
                .map(seat -> seat.holder(present))
                .map(voter -> InetSocketAddress.createUnresolved(voter.host(), voter.registryPort()))
                .toList();
    }
}
