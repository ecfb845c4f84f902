package dev.tercet.cluster;

import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.LinkTuning;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tests with filler bytes whether the direct link to a site could carry the present traffic. The filler starts small,
 * and doubles only while it comes back promptly, so it never builds a long queue on a link that is still narrow.
 */
final class LinkProbe {
    private static final Rpc<byte[], byte[]> ECHO = new Rpc<>("link.probe", byte[].class, byte[].class);
    private static final int FIRST_BYTES = 512;
    private static final int MAX_BYTES = 8 << 20;

    /** On a lossy link one attempt may be unlucky, and connections take a few round trips to reach their speed. */
    private static final int ATTEMPTS = 3;

    private static final int ROUND_TRIPS = 4;

    /** No link is asked to prove more than this share of its configured bandwidth. */
    private static final double MAX_SHARE = 0.25;

    private final Scheduler scheduler;
    private final LinkTuning tuning;
    private final long timeoutMillis;
    private final ClusterState state;
    private final Peers peers;
    private final Network network;

    LinkProbe(Platform platform, ClusterState state, Peers peers, Network network) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().links();
        this.timeoutMillis = platform.tuning().deadlines().lateMillis;
        this.state = state;
        this.peers = peers;
        this.network = network;
    }

    void serve() {
        network.serve(ECHO, filler -> filler);
    }

    boolean passes(int site) {
        int fullBytes = fullBytes(site);
        int bytes = FIRST_BYTES;
        while (returnsPromptly(site, bytes)) {
            if (bytes == fullBytes) {
                return true;
            }
            bytes = Math.min(2 * bytes, fullBytes);
        }
        return false;
    }

    /** Whatever either site sends to any other is an upper bound of what would return to this link. */
    private int fullBytes(int site) {
        long fromHere = sentBytes(state.site());
        long fromThere = sentBytes(site);
        scheduler.sleep(tuning.demandSampleMillis);
        long sampled = Math.max(sentBytes(state.site()) - fromHere, sentBytes(site) - fromThere);
        double bytesPerMillis = Math.min(
                (double) sampled / tuning.demandSampleMillis,
                MAX_SHARE * topology().link(state.site(), site).mbitS() * 1_000 / Byte.SIZE);
        return Math.clamp((long) (bytesPerMillis * tuning.probeLoadMillis), FIRST_BYTES, MAX_BYTES);
    }

    private long sentBytes(int site) {
        return topology().nodeNames(site).stream()
                .flatMap(node -> peers.report(node).stream())
                .map(Report::bytesSentBySite)
                .flatMapToLong(bySite -> IntStream.range(0, bySite.size())
                        .filter(to -> to != site)
                        .mapToLong(bySite::get))
                .sum();
    }

    /** All attempts go to one node, so that they warm up the same connections. */
    private boolean returnsPromptly(int site, int bytes) {
        long promptMillis = ROUND_TRIPS * (long) topology().roundTripMs(state.site(), site) + tuning.graceMillis;
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            List<String> nodes = peers.liveNodes(site);
            if (nodes.isEmpty()) {
                return false;
            }
            // A site's probes would swamp any one node.
            int place = topology().nodeNames(state.site()).reversed().indexOf(state.self());
            String target = nodes.reversed().get(place % nodes.size());
            long sentMillis = scheduler.monotonicMillis();
            try {
                scheduler.await(network.call(target, ECHO, new byte[bytes], timeoutMillis));
            } catch (TercetException noReply) {
                return false;
            }
            if (scheduler.monotonicMillis() - sentMillis <= promptMillis) {
                return true;
            }
        }
        return false;
    }

    private Topology topology() {
        return state.record().topology();
    }
}
