package dev.tercet.tally;

import dev.tercet.cluster.Membership;
import dev.tercet.cluster.TallyReport;
import dev.tercet.feed.Feeds;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Scrubber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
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
    private final Peers peers;
    private final TableScrub tableScrub;
    private final HistoryScrub historyScrub;
    private final Scrubber.Item scrubbed;
    private int questions;

    Session(
            Platform platform,
            Membership membership,
            Feeds feeds,
            Peers peers,
            Identity identity,
            Store store,
            Scope scope) {
        this.scheduler = platform.scheduler();
        this.identity = identity;
        this.store = store;
        this.scope = scope;
        follower = new Follower(platform, membership, feeds, peers, identity, store, scope);
        watermark = () -> membership.progress().watermark();
        upkeep = new Upkeep(identity, store, watermark);
        lookup = new Lookup(scheduler, store, identity.origin());
        ranker = new Ranker(scheduler, store, identity.origin());
        this.peers = peers;
        tableScrub = new TableScrub(platform, store, peers, outcome::completeExceptionally);
        historyScrub = new HistoryScrub(
                identity, store, peers, () -> identity.retention(watermark.getAsLong()), platform.counters());
        scrubbed = membership.scrubber().register(scope, identity.folder(), this::scrub);
    }

    /** Returns as {@link Follower#run} does, or fails with CORRUPT if the table's files are beyond repair. */
    String run() {
        spawn("apply", () -> outcome.complete(follower.run()));
        repeat("sync", store::sync);
        repeat("upkeep", upkeep::run);
        repeat("surges", this::slideWindows);
        return scheduler.await(outcome);
    }

    TallyReport report() {
        return new TallyReport(
                identity.part(),
                store.applied(),
                store.durable(),
                follower.isStuck(),
                store.memoryBytes(),
                fingerprints());
    }

    private byte[] fingerprints() {
        Span span = store.log().span();
        long first = Math.max(span.historyEnd(identity.origin()), store.applied() - TallyReport.COMPARED_EPOCHS + 1);
        ByteBuffer out = ByteBuffer.allocate((int) (store.applied() - first + 1) * Integer.BYTES);
        for (long epoch = first; epoch <= store.applied(); epoch++) {
            Entry entry = span.entryAt(epoch);
            Counts global = entry.global();
            out.putInt(TallyReport.fingerprint(
                    Numbers.hash(global.triangles(), Numbers.hash(global.edges(), epoch)),
                    Numbers.hash(entry.digest(), epoch)));
        }
        return out.array();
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

    ReplicaCopy.Tail tail(long after) {
        return in(scope, () -> ReplicaCopy.tail(scheduler, store, after, follower.isStranded()));
    }

    ReplicaCopy.Bytes entry(long epoch) {
        return in(scope, () -> ReplicaCopy.entry(scheduler, store, epoch, follower.isStranded()));
    }

    ReplicaCopy.Bytes history(ReplicaCopy.AskHistory ask) {
        return in(scope, () -> ReplicaCopy.history(store, ask));
    }

    void sendFiles(Consumer<ReplicaCopy.Piece> out) {
        // The caller is cancelled when the receiver goes away, and takes the sending task with it.
        try (Scope sending = scope.child()) {
            in(sending, () -> {
                ReplicaCopy.sendFiles(scheduler, store, out);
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

    private void scrub(LongConsumer throttle) {
        tableScrub.run(throttle, scrubbed::damaged);
        historyScrub.run(throttle, scrubbed::damaged);
    }

    private void slideWindows() {
        try {
            ranker.keepUp(watermark.getAsLong());
        } catch (TercetException e) {
            reportIfDamage(e);
        }
    }

    private void reportIfDamage(TercetException failure) {
        if (failure.code() == ErrorCode.CORRUPT) {
            scrubbed.damaged(failure.getMessage());
        }
    }

    /** Checked after the work, which may have waited for the very epoch that brought the disagreement. */
    private void requireAgreement() {
        if (peers.isDisputed(report())) {
            throw new TercetException(
                    ErrorCode.NOT_READY, "the tallies disagree, so none answers until `tercet replan` has recounted");
        }
    }

    /** Serves one call, from a client or from another tally. */
    private <T> T in(Scope within, Supplier<T> work) {
        try {
            T reply = scheduler.await(within.async(work));
            requireAgreement();
            return reply;
        } catch (TercetException e) {
            reportIfDamage(e);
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
