package dev.tercet.bookkeeper;

import dev.tercet.model.Topology;
import dev.tercet.model.Topology.VoterPlace;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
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

    private final Topology file;
    private Topology configured;
    private @Nullable Topology learned;
    private volatile Topology topology;

    Voters(Topology file) {
        this(file, file);
    }

    /** @param assumed see {@link #assume} */
    Voters(Topology file, Topology assumed) {
        this.file = file;
        this.configured = file;
        this.topology = assumed;
        // The ids follow only from the sites' order, which never changes. Among equals the highest id leads.
        seats.addAll(assumed.voterPlaces().reversed());
    }

    /** Goes by what the node's {@link Bearings} say, until it has learned the registry's topology. */
    synchronized void assume(Topology heard) {
        if (learned == null && fillsSeats(heard)) {
            topology = heard;
        }
    }

    private boolean fillsSeats(Topology other) {
        return seats.stream()
                .allMatch(seat -> seat.site() < other.sites().size()
                        && other.nodeNames(seat.site()).size() > seat.place());
    }

    /** Whether that topology gives the id to the node. */
    static boolean isSeated(Topology topology, String node, long id) {
        return topology.voters().reversed().indexOf(node) + 1L == id;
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
        if (fillsSeats(committed)) {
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

    /** As configured, from the first of these nodes through the others to the last. Infinite if one is not known. */
    double roundTripMs(List<String> path) {
        Topology present = topology;
        if (path.stream().anyMatch(node -> present.node(node).isEmpty())) {
            return Double.POSITIVE_INFINITY;
        }
        return IntStream.range(1, path.size())
                .mapToDouble(
                        hop -> present.roundTripMs(present.siteOf(path.get(hop - 1)), present.siteOf(path.get(hop))))
                .sum();
    }

    /** The voters' client addresses, to be resolved at each connection. */
    List<InetSocketAddress> nearestFirst(String from) {
        Topology present = topology;
        // A new node, and perhaps its site, is only in the file.
        Topology map = present.node(from).isPresent() ? present : file;
        int site = map.siteOf(from);
        return seats.stream()
                .sorted(Comparator.comparing((VoterPlace seat) -> seat.site() != site)
                        .thenComparingDouble(seat -> seat.site() < map.sites().size()
                                ? map.roundTripMs(site, seat.site())
                                : Double.MAX_VALUE))
                .map(seat -> seat.holder(present))
                .map(Voters::clientAddress)
                .toList();
    }

    /** Empty if the node is no voter. */
    Optional<InetSocketAddress> clientAddressOf(String node) {
        return all().stream()
                .filter(voter -> voter.name().equals(node))
                .findFirst()
                .map(Voters::clientAddress);
    }

    private static InetSocketAddress clientAddress(Topology.Node voter) {
        return InetSocketAddress.createUnresolved(voter.host(), voter.registryPort());
    }
}
