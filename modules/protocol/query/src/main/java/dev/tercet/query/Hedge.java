package dev.tercet.query;

import dev.tercet.cluster.Courier;
import dev.tercet.cluster.Membership;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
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
 * Puts a question to nodes that would all give the same answer: to the first at once, to the next if that fails or
 * dawdles.
 */
final class Hedge {
    private static final long DAWDLE_MILLIS = 100;

    record Target(String node, Part part) {}

    private final Scheduler scheduler;
    private final Membership membership;
    private final Courier courier;

    Hedge(Scheduler scheduler, Membership membership, Courier courier) {
        this.scheduler = scheduler;
        this.membership = membership;
        this.courier = courier;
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
            long patienceMillis = DAWDLE_MILLIS;
            if (untried.hasNext()) {
                Target next = untried.next();
                pending.put(next, courier.call(next.node(), rpc, request.apply(next.part()), timeoutMillis));
                patienceMillis += roundTripMillis(next);
            }
            awaitAny(pending.values(), patienceMillis);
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
        throw explain(targets.getFirst().part().site(), failures, timedOut && isAnyAlive(Set.copyOf(targets)));
    }

    private boolean isAnyAlive(Set<Target> targets) {
        return targets.stream().anyMatch(target -> !membership.isSettled() || membership.isAlive(target.node()));
    }

    private void awaitAny(Collection<? extends CompletableFuture<?>> calls, long millis) {
        try {
            scheduler.await(CompletableFuture.anyOf(calls.toArray(CompletableFuture<?>[]::new)), millis);
        } catch (TercetException failedOrSlow) {
            // The caller looks at each call for itself.
        }
    }

    private long roundTripMillis(Target target) {
        int site = target.part().site();
        long configured = (long) membership.record().topology().roundTripMs(membership.site(), site);
        return Math.max(configured, membership.roundTripMillis(membership.site(), site));
    }

    /** @param slow the time ran out, although a target is still heard from */
    private TercetException explain(int site, List<TercetException> failures, boolean slow) {
        String name = membership.record().topology().siteName(site);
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
