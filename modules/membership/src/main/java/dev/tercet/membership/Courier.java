package dev.tercet.membership;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.runtime.Platform;
import dev.tercet.runtime.Rpc;
import dev.tercet.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Calls nodes at other sites, through a third site when the direct link is down or choked. */
public final class Courier {
    private static final int CHOKED_EXTRA_MILLIS = 1_000;

    record Parcel(String node, String rpc, byte[] request, long timeoutMillis) {}

    private static final Rpc<Parcel, byte[]> CARRY = new Rpc<>("courier", Parcel.class, byte[].class);

    private final Platform platform;
    private final Membership membership;
    private final Map<String, UnaryOperator<byte[]>> handlers = new TreeMap<>();

    public Courier(Platform platform, Membership membership) {
        this.platform = platform;
        this.membership = membership;
        platform.network().serve(CARRY, this::carry);
    }

    /** Whatever is called through a courier must be served through one. */
    public <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler) {
        platform.network().serve(rpc, handler);
        handlers.put(rpc.name(), request -> Wire.encode(handler.apply(Wire.decode(request, rpc.request()))));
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
                    Parcel parcel = new Parcel(node, rpc.name(), Wire.encode(request), timeoutMillis);
                    return platform.network()
                            .call(relay, CARRY, parcel, timeoutMillis)
                            .thenApply(reply -> Wire.decode(reply, rpc.reply()));
                }
            }
        }
        if (roundTripMillis < 0 && membership.isSettled()) {
            return CompletableFuture.failedFuture(new TercetException(
                    ErrorCode.SITE_UNREACHABLE, "site " + topology.siteName(site) + " is out of reach"));
        }
        return platform.network().call(node, rpc, request, timeoutMillis);
    }

    private byte[] carry(Parcel parcel) {
        if (!parcel.node.equals(membership.self())) {
            return platform.scheduler()
                    .await(platform.network().call(parcel.node, CARRY, parcel, parcel.timeoutMillis));
        }
        UnaryOperator<byte[]> handler = handlers.get(parcel.rpc);
        if (handler == null) {
            throw new TercetException(ErrorCode.NOT_READY, membership.self() + " does not serve " + parcel.rpc);
        }
        return handler.apply(parcel.request);
    }
}
