package dev.tercet.http;

import dev.tercet.api.Operations;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Holds each token to its records a day, across the whole cluster.
 *
 * <p>A node reserves a share of the quota in the registry before it accepts records against it, so the nodes together
 * never accept more than was reserved. It reserves the next share in the background when half is spent, so batches do
 * not wait for the registry. It returns what it had reserved for a large batch that is refused, since that batch may
 * next be sent to another node. What a node has reserved and not spent is lost when it stops.
 */
final class IngestQuota {
    /** A share lasts seven minutes at the quota's average rate, which outlasts an election in the registry. */
    private static final int SHARES_PER_DAY = 200;
    /** After a failed reservation the registry is left alone for this long, however many batches arrive. */
    private static final long RETRY_NANOS = 1_000_000_000;
    /** Half of the time in which a batch is answered, which leaves enough to save it. The reservation itself goes on. */
    private static final long WAIT_NANOS = 2_500_000_000L;
    /** What could not be returned at a refusal stays just long enough for a resend to this node. */
    private static final long RETURN_NANOS = 2 * RETRY_NANOS;

    private final Operations operations;
    private final Executor background;
    private final Map<String, Account> accounts = new ConcurrentHashMap<>();

    IngestQuota(Operations operations, Executor background) {
        this.operations = operations;
        this.background = background;
    }

    /** Fails with QUOTA_EXCEEDED, or with NO_QUORUM if this node's share is spent and it cannot reserve another. */
    void take(Token token, int records) {
        if (token.recordsPerDay() == null) {
            return;
        }
        if (records > token.recordsPerDay()) {
            throw new TercetException(
                    ErrorCode.TOO_LARGE,
                    "the batch is larger than this token's quota of " + token.recordsPerDay() + " records a day");
        }
        Account account = accountOf(token);
        long untilNanos = System.nanoTime() + WAIT_NANOS;
        for (CompletableFuture<Void> refill; (refill = account.takeOrRefill(records)) != null; ) {
            try {
                refill.copy()
                        .orTimeout(untilNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                        .join();
            } catch (CompletionException e) {
                if (e.getCause() instanceof TimeoutException) {
                    account.returnExcessLater();
                    throw new TercetException(
                            ErrorCode.NO_QUORUM, "more of this token's quota could not be reserved in time");
                }
                if (account.hasExcess()) {
                    background.execute(account::returnExcess);
                }
                throw e.getCause() instanceof TercetException refusal ? refusal : e;
            }
        }
    }

    /** For a batch that was refused after all. The refusal waits for the registry only as far as its time allows. */
    void giveBack(Token token, int records, long spentMillis) {
        if (token.recordsPerDay() == null) {
            return;
        }
        Account account = accountOf(token);
        account.add(records);
        if (account.hasExcess()) {
            CompletableFuture.runAsync(account::returnExcess, background)
                    .completeOnTimeout(
                            null, WAIT_NANOS - TimeUnit.MILLISECONDS.toNanos(spentMillis), TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    private Account accountOf(Token token) {
        return accounts.computeIfAbsent(token.id(), _ -> new Account(token));
    }

    private final class Account {
        private final Token token;
        private final long share;
        private long balance;
        private CompletableFuture<Void> refill = CompletableFuture.completedFuture(null);
        private CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);
        private long refillStartNanos;

        Account(Token token) {
            this.token = token;
            this.share = Math.ceilDiv(Objects.requireNonNull(token.recordsPerDay()), SHARES_PER_DAY);
        }

        /** Returns null if the records were taken, and otherwise the reservation to wait for. */
        synchronized @Nullable CompletableFuture<Void> takeOrRefill(int records) {
            boolean enough = balance >= records;
            if (enough) {
                balance -= records;
            }
            if (!enough || balance < share / 2) {
                startRefill(Math.max(share, enough ? 0 : records - balance));
            }
            return enough ? null : refill;
        }

        synchronized void add(long records) {
            balance += records;
        }

        /** Reserving ahead never leads to more than a share and a half. */
        synchronized boolean hasExcess() {
            return balance > share + share / 2;
        }

        void returnExcess() {
            long excess = takeExcess();
            try {
                if (excess > 0) {
                    operations.returnRecords(token, excess);
                }
            } catch (TercetException failure) {
                add(failure.code().mayHaveLanded() ? 0 : excess);
                returnExcessLater();
            }
        }

        synchronized void returnExcessLater() {
            if (pause.isDone()) {
                pause = new CompletableFuture<Void>().completeOnTimeout(null, RETURN_NANOS, TimeUnit.NANOSECONDS);
                var _ = pause.runAfterBothAsync(refill.exceptionally(_ -> null), this::returnExcess, background);
            }
        }

        private synchronized long takeExcess() {
            if (!hasExcess()) {
                return 0;
            }
            long excess = balance - share;
            balance = share;
            // A smaller batch may need some of it at once.
            refillStartNanos -= RETRY_NANOS;
            return excess;
        }

        private void startRefill(long wanted) {
            boolean failedLately =
                    refill.isCompletedExceptionally() && System.nanoTime() - refillStartNanos < RETRY_NANOS;
            if (refill.isDone() && !failedLately) {
                refillStartNanos = System.nanoTime();
                refill = CompletableFuture.runAsync(() -> add(operations.reserveRecords(token, wanted)), background);
            }
        }
    }
}
