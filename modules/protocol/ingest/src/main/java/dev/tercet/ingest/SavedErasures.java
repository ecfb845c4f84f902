package dev.tercet.ingest;

import dev.tercet.model.Erasure;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * The erasures in a lane that may not be in the registry's list yet. The node that took the request lists them, unless
 * it dies first. So the lane's leader makes sure of each a little later, and until then leaves it for its successor too.
 */
final class SavedErasures {
    private record Saved(List<Erasure> erasures, long epoch, long dueMillis) {}

    private final Scheduler scheduler;
    private final long graceMillis;
    private final long retryMillis;
    private final ObjLongConsumer<List<Erasure>> lister;
    private final Deque<Saved> waiting = new ArrayDeque<>();
    private final Signal changed;

    /** @param lister is given an epoch's erasures and the epoch, and returns once they are listed */
    SavedErasures(Platform platform, ObjLongConsumer<List<Erasure>> lister) {
        this.scheduler = platform.scheduler();
        this.graceMillis = platform.tuning().forgetting().listingGraceMillis;
        this.retryMillis = platform.tuning().deadlines().retryMillis;
        this.lister = lister;
        this.changed = new Signal(scheduler);
    }

    /** Takes every batch, in the order of the log. */
    void note(StoredBatch batch, long epoch) {
        List<Erasure> erasures = batch.erasures();
        if (!erasures.isEmpty()) {
            waiting.add(new Saved(erasures, epoch, scheduler.monotonicMillis() + graceMillis));
            changed.fire();
        }
    }

    /** An epoch, or the largest long. */
    long listedThrough() {
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.getFirst().epoch - 1;
    }

    /** Whether those through the epoch are listed, once their grace and this much more have passed at the latest. */
    boolean awaitListed(long epoch, long timeoutMillis) {
        return changed.await(() -> listedThrough() >= epoch, graceMillis + timeoutMillis);
    }

    void keepListing() {
        while (true) {
            changed.await(() -> !waiting.isEmpty());
            Saved next = waiting.getFirst();
            scheduler.sleep(Math.max(0, next.dueMillis - scheduler.monotonicMillis()));
            try {
                lister.accept(next.erasures, next.epoch);
                waiting.removeFirst();
                changed.fire();
            } catch (TercetException noQuorum) {
                scheduler.sleep(retryMillis);
            }
        }
    }
}
