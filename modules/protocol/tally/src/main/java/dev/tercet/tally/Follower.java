package dev.tercet.tally;

import dev.tercet.feed.Bulk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Feeds;
import dev.tercet.feed.Merge;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Milestone;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.TallyTuning;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a {@link Store} forward by applying the credits of one part of each duty, epoch by epoch.
 *
 * <p>Credits are kept only until the tallies have them on disk at two sites. A replica that is further behind than that
 * appends the entries of the others, and if their logs do not reach back far enough, it has to be copied. If nobody in
 * reach has what it needs, it reports itself <i>stuck</i>, and keeps trying.
 *
 * <p>A site's second replica takes the entries of its {@link Twin} instead, for as long as that keeps up.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final TallyTuning tuning;
    private final Counters counters;
    private final FullDisk fullDisk;
    private final Feeds feeds;
    private final OtherTallies others;
    private final Store store;
    private final Scope scope;
    private final Twin twin;
    private final Signal advanced;
    private final LongConsumer onAdvance;
    private long announced;
    private long advancedMillis;
    private boolean stuck;
    private boolean followsTwin;

    Follower(Platform platform, Feeds feeds, OtherTallies others, Store store, Scope scope, LongConsumer onAdvance) {
        this.onAdvance = onAdvance;
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().tally();
        this.counters = platform.counters();
        this.fullDisk = new FullDisk(platform);
        this.feeds = feeds;
        this.others = others;
        this.store = store;
        this.scope = scope;
        this.twin = new Twin(platform, others, store);
        this.advanced = new Signal(scheduler);
        this.announced = store.applied();
        this.advancedMillis = scheduler.monotonicMillis();
    }

    Signal advanced() {
        return advanced;
    }

    boolean isStuck() {
        return stuck;
    }

    boolean followsTwin() {
        return followsTwin;
    }

    /** Returns only if the replica has to be copied. */
    CopyPlan run() {
        while (true) {
            if (followGraphs()) {
                followsTwin = true;
                twin.follow(tail -> {
                    counters.increment(Counter.TALLY_TAKES);
                    return append(tail);
                });
                followsTwin = false;
                continue;
            }
            if (others.replicas().stream().anyMatch(this::catchUpFrom)) {
                counters.increment(Counter.TALLY_CATCH_UPS);
                continue;
            }
            Optional<CopyPlan> plan = CopyPlan.choose(others.inventories(), store.lastEntryEpoch());
            if (plan.isPresent()) {
                return plan.get();
            }
            if (!stuck && scheduler.monotonicMillis() - advancedMillis >= tuning.stuckMillis) {
                stuck = true;
                LOG.warn(
                        "{} waits for a replica that has the epochs after {}",
                        store.identity().folder(),
                        store.applied());
            }
            scheduler.sleep(tuning.maintenanceMillis);
        }
    }

    /** Returns true for the twin's turn, and false when the next credits have been dropped, or do not come and may have been. */
    private boolean followGraphs() {
        long region = 1L << store.identity().part().duty();
        try (Merge merge = feeds.merge(scope, store.applied())) {
            others.graphs().forEach(graph -> merge.add(FeedId.credits(graph), region | Bulk.TAGS));
            while (!twin.isWorthFollowing()) {
                Merge.Step step = merge.next(tuning.stepBytes, tuning.creditsLateMillis);
                if (step.through() == store.applied()
                        && store.applied() < others.progress().archived()) {
                    return false;
                }
                if (step.through() == store.applied() && twin.isAloneAtWatermark()) {
                    return true;
                }
                for (Merge.Epoch epoch : step.epochs()) {
                    fullDisk.retry(() -> apply(epoch));
                }
                reach(step.through());
            }
            return true;
        } catch (TercetException e) {
            if (e.code() != ErrorCode.TRIMMED && e.code() != ErrorCode.NOT_READY) {
                throw e;
            }
            return false;
        }
    }

    private void apply(Merge.Epoch epoch) {
        List<Bulk.Note> notes = epoch.payloads().stream()
                .flatMap(payload -> Bulk.Note.in(payload).stream())
                .toList();
        if (notes.isEmpty()) {
            store.apply(epoch.epoch(), epoch.payloads());
        } else {
            BulkEpoch.apply(platform, feeds.bulk(), store, epoch, notes);
        }
    }

    private boolean catchUpFrom(String node) {
        long before = store.applied();
        others.entries(node, store.lastEntryEpoch(), this::append);
        return store.applied() > before;
    }

    /** Returns false if a large entry could not be had. */
    private boolean append(ReplicaCopy.Tail tail) {
        Optional<Entry> large = tail.large();
        if (large.isEmpty()) {
            tail.entries().forEach(entry -> fullDisk.retry(() -> store.append(entry)));
        } else if (!others.fetch(large.get(), "tail", entry -> fullDisk.retry(() -> store.append(entry)))) {
            return false;
        }
        reach(tail.through());
        return true;
    }

    private void reach(long epoch) {
        fullDisk.retry(() -> store.advance(epoch));
        if (store.applied() > announced) {
            announced = store.applied();
            Milestone.TALLIED.pass(announced, store.identity().part());
            advancedMillis = scheduler.monotonicMillis();
            stuck = false;
            advanced.fire();
            if (!followsTwin) {
                // T does not wait for this news otherwise.
                onAdvance.accept(announced);
            }
        }
    }
}
