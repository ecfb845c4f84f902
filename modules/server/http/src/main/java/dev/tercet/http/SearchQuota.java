package dev.tercet.http;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The quota for searches: rings, surges and listings of triangles. Each costs every site far more than a look-up, so a
 * token runs only a few at a time. Its others wait here, where they delay nobody else.
 */
final class SearchQuota {
    static final int RUNNING_PER_ANALYST = 4;
    /** An operator's token may stand for many users, as it does in a load test. */
    static final int RUNNING_PER_OPERATOR = 16;

    private final Quota searches;
    private final Map<String, Semaphore> running = new ConcurrentHashMap<>();

    /** @param searches bounds those that run and those that wait, together */
    SearchQuota(Quota searches) {
        this.searches = searches;
    }

    /** @param waitMs how long it may wait for its turn */
    <T> T run(Token token, long waitMs, Supplier<T> search) {
        int limit = token.role() == Role.OPERATOR ? RUNNING_PER_OPERATOR : RUNNING_PER_ANALYST;
        Semaphore slots = running.computeIfAbsent(token.id(), _ -> new Semaphore(limit, true));
        try (Quota.Share _ = searches.take(token.id(), 1)) {
            if (!slots.tryAcquire(waitMs, TimeUnit.MILLISECONDS)) {
                throw new TercetException(
                        ErrorCode.OVERLOADED,
                        "a token runs " + limit + " searches at a time, and this one's turn did not come in time");
            }
            try {
                return search.get();
            } finally {
                slots.release();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TercetException(ErrorCode.NOT_READY, "this node is stopping");
        }
    }
}
