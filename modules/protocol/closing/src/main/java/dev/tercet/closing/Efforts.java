package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Works out from gossip what this site's leaders have done between two looks. */
final class Efforts {
    /**
     * @param busy the share of the time in which it had an epoch at hand
     * @param own the share in which it worked itself, and did not wait for its team
     * @param bytesPerS of the records in the epochs that it finished
     */
    record Effort(Part part, String node, long applied, double busy, double own, double bytesPerS) {}

    private final Scheduler scheduler;
    private final ClusterState state;
    private final Peers peers;
    private Map<From<Part>, GraphReport> seen = Map.of();
    private long seenMillis;

    Efforts(Scheduler scheduler, ClusterState state, Peers peers) {
        this.scheduler = scheduler;
        this.state = state;
        this.peers = peers;
        this.seenMillis = scheduler.monotonicMillis();
    }

    long millisSinceLook() {
        return scheduler.monotonicMillis() - seenMillis;
    }

    /** Of those that lead these parts, and did so at the last look too. */
    List<Effort> look(List<Part> parts) {
        List<String> here = state.record().topology().nodeNames(state.site());
        double millis = Math.max(1, millisSinceLook());
        Map<From<Part>, GraphReport> latest = new HashMap<>();
        List<Effort> efforts = new ArrayList<>();
        for (Part part : parts) {
            for (From<GraphReport> replica : peers.graphs(part)) {
                GraphReport now = replica.report();
                if (now.lead().leads() && here.contains(replica.node())) {
                    From<Part> key = new From<>(replica.node(), part);
                    latest.put(key, now);
                    GraphReport last = seen.get(key);
                    if (last != null) {
                        efforts.add(new Effort(
                                part,
                                replica.node(),
                                now.applied(),
                                (now.lead().busyMillis() - last.lead().busyMillis()) / millis,
                                (now.lead().ownMillis() - last.lead().ownMillis()) / millis,
                                1_000 * (now.work() - last.work()) / millis));
                    }
                }
            }
        }
        seen = latest;
        seenMillis = scheduler.monotonicMillis();
        return efforts;
    }
}
