package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.SharedWork;
import dev.tercet.platform.Signal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers surges over days. A subscriber's count is its {@link DaySums sum in the files}, and what it has closed in the
 * {@link Window} of the log after them. The best of each are the candidates. Nobody else can have more than the last of
 * both lists together, so the lists grow until the ranking ends above that. That is Fagin's threshold algorithm.
 */
final class DayRanker {
    private static final int DEEPENING = 8;

    /** Deeper lists would take tens of megabytes of heap. Only ties or leavers by the hundred thousand need them. */
    private static final int MOST_DEPTH = 1 << 18;

    /** The node's other tasks get a turn after this many. */
    private static final int NUMBERS_AT_ONCE = 1_000;

    /** That has room for about two windows of a tally that fills its node. */
    private static final int HEAP_BYTES_PER_SUBTOTAL_BYTE = 32;

    private static final int MOST_SUMS = 16;
    private static final int MOST_ANSWERS = 32;

    private record Scope(List<DayFile> files, Prefix prefix) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final ReadBudget budget;
    private final Store store;
    private final Days days;
    private final Lookup lookup;
    private final SharedWork work;
    private final Signal released;
    private final SequencedMap<Scope, DaySums> sums = new LinkedHashMap<>();
    private final SequencedMap<TallyCalls.AskRanks, List<Rank>> answers = new LinkedHashMap<>();
    private final Subtotals subtotals;
    private @Nullable Window window;
    private boolean isBusy;
    private long usedMillis;

    DayRanker(Platform platform, ReadBudget budget, Store store, Days days) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.budget = budget;
        this.store = store;
        this.days = days;
        this.lookup = new Lookup(platform, budget, store);
        this.work = new SharedWork(platform, budget);
        this.subtotals = new Subtotals(platform.heapBytes() / HEAP_BYTES_PER_SUBTOTAL_BYTE);
        this.released = new Signal(scheduler);
    }

    /** Of those who have a contact at the epoch, which must have been applied. */
    List<Rank> top(TallyCalls.AskRanks ask) {
        Read read = budget.begin(platform.tuning().query().surgesTimeoutMillis);
        return work.answer(read, () -> {
            read.await(released, () -> !isBusy || answers.containsKey(ask));
            usedMillis = scheduler.monotonicMillis();
            if (!answers.containsKey(ask)) {
                answers.put(ask, rank(ask));
                if (answers.size() > MOST_ANSWERS) {
                    answers.pollFirstEntry();
                }
            }
            return Objects.requireNonNull(answers.get(ask));
        });
    }

    /** Frees everything once nobody asks any more. */
    void forgetIfIdle() {
        if (!isBusy && scheduler.monotonicMillis() - usedMillis > store.tuning().windowIdleMillis) {
            closeWindow();
            sums.clear();
            subtotals.clear();
            answers.clear();
        }
    }

    private List<Rank> rank(TallyCalls.AskRanks ask) {
        isBusy = true;
        try {
            return days.reading(ask.epoch(), list -> {
                long start =
                        Math.max(list.through(), store.identity().settings().epochAt(ask.since()));
                if (ask.since() < list.began()
                        || ask.epoch() - start > store.identity().lingerEpochs()) {
                    throw new TercetException(
                            ErrorCode.NOT_READY, store.identity().folder() + " is catching up on its days");
                }
                Read read = work.begin();
                Prefix prefix = new Prefix(ask.prefix());
                return new Search(
                                ask,
                                start,
                                slide(start, ask.epoch(), read),
                                sumsOf(new Scope(list.after(ask.since()), prefix)),
                                prefix,
                                read)
                        .run();
            });
        } finally {
            isBusy = false;
            released.fire();
        }
    }

    private Window slide(long start, long epoch, Read read) {
        if (window != null && window.since() < store.log().span().floor()) {
            closeWindow();
        }
        Window sliding = window = window == null ? new Window(store.table(), start) : window;
        try {
            return store.log().reading(Math.min(start, sliding.since()), span -> {
                read.runInParallel(sliding.slide(span, start, epoch));
                return sliding;
            });
        } catch (TercetException halfSlid) {
            closeWindow();
            throw halfSlid;
        }
    }

    private void closeWindow() {
        if (window != null) {
            window.close();
            window = null;
        }
    }

    private DaySums sumsOf(Scope scope) {
        DaySums found = sums.remove(scope);
        while (sums.size() >= MOST_SUMS
                || sums.values().stream().mapToInt(DaySums::size).sum() > MOST_DEPTH) {
            sums.pollFirstEntry();
        }
        boolean isWorthKeeping = found != null && found.size() <= 2 * MOST_DEPTH;
        sums.put(
                scope,
                isWorthKeeping
                        ? found
                        : new DaySums(platform.disk(), store.identity(), subtotals, scope.files, scope.prefix));
        return sums.lastEntry().getValue();
    }

    /** One question. */
    private final class Search {
        private final TallyCalls.AskRanks ask;
        private final long start;
        private final Window recent;
        private final DaySums earlier;
        private final Prefix prefix;
        private final Read read;
        private final Map<Long, Boolean> hasContact = new HashMap<>();

        Search(TallyCalls.AskRanks ask, long start, Window recent, DaySums earlier, Prefix prefix, Read read) {
            this.ask = ask;
            this.start = start;
            this.recent = recent;
            this.earlier = earlier;
            this.prefix = prefix;
            this.read = read;
        }

        List<Rank> run() {
            Set<Long> erased = read.offload(() -> recent.erased(start));
            for (int depth = Math.max(store.tuning().leastDayDepth, 2 * ask.limit());
                    depth <= MOST_DEPTH;
                    depth *= DEEPENING) {
                int count = depth;
                List<Rank> inFiles = earlier.best(count, read);
                List<Rank> inLog = read.offload(() -> recent.top(start, Score.CLOSED, prefix, count));
                Map<Long, Long> candidates = recentOf(inFiles);
                inLog.forEach(rank -> candidates.put(rank.subscriber(), rank.closed()));
                Rank lastInFiles = lastIfFull(inFiles, count);
                Rank lastInLog = lastIfFull(inLog, count);
                List<Rank> best = best(candidates, erased);
                List<Long> unknown = candidates.keySet().stream()
                        .filter(number -> total(number, candidates, erased).isEmpty())
                        .toList();
                Optional<Rank> mostHopeful = unknown.stream()
                        .map(number -> new Rank(
                                number, Objects.requireNonNull(candidates.get(number)) + lastInFiles.closed(), 0))
                        .min(Rank::compareTo);
                if (mostHopeful.isPresent() && mayEnter(mostHopeful.get(), best)) {
                    earlier.learn(unknown, read);
                    best = best(candidates, erased);
                }
                Rank anyOther = new Rank(
                        Math.max(lastInFiles.subscriber(), lastInLog.subscriber()) + 1,
                        lastInFiles.closed() + lastInLog.closed(),
                        0);
                if (!mayEnter(anyOther, best)) {
                    return best;
                }
            }
            throw new TercetException(
                    ErrorCode.TOO_COSTLY,
                    "too many numbers are tied, or have left; ask for fewer days or give a prefix");
        }

        /** Whoever is not in the list comes after this. */
        private static Rank lastIfFull(List<Rank> list, int count) {
            return list.size() < count ? new Rank(0, 0, 0) : list.getLast();
        }

        private boolean mayEnter(Rank rank, List<Rank> best) {
            return rank.closed() > 0 && (best.size() < ask.limit() || rank.compareTo(best.getLast()) < 0);
        }

        /** What each has closed in the log. */
        private Map<Long, Long> recentOf(List<Rank> ranks) {
            Map<Long, Long> closed = new LinkedHashMap<>();
            for (List<Rank> some : ranks.stream()
                    .gather(Gatherers.windowFixed(NUMBERS_AT_ONCE))
                    .toList()) {
                read.awaitTurn();
                store.settled(() -> {
                    some.forEach(rank -> closed.put(rank.subscriber(), recent.counted(rank.subscriber(), start)));
                    return closed;
                });
            }
            return closed;
        }

        private OptionalLong total(long number, Map<Long, Long> candidates, Set<Long> erased) {
            OptionalLong before = erased.contains(number) ? OptionalLong.of(0) : earlier.of(number);
            return before.isEmpty()
                    ? before
                    : OptionalLong.of(before.getAsLong() + Objects.requireNonNull(candidates.get(number)));
        }

        /** Among the candidates whose totals are known. */
        private List<Rank> best(Map<Long, Long> candidates, Set<Long> erased) {
            List<Rank> ranked = read.offload(() -> candidates.keySet().stream()
                    .map(number ->
                            new Rank(number, total(number, candidates, erased).orElse(0), 0))
                    .filter(rank -> rank.closed() > 0)
                    .sorted()
                    .toList());
            List<Rank> best = new ArrayList<>();
            for (int from = 0; from < ranked.size() && best.size() < ask.limit(); ) {
                // The more have left so far, the more are looked up at once.
                int count = Math.min(NUMBERS_AT_ONCE, ask.limit() - best.size() + from - best.size());
                List<Rank> some = ranked.subList(from, Math.min(ranked.size(), from + count));
                lookUp(some.stream()
                        .map(Rank::subscriber)
                        .filter(number -> !hasContact.containsKey(number))
                        .toList());
                some.stream()
                        .filter(rank -> hasContact.getOrDefault(rank.subscriber(), false))
                        .limit(ask.limit() - best.size())
                        .forEach(best::add);
                from += some.size();
            }
            return best;
        }

        private void lookUp(List<Long> numbers) {
            List<Counts> counts =
                    lookup.subscribers(numbers, List.of(ask.epoch())).getFirst();
            IntStream.range(0, numbers.size())
                    .forEach(i -> hasContact.put(numbers.get(i), counts.get(i).edges() > 0));
        }
    }
}
