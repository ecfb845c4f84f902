package dev.tercet.cluster;

import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.Comparator;

/** Holds all that a node copies from other replicas to one rate, and what it copies from other sites to a lower one. */
public final class CopyThrottle {
    private static final double BYTES_PER_MILLI_IN_MBIT_S = 125;

    private final Scheduler scheduler;
    private final StoreTuning tuning;
    private final long lateMillis;
    private final ClusterState state;
    private final Peers peers;
    private final Account all = new Account();
    private final Account remote = new Account();

    CopyThrottle(Platform platform, ClusterState state, Peers peers) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().store();
        this.lateMillis = platform.tuning().deadlines().lateMillis;
        this.state = state;
        this.peers = peers;
    }

    /**
     * Waits until the bytes that have just come from the source fit the node's rate, and the link's.
     *
     * @param beganMillis when the transfer began; the time that it took counts as paid
     */
    public void pay(String source, long bytes, long beganMillis) {
        all.pay(bytes, tuning.copyBytesPerMilli, beganMillis);
        Topology topology = state.record().topology();
        if (topology.node(source).isPresent() && topology.siteOf(source) != state.site()) {
            double linkBytesPerMilli =
                    topology.link(state.site(), topology.siteOf(source)).mbitS() * BYTES_PER_MILLI_IN_MBIT_S;
            int nodes = Math.max(1, topology.nodeNames(state.site()).size());
            remote.pay(bytes, tuning.copyLinkShare * linkBytesPerMilli / nodes, beganMillis);
        }
    }

    /**
     * For old epochs that a move reads as a feed, which is taken to come from the nearest replica that has reached T. A
     * replica that is merely behind is not held up.
     */
    public void payIfFilling(Part part, long through, long bytes, long beganMillis) {
        ClusterRecord record = state.record();
        long watermark = state.progress().watermark();
        if (bytes > 0 && through < watermark && record.isFilling(part, state.self())) {
            peers.graphs(part).stream()
                    .filter(other -> !other.node().equals(state.self())
                            && other.report().applied() >= watermark - record.epochs(lateMillis))
                    .map(From::node)
                    .min(Comparator.comparingDouble(
                            other -> record.topology().roundTripMs(state.site(), peers.siteOf(other))))
                    .ifPresent(nearest -> pay(nearest, bytes, beganMillis));
        }
    }

    private final class Account {
        private double paidUntilMillis = Double.NEGATIVE_INFINITY;

        void pay(long bytes, double bytesPerMilli, long beganMillis) {
            paidUntilMillis = Math.max(paidUntilMillis, beganMillis) + bytes / bytesPerMilli;
            long waitMillis = (long) paidUntilMillis - scheduler.monotonicMillis();
            if (waitMillis > 0) {
                scheduler.sleep(waitMillis);
            }
        }
    }
}
