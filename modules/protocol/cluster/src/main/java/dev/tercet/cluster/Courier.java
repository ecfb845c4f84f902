package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls what {@link Membership#network} serves at other sites, through a third site when the link is down or choked. */
public final class Courier {
    private static final int CHOKED_EXTRA_MILLIS = 1_000;

    private final Platform platform;
    private final Membership membership;

    public Courier(Platform platform, Membership membership) {
        this.platform = platform;
        this.membership = membership;
    }

    /** Like {@link Network#call}, but fails at once with SITE_UNREACHABLE if no way there is known to work. */
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis) {
        Topology topology = membership.record().topology();
        int site = topology.siteOf(node);
        int roundTripMillis = membership.roundTripMillis(membership.site(), site);
        if (roundTripMillis < 0
                || roundTripMillis > topology.roundTripMs(membership.site(), site) + CHOKED_EXTRA_MILLIS) {
            for (int via : membership.detours(site)) {
                List<String> relays = membership.liveNodes(via);
                if (!relays.isEmpty()) {
                    String relay = relays.get(platform.scheduler().random().nextInt(relays.size()));
                    return membership.mesh().callThrough(relay, node, rpc, request, timeoutMillis);
                }
            }
        }
        if (roundTripMillis < 0 && membership.isSettled()) {
            return CompletableFuture.failedFuture(new TercetException(
                    ErrorCode.SITE_UNREACHABLE, "site " + topology.siteName(site) + " is out of reach"));
        }
        return membership.network().call(node, rpc, request, timeoutMillis);
    }
}
