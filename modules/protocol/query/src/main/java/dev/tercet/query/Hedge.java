package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Peers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends hedged requests to nodes that would all give the same answer. The first is asked at once, and the next whenever
 * the previous one fails or is slow. The first reply wins.
 */
final class Hedge {
    record Target(String node, Part part) {}

    private final Scheduler scheduler;
    private final Counters counters;
    private final long hedgeDelayMillis;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final CrossSiteCalls crossSite;

    Hedge(Platform platform, ClusterState state, Peers peers, LinkHealth links, CrossSiteCalls crossSite) {
        this.scheduler = platform.scheduler();
        this.counters = platform.counters();
        this.hedgeDelayMillis = platform.tuning().query().hedgeDelayMillis;
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.crossSite = crossSite;
    }

    /**
     * Fails with HISTORY_GONE if a target said so, with OVERLOADED if one is up but too busy, and otherwise with
     * SITE_UNREACHABLE. The last two name the first target's site.
     */
    <Q, R> R call(List<Target> targets, Rpc<Q, R> rpc, Function<Part, Q> request, long timeoutMillis) {
        Map<Target, CompletableFuture<R>> pending = new LinkedHashMap<>();
        List<TercetException> failures = new ArrayList<>();
        long startMillis = scheduler.monotonicMillis();
        Iterator<Target> untried = targets.iterator();
        while (untried.hasNext() || isAnyAlive(pending.keySet())) {
            long waitMillis = hedgeDelayMillis;
            if (untried.hasNext()) {
                Target next = untried.next();
                if (!next.equals(targets.getFirst())) {
                    counters.increment(Counter.QUERY_FAILOVERS);
                }
                pending.put(next, crossSite.call(next.node(), rpc, request.apply(next.part()), timeoutMillis));
                waitMillis += roundTripMillis(next);
            }
            awaitAny(pending.values(), waitMillis);
            for (var calls = pending.values().iterator(); calls.hasNext(); ) {
                CompletableFuture<R> call = calls.next();
                if (call.isDone()) {
                    calls.remove();
                    try {
                        return scheduler.await(call);
                    } catch (TercetException e) {
                        failures.add(e);
                    }
                }
            }
        }
        boolean timedOut = scheduler.monotonicMillis() - startMillis >= timeoutMillis;
        throw explain(targets.getFirst().part().duty(), failures, timedOut && isAnyAlive(Set.copyOf(targets)));
    }

    private boolean isAnyAlive(Set<Target> targets) {
        return targets.stream().anyMatch(target -> !peers.isSettled() || peers.isAlive(target.node()));
    }

    private void awaitAny(Collection<? extends CompletableFuture<?>> calls, long millis) {
        try {
            scheduler.await(CompletableFuture.anyOf(calls.toArray(CompletableFuture<?>[]::new)), millis);
        } catch (TercetException failedOrSlow) {
            // The caller looks at each call for itself.
        }
    }

    private long roundTripMillis(Target target) {
        int site = target.part().duty();
        long configured = (long) state.record().topology().roundTripMs(state.site(), site);
        return Math.max(configured, links.roundTripMillis(state.site(), site));
    }

    /** @param slow the time ran out, although a target is still heard from */
    private TercetException explain(int site, List<TercetException> failures, boolean slow) {
        String name = state.record().topology().siteName(site);
        Optional<TercetException> gone = first(failures, ErrorCode.HISTORY_GONE);
        Optional<TercetException> busy = first(failures, ErrorCode.BUFFERS_FULL)
                .or(() -> first(failures, ErrorCode.OVERLOADED))
                .or(() -> first(failures, ErrorCode.NO_REPLY).filter(_ -> slow));
        if (gone.isPresent()) {
            return gone.get();
        }
        if (busy.isPresent()) {
            return new TercetException(
                    ErrorCode.OVERLOADED,
                    "site " + name + " is up, but too busy to answer: "
                            + busy.get().getMessage());
        }
        String reason = failures.isEmpty() || failures.getFirst().code() == ErrorCode.SITE_UNREACHABLE
                ? "it is out of reach"
                : failures.getFirst().getMessage();
        return new TercetException(ErrorCode.SITE_UNREACHABLE, "the answer needs site " + name + ": " + reason);
    }

    private static Optional<TercetException> first(List<TercetException> failures, ErrorCode code) {
        return failures.stream().filter(failure -> failure.code() == code).findFirst();
    }
}
