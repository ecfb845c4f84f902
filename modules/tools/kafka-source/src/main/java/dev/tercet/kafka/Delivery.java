package dev.tercet.kafka;

import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** The messages of one slice, on their way to Tercet and the dead-letter topic in a thread of their own. */
final class Delivery {
    private static final int BATCH_RECORDS = 100_000;

    /** @param reasons how many dead letters had each */
    record Totals(long records, Map<String, Long> reasons, Destination.Saved saved) {}

    final Partition.Cut cut;
    private final FutureTask<Totals> task;
    private volatile @Nullable String retryReason;

    private boolean isStarted;

    Delivery(Partition.Cut cut, Destination destination, DeadLetters deadLetters) {
        this.cut = cut;
        task = new FutureTask<>(() -> deliver(destination, deadLetters));
    }

    /** Only once its slice is committed. */
    void start() {
        isStarted = true;
        Thread.startVirtualThread(task);
    }

    boolean isStarted() {
        return isStarted;
    }

    private Totals deliver(Destination destination, DeadLetters deadLetters) throws InterruptedException {
        List<DeadLetters.Sent> rejected = new ArrayList<>();
        Map<String, Long> reasons = new HashMap<>();
        Edges batch = new Edges(cut.messages().size());
        Destination.Saved saved = Destination.Saved.nothing();
        long records = 0;
        for (Message message : cut.messages()) {
            if (message instanceof Message.Bad(var original, var problem)) {
                if (!cut.slice().wasAcknowledged()) {
                    rejected.add(deadLetters.send(original, problem.getMessage()));
                    reasons.merge(problem.reason(), 1L, Long::sum);
                }
                continue;
            }
            Edges parsed = ((Message.Good) message).records();
            for (int i = 0; i < parsed.size(); i++, records++) {
                batch.add(parsed.first(i), parsed.second(i));
                if (batch.size() == BATCH_RECORDS) {
                    saved = saved.and(save(destination, records + 1 - BATCH_RECORDS, batch));
                    batch = new Edges(BATCH_RECORDS);
                }
            }
        }
        if (batch.size() > 0) {
            saved = saved.and(save(destination, records - batch.size(), batch));
        }
        for (DeadLetters.Sent sent : rejected) {
            sent.await();
        }
        return new Totals(cut.slice().wasAcknowledged() ? 0 : records, reasons, saved);
    }

    private Destination.Saved save(Destination destination, long first, Edges batch) {
        Destination.Saved saved = destination.save(cut.slice(), first, batch, why -> retryReason = why);
        retryReason = null;
        return saved;
    }

    /** Whether every message is safe in Tercet or in the dead-letter topic. Throws if that can no longer happen. */
    boolean isAcknowledged() {
        return hasSucceeded(task);
    }

    /** Throws if it has failed. */
    static boolean hasSucceeded(Future<?> work) {
        return switch (work.state()) {
            case SUCCESS -> true;
            case RUNNING, CANCELLED -> false;
            case FAILED ->
                throw work.exceptionNow() instanceof TercetException refusal
                        ? refusal
                        : new TercetException(ErrorCode.NO_REPLY, "cannot deliver messages: " + work.exceptionNow());
        };
    }

    /** Why Tercet has not taken the batch that is being retried, if there is one. */
    Optional<String> retryReason() {
        return Optional.ofNullable(retryReason);
    }

    /** What an earlier consumer had acknowledged is not counted again. */
    Totals totals() {
        return task.resultNow();
    }

    void cancel() {
        task.cancel(true);
    }
}
