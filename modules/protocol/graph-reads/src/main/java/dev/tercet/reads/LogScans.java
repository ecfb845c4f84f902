package dev.tercet.reads;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.store.PartStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Shows one replica's logged changes to the {@link Visit}s that need them. A short way back is in memory, and is gone at
 * once. Those who have a long way share one scan of the files, with a rest in between, so that a crowd of analysts at a
 * frozen T costs no more than half a core.
 */
final class LogScans {
    private record Wanted(List<Visit> visits, CompletableFuture<Boolean> done) {}

    private final Scheduler scheduler;
    private final Scope scope;
    private final long shortEpochs;
    private final Mutex scanner;
    private final List<Wanted> waiting = new ArrayList<>();
    private long restUntilMillis = Long.MIN_VALUE;

    LogScans(Platform platform) {
        this.scheduler = platform.scheduler();
        this.scope = platform.scope();
        this.shortEpochs = platform.tuning().query().shortScanEpochs;
        this.scanner = new Mutex(scheduler);
    }

    /** Fails with HISTORY_GONE if the log starts too late. */
    void show(PartStore store, List<Visit> visits) {
        if (after(visits) < store.start()) {
            throw new TercetException(ErrorCode.HISTORY_GONE, "the graph's changes are not kept that far back");
        }
        if (through(visits) - after(visits) <= shortEpochs) {
            scan(store, visits);
            return;
        }
        Wanted wanted = new Wanted(visits, new CompletableFuture<>());
        waiting.add(wanted);
        scope.spawn("scan changes", () -> scanner.run(() -> scanForAll(store)));
        scheduler.await(wanted.done);
    }

    private void scanForAll(PartStore store) {
        if (waiting.isEmpty()) {
            return;
        }
        if (scheduler.monotonicMillis() < restUntilMillis) {
            scheduler.sleep(Math.max(0, restUntilMillis - scheduler.monotonicMillis()));
        }
        List<Wanted> batch = List.copyOf(waiting);
        waiting.clear();
        long startMillis = scheduler.monotonicMillis();
        try {
            scan(store, batch.stream().flatMap(wanted -> wanted.visits.stream()).toList());
            batch.forEach(wanted -> wanted.done.complete(true));
        } catch (TercetException e) {
            // Whatever went wrong may concern only one of them, so it must not be final for any.
            TercetException failure = new TercetException(ErrorCode.NOT_READY, String.valueOf(e.getMessage()));
            batch.forEach(wanted -> wanted.done.completeExceptionally(failure));
        }
        restUntilMillis = 2 * scheduler.monotonicMillis() - startMillis;
    }

    private static void scan(PartStore store, List<Visit> visits) {
        Map<Integer, List<Visit>> byShard = visits.stream().collect(Collectors.groupingBy(Visit::shard));
        store.scan(
                after(visits),
                through(visits),
                byShard::containsKey,
                changes -> byShard.getOrDefault(changes.shard(), List.of()).forEach(visit -> visit.see(changes)));
    }

    private static long after(List<Visit> visits) {
        return visits.stream().mapToLong(Visit::after).min().orElseThrow();
    }

    private static long through(List<Visit> visits) {
        return visits.stream().mapToLong(Visit::through).max().orElseThrow();
    }
}
