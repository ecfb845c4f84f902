package dev.tercet.slice;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedSource;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.SliceTuning;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds when edges were first seen, by scanning the first-seen log. The graph keeps no stamps, since they would double
 * its size. Long scans are shared between all who are waiting, and rest in between, so that counting goes on unharmed.
 */
final class Dating {
    private static final int REST_FACTOR = 2;

    private record Wanted(Edges edges, long after, long through, CompletableFuture<long[]> epochs) {}

    private record Pair(long first, long second) {}

    private final Scheduler scheduler;
    private final FirstSeenLog log;
    private final Homes homes;
    private final long shortScanEpochs;
    private final List<Wanted> queue = new ArrayList<>();
    private final Signal queued;

    Dating(Scheduler scheduler, FirstSeenLog log, Homes homes, SliceTuning tuning) {
        this.shortScanEpochs = tuning.shortScanEpochs;
        this.scheduler = scheduler;
        this.log = log;
        this.homes = homes;
        this.queued = new Signal(scheduler);
    }

    /** For each edge its epoch, if this log has it in (after, through]; otherwise 0. */
    long[] epochsOf(Edges edges, long after, long through) {
        if (through - after <= shortScanEpochs) {
            return scanFor(edges, after, through);
        }
        Wanted wanted = new Wanted(edges, after, through, new CompletableFuture<>());
        queue.add(wanted);
        queued.fire();
        return scheduler.await(wanted.epochs);
    }

    /** As {@link #epochsOf}, but at once and in the caller's task, however long the scan is. */
    long[] scanFor(Edges edges, long after, long through) {
        Wanted wanted = new Wanted(edges, after, through, new CompletableFuture<>());
        scan(List.of(wanted));
        return scheduler.await(wanted.epochs);
    }

    void keepScanning() {
        while (true) {
            queued.await(() -> !queue.isEmpty());
            List<Wanted> batch = List.copyOf(queue);
            queue.clear();
            long start = scheduler.monotonicMillis();
            try {
                scan(batch);
            } catch (TercetException e) {
                batch.forEach(wanted -> wanted.epochs.completeExceptionally(e));
            }
            scheduler.sleep(REST_FACTOR * (scheduler.monotonicMillis() - start));
        }
    }

    private void scan(List<Wanted> batch) {
        Search search = scheduler.offload(() -> new Search(batch));
        long through = batch.stream().mapToLong(Wanted::through).max().orElseThrow();
        for (long cursor = batch.stream().mapToLong(Wanted::after).min().orElseThrow(); cursor < through; ) {
            Chunk chunk = log.read(cursor, Sections.ALL, FeedSource.NO_SITE);
            scheduler.offload(() -> chunk.items().forEach(search::lookIn));
            cursor = chunk.through();
        }
        batch.forEach(wanted -> wanted.epochs.complete(search.result(wanted)));
    }

    private final class Search {
        private static final int FILTER_BITS = 20;

        private final Map<Pair, Long> epochs = new HashMap<>();
        private final BitSet filter = new BitSet();
        private long classes;

        Search(List<Wanted> batch) {
            for (Wanted wanted : batch) {
                for (int i = 0; i < wanted.edges.size(); i++) {
                    Pair pair = new Pair(wanted.edges.first(i), wanted.edges.second(i));
                    epochs.put(pair, 0L);
                    filter.set(bit(pair.first, pair.second));
                    classes |= 1L << homes.edgeClass(pair.first, pair.second);
                }
            }
        }

        void lookIn(Chunk.Item item) {
            Edges seen = Slice.decode(List.of(item.payload()), classes);
            for (int i = 0; i < seen.size(); i++) {
                if (filter.get(bit(seen.first(i), seen.second(i)))) {
                    epochs.replace(new Pair(seen.first(i), seen.second(i)), item.epoch());
                }
            }
        }

        long[] result(Wanted wanted) {
            return IntStream.range(0, wanted.edges.size())
                    .mapToLong(i -> epochs.getOrDefault(new Pair(wanted.edges.first(i), wanted.edges.second(i)), 0L))
                    .map(epoch -> epoch > wanted.after && epoch <= wanted.through ? epoch : 0)
                    .toArray();
        }

        private static int bit(long first, long second) {
            return (int) ((first * 0x9e3779b97f4a7c15L + second) * 0xbf58476d1ce4e5b9L >>> (64 - FILTER_BITS));
        }
    }
}
