package dev.tercet.tally;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CopyThrottle;
import dev.tercet.cluster.From;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.TallyReport;
import dev.tercet.feed.Bulk;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import java.io.ByteArrayOutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one replica of a tally knows about the others, and what it can fetch from them. */
final class OtherTallies {
    private static final Logger LOG = LoggerFactory.getLogger(OtherTallies.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final ClusterState state;
    private final Peers peers;
    private final Network network;
    private final CopyThrottle throttle;
    private final Consumer<UnaryOperator<ClusterRecord>> editor;
    private final Identity identity;
    private final Part part;
    private final long timeoutMillis;

    OtherTallies(
            Platform platform,
            ClusterState state,
            Peers peers,
            Network network,
            CopyThrottle throttle,
            Consumer<UnaryOperator<ClusterRecord>> editor,
            Identity identity) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.state = state;
        this.peers = peers;
        this.network = network;
        this.throttle = throttle;
        this.editor = editor;
        this.identity = identity;
        this.part = identity.part();
        this.timeoutMillis = platform.tuning().tally().callTimeoutMillis;
    }

    /** The graphs whose credits this tally adds up: one of each duty. */
    List<Part> graphs() {
        return IntStream.range(0, state.record().layout().duties())
                .mapToObj(duty -> new Part(duty, part.index()))
                .toList();
    }

    long oldestExported() {
        return state.exportHolds().oldest();
    }

    Progress progress() {
        return state.progress();
    }

    /** The part's live replicas, nearest first. This node comes last, for the sake of its {@link Leftovers}. */
    List<String> replicas() {
        Stream<String> others = state.record().replicas(part).stream()
                .filter(node -> !node.equals(state.self()) && peers.isAlive(node))
                .sorted(Comparator.comparingDouble(this::distance));
        return Stream.concat(others, Stream.of(state.self())).toList();
    }

    /** The fittest and then the first of this site's replicas, if that is another node's and works for itself. */
    Optional<From<TallyReport>> twin() {
        return peers.tallies(part).stream()
                .filter(replica -> isHere(replica.node()))
                .min(Comparator.comparing(replica -> peers.fitness(replica.node())))
                .filter(first ->
                        !first.node().equals(state.self()) && !first.report().follows() && !isFilling());
    }

    boolean races() {
        return peers.racesHere(part);
    }

    /** The newest epoch that any replica has reported. */
    long furthest() {
        return peers.tallies(part).stream()
                .mapToLong(replica -> replica.report().applied())
                .reduce(0, Math::max);
    }

    /** The newest epoch at which a replica at another site is known to be the same as this site's. */
    long confirmedThrough(TallyReport here) {
        return peers.tallies(part).stream()
                .filter(replica -> !isHere(replica.node()))
                .mapToLong(replica -> replica.report().agreedThrough(here))
                .reduce(0, Math::max);
    }

    /**
     * Passes on the twin's tails as it makes them, until one is late or the receiver wants no more.
     *
     * @param ends also ends the wait for a tail, as soon as gossip makes it true
     */
    void follow(
            String twin,
            Entry last,
            long applied,
            long patienceMillis,
            BooleanSupplier ends,
            Predicate<ReplicaCopy.Tail> receiver) {
        var ask = new ReplicaCopy.AskToFollow(part, last.epoch(), last.digest(), applied);
        try (Network.Inbound<ReplicaCopy.Tail> tails = network.open(twin, ReplicaCopy.FOLLOW, ask);
                Scope watch = platform.scope().child()) {
            watch.spawn("leave the twin", () -> {
                state.changed().await(ends);
                tails.close();
            });
            receive(twin, tails, patienceMillis, ReplicaCopy.Tail::bytes, receiver);
        }
    }

    /** Every other live replica of every tally, nearest first. */
    List<From<TallyReport>> live() {
        return peers.liveReports().stream()
                .sorted(Comparator.comparingDouble(report -> distance(report.node())))
                .flatMap(report -> report.tallies().stream().map(tally -> new From<>(report.node(), tally)))
                .filter(other -> !(other.node().equals(state.self())
                        && other.report().part().equals(part)))
                .toList();
    }

    /** Whether this replica disagrees with another tally now, or any two ever have. */
    boolean isDisputed(TallyReport own) {
        return state.progress().disputed()
                || peers.liveReports().stream()
                        .flatMap(report -> report.tallies().stream())
                        .anyMatch(own::disagreesWith);
    }

    /** Whether live replicas at two sites have this tally on disk through the epoch, and have read it back. */
    boolean isVerifiedAtTwoSites(long epoch) {
        return !state.progress().disputed()
                && peers.tallies(part).stream()
                                .filter(replica -> replica.report().durable() >= epoch && isVerified(replica.node()))
                                .map(replica -> state.record().topology().siteOf(replica.node()))
                                .distinct()
                                .count()
                        >= 2;
    }

    List<From<Inventory>> inventories() {
        return replicas().stream()
                .flatMap(node -> call(node, ReplicaCopy.INVENTORY, part).stream()
                        .flatMap(reply -> reply.inventories().stream())
                        .map(inventory -> new From<>(node, inventory)))
                .toList();
    }

    /**
     * Passes on the node's entries after this one, until it has no more or cannot be reached.
     *
     * @param receiver returns whether it wants more
     */
    void entries(String node, long after, Predicate<ReplicaCopy.Tail> receiver) {
        Optional<ReplicaCopy.Tail> last = burstOfEntries(node, after, receiver);
        while (last.isPresent()) {
            last = burstOfEntries(node, last.get().through(), receiver);
        }
    }

    /** Returns the last tail, if the burst ended before the entries did and the receiver wants more. */
    private Optional<ReplicaCopy.Tail> burstOfEntries(String node, long after, Predicate<ReplicaCopy.Tail> receiver) {
        CopyThrottle.Burst burst =
                isFilling() ? throttle.awaitBurst(throttle.siteOf(node), part) : throttle.unlimited();
        boolean[] goesOn = {false};
        try {
            var ask = new ReplicaCopy.AskEntries(part, after, burst.bytes());
            return stream(node, ReplicaCopy.ENTRIES, ask, timeoutMillis, ReplicaCopy.Tail::bytes, tail -> {
                        burst.add(tail.bytes());
                        goesOn[0] = receiver.test(tail) && !tail.entries().isEmpty();
                        return goesOn[0] && !burst.isSpent();
                    })
                    .filter(_ -> goesOn[0]);
        } finally {
            burst.end();
        }
    }

    /** Whether it is sent in pieces. */
    boolean isLarge(Entry entry) {
        return entry.bytes() > platform.tuning().tally().largeEntryBytes
                && state.record().format() >= Bulk.FORMAT;
    }

    /**
     * Lends the receiver a large entry, verified, from the first replica that has it. Returns whether one had, and the
     * disk had room.
     *
     * @param user see {@link Spool}
     */
    boolean fetch(Entry large, String user, Consumer<EntryBytes> receiver) {
        for (String node : replicas()) {
            try (Spool spool = new Spool(platform, identity, user)) {
                if (attempt(node, () -> fill(spool, node, large)).orElse(false)) {
                    receiver.accept(spool.as(large));
                    return true;
                }
            } catch (TercetException e) {
                if (e.code() != ErrorCode.DISK_FULL) {
                    throw e;
                }
            }
        }
        return false;
    }

    private boolean fill(Spool spool, String node, Entry large) {
        boolean isWhole = pieces(
                        node,
                        ReplicaCopy.BLOCKS,
                        pace -> new ReplicaCopy.AskBlocks(part, large.header(), pace),
                        spool::append)
                .isPresent();
        if (isWhole) {
            scheduler.offload(spool.as(large)::verify);
        }
        return isWhole;
    }

    /** Returns the epoch at which the section ended, or nothing if not all of it came. */
    OptionalLong section(CopyPlan.Offer offer, Consumer<byte[]> receiver) {
        return pieces(
                offer.node(),
                ReplicaCopy.SECTION,
                pace -> new ReplicaCopy.AskSection(part, offer.section(), offer.isLive(), pace),
                receiver);
    }

    /** The part's other replicas, nearest first, alive or not. */
    List<String> allOthers() {
        return state.record().replicas(part).stream()
                .filter(node -> !node.equals(state.self()))
                .sorted(Comparator.comparingDouble(this::distance))
                .toList();
    }

    Optional<ReplicaCopy.DayOffer> dayOffer(String node, long through) {
        return peers.isAlive(node)
                ? call(node, ReplicaCopy.DAY_OFFER, new ReplicaCopy.AskDays(part, through))
                : Optional.empty();
    }

    /** No bytes if the node lacks the file, and nothing if it has not said. */
    Optional<byte[]> dayFile(String node, DayFile file) {
        ByteArrayOutputStream rows = new ByteArrayOutputStream();
        return pieces(
                                node,
                                ReplicaCopy.DAY_FILE,
                                pace -> new ReplicaCopy.AskDayFile(part, file, pace),
                                rows::writeBytes)
                        .isPresent()
                ? Optional.of(rows.toByteArray())
                : Optional.empty();
    }

    /** Makes the whole cluster's days begin at this stamp, unless they begin later. */
    void beginDaysAt(long stamp) {
        editor.accept(record -> record.daysBegin().orElse(Long.MAX_VALUE) >= stamp
                ? record
                : record.with(record.layout()).andDaysFrom(stamp));
    }

    /** @param askAtPace is given the sender's bytes a millisecond, or 0 */
    private <Q> OptionalLong pieces(
            String node, Rpc<Q, ReplicaCopy.Piece> rpc, LongFunction<Q> askAtPace, Consumer<byte[]> receiver) {
        int site = throttle.siteOf(node);
        long pace = isFilling() && site != state.site() ? throttle.steadyBytesPerMilli(site, part) : 0;
        return stream(node, rpc, askAtPace.apply(pace), timeoutMillis, piece -> piece.bytes().length, piece -> {
                    if (pace > 0) {
                        throttle.charge(site, part, piece.bytes().length);
                    }
                    if (piece.bytes().length > 0) {
                        receiver.accept(piece.bytes());
                    }
                    return piece.bytes().length > 0;
                })
                .stream()
                .mapToLong(ReplicaCopy.Piece::ended)
                .findFirst();
    }

    /** The first intervals that the other tally has in a range of epochs. None if it cannot be asked just now. */
    List<Interval> history(From<TallyReport> other, long from, long until) {
        var ask = new ReplicaCopy.AskHistory(other.report().part(), from, until);
        return call(other.node(), ReplicaCopy.HISTORY, ask)
                .map(history -> Interval.decodeAll(history.bytes()))
                .orElse(List.of());
    }

    /** A move must leave room on the links. A replica that is merely behind is not held up. */
    private boolean isFilling() {
        return state.record().isFilling(part, state.self());
    }

    private boolean isHere(String node) {
        return throttle.siteOf(node) == state.site();
    }

    private boolean isVerified(String node) {
        return peers.report(node).stream()
                .flatMap(report -> report.scrubbed().stream())
                .anyMatch(result -> result.name().equals(identity.folder()) && result.problem() == null);
    }

    private double distance(String node) {
        Topology topology = state.record().topology();
        return topology.node(node).isEmpty()
                ? Double.MAX_VALUE
                : topology.roundTripMs(state.site(), topology.siteOf(node));
    }

    /** Returns the message that the receiver declined to go on from, or nothing if the stream broke first. */
    private <Q, R> Optional<R> stream(
            String node,
            Rpc<Q, R> rpc,
            Q request,
            long patienceMillis,
            ToLongFunction<R> bytes,
            Predicate<R> receiver) {
        try (Network.Inbound<R> inbound = network.open(node, rpc, request)) {
            return receive(node, inbound, patienceMillis, bytes, receiver);
        }
    }

    private <R> Optional<R> receive(
            String node,
            Network.Inbound<R> inbound,
            long patienceMillis,
            ToLongFunction<R> bytes,
            Predicate<R> receiver) {
        while (true) {
            long beganMillis = scheduler.monotonicMillis();
            Optional<R> message = attempt(node, () -> inbound.next(patienceMillis));
            if (message.isEmpty() || !receiver.test(message.get())) {
                return message;
            }
            if (isFilling()) {
                throttle.pay(bytes.applyAsLong(message.get()), beganMillis);
            }
        }
    }

    private <Q, R> Optional<R> call(String node, Rpc<Q, R> rpc, Q request) {
        return attempt(node, () -> scheduler.await(network.call(node, rpc, request, timeoutMillis)));
    }

    private <R> Optional<R> attempt(String node, Supplier<R> fetch) {
        try {
            return Optional.of(fetch.get());
        } catch (TercetException e) {
            LOG.debug("{} could not help {}: {}", node, identity.folder(), e.getMessage());
            return Optional.empty();
        }
    }
}
