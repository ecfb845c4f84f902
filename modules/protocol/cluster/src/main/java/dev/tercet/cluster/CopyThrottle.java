package dev.tercet.cluster;

import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.stream.IntStream;

/**
 * Holds all that a node copies from other replicas to one rate, and what it copies from other sites to a lower one.
 *
 * <p>Reading a stream slowly does not slow its sender until tens of megabytes are in flight, and live traffic would queue
 * behind those. So a copy from another site asks for one short {@link Burst} at a time, and waits between them.
 */
public final class CopyThrottle {
    private static final double BYTES_PER_MILLI_IN_MBIT_S = 125;
    private static final double STEADY_SHARE = 0.5;

    private final Scheduler scheduler;
    private final StoreTuning tuning;
    private final long lateMillis;
    private final ClusterState state;
    private final Peers peers;
    private final AgreedClock clock;
    private double nodeBusyUntilMillis = Double.NEGATIVE_INFINITY;
    private double linkBusyUntilMillis = Double.NEGATIVE_INFINITY;

    CopyThrottle(Platform platform, ClusterState state, Peers peers, AgreedClock clock) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().store();
        this.lateMillis = platform.tuning().deadlines().lateMillis;
        this.state = state;
        this.peers = peers;
        this.clock = clock;
    }

    /** A turn at a link. It may overrun by one message, which the next turn then waits for. */
    public final class Burst {
        private final long bytes;
        private final double bytesPerMilli;
        private long received;

        private Burst(long bytes, double bytesPerMilli) {
            this.bytes = bytes;
            this.bytesPerMilli = bytesPerMilli;
        }

        /** How much to ask for. */
        public long bytes() {
            return bytes;
        }

        public void add(long more) {
            long overrun = received + more - Math.max(bytes, received);
            linkBusyUntilMillis += Math.max(0, overrun) / bytesPerMilli;
            received += more;
        }

        public boolean isSpent() {
            return received >= bytes;
        }

        /** Gives back what was not used. */
        public void end() {
            linkBusyUntilMillis -= Math.max(0, bytes - received) / bytesPerMilli;
        }
    }

    /**
     * Whether the cluster has gone past the epoch by more than the margin, so that T waits for nobody who still needs it.
     * While T is frozen the tallies go on, and a site that returns must not flood its links before T has moved.
     */
    public boolean isLeftBehind(long epoch, long marginMillis) {
        ClusterRecord record = state.record();
        long beyond = epoch + record.epochs(marginMillis);
        // T waits for a home site's tally until that trails the best by twice as much as makes T late.
        long waitedFor = beyond + record.epochs(lateMillis);
        return beyond < state.progress().watermark()
                || (record.settings().stampOf(waitedFor) < clock.nowMillis()
                        && waitedFor < new Frontier(state, peers).tallied());
    }

    /** A burst that never ends, for a copy that is not held up. */
    public Burst unlimited() {
        return new Burst(Long.MAX_VALUE, Double.POSITIVE_INFINITY);
    }

    /** Waits for this node's next turn at the link from the site, unless that is its own. */
    public Burst awaitBurst(int site, Part part) {
        return awaitBurst(site, part, false);
    }

    /**
     * The same for epochs that are {@link #isLeftBehind left behind}. They restore redundancy, and get that share of the
     * link. But serving them takes processors from the site that counts meanwhile, so they give way to a late T, unless that stands still and may be waiting for them after all.
     */
    public Burst awaitOldEpochs(int site, Part part) {
        return awaitBurst(site, part, !isFillingHere(part) && state.watermarkStillMillis() < lateMillis);
    }

    private Burst awaitBurst(int site, Part part, boolean givesWay) {
        if (site == state.site()) {
            return unlimited();
        }
        // In short sleeps, since a burst that ends early makes the turn come sooner.
        for (double wait; (wait = linkBusyUntilMillis - scheduler.monotonicMillis()) >= 1; ) {
            scheduler.sleep(Math.min((long) wait, tuning.copyBurstMillis));
        }
        double rate = givesWay
                ? linkBytesPerMilli(site, tuning.urgentCopyLinkShare * yielded())
                : linkBytesPerMilli(site, part);
        Burst burst = new Burst((long) Math.ceil(rate * tuning.copyBurstMillis), rate);
        linkBusyUntilMillis = (double) scheduler.monotonicMillis() + tuning.copyBurstMillis;
        return burst;
    }

    /** Makes the bursts wait for bytes that have come in a steady stream. */
    public void charge(int site, Part part, long bytes) {
        linkBusyUntilMillis =
                Math.max(linkBusyUntilMillis, scheduler.monotonicMillis()) + bytes / linkBytesPerMilli(site, part);
    }

    /** For a stream that its sender paces. A node fills two replicas at a time, so each gets half. */
    public long steadyBytesPerMilli(int site, Part part) {
        return (long) Math.ceil(linkBytesPerMilli(site, part) * STEADY_SHARE);
    }

    /** This node's share of the link from another site. */
    private double linkBytesPerMilli(int site, Part part) {
        return linkBytesPerMilli(site, isFillingHere(part) ? shareOfAMove(part.duty()) : tuning.copyLinkShare);
    }

    private double linkBytesPerMilli(int site, double share) {
        Topology topology = state.record().topology();
        double mbitS = topology.link(state.site(), site).mbitS();
        return share
                * mbitS
                * BYTES_PER_MILLI_IN_MBIT_S
                / Math.max(1, topology.nodeNames(state.site()).size());
    }

    /** A move that restores redundancy takes more while T is fresh, and gives way only down to the usual share. */
    private double shareOfAMove(int duty) {
        return canWait(duty)
                ? tuning.copyLinkShare * yielded()
                : Math.max(tuning.copyLinkShare, tuning.urgentCopyLinkShare * yielded());
    }

    /** This node's own for one that has left. */
    public int siteOf(String node) {
        Topology topology = state.record().topology();
        return topology.node(node).isPresent() ? topology.siteOf(node) : state.site();
    }

    /**
     * Waits until bytes that have just come fit the node's rate.
     *
     * @param beganMillis when the transfer began; the time that it took counts as paid
     */
    public void pay(long bytes, long beganMillis) {
        nodeBusyUntilMillis = Math.max(nodeBusyUntilMillis, beganMillis) + (double) bytes / tuning.copyBytesPerMilli;
        long waitMillis = (long) nodeBusyUntilMillis - scheduler.monotonicMillis();
        if (waitMillis > 0) {
            scheduler.sleep(waitMillis);
        }
    }

    /** For old epochs that a move reads as a feed. A replica that is merely behind is not held up. */
    public void payIfFilling(Part part, long through, long bytes, long beganMillis) {
        if (through < state.progress().watermark() && state.record().isFilling(part, state.self())) {
            pay(bytes, beganMillis);
        }
    }

    private boolean isFillingHere(Part part) {
        return state.record().pending().moves().stream()
                .filter(move -> move.part().equals(part))
                .flatMap(move -> move.filling().stream())
                .anyMatch(node -> siteOf(node) == state.site());
    }

    /** Unless two sites can count the duty without the move, T or the trimming of the lanes is waiting for it. */
    private boolean canWait(int duty) {
        ClusterRecord record = state.record();
        return IntStream.range(0, record.sites())
                        .filter(site ->
                                record.layout().partsOf(duty).stream().allMatch(part -> isSettledAt(site, part)))
                        .count()
                >= 2;
    }

    private boolean isSettledAt(int site, Part part) {
        return peers.graphs(part).stream()
                .anyMatch(graph -> peers.siteOf(graph.node()) == site
                        && graph.report().state() != GraphReport.State.LOADING
                        && !state.record().isFilling(part, graph.node()));
    }

    /**
     * What is left of a move's share. It is least well before T is late, since the bursts that are under way still
     * delay T for a while. A T that waits for a missing site says nothing about the links.
     */
    private double yielded() {
        double lagMillis = peers.missingSites().isEmpty() ? clock.nowMillis() - state.watermarkMillis() : 0;
        return Math.clamp(3 - 4 * lagMillis / lateMillis, tuning.leastCopyPace, 1);
    }
}
