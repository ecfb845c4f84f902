package dev.tercet.http;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A quota for questions that may cost other nodes much. A token runs only a few at a time, so it cannot fill the queues
 * of their budgets for reads. Its others wait here, where they delay nobody else.
 */
final class TurnQuota {
    /** A service's token stands for many users, and so does an operator's in a load test. */
    private static final int ANALYSTS_PER_OPERATOR = 4;

    interface Turn<T, E extends Exception> {
        T get() throws E;
    }

    private final String what;
    private final Quota admitted;
    private final int weightPerAnalyst;
    private final Map<String, Semaphore> running = new ConcurrentHashMap<>();

    /** @param admitted bounds those that run and those that wait, together */
    TurnQuota(String what, Quota admitted, int weightPerAnalyst) {
        this.what = what;
        this.admitted = admitted;
        this.weightPerAnalyst = weightPerAnalyst;
    }

    /** @param waitMs how long it may wait for its turn */
    <T, E extends Exception> T run(Exchange exchange, int weight, long waitMs, Turn<T, E> question) throws E {
        Token token = exchange.token();
        int limit = weightPerAnalyst * (token.role() == Role.ANALYST ? 1 : ANALYSTS_PER_OPERATOR);
        int taken = Math.min(weight, limit);
        Semaphore turns = running.computeIfAbsent(token.id(), _ -> new Semaphore(limit, true));
        try (Quota.Share _ = admitted.take(token.id(), 1)) {
            boolean waits = !turns.tryAcquire(taken, 0, TimeUnit.MILLISECONDS);
            if (waits && !turns.tryAcquire(taken, waitMs, TimeUnit.MILLISECONDS)) {
                throw new TercetException(
                        ErrorCode.TOO_COSTLY,
                        "a token runs only a few " + what + " at a time, and this one's turn did not come in time");
            }
            try {
                if (waits && exchange.hasClientGone()) {
                    throw new TercetException(ErrorCode.NO_REPLY, "the client closed its connection");
                }
                exchange.requireStillAllowed();
                return question.get();
            } finally {
                turns.release(taken);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TercetException(ErrorCode.NOT_READY, "this node is stopping");
        }
    }
}
