package dev.tercet.tally;

import dev.tercet.cluster.From;
import dev.tercet.cluster.TallyReport;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Verifies and thins the {@link GlobalHistory}, and fills its gaps from other tallies. All that keep it have
 * the same, so any of them can help. This is also how a rebuilt tally gets its history.
 */
final class HistoryScrub {
    /** What opening a small file costs the disk, in bytes that could have been read in that time. */
    private static final long SEEK_BYTES = 128 << 10;

    private record Gap(long from, long until) {}

    private final Identity identity;
    private final Store store;
    private final OtherTallies others;
    private final Supplier<Retention> retention;
    private final Counters counters;

    HistoryScrub(Store store, OtherTallies others, Supplier<Retention> retention, Counters counters) {
        this.identity = store.identity();
        this.store = store;
        this.others = others;
        this.retention = retention;
        this.counters = counters;
    }

    /** Fails with CORRUPT if a gap remains. */
    void run(LongConsumer throttle, Consumer<String> onDamage) {
        List<Gap> gaps = findGaps(throttle, onDamage);
        if (!gaps.isEmpty()) {
            gaps.forEach(this::fill);
            gaps = findGaps(throttle, onDamage);
        }
        if (!gaps.isEmpty()) {
            throw Checksums.corrupt("no tally in reach has the global counts from stamp "
                    + identity.settings().stampOf(gaps.getFirst().from()) + " on");
        }
        store.changeHistory(GlobalHistory::deleteDamagedRecords);
    }

    private List<Gap> findGaps(LongConsumer throttle, Consumer<String> onDamage) {
        long end = store.log().span().historyEnd(identity.origin());
        Retention kept = retention.get();
        List<Gap> gaps = new ArrayList<>();
        long covered = identity.origin();
        for (long period : store.globalHistory().periods()) {
            GlobalHistory.Tidied file = store.tidyHistory(period, kept);
            if (file.hadDamage()) {
                onDamage.accept("the global history had damaged records");
            }
            for (Interval interval : file.intervals()) {
                if (kept.needsAnyOf(covered, Math.min(interval.from(), end))) {
                    gaps.add(new Gap(covered, Math.min(interval.from(), end)));
                }
                covered = interval.until();
            }
            throttle.accept(SEEK_BYTES + (long) file.intervals().size() * Interval.BYTES);
        }
        if (kept.needsAnyOf(covered, end)) {
            gaps.add(new Gap(covered, end));
        }
        return gaps;
    }

    private void fill(Gap gap) {
        Retention kept = retention.get();
        long next = gap.from();
        for (From<TallyReport> other : others.live()) {
            while (kept.needsAnyOf(next, gap.until())) {
                List<Interval> found = others.history(other, next, gap.until());
                if (found.stream().noneMatch(interval -> kept.needsAnyOf(interval.from(), interval.until()))) {
                    break;
                }
                store.changeHistory(history -> history.add(found, kept));
                counters.increment(Counter.TALLY_HISTORY_FETCHES);
                next = found.getLast().until();
            }
        }
    }
}
