package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Sends hedged requests to replicas that would all give the same answer. The first is asked at once, and the next
 * whenever those before it have failed, died or been slow. The first reply wins, and the other calls are abandoned, as
 * all are when the {@link Caller} goes.
 */
public final class Hedge {
    public record Target(String node, int site, Part part) {}

    /** @param slowMillis a replica that takes this much longer than the round trip is backed up by the next */
    public record Patience(long slowMillis, long timeoutMillis) {}

    private final Scheduler scheduler;
    private final Counters counters;
    private final long checkMillis;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final CrossSiteCalls crossSite;

    public Hedge(Platform platform, Membership membership) {
        this.scheduler = platform.scheduler();
        this.counters = platform.counters();
        this.checkMillis = platform.tuning().query().hedgeDelayMillis;
        this.state = membership.state();
        this.peers = membership.peers();
        this.links = membership.links();
        this.crossSite = membership.crossSite();
    }

    /**
     * Fails with HISTORY_GONE or TOO_COSTLY if a target said so, and with OVERLOADED if one is up but too busy.
     * Otherwise it names the sites of all the targets: with SITE_UNREACHABLE if one is out of reach, or else NOT_READY.
     */
    public <Q, R> R call(List<Target> targets, Rpc<Q, R> rpc, Function<Part, Q> request, Patience patience) {
        Map<Target, CompletableFuture<R>> pending = new LinkedHashMap<>();
        try {
            return firstReply(
                    targets,
                    target -> crossSite.call(target.node, rpc, request.apply(target.part), patience.timeoutMillis),
                    patience,
                    pending);
        } finally {
            pending.values().forEach(Caller::abandon);
        }
    }

    private <R> R firstReply(
            List<Target> targets,
            Function<Target, CompletableFuture<R>> call,
            Patience patience,
            Map<Target, CompletableFuture<R>> pending) {
        Map<Target, TercetException> failures = new LinkedHashMap<>();
        long startMillis = scheduler.monotonicMillis();
        long nextMillis = startMillis;
        Iterator<Target> untried = targets.iterator();
        while (untried.hasNext() || isAnyAlive(pending.keySet())) {
            scheduler.caller().require();
            long waitMillis = checkMillis;
            if (untried.hasNext() && (scheduler.monotonicMillis() >= nextMillis || !isAnyAlive(pending.keySet()))) {
                Target next = untried.next();
                if (!next.equals(targets.getFirst())) {
                    counters.increment(Counter.QUERY_FAILOVERS);
                }
                pending.put(next, call.apply(next));
                waitMillis += roundTripMillis(next);
                nextMillis = scheduler.monotonicMillis() + waitMillis - checkMillis + patience.slowMillis;
            }
            awaitAny(pending.values(), waitMillis);
            for (Target target : List.copyOf(pending.keySet())) {
                if (Objects.requireNonNull(pending.get(target)).isDone()) {
                    try {
                        return scheduler.await(Objects.requireNonNull(pending.remove(target)));
                    } catch (TercetException e) {
                        failures.put(target, e);
                        nextMillis = startMillis;
                    }
                }
            }
        }
        throw explain(targets, failures, scheduler.monotonicMillis() - startMillis >= patience.timeoutMillis);
    }

    private boolean isAnyAlive(Set<Target> targets) {
        return targets.stream().anyMatch(target -> !peers.isSettled() || peers.isAlive(target.node));
    }

    private void awaitAny(Collection<? extends CompletableFuture<?>> calls, long millis) {
        try {
            scheduler.await(CompletableFuture.anyOf(calls.toArray(CompletableFuture<?>[]::new)), millis);
        } catch (TercetException failedOrSlow) {
            // The caller looks at each call for itself.
        }
    }

    private long roundTripMillis(Target target) {
        Topology topology = state.record().topology();
        int site = target.site;
        return Math.max((long) topology.roundTripMs(state.site(), site), links.roundTripMillis(state.site(), site));
    }

    private TercetException explain(List<Target> targets, Map<Target, TercetException> failures, boolean timedOut) {
        for (TercetException failure : failures.values()) {
            if (failure.code() == ErrorCode.HISTORY_GONE) {
                return failure;
            }
        }
        for (TercetException failure : failures.values()) {
            if (failure.code() == ErrorCode.TOO_COSTLY) {
                return failure;
            }
        }
        for (Map.Entry<Target, TercetException> failure : failures.entrySet()) {
            TercetException cause = failure.getValue();
            boolean isSlow = cause.code() == ErrorCode.NO_REPLY && timedOut && isAnyAlive(Set.of(failure.getKey()));
            if (isSlow || cause.code() == ErrorCode.BUFFERS_FULL || cause.code() == ErrorCode.OVERLOADED) {
                return new TercetException(
                        ErrorCode.OVERLOADED,
                        siteOf(failure.getKey()) + " is up, but too busy to answer: " + cause.getMessage());
            }
        }
        String sites = targets.stream().map(this::siteOf).distinct().sorted().collect(Collectors.joining(" or "));
        String reason = failures.values().stream()
                .filter(failure -> failure.code() != ErrorCode.SITE_UNREACHABLE)
                .map(TercetException::getMessage)
                .findFirst()
                .orElse("no replica there is in reach");
        boolean isAnyMissing =
                peers.isSettled() && targets.stream().anyMatch(target -> !peers.isReachable(target.site));
        return new TercetException(
                isAnyMissing ? ErrorCode.SITE_UNREACHABLE : ErrorCode.NOT_READY,
                "the answer needs " + sites + ": " + reason);
    }

    private String siteOf(Target target) {
        Topology topology = state.record().topology();
        return "site " + topology.siteName(target.site);
    }
}
