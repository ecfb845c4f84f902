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

    private record Totals(long records, Map<String, Long> reasons) {}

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
        long records = 0;
        for (Message message : cut.messages()) {
            if (message instanceof Message.Bad(var original, var problem)) {
                rejected.add(deadLetters.send(original, problem.getMessage()));
                reasons.merge(problem.reason(), 1L, Long::sum);
                continue;
            }
            Edges parsed = ((Message.Good) message).records();
            for (int i = 0; i < parsed.size(); i++, records++) {
                batch.add(parsed.first(i), parsed.second(i));
                if (batch.size() == BATCH_RECORDS) {
                    save(destination, records + 1 - BATCH_RECORDS, batch);
                    batch = new Edges(BATCH_RECORDS);
                }
            }
        }
        if (batch.size() > 0) {
            save(destination, records - batch.size(), batch);
        }
        for (DeadLetters.Sent sent : rejected) {
            sent.await();
        }
        return new Totals(records, reasons);
    }

    private void save(Destination destination, long first, Edges batch) {
        destination.save(cut.slice(), first, batch, why -> retryReason = why);
        retryReason = null;
    }

    /** Whether every message is safe in Tercet or in the dead-letter topic. Throws if that can no longer happen. */
    boolean isAcknowledged() {
        if (task.state() == Future.State.FAILED) {
            throw task.exceptionNow() instanceof TercetException refusal
                    ? refusal
                    : new TercetException(ErrorCode.NO_REPLY, "cannot deliver messages: " + task.exceptionNow());
        }
        return task.state() == Future.State.SUCCESS;
    }

    /** Why Tercet has not taken the batch that is being retried, if there is one. */
    Optional<String> retryReason() {
        return Optional.ofNullable(retryReason);
    }

    long records() {
        return task.resultNow().records;
    }

    /** How many dead letters had each. */
    Map<String, Long> reasons() {
        return task.resultNow().reasons;
    }

    void cancel() {
        task.cancel(true);
    }
}
