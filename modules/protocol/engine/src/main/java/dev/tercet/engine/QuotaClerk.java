package dev.tercet.engine;

import dev.tercet.api.Token;
import dev.tercet.cluster.Membership;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Has one node reserve the shares of a token's quota for all that want one at the same moment, as all do at its first
 * batches. If each wrote for itself, only one would succeed in a round, and the farthest last. Any node may still do so.
 */
final class QuotaClerk {
    record Wish(Token token, long records) {}

    private record Waiting(long records, CompletableFuture<Long> granted) {}

    private static final Rpc<Wish, Long> RESERVE = new Rpc<>("reserve-records", Wish.class, Long.class);
    private static final int FIRST_FORMAT = 11;

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final TokenRegistry tokens;

    /** By the id of each token for which a write is under way: the wishes that have come since. */
    private final Map<String, List<Waiting>> next = new HashMap<>();

    QuotaClerk(Platform platform, Membership membership, TokenRegistry tokens) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.tokens = tokens;
        membership.network().serve(RESERVE, this::reserveHere);
    }

    /** See {@link dev.tercet.api.Operations#reserveRecords}. A share whose reply is lost stays reserved, as after a stop. */
    long reserve(Token token, long wanted) {
        Wish wish = new Wish(token, wanted);
        String clerk = clerk();
        if (!clerk.equals(membership.state().self())) {
            long timeoutMillis = platform.tuning().deadlines().nodeSilenceMillis;
            try {
                return scheduler.await(membership.crossSite().call(clerk, RESERVE, wish, timeoutMillis));
            } catch (TercetException failed) {
                if (failed.code() == ErrorCode.QUOTA_EXCEEDED) {
                    throw failed;
                }
            }
        }
        return reserveHere(wish);
    }

    /** The first fit node of the first site, whose voter usually leads the registry. */
    private String clerk() {
        return IntStream.range(0, membership.state().record().sites())
                .filter(_ -> membership.state().record().format() >= FIRST_FORMAT)
                .mapToObj(membership.peers()::liveNodes)
                .flatMap(List::stream)
                .filter(membership.peers()::isPreferred)
                .findFirst()
                .orElse(membership.state().self());
    }

    private long reserveHere(Wish wish) {
        Waiting own = new Waiting(wish.records, new CompletableFuture<>());
        boolean isFirst = !next.containsKey(wish.token.id());
        next.computeIfAbsent(wish.token.id(), _ -> new ArrayList<>()).add(own);
        if (isFirst) {
            platform.scope().spawn("reserve records", () -> serveAll(wish.token));
        }
        return scheduler.await(own.granted);
    }

    private void serveAll(Token token) {
        while (true) {
            List<Waiting> round = next.remove(token.id());
            if (round == null || round.isEmpty()) {
                return;
            }
            next.put(token.id(), new ArrayList<>());
            try {
                long left = tokens.reserveRecords(
                        token,
                        round.stream()
                                .mapToLong(Waiting::records)
                                .reduce(0, (sum, more) -> sum + Math.min(more, Long.MAX_VALUE - sum)));
                for (Waiting waiting : round) {
                    if (left == 0) {
                        throw TokenRegistry.exhausted(token);
                    }
                    long granted = Math.min(left, waiting.records);
                    left -= granted;
                    waiting.granted.complete(granted);
                }
            } catch (TercetException failed) {
                round.forEach(waiting -> waiting.granted.completeExceptionally(failed));
            }
        }
    }
}
