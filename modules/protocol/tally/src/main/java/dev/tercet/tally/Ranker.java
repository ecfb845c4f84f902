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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers surge questions from a few {@link Window}s. A window is built when first asked for, follows T while
 * it is in use, and is forgotten when nobody asks; so surges cost nothing until someone wants them, and callers share
 * the work.
 */
final class Ranker {
    private static final long BUDGET_BYTES = 24 << 20;
    private static final int MIN_WINDOWS = 2;
    private static final int MAX_WINDOWS = 32;

    /** A window takes about this share of the table's memory. */
    private static final int TABLE_BYTES_PER_WINDOW_BYTE = 10;

    /** Callers' watermarks differ by up to this many epochs, so rankings are kept for that long. */
    private static final int RECENT_EPOCHS = 32;

    /** A ranking is at least this long, so that queries with different small limits can share it. */
    private static final int MIN_DEPTH = 32;

    /** What finding one rank counts for in a slice of a read. */
    private static final int RANK_COST_BYTES = 256;

    private record Ranking(int depth, List<Rank> ranks) {}

    /** A window, with the rankings that were recently made from it. One query at a time may slide it. */
    private static final class View {
        private final long length;
        private final Window window;
        private final TreeMap<Long, Ranking> rankings = new TreeMap<>();
        private long since;
        private long through;
        private long usedMillis;
        private boolean busy;

        /** How far the last query was behind the tally, in epochs. Only a window about the present follows T. */
        private long trail;

        View(long length, Window window) {
            this.length = length;
            this.window = window;
            this.since = window.since();
        }

        boolean has(long epoch, int limit) {
            return rankings.containsKey(epoch) && rankings.get(epoch).depth() >= limit;
        }

        List<Rank> top(long epoch, int limit) {
            return Objects.requireNonNull(rankings.get(epoch)).ranks().stream()
                    .limit(limit)
                    .toList();
        }
    }

    private final Platform platform;
    private final Scheduler scheduler;
    private final ReadBudget budget;
    private final long timeoutMillis;
    private final Store store;
    private final long origin;
    private final Signal released;
    private final List<View> views = new ArrayList<>();

    /** By the length of the window, of which there are a few hundred at most. */
    private final Map<Long, SharedWork> sliding = new HashMap<>();

    Ranker(Platform platform, ReadBudget budget, Store store) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.budget = budget;
        this.timeoutMillis = platform.tuning().query().surgesTimeoutMillis;
        this.store = store;
        this.origin = store.identity().origin();
        this.released = new Signal(scheduler);
    }

    /**
     * For each epoch, the top of the window of this many epochs that ends there.
     *
     * @param epochs ascending, close together, and all applied
     */
    List<List<Rank>> top(long length, int limit, List<Long> epochs) {
        requireWindow(length, epochs);
        Read read = budget.begin(timeoutMillis);
        return sliding(length).answer(read, () -> top(read, length, limit, epochs));
    }

    private List<List<Rank>> top(Read read, long length, int limit, List<Long> epochs) {
        read.await(released, () -> canServe(nearest(length, epochs.getFirst()), limit, epochs));
        View view = use(length, epochs);
        List<Long> missing =
                epochs.stream().filter(epoch -> !view.has(epoch, limit)).toList();
        if (!missing.isEmpty()) {
            rank(view, missing, Math.max(limit, MIN_DEPTH));
        }
        List<List<Rank>> tops =
                epochs.stream().map(epoch -> view.top(epoch, limit)).toList();
        view.rankings.keySet().removeIf(epoch -> Math.abs(epoch - view.through) > RECENT_EPOCHS);
        return tops;
    }

    /** Like {@link #top}, but by {@link Score#DENSITY}, which is what each rank holds in place of the triangles closed. */
    List<Rank> densest(long length, int limit, long epoch) {
        return once(length, limit, epoch, Score.DENSITY, Prefix.ANY);
    }

    /** Like {@link #top}, among the numbers with a prefix. */
    List<Rank> topOf(Prefix prefix, long length, int limit, long epoch) {
        return once(length, limit, epoch, Score.CLOSED, prefix);
    }

    /** A ranking that is not kept for other callers. */
    private List<Rank> once(long length, int limit, long epoch, Score score, Prefix prefix) {
        List<Long> epochs = List.of(epoch);
        requireWindow(length, epochs);
        Read read = budget.begin(timeoutMillis);
        return sliding(length).answer(read, () -> {
            read.await(released, () -> isFree(nearest(length, epoch)));
            return slideAndRank(use(length, epochs), epochs, score, prefix, limit)
                    .firstEntry()
                    .getValue()
                    .ranks();
        });
    }

    /**
     * Forgets windows that nobody asks about, and slides the others on, so that an occasional caller waits little. Each
     * stays as far behind as its caller does, since it would otherwise have to slide back for every question.
     */
    void keepUp(long watermark) {
        for (View view : List.copyOf(views)) {
            if (!view.busy && scheduler.monotonicMillis() - view.usedMillis > store.tuning().windowIdleMillis) {
                drop(view);
            }
        }
        for (View view : List.copyOf(views)) {
            long epoch = Math.min(watermark, store.applied() - view.trail);
            if (view.trail <= RECENT_EPOCHS
                    && !view.busy
                    && view.through < epoch
                    && view == nearest(view.length, epoch)) {
                view.rankings.clear();
                rank(view, List.of(epoch), MIN_DEPTH);
            }
        }
    }

    private void requireWindow(long length, List<Long> epochs) {
        Lookup.requireHistory(store.log().span(), Math.max(origin, epochs.getFirst() - length));
        if (Math.min(length, epochs.getLast() - origin) > store.identity().lingerEpochs()) {
            throw new TercetException(ErrorCode.HISTORY_GONE, "subscribers' counts are not kept for so long a window");
        }
    }

    private boolean canServe(@Nullable View view, int limit, List<Long> epochs) {
        return isFree(view) || (view != null && epochs.stream().allMatch(epoch -> view.has(epoch, limit)));
    }

    /** @param view null for one that is yet to be opened */
    private boolean isFree(@Nullable View view) {
        return view == null ? views.stream().filter(other -> other.busy).count() < capacity() : !view.busy;
    }

    private View use(long length, List<Long> epochs) {
        View view = Objects.requireNonNullElseGet(
                nearest(length, epochs.getFirst()), () -> open(length, epochs.getFirst()));
        view.usedMillis = scheduler.monotonicMillis();
        view.trail = store.applied() - epochs.getLast();
        return view;
    }

    /** A view that is cheaper to slide there than to build anew, or null. */
    private @Nullable View nearest(long length, long epoch) {
        return views.stream()
                .filter(view -> view.length == length
                        && view.since >= store.log().span().floor())
                .filter(view -> Math.abs(view.through - epoch) <= Math.max(length / 2, RECENT_EPOCHS))
                .min(Comparator.comparingLong(view -> Math.abs(view.through - epoch)))
                .orElse(null);
    }

    private View open(long length, long epoch) {
        while (views.size() >= capacity()) {
            drop(views.stream()
                    .filter(view -> !view.busy)
                    .min(Comparator.comparingLong(view -> view.usedMillis))
                    .orElseThrow());
        }
        View view = new View(length, new Window(store.table(), Math.max(origin, epoch - length)));
        views.add(view);
        return view;
    }

    private void drop(View view) {
        views.remove(view);
        view.window.close();
    }

    private void rank(View view, List<Long> epochs, int depth) {
        view.rankings.putAll(slideAndRank(view, epochs, Score.CLOSED, Prefix.ANY, depth));
    }

    private SequencedMap<Long, Ranking> slideAndRank(
            View view, List<Long> epochs, Score score, Prefix prefix, int depth) {
        long oldest = Math.min(view.since, Math.max(origin, epochs.getFirst() - view.length));
        view.busy = true;
        view.through = epochs.getLast();
        try {
            SequencedMap<Long, Ranking> found = store.log().reading(oldest, span -> {
                Lookup.requireHistory(span, oldest);
                return rankEach(view, span, epochs, score, prefix, depth);
            });
            view.since = view.window.since();
            return found;
        } catch (TercetException e) {
            drop(view);
            throw e;
        } finally {
            view.busy = false;
            released.fire();
        }
    }

    private SequencedMap<Long, Ranking> rankEach(
            View view, Span span, List<Long> epochs, Score score, Prefix prefix, int depth) {
        SequencedMap<Long, Ranking> found = new TreeMap<>();
        List<Read.Job> jobs = new ArrayList<>();
        for (long epoch : epochs) {
            long since = Math.max(origin, epoch - view.length);
            jobs.addAll(view.window.slide(span, since, Math.max(origin, epoch)));
            jobs.add(_ -> {
                found.put(epoch, new Ranking(depth, view.window.top(since, score, prefix, depth)));
                return (long) depth * RANK_COST_BYTES;
            });
        }
        sliding(view.length).begin().runInParallel(jobs);
        return found;
    }

    private SharedWork sliding(long length) {
        return sliding.computeIfAbsent(length, _ -> new SharedWork(platform, budget));
    }

    private int capacity() {
        return Math.clamp(
                BUDGET_BYTES * TABLE_BYTES_PER_WINDOW_BYTE / (1 + store.tableBytes()), MIN_WINDOWS, MAX_WINDOWS);
    }
}
