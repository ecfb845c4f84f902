package dev.tercet.store;

import dev.tercet.feed.Chunk;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.LayerFile;
import dev.tercet.graph.PageCache;
import dev.tercet.graph.PageReader;
import dev.tercet.graph.Shard;
import dev.tercet.model.Workers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's shards in memory, and their page cache. Neither is thread-safe, so whatever touches them holds the lock:
 * the methods that say so expect it, and the others take it.
 */
final class LoadedShards implements AutoCloseable {
    static final long LEAST_CACHE_BYTES = 5L * PageReader.PAGE_BYTES;

    /** On a node with less memory, a cache for each strand would be too small to read ahead. */
    private static final long SPLIT_CACHES_FROM_BYTES = 128L << 20;
    /** A layer holds less than 2 GiB. */
    private static final long MOST_PACKED_BYTES = 1L << 30;

    /** Each takes some shards through many epochs, since one epoch has too few changes to share among threads. */
    private static final int REPLAY_JOBS = 16;

    private final Scheduler scheduler;
    private final Workers workers;
    private final Grouping grouping;
    private final LongToIntFunction dateAt;
    private final RewriteRule rule;
    private final long looseEntries;
    private final Permits lock;
    private final Signal rewriteDue;
    private final TreeMap<Integer, LoadedShard> shards = new TreeMap<>();
    /** Dropped while a rewrite was reading them. */
    private final List<LoadedShard> abandoned = new ArrayList<>();

    private final List<Changes> staged = new ArrayList<>();
    /** One for each strand, so that they can run side by side; or one for all. */
    private final List<PageCache> caches;

    private long cacheBudgetBytes = LEAST_CACHE_BYTES;
    private long halfPageBytes;

    LoadedShards(Platform platform, PartShape shape, PageReader pages, RewriteRule rule) {
        this.scheduler = platform.scheduler();
        this.workers = platform.workers();
        this.grouping = shape.grouping();
        this.dateAt = shape::dateAt;
        this.looseEntries = platform.tuning().store().looseEntries;
        this.rule = rule;
        this.lock = new Permits(scheduler, 1);
        this.rewriteDue = new Signal(scheduler);
        this.caches = Stream.generate(() -> new PageCache(pages, LEAST_CACHE_BYTES))
                .limit(platform.memoryBytes() < SPLIT_CACHES_FROM_BYTES ? 1 : grouping.mostStrands())
                .toList();
    }

    <T> T locked(Supplier<T> work) {
        return lock.get(work);
    }

    void locked(Runnable work) {
        lock.run(work);
    }

    /** For work that gives way to all other. It then takes the lock, and ends soon once that {@link #isWanted}. */
    void awaitSpareTime() {
        lock.awaitSpare();
    }

    /** Any thread may ask. */
    boolean isWanted() {
        return lock.isWanted();
    }

    Collection<LoadedShard> all() {
        return shards.values();
    }

    @Nullable
    LoadedShard find(int shard) {
        return shards.get(shard);
    }

    Shard shard(int number) {
        return Objects.requireNonNull(shards.get(number), "the shard is not loaded").shard;
    }

    List<Changes> staged() {
        return List.copyOf(staged);
    }

    long deltaBytes() {
        long bytes = 0;
        for (LoadedShard loaded : shards.values()) {
            bytes += loaded.deltaBytes;
        }
        return bytes;
    }

    /** The deltas of shards that stand before their files. Only a spill can free those. */
    long rewoundBytes() {
        long bytes = 0;
        for (LoadedShard loaded : shards.values()) {
            bytes += loaded.isRewound() ? loaded.deltaBytes : 0;
        }
        return bytes;
    }

    long indexBytes() {
        return shards.values().stream().mapToLong(loaded -> loaded.indexBytes).sum();
    }

    long cacheBytes() {
        return cacheBudgetBytes;
    }

    /** The cache that would hold every page. Strands get equal shares of it, but a young graph's first files come one by one. */
    long ampleCacheBytes(Collection<StoredFile> files) {
        long[] byStrand = new long[caches.size()];
        for (StoredFile file : files) {
            byStrand[grouping.strandOf(file.shard, byStrand.length)] += file.bytes();
        }
        return byStrand.length * LongStream.of(byStrand).max().orElseThrow();
    }

    boolean hasHalfPages() {
        return halfPageBytes > 0;
    }

    long wholePageBytes() {
        return cacheBudgetBytes - halfPageBytes;
    }

    long pagesRead() {
        return caches.stream().mapToLong(PageCache::reads).sum();
    }

    /** Of all entries. Needs the lock. */
    long checksum() {
        long sum = 0;
        for (LoadedShard loaded : shards.values()) {
            sum += loaded.shard.digest().checksum();
        }
        return sum;
    }

    /** The shard stands at the end of the layer's epoch, or else of the file's. Needs the lock. */
    void load(StoredFile file, Optional<LayerFile> saved) {
        PageCache cache = cacheOf(file.shard);
        Shard shard = saved.map(layer -> new Shard(file.content(), layer.layer(), cache))
                .orElseGet(() -> new Shard(file.content(), cache));
        LoadedShard loaded = new LoadedShard(shard, file);
        saved.ifPresent(layer -> {
            loaded.epoch = loaded.countedThrough = layer.layer().span().epoch();
            loaded.changedEntries = loaded.savedEntries = layer.changes();
            loaded.isFromLayer = true;
        });
        file.users++;
        shards.put(file.shard, loaded);
    }

    /** Needs the lock. */
    void drop(int shard) {
        LoadedShard loaded = shards.remove(shard);
        if (loaded != null) {
            staged.removeIf(changes -> changes.shard() == shard);
            loaded.isDropped = true;
            abandoned.add(loaded);
            closeAbandoned();
        }
    }

    /** Needs the lock. */
    void closeAbandoned() {
        for (LoadedShard loaded : List.copyOf(abandoned)) {
            if (!loaded.isBeingRewritten) {
                abandoned.remove(loaded);
                loaded.close();
                loaded.file.users--;
                loaded.setSpilled(null);
            }
        }
    }

    /**
     * Applies changes that come next in one epoch. Needs the lock.
     *
     * @param moving the shards that are on their way to that epoch
     * @throws Mismatch if a shard does not stand just before its changes; those that were applied stay staged
     */
    void stage(Collection<LoadedShard> moving, List<Changes> changes) {
        if (changes.isEmpty()) {
            return;
        }
        if (staged.isEmpty()) {
            long before = changes.getFirst().half().epoch() - 1;
            moving.forEach(loaded -> freezeIfScheduled(loaded, before));
        }
        boolean[] applied = new boolean[changes.size()];
        long room = looseEntries - staged.stream().mapToLong(Changes::size).sum();
        List<Changes> kept = new ArrayList<>(changes);
        try {
            scheduler.offload(() -> {
                apply(changes, applied);
                if (changes.stream().mapToLong(Changes::size).sum() > room) {
                    workers.forEach(kept.size(), i -> kept.set(i, changes.get(i).packed()));
                }
            });
        } finally {
            IntStream.range(0, applied.length).filter(i -> applied[i]).forEach(i -> staged.add(kept.get(i)));
            moving.forEach(LoadedShard::measure);
        }
    }

    /** Moves shards to the end of an epoch, whose changes are the staged ones. Needs the lock. */
    void reach(Collection<LoadedShard> moving, long epoch) {
        reach(moving, staged, epoch);
        staged.clear();
        moving.forEach(this::beginPackingIfWanted);
        announceRewrites();
    }

    /**
     * Takes each shard through those of the logged epochs that lie ahead of it. They share one offload, since a restart
     * may replay hundreds of thousands. Other tasks may meanwhile see the shards' epochs grow. Needs the lock.
     */
    void replay(List<LoadedShard> moving, List<Chunk.Item> items, Workers allowed) {
        shards.values().forEach(LoadedShard::finishPacking);
        try {
            Workers some = allowed.forInput(
                    items.stream().mapToLong(item -> item.payload().length).sum());
            scheduler.offload(() -> some.forEach(REPLAY_JOBS, job -> {
                List<LoadedShard> own = moving.stream()
                        .filter(loaded -> loaded.number % REPLAY_JOBS == job)
                        .toList();
                items.forEach(item -> replay(own, item));
            }));
        } finally {
            shards.values().forEach(LoadedShard::measure);
            announceRewrites();
        }
    }

    /** Needs the lock. */
    void dropStaged() {
        List<Changes> dropped = staged();
        staged.clear();
        undo(dropped);
    }

    /** Undoes the changes, newest first. Needs the lock. */
    void undo(List<Changes> changes) {
        if (!changes.isEmpty()) {
            scheduler.offload(() -> changes.reversed()
                    .forEach(ofShard ->
                            Mismatch.guard(ofShard, () -> shard(ofShard.shard()).undo(ofShard))));
            shards.values().forEach(LoadedShard::measure);
        }
    }

    /** Asks for a rewrite that the rule does not call for. Does not wait. */
    void want(LoadedShard loaded) {
        loaded.isWanted = true;
        rewriteDue.fire();
    }

    /** Asks that the shard's loose changes be packed, or rewritten if they are too many. Does not wait. */
    void wantPacked(LoadedShard loaded) {
        loaded.wantsPacking = true;
        loaded.isWanted |= loaded.deltaBytes > MOST_PACKED_BYTES;
        rewriteDue.fire();
    }

    /** Asks for a saved layer with all the shard's changes so far. Does not wait. */
    void wantSaved(LoadedShard loaded) {
        if (loaded.unsavedEntries() > 0) {
            loaded.wantsSaving = true;
            wantPacked(loaded);
        }
    }

    boolean isDueForPacking(LoadedShard loaded) {
        return loaded.packing != null && !loaded.isBeingRewritten || mayBeginPacking(loaded);
    }

    /** Needs the lock. */
    void beginPackingIfWanted(LoadedShard loaded) {
        if (mayBeginPacking(loaded)) {
            loaded.shard.freeze(loaded.epoch);
            loaded.packing =
                    new Packing(scheduler, loaded.shard.pack(dateAt.applyAsInt(loaded.epoch)), loaded.changedEntries);
            loaded.wantsPacking = false;
        }
    }

    private boolean mayBeginPacking(LoadedShard loaded) {
        return loaded.wantsPacking
                && loaded.packing == null
                && !loaded.isBeingRewritten
                && loaded.canBePacked()
                && staged.isEmpty();
    }

    /** Whether a rewrite of the shard could run now, if the log reaches so far. */
    boolean isDue(LoadedShard loaded, long logged) {
        return !loaded.file.isDamaged
                && !loaded.isBeingSpilled()
                && (loaded.isFrozen()
                        ? loaded.frozenAt <= logged
                        : loaded.isWanted && loaded.canFreeze() && staged.isEmpty() && loaded.epoch <= logged);
    }

    Signal rewriteDue() {
        return rewriteDue;
    }

    /** @param halfBytes the most of the budget that half pages may take. Whole pages get what they leave. */
    void resizeCache(long budgetBytes, long halfBytes) {
        locked(() -> {
            List<LoadedShard> all = List.copyOf(shards.values());
            halfPageBytes = scheduler.offload(() -> {
                long taken = all.stream()
                        .mapToLong(loaded -> loaded.shard.resizeHalfPages(halfBytes / all.size()))
                        .sum();
                caches.forEach(
                        cache -> cache.resize(Math.max(LEAST_CACHE_BYTES, (budgetBytes - taken) / caches.size())));
                return taken;
            });
            cacheBudgetBytes = budgetBytes;
        });
    }

    /** Only once no task uses the shards any more. */
    @Override
    public void close() {
        shards.values().forEach(LoadedShard::close);
        abandoned.forEach(LoadedShard::close);
        caches.forEach(PageCache::close);
    }

    private PageCache cacheOf(int shard) {
        return caches.get(grouping.strandOf(shard, caches.size()));
    }

    private void replay(List<LoadedShard> moving, Chunk.Item item) {
        List<LoadedShard> behind =
                moving.stream().filter(loaded -> loaded.isBefore(item.epoch())).toList();
        if (behind.isEmpty()) {
            return;
        }
        List<Changes> changes = ChangeCodec.decode(
                item.payload(), behind.stream().map(loaded -> loaded.number).toList(), looseEntries / REPLAY_JOBS);
        behind.forEach(loaded -> freezeIfScheduled(loaded, item.epoch() - 1));
        try {
            changes.forEach(this::apply);
        } catch (Mismatch mismatch) {
            // Some of them are now halfway through the epoch.
            behind.forEach(loaded -> loaded.isSuspect = true);
            throw mismatch;
        }
        reach(behind, changes, item.epoch());
    }

    private void apply(Changes changes) {
        Mismatch.guard(changes, () -> shard(changes.shard()).apply(changes));
    }

    /** Shards take their changes side by side, each in the order given. */
    private void apply(List<Changes> changes, boolean[] applied) {
        Workers some =
                workers.forInput(changes.stream().mapToLong(Changes::size).sum() * Long.BYTES);
        int jobs = some.threads() == 1 ? 1 : grouping.shardsPerGroup();
        some.forEach(jobs, job -> {
            for (int i = 0; i < changes.size(); i++) {
                Changes ofShard = changes.get(i);
                if (ofShard.shard() % jobs == job) {
                    apply(ofShard);
                    applied[i] = true;
                }
            }
        });
    }

    private void reach(Collection<LoadedShard> moving, List<Changes> applied, long epoch) {
        for (Changes changes : applied) {
            LoadedShard loaded = Objects.requireNonNull(shards.get(changes.shard()));
            loaded.changedEntries += epoch > loaded.countedThrough ? changes.size() : 0;
        }
        for (LoadedShard loaded : moving) {
            if (applied.isEmpty()) {
                freezeIfScheduled(loaded, epoch);
            }
            loaded.epoch = epoch;
            loaded.countedThrough = Math.max(loaded.countedThrough, epoch);
            freezeIfScheduled(loaded, epoch);
            if (loaded.canFreeze() && (loaded.isWanted || hasChangedEnough(loaded))) {
                loaded.freeze(epoch);
            }
        }
    }

    private void announceRewrites() {
        for (LoadedShard loaded : shards.values()) {
            if ((loaded.isFrozen() || isDueForPacking(loaded)) && !loaded.isBeingRewritten) {
                rewriteDue.fire();
            }
        }
    }

    /** @param unchangedThrough the shard does not change between its own epoch and the end of this one */
    private void freezeIfScheduled(LoadedShard loaded, long unchangedThrough) {
        long scheduled = rule.lastScheduled(loaded.number, unchangedThrough);
        if (!loaded.isFrozen() && scheduled > loaded.file.epoch) {
            loaded.freeze(Math.max(scheduled, loaded.epoch));
        }
    }

    private boolean hasChangedEnough(LoadedShard loaded) {
        return rule.hasChangedEnough(
                loaded.number, loaded.file.content().digest().entries(), loaded.changedEntries);
    }
}
