package dev.tercet.tally;

import dev.tercet.cluster.Digest;
import dev.tercet.cluster.TallyReport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Scrubber;
import dev.tercet.platform.tuning.TallyTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The tasks that work on a loaded {@link Store}: applying credits, syncing, trimming, scrubbing and serving calls. They
 * all run in one scope, so the store may be closed once that has ended.
 */
final class Session {
    /** About 2 MB. */
    private static final int HISTORY_PAGE_INTERVALS = 1 << 16;

    private final Scheduler scheduler;
    private final TallyTuning tuning;
    private final Counters counters;
    private final FullDisk fullDisk;
    private final Identity identity;
    private final Store store;
    private final Days days;
    private final Follower follower;
    private final OtherTallies others;
    private final LongSupplier watermark;
    private final Scope scope;
    private final Lookup lookup;
    private final Ranker ranker;
    private final TableScan tableScan;
    private final ChangeScan changeScan;
    private final DayRanker dayRanker;
    private final DayScan dayScan;
    private final DayScrub dayScrub;
    private final TableScrub tableScrub;
    private final HistoryScrub historyScrub;
    private final Scrubber.Item scrubbed;
    private final CompletableFuture<CopyPlan> outcome = new CompletableFuture<>();
    private int waitingQueries;
    private long trimmedFor;
    private long wantedUntilMillis = Long.MIN_VALUE;

    Session(
            Platform platform,
            Store store,
            Days days,
            Follower follower,
            OtherTallies others,
            Scrubber scrubber,
            ReadBudget budget,
            Scope scope) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().tally();
        this.counters = platform.counters();
        this.fullDisk = new FullDisk(platform);
        this.identity = store.identity();
        this.store = store;
        this.days = days;
        this.follower = follower;
        this.others = others;
        this.watermark = () -> others.progress().watermark();
        this.scope = scope;
        lookup = new Lookup(platform, budget, store);
        ranker = new Ranker(platform, budget, store);
        tableScan = new TableScan(platform, budget, store);
        changeScan = new ChangeScan(platform, budget, store);
        dayRanker = new DayRanker(platform, budget, store, days);
        dayScan = new DayScan(platform, budget, store, days);
        dayScrub = new DayScrub(platform, identity, days, others);
        tableScrub = new TableScrub(platform, store, others);
        historyScrub = new HistoryScrub(store, others, () -> identity.retention(watermark.getAsLong()), counters);
        scrubbed = scrubber.register(scope, identity.folder(), this::scrub);
    }

    /** Returns as {@link Follower#run} does, or fails with CORRUPT if the table is damaged or does not fit what it is sent. */
    CopyPlan run() {
        spawn("apply", () -> outcome.complete(follower.run()));
        repeat("sync", () -> {
            requireIntactTable();
            store.sync();
        });
        repeat("upkeep", new Upkeep(store, this::watermarkForTrimming, others::oldestExported, days::heldAfter)::run);
        repeat("days", this::keepDays);
        repeat("surges", this::slideWindows);
        return scheduler.await(outcome);
    }

    boolean uses(String path) {
        return path.startsWith(identity.folder() + "/") && !SetAside.isOne(path);
    }

    long purgedThrough() {
        return Math.min(scheduler.await(scope.async(store::purgedThrough)), days.purgedThrough());
    }

    /** Fails with NOT_READY if its history does not go back that far. */
    Digest digest(long wanted) {
        if (store.applied() <= identity.origin()) {
            return Digest.EMPTY;
        }
        long epoch = Math.min(wanted, store.applied());
        Span span = store.log().span();
        if (epoch < span.historyEnd(identity.origin())) {
            throw new TercetException(ErrorCode.NOT_READY, "its history does not go back to epoch " + epoch);
        }
        return new Digest(epoch, span.entryAt(epoch).digest(), null);
    }

    TallyReport report() {
        return new TallyReport(
                identity.part(),
                store.applied(),
                tableScrub.canRestart() ? store.durable() : identity.origin(),
                follower.isStuck(),
                store.table().residentBytes(),
                fingerprints(),
                follower.followsTwin());
    }

    /** None if headers that have spilled are damaged. The table is then about to be loaded again. */
    private byte[] fingerprints() {
        try {
            return store.log().span().fingerprints(identity.origin(), store.applied());
        } catch (TercetException damaged) {
            return new byte[0];
        }
    }

    TallyCalls.Global global(TallyCalls.AskGlobal ask) {
        return query(() -> new TallyCalls.Global(lookup.global(awaitApplied(ask.epochs()))));
    }

    TallyCalls.Subscribers subscribers(TallyCalls.AskSubscribers ask) {
        return query(() ->
                new TallyCalls.Subscribers(lookup.subscribers(ask.numbers(), awaitApplied(ask.epochs()), ask.gross())));
    }

    TallyCalls.Surges surges(TallyCalls.AskSurges ask) {
        return query(() -> {
            List<Long> epochs = awaitApplied(ask.epochs());
            return new TallyCalls.Surges(
                    ask.byDensity()
                            ? List.of(ranker.densest(ask.length(), ask.limit(), epochs.getFirst()))
                            : ranker.top(ask.length(), ask.limit(), epochs));
        });
    }

    TallyCalls.Surges ranks(TallyCalls.AskRanks ask) {
        return query(() -> {
            awaitApplied(TallyCalls.Epochs.all(List.of(ask.epoch())));
            long length = ask.epoch() - identity.settings().epochAt(ask.since());
            return new TallyCalls.Surges(List.of(
                    ask.isOfDays()
                            ? dayRanker.top(ask)
                            : ranker.topOf(new Prefix(ask.prefix()), length, ask.limit(), ask.epoch())));
        });
    }

    TallyCalls.Scanned days(TallyCalls.AskScan ask) {
        return query(() -> {
            awaitApplied(TallyCalls.Epochs.all(List.of(ask.epoch())));
            return dayScan.page(ask);
        });
    }

    ReplicaCopy.DayOffer dayOffer(long through) {
        return serve(scope, () -> dayScrub.offer(through));
    }

    /** No bytes unless it is here and intact. */
    byte[] dayFile(DayFile file) {
        return serve(scope, () -> {
            Optional<byte[]> rows = days.lend(file);
            if (rows.isEmpty()
                    && !days.hasDamage()
                    && days.isInStep()
                    && days.present().orElseThrow().files().contains(file)) {
                scrubbed.damaged("the file of a day is damaged");
            }
            return rows.orElse(new byte[0]);
        });
    }

    TallyCalls.Scanned scan(TallyCalls.AskScan ask) {
        return query(() -> {
            awaitApplied(TallyCalls.Epochs.all(List.of(ask.epoch())));
            return tableScan.page(ask);
        });
    }

    TallyCalls.Scanned changes(TallyCalls.AskChanges ask) {
        return query(() -> {
            awaitApplied(TallyCalls.Epochs.all(List.of(ask.scan().epoch())));
            return changeScan.page(ask);
        });
    }

    Inventory inventory() {
        keepLogForCopy();
        long last = store.lastEntryEpoch();
        return new Inventory(
                Inventory.Range.join(store.log().span().all().stream()
                        .filter(stored -> !tableScrub.isDamaged(stored))
                        .map(stored -> Inventory.Range.of(stored.entry()))),
                IntStream.range(0, Table.SHARDS)
                        .mapToObj(shard -> new Snapshot.Section(shard, last, last))
                        .toList(),
                true);
    }

    /** The next few entries after the one at this epoch, as far as they are here and intact. */
    ReplicaCopy.Tail tail(long after) {
        ReplicaCopy.Tail tail = nextEntries(after);
        if (!tail.entries().isEmpty()) {
            keepLogForCopy();
        }
        return tail;
    }

    /** Sends this site's second replica each epoch as it is applied, for as long as there is one every few seconds. */
    void lead(ReplicaCopy.AskToFollow ask, Consumer<ReplicaCopy.Tail> out) {
        long after = ask.after();
        for (long through = ask.applied(); awaitEpochAfter(through); ) {
            if (through == ask.applied()) {
                Entry own = store.log().span().entryAt(through);
                if (own.epoch() != after || own.digest() != ask.digest()) {
                    return;
                }
            }
            ReplicaCopy.Tail tail = nextEntries(after);
            if (tail.through() <= through) {
                return;
            }
            out.accept(tail);
            through = tail.through();
            after = tail.entries().isEmpty() ? after : through;
        }
    }

    private boolean awaitEpochAfter(long epoch) {
        return follower.advanced().await(() -> store.applied() > epoch, tuning.callTimeoutMillis);
    }

    private ReplicaCopy.Tail nextEntries(long after) {
        return serve(
                scope,
                () -> store.log().reading(after, span -> {
                    List<Stored> next = firstFew(span.between(after, span.lastEpoch()));
                    if (next.isEmpty() || next.getFirst().entry().previous() != after) {
                        return new ReplicaCopy.Tail(List.of(), after == span.lastEpoch() ? store.applied() : after);
                    }
                    Function<Stored, Optional<byte[]>> sent =
                            others.isLarge(next.getFirst().entry())
                                    ? large -> Optional.of(large)
                                            .filter(Stored::isIntact)
                                            .map(_ -> large.entry().header())
                                    : Stored::intact;
                    List<byte[]> intact = scheduler.offload(() -> next.stream()
                            .map(sent)
                            .takeWhile(Optional::isPresent)
                            .flatMap(Optional::stream)
                            .toList());
                    if (intact.size() < next.size() && !tableScrub.isDamaged(next.get(intact.size()))) {
                        scrubbed.damaged("an entry of its log is damaged");
                    }
                    if (intact.isEmpty()) {
                        return new ReplicaCopy.Tail(intact, after);
                    }
                    return ReplicaCopy.Tail.of(intact);
                }));
    }

    /** A large one comes alone. */
    private List<Stored> firstFew(List<Stored> entries) {
        List<Stored> few = Stored.firstBytes(entries, tuning.copyBytes);
        long small = few.stream()
                .takeWhile(stored -> !others.isLarge(stored.entry()))
                .count();
        return few.subList(0, (int) Math.min(few.size(), Math.max(1, small)));
    }

    /** Returns false, before it sends any, unless the entry is here and intact. */
    boolean sendBlocks(Entry wanted, Consumer<byte[]> out) {
        return sending(() -> store.log().reading(wanted.previous(), span -> {
            Stored stored = span.atOrBefore(wanted.epoch());
            if (stored == null || !stored.entry().isSameAs(wanted) || !scheduler.offload(stored::isIntact)) {
                return false;
            }
            stored.pieces(tuning.copyBytes).forEach(piece -> out.accept(scheduler.offload(piece)));
            return true;
        }));
    }

    ReplicaCopy.History history(ReplicaCopy.AskHistory ask) {
        List<Interval> found = serve(scope, () -> store.intervals(ask.from(), ask.until()));
        return new ReplicaCopy.History(
                Interval.encode(found.subList(0, Math.min(found.size(), HISTORY_PAGE_INTERVALS))));
    }

    /** Returns the epoch at which the section ended. The store goes on applying meanwhile. */
    long sendSection(int shard, Consumer<byte[]> out) {
        return sending(() -> store.log()
                .reading(
                        Long.MIN_VALUE,
                        _ -> Snapshot.take(store, shard, scheduler, out).ended()));
    }

    private <T> T sending(Supplier<T> send) {
        // The caller is cancelled when the receiver goes away. Closing this scope then stops the sending task too.
        try (Scope sending = scope.child()) {
            return serve(sending, send);
        } finally {
            keepLogForCopy();
        }
    }

    /** A copy needs all the entries that there were when it began, and may take longer than they would be kept. */
    private void keepLogForCopy() {
        wantedUntilMillis = scheduler.monotonicMillis() + tuning.lingerMillis;
    }

    /** It stands still while another replica is copying this one. */
    private long watermarkForTrimming() {
        if (scheduler.monotonicMillis() >= wantedUntilMillis) {
            trimmedFor = watermark.getAsLong();
        }
        return trimmedFor;
    }

    /** Waits briefly for the required epochs, and returns all of those asked for that have been applied. */
    private List<Long> awaitApplied(TallyCalls.Epochs epochs) {
        long needed = epochs.lastRequired();
        boolean isFarBehind = needed - store.applied() > identity.epochs(tuning.farBehindMillis);
        if (!follower.advanced().await(() -> store.applied() >= needed, isFarBehind ? 0 : tuning.catchUpWaitMillis)) {
            throw new TercetException(ErrorCode.NOT_READY, identity.folder() + " is still catching up");
        }
        return epochs.ascending().stream()
                .filter(epoch -> epoch <= store.applied())
                .toList();
    }

    private <T> T query(Supplier<T> answer) {
        if (waitingQueries >= tuning.maxWaitingQueries) {
            counters.increment(Counter.TALLY_QUERIES_REFUSED);
            throw new TercetException(ErrorCode.OVERLOADED, identity.folder() + " has too many queries waiting");
        }
        waitingQueries++;
        try {
            return serve(scope, answer);
        } finally {
            waitingQueries--;
        }
    }

    /** Serves one call, from a client or another tally. Agreement is checked last, since the work may have waited. */
    private <T> T serve(Scope within, Supplier<T> work) {
        T reply;
        try {
            reply = scheduler.await(within.async(scheduler.forSameCaller(work)));
        } catch (TercetException e) {
            reportIfDamage(e);
            throw e;
        }
        if (others.isDisputed(report())) {
            throw new TercetException(ErrorCode.NOT_READY, "the tallies disagree, so none of them answers");
        }
        return reply;
    }

    /** Damage that one kind of file still has must not keep the others from being repaired. */
    private void scrub(LongConsumer throttle) {
        List<TercetException> failures = new ArrayList<>();
        Consumer<Runnable> attempt = check -> {
            try {
                check.run();
            } catch (TercetException e) {
                failures.add(e);
            }
        };
        attempt.accept(() -> tableScrub.run(throttle, scrubbed::damaged));
        days.noteUnreadable(tableScrub.lastDamagedThrough(days.due(watermark.getAsLong())));
        attempt.accept(() -> dayScrub.run(throttle, scrubbed::damaged));
        if (identity.keepsGlobalHistory()) {
            attempt.accept(() -> historyScrub.run(throttle, scrubbed::damaged));
        }
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }

    private void keepDays() {
        dayRanker.forgetIfIdle();
        if (days.areKept() && !days.isInStep()) {
            scrubbed.checkAgain("it lacks some of its days");
        }
        try {
            days.keepUp(watermark.getAsLong(), others.oldestExported());
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            reportIfDamage(e);
        }
    }

    private void slideWindows() {
        try {
            ranker.keepUp(watermark.getAsLong());
        } catch (TercetException e) {
            reportIfDamage(e);
        }
    }

    private void reportIfDamage(TercetException failure) {
        if (failure.code() == ErrorCode.CORRUPT && !store.table().isDamaged()) {
            scrubbed.damaged(failure.getMessage());
        }
    }

    /** Whichever read found the damage has failed. A scrub can repair only files, so the table must be loaded again. */
    private void requireIntactTable() {
        if (store.table().isDamaged()) {
            throw Checksums.corrupt("a scratch file fails its checksum");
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

    private void repeat(String name, Runnable step) {
        spawn(name, () -> {
            while (true) {
                scheduler.sleep(tuning.maintenanceMillis);
                fullDisk.retry(step);
            }
        });
    }
}
