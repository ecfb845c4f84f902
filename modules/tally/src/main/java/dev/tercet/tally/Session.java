package dev.tercet.tally;

import dev.tercet.membership.Membership;
import dev.tercet.membership.TallyReport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.route.Feeds;
import dev.tercet.runtime.Platform;
import dev.tercet.runtime.Scheduler;
import dev.tercet.runtime.Scope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A loaded store at work. Whatever uses the store runs in this scope, so the store may be closed once that has ended.
 */
final class Session {
    private static final long CHORE_MILLIS = 1_000;
    private static final long CATCH_UP_WAIT_MILLIS = 1_000;
    private static final long HOPELESS_MILLIS = 5_000;
    private static final int MAX_QUESTIONS = 512;

    private final Scheduler scheduler;
    private final Identity identity;
    private final Store store;
    private final Scope scope;
    private final Follower follower;
    private final LongSupplier watermark;
    private final Upkeep upkeep;
    private final Lookup lookup;
    private final Ranker ranker;
    private final CompletableFuture<String> outcome = new CompletableFuture<>();
    private int questions;

    Session(Platform platform, Membership membership, Feeds feeds, Identity identity, Store store, Scope scope) {
        this.scheduler = platform.scheduler();
        this.identity = identity;
        this.store = store;
        this.scope = scope;
        follower = new Follower(platform, membership, feeds, identity, store, scope);
        watermark = () -> membership.progress().watermark();
        upkeep = new Upkeep(identity, store, watermark);
        lookup = new Lookup(scheduler, store, identity.origin());
        ranker = new Ranker(scheduler, store, identity.origin());
    }

    /** Returns as {@link Follower#run} does, or fails with CORRUPT as soon as anybody finds damage. */
    String run() {
        spawn("apply", () -> outcome.complete(follower.run()));
        repeat("sync", store::sync);
        repeat("upkeep", upkeep::run);
        repeat("surges", () -> ranker.keepUp(watermark.getAsLong()));
        return scheduler.await(outcome);
    }

    TallyReport report() {
        long checkEpoch = store.applied() - Math.floorMod(store.applied(), TallyReport.CHECK_EVERY_EPOCHS);
        Span span = store.log().span();
        Stored stored = span.atOrBefore(checkEpoch);
        if (stored == null && span.floor() != identity.origin()) {
            checkEpoch = 0;
        }
        Counts check = stored == null ? Counts.ZERO : stored.entry().global();
        return new TallyReport(
                identity.part(),
                store.applied(),
                store.durable(),
                follower.isStuck(),
                store.memoryBytes(),
                checkEpoch,
                check.triangles(),
                check.edges());
    }

    TallyCalls.Global global(TallyCalls.AskGlobal ask) {
        return question(() -> new TallyCalls.Global(lookup.global(applied(ask.epochs()))));
    }

    TallyCalls.Subscribers subscribers(TallyCalls.AskSubscribers ask) {
        return question(() -> new TallyCalls.Subscribers(lookup.subscribers(ask.numbers(), applied(ask.epochs()))));
    }

    TallyCalls.Surges surges(TallyCalls.AskSurges ask) {
        return question(() -> {
            List<Long> epochs = applied(ask.epochs());
            return new TallyCalls.Surges(
                    ask.knit()
                            ? List.of(ranker.knitters(ask.length(), ask.limit(), epochs.getFirst()))
                            : ranker.top(ask.length(), ask.limit(), epochs));
        });
    }

    TwinCopy.Tail tail(long after) {
        return in(scope, () -> TwinCopy.tail(scheduler, store, after, follower.isStranded()));
    }

    void sendFiles(Consumer<TwinCopy.Piece> out) {
        // The caller is cancelled when the receiver goes away, and takes the sending task with it.
        try (Scope sending = scope.child()) {
            in(sending, () -> {
                TwinCopy.sendFiles(scheduler, store, out);
                return null;
            });
        }
    }

    private List<Long> applied(TallyCalls.Epochs epochs) {
        long needed = epochs.lastRequired();
        long waitMillis = needed - store.applied() > identity.epochs(HOPELESS_MILLIS) ? 0 : CATCH_UP_WAIT_MILLIS;
        if (!follower.advanced().await(() -> store.applied() >= needed, waitMillis)) {
            throw new TercetException(ErrorCode.NOT_READY, identity.folder() + " is still catching up");
        }
        return epochs.ascending().stream()
                .filter(epoch -> epoch <= store.applied())
                .toList();
    }

    private <T> T question(Supplier<T> answer) {
        if (questions >= MAX_QUESTIONS) {
            throw new TercetException(ErrorCode.NOT_READY, identity.folder() + " has too many questions waiting");
        }
        questions++;
        try {
            return in(scope, answer);
        } finally {
            questions--;
        }
    }

    private <T> T in(Scope within, Supplier<T> work) {
        try {
            return scheduler.await(within.async(work));
        } catch (TercetException e) {
            if (e.code() == ErrorCode.CORRUPT) {
                outcome.completeExceptionally(e);
            }
            throw e;
        }
    }

    private void spawn(String name, Runnable task) {
        scope.spawn(name + " " + identity.folder(), () -> {
            try {
                task.run();
            } catch (TercetException e) {
                outcome.completeExceptionally(e);
            }
        });
    }

    private void repeat(String name, Runnable chore) {
        spawn(name, () -> {
            while (true) {
                scheduler.sleep(CHORE_MILLIS);
                FullDisk.outlast(scheduler, chore);
            }
        });
    }
}
