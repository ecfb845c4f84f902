package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes calls to other sites, through a third site if {@link LinkHealth} knows no good direct link. */
public final class CrossSiteCalls {
    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final Mesh mesh;

    CrossSiteCalls(Platform platform, ClusterState state, Peers peers, LinkHealth links, Mesh mesh) {
        this.platform = platform;
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.mesh = mesh;
    }

    /** Like {@link Network#call}, but fails at once with SITE_UNREACHABLE if no way there is known to work. */
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        Topology topology = state.record().topology();
        if (topology.node(node).isEmpty()) {
            // A caller that asks several nodes in turn may have listed this one before it was removed.
            return CompletableFuture.failedFuture(
                    new TercetException(ErrorCode.NOT_READY, node + " has left the cluster"));
        }
        int site = topology.siteOf(node);
        List<String> relays = site == state.site() ? List.of() : relaysTo(site);
        if (!relays.isEmpty()) {
            platform.counters().increment(Counter.DETOURED_CALLS);
            String relay = relays.get(platform.scheduler().random().nextInt(relays.size()));
            return mesh.callThrough(relay, node, rpc, request, timeoutMillis);
        }
        if (!links.isLinkUp(state.site(), site) && peers.isSettled()) {
            return CompletableFuture.failedFuture(new TercetException(
                    ErrorCode.SITE_UNREACHABLE, "site " + topology.siteName(site) + " is out of reach"));
        }
        return mesh.call(node, rpc, request, timeoutMillis);
    }

    /** The live nodes of the third site on the best route. There are none if that route is the direct one. */
    private List<String> relaysTo(int site) {
        for (LinkHealth.Route route : links.routes(site)) {
            if (route.nextSite() == site && !links.delaysCalls(site)) {
                break;
            }
            if (route.nextSite() != site && !peers.liveNodes(route.nextSite()).isEmpty()) {
                return peers.liveNodes(route.nextSite());
            }
        }
        return List.of();
    }
}
