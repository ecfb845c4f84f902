package dev.tercet.store;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Spoilage;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedSource;
import dev.tercet.feed.Patch;
import dev.tercet.graph.Changes;
import dev.tercet.graph.DamagedPageException;
import dev.tercet.graph.Duty;
import dev.tercet.graph.Errand;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Shard;
import dev.tercet.graph.ShardGroup;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Assignment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Read;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a part's graph: a change log, a file for each shard, and in memory the difference between those files
 * and one epoch, the <i>position</i>. It syncs, rewrites, trims, scrubs and repairs by itself.
 *
 * <p>One task of its scope makes all the calls that change it. Whenever one of them fails with CORRUPT, or the store is
 * not whole, that task calls {@link #makeWhole}, or {@link #store} if the shards are not needed in memory. Any task may {@link #read}, {@link #scan} and ask for figures.
 */
public final class PartStore implements AutoCloseable {
    /** What was read while the shards stood at the end of {@code position}, with the staged changes on top. */
    public record Reading<T>(T value, long position, List<Changes> staged) {}

    private static final Logger LOG = LoggerFactory.getLogger(PartStore.class);

    private final Stores node;
    private final Scheduler scheduler;
    private final PartShape shape;
    private final Scope scope;
    private final String folder;
    private final DiskPages pages;
    private @Nullable Replica opened;
    private @Nullable ShardGroup group;
    private @Nullable Assignment assignment;
    private long mismatchedAt = -1;

    PartStore(Stores node, PartShape shape, Scope scope, String folder) {
        this.node = node;
        this.scheduler = node.platform.scheduler();
        this.shape = shape;
        this.scope = scope;
        this.folder = folder;
        this.pages = new DiskPages(node.platform.disk());
    }

    public Grouping grouping() {
        return shape.grouping();
    }

    public Sharding sharding() {
        return shape.sharding();
    }

    public boolean isWhole() {
        return opened != null && opened.isWhole();
    }

    /** Whether it is whole, or could be made so with nobody's help. */
    public boolean isSound() {
        return opened != null && opened.isSound();
    }

    /** Whether it stores, and has taken its twin's files, so that it would soon be whole. */
    public boolean hasRecentFiles() {
        return opened != null && opened.mirror.isCurrent();
    }

    /** Whether it should be whole for its own upkeep, or for the repair of another replica. */
    public boolean needsItsShards() {
        return opened != null && opened.needsItsShards();
    }

    /** Whether its entries have lately been found to differ from another replica's. Nobody can tell which is right. */
    public boolean disagrees() {
        return opened != null && opened.comparer.disagrees();
    }

    /** The log holds the epochs after this one. */
    public long start() {
        return opened == null ? shape.origin() : opened.log.start();
    }

    public long logged() {
        return opened == null ? shape.origin() : opened.log.through();
    }

    /** The disk holds every shard through this epoch. It is 0 while any is missing or damaged. */
    public long durable() {
        return opened != null && opened.isSound() && opened.isCompleteOnDisk() && !disagrees()
                ? opened.log.durable()
                : 0;
    }

    /** The epoch at whose end the shards stand. It has a meaning only while the store is whole. */
    public long position() {
        return opened == null || opened.shards.all().isEmpty()
                ? shape.origin()
                : opened.shards.all().iterator().next().epoch;
    }

    public long memoryBytes() {
        return opened == null ? 0 : deltaBytes() + cacheBytes() + opened.shards.indexBytes() + opened.log.memoryBytes();
    }

    public long deltaBytes() {
        return opened == null ? 0 : opened.shards.deltaBytes();
    }

    public long cacheBytes() {
        return opened == null ? 0 : Math.min(opened.shards.cacheBytes(), opened.files.bytes());
    }

    /** Whether its files are larger than its cache, or would be if all of the node's hot replicas computed. */
    public boolean lacksCache() {
        return opened != null && (opened.shards.cacheBytes() < opened.files.bytes() || !node.memory.couldCacheAll());
    }

    /** Whether its node has the cache for it to compute, beside those that do. */
    public boolean hasRoomToCompute() {
        return opened != null && node.memory.couldCacheToo(opened);
    }

    /**
     * A replica that stands by keeps a follower's small cache, even while it wakes or computes, and replays on only some of
     * the threads. Any task may call this.
     */
    public void standBy(boolean standsBy) {
        if (opened != null) {
            opened.standingBySinceMillis =
                    standsBy ? Math.min(opened.standingBySinceMillis, scheduler.monotonicMillis()) : Long.MAX_VALUE;
        }
    }

    /** By the cache, since the store was opened. */
    public long pagesRead() {
        return opened == null ? 0 : opened.shards.pagesRead();
    }

    public long diskBytes() {
        return opened == null ? 0 : opened.files.bytes() + opened.log.diskBytes();
    }

    /** What it still has to copy from other replicas, as far as it knows. */
    public long missingBytes() {
        return opened == null ? 0 : opened.mender.missingBytes();
    }

    /** Returns when every shard is loaded and stands at the end of the log, however long the copies and repairs take. */
    public void makeWhole() {
        group = null;
        long beganMillis = scheduler.monotonicMillis();
        while (true) {
            Replica replica = open();
            if (replica.isStoring()) {
                node.platform.counters().increment(Counter.GRAPH_WAKINGS);
                replica.endStoring();
            }
            Optional<Long> cut = new Loader(replica, node).run();
            if (cut.isEmpty()) {
                long tookMillis = scheduler.monotonicMillis() - beganMillis;
                if (tookMillis > node.tuning.retryMillis) {
                    LOG.info("{} was made whole in {} ms, at epoch {}", folder, tookMillis, position());
                }
                return;
            }
            cut(replica, cut.get());
        }
    }

    /**
     * Gives up the shards in memory, and keeps the disk complete and current for as long as it is told. The store stays
     * {@linkplain #isSound sound}, and is not whole until the next {@link #makeWhole}.
     */
    public void store(BooleanSupplier goOn) {
        if (isWhole()) {
            seek(logged());
        }
        group = null;
        while (goOn.getAsBoolean()) {
            Replica replica = open();
            guarded(replica, () -> new Storer(replica, node).run(goOn)).ifPresent(epoch -> cut(replica, epoch));
        }
    }

    /**
     * Drops what is staged, and moves the shards to the end of an epoch.
     *
     * @throws TercetException TRIMMED if that is outside the log
     */
    public void seek(long epoch) {
        Replica replica = whole();
        if (epoch < start() || epoch > logged()) {
            throw new TercetException(ErrorCode.TRIMMED, folder + " cannot go to epoch " + epoch);
        }
        group = null;
        guarded(replica, () -> {
            replica.shards.locked(replica.shards::dropStaged);
            Replayer replayer = new Replayer(replica, node);
            if (epoch < position()) {
                node.platform.counters().increment(Counter.SHARD_REWINDS);
                replayer.undo(position(), epoch);
            } else if (epoch > position()) {
                redoOrReload(replica, replayer, epoch);
            }
            return whole();
        });
    }

    /** Says what the epochs that are computed from now on hold and count. Until then, it is what the oldest rules say. */
    public void countBy(Assignment next) {
        assignment = next;
        group = null;
    }

    /** Runs offloaded, and alone. It gets the same group until the next {@link #makeWhole}, {@link #seek} or {@link #countBy}. */
    public <T> T compute(Function<ShardGroup, T> work) {
        return exclusively(replica -> {
            ShardGroup shards = group == null ? newGroup(replica) : group;
            group = shards;
            return scheduler.offload(() -> work.apply(shards));
        });
    }

    /** Whether T waits for its disk, and there are the cache and the processors to read for its epochs beforehand. */
    public boolean gainsByReadingEarly() {
        return opened != null
                && opened.standingBySinceMillis == Long.MAX_VALUE
                && opened.shards.cacheBytes() < opened.files.bytes()
                && opened.shards.wholePageBytes() >= node.tuning.leastScoutedCacheBytes
                && scheduler.processorLoad() < node.tuning.mostEarlyLoad;
    }

    /** Returns when no task is using the shards, or waiting for them. */
    public void awaitSpareTime() {
        whole().shards.awaitSpareTime();
    }

    /**
     * Runs an errand until another task wants the shards. Any task may call this.
     *
     * @return whether some of it is left. It is given up unless an epoch may be under way, with the group of {@link #compute}.
     */
    public boolean runErrand(Errand errand) {
        return exclusively(replica -> {
            ShardGroup shards = group;
            return shards != null
                    && scheduler.offload(() -> {
                        while (errand.advance(shards)) {
                            if (replica.shards.isWanted()) {
                                return true;
                            }
                        }
                        return false;
                    });
        });
    }

    /** Applies a half-epoch in memory. Its epoch is the next one after the position that changes anything. */
    public void stage(List<Changes> changes) {
        exclusively(replica -> {
            replica.shards.stage(replica.shards.all(), changes);
            return true;
        });
        if (changes.stream().anyMatch(some -> some.isMove() && !some.isOfAges())) {
            node.platform.counters().increment(Counter.HUB_CHANGES);
        }
    }

    /**
     * Logs what is staged, perhaps nothing, as this epoch, and the epochs between the position and it as empty. What the
     * log already has is compared instead, and a difference makes the replica {@linkplain #disagrees disagree}. It may
     * wait for a rewrite to free memory.
     *
     * @return the bytes that the epoch's changes take in the log
     * @throws TercetException DISK_FULL, after which the caller seeks and tries again
     */
    public int commit(long epoch) {
        Replica replica = whole();
        List<Changes> staged = replica.shards.staged();
        byte[] payload = staged.isEmpty()
                ? new byte[0]
                : scheduler.offload(() -> ChangeCodec.encode(staged, node.platform.workers()));
        commit(replica, epoch, payload);
        return payload.length;
    }

    /** Seeks to the end of the log, and then copies and applies the epochs of other replicas for as long as it is told. */
    public void follow(BooleanSupplier goOn) {
        follow(goOn, () -> Long.MAX_VALUE);
    }

    /** The same, but it also returns at the end of exactly the epoch that {@code last} gives at that time. */
    public void follow(BooleanSupplier goOn, LongSupplier last) {
        seek(logged());
        Replica replica = whole();
        replica.followingSinceMillis = scheduler.monotonicMillis();
        try (LogFollower follower = new LogFollower(replica, node)) {
            while (goOn.getAsBoolean()) {
                Patch patch = follower.next();
                whole();
                if (patch.after() > logged()) {
                    replica.skipTo(patch.after());
                    throw new TercetException(ErrorCode.CORRUPT, folder + " is too far behind, and needs new files");
                }
                long end = last.getAsLong();
                if (end <= logged() || !apply(replica, patch.chunk().through(end), goOn) || end == logged()) {
                    return;
                }
            }
        } finally {
            replica.followingSinceMillis = Long.MAX_VALUE;
        }
    }

    /** The log's next epochs, as its feed has them. Any task may call this. */
    public Chunk readLog(long after) {
        Replica replica = opened();
        if (replica == null) {
            throw new TercetException(ErrorCode.NOT_READY, folder + " is not open");
        }
        return replica.readLog(after, Sections.ALL, FeedSource.NO_SITE);
    }

    /** The changes in one of those epochs. Any thread may call this. */
    public List<Changes> decode(Chunk.Item logged) {
        return ChangeCodec.decode(logged.payload(), shape.shards(), node.tuning.looseEntries);
    }

    /** For an epoch that was computed twice with different results. It opens a dispute that {@linkplain Spoilage cannot end}. */
    public void noteTwoResults(String what) {
        node.spoilage.record();
        if (opened != null) {
            opened.comparer.noteDifference(what);
        }
    }

    /**
     * Runs offloaded, and alone.
     *
     * @param work is given the shards by their numbers
     * @throws TercetException NOT_READY unless the store is whole
     */
    public <T> Reading<T> read(Function<IntFunction<Shard>, T> work) {
        return readWithStaged((shards, _) -> work.apply(shards));
    }

    /** The same for work that also needs the changes which the shards have beyond the reading's position. */
    public <T> Reading<T> readWithStaged(BiFunction<IntFunction<Shard>, List<Changes>, T> work) {
        return forVisitor(() -> exclusively(replica -> {
            long position = position();
            List<Changes> staged = replica.shards.staged();
            return new Reading<>(scheduler.offload(() -> work.apply(replica.shards::shard, staged)), position, staged);
        }));
    }

    /**
     * Visits some shards' changes in the order of the log. The visitor runs offloaded, while epochs go on, and must not
     * keep them.
     *
     * @throws TercetException HISTORY_GONE if the log starts too late
     */
    public void scan(long after, long through, IntPredicate shards, Read read, Consumer<Changes> visitor) {
        List<Integer> wanted = shape.shards().stream().filter(shards::test).toList();
        scanLog(after, through, read, payload -> {
            ChangeCodec.forEach(payload, wanted, visitor);
            return (long) payload.length * wanted.size() / shape.shards().size();
        });
    }

    /** Like {@link #scan}, for the changes of all shards that lower dates. */
    public void scanLowerings(long after, long through, Read read, Consumer<Changes> visitor) {
        scanLog(after, through, read, payload -> {
            ChangeCodec.forEachLowering(payload, visitor);
            return payload.length;
        });
    }

    /** @param reader returns how many of an epoch's bytes it has gone through */
    private void scanLog(long after, long through, Read read, ToLongFunction<byte[]> reader) {
        forVisitor(() -> {
            if (through > logged()) {
                throw new TercetException(ErrorCode.NOT_READY, folder + " has not reached epoch " + through);
            }
            whole().log
                    .forEach(
                            after,
                            through,
                            items -> read.run(items.stream()
                                    .<Read.Job>map(item -> _ -> reader.applyAsLong(item.payload()))
                                    .toList()));
            return true;
        });
    }

    /** Frees the memory and closes the files, once all tasks of the scope have unwound. */
    @Override
    public void close() {
        if (opened != null) {
            opened.shards.close();
        }
        pages.close();
    }

    /** Null until the disk has been read, and once the scope is closed. */
    @Nullable
    Replica opened() {
        return opened == null || opened.scope.isClosed() ? null : opened;
    }

    boolean isClosed() {
        return scope.isClosed();
    }

    private Replica open() {
        Replica replica = opened == null ? new Replica(node, shape, scope.child(), folder, pages) : opened;
        opened = replica;
        return replica;
    }

    private void cut(Replica replica, long epoch) {
        LOG.warn("{}: no replica has what follows epoch {}, so it will be computed again", folder, epoch);
        replica.scope.close();
        scheduler.await(replica.scope.ended());
        // An errand runs in its caller's scope.
        replica.shards.locked(this::close);
        opened = null;
        scheduler.offload(() -> ChangeLog.cut(node.platform.disk(), folder + Replica.CHANGES, epoch));
    }

    /**
     * The log may have been trimmed while the shards were rewound. Their files stand within it, so they are loaded again.
     * So they are after a record that cannot be decoded, which leaves them at different epochs.
     */
    private void redoOrReload(Replica replica, Replayer replayer, long epoch) {
        try {
            replayer.redo(List.copyOf(replica.shards.all()), epoch);
        } catch (TercetException e) {
            throw e.code() == ErrorCode.TRIMMED || e.code() == ErrorCode.CORRUPT ? incomplete(replica, e) : e;
        }
    }

    /** Applies each epoch before it is logged, so that changes which do not fit these shards never reach the log. Returns false if it was told to stop. */
    private boolean apply(Replica replica, Chunk chunk, BooleanSupplier goOn) {
        long beganMillis = scheduler.monotonicMillis();
        for (Chunk.Item item : chunk.items()) {
            stage(scheduler.offload(() -> decode(item)));
            commit(replica, item.epoch(), item.payload());
            // One chunk may wait for many rewrites, and the role may have changed meanwhile.
            if (scheduler.monotonicMillis() - beganMillis > node.tuning.quietMillis && !goOn.getAsBoolean()) {
                return false;
            }
        }
        if (chunk.through() > position()) {
            commit(replica, chunk.through(), new byte[0]);
        }
        return true;
    }

    private void commit(Replica replica, long epoch, byte[] payload) {
        long position = position();
        whole();
        if (epoch < position || epoch == position && payload.length > 0) {
            throw new IllegalStateException(folder + " is past epoch " + epoch);
        }
        List<Chunk.Item> items = payload.length == 0 ? List.of() : List.of(new Chunk.Item(epoch, payload));
        long logged = logged();
        if (position < logged) {
            guarded(
                    replica,
                    () -> requireLogged(
                            replica, position, Math.min(epoch, logged), epoch <= logged ? items : List.of()));
        }
        if (epoch > logged) {
            replica.log.append(new Chunk(epoch, items));
        }
        exclusively(_ -> {
            replica.shards.reach(replica.shards.all(), epoch);
            replica.comparer.note(epoch, replica.shards.checksum());
            replica.dates.note(payload.length == 0 ? position : epoch, epoch);
            return true;
        });
        new Replayer(replica, node).awaitRoom();
    }

    private boolean requireLogged(Replica replica, long after, long through, List<Chunk.Item> computed) {
        List<Chunk.Item> logged = new ArrayList<>();
        replica.log.forEach(after, through, logged::addAll);
        boolean agrees = logged.size() == computed.size()
                && (logged.isEmpty()
                        || logged.getFirst().epoch() == computed.getFirst().epoch()
                                && ChangeCodec.haveSameEffect(
                                        logged.getFirst().payload(),
                                        computed.getFirst().payload()));
        if (!agrees) {
            // The log may be a copy of another site's wrong results. A halt would leave those to be answered.
            String what = "it has computed other changes than it had logged, after epoch " + after + " and through "
                    + through;
            noteTwoResults(what);
            throw incomplete(replica, new IllegalStateException(what));
        }
        return true;
    }

    private <T> T exclusively(Function<Replica, T> work) {
        Replica replica = whole();
        return replica.shards.locked(() -> {
            whole();
            return guarded(replica, () -> work.apply(replica));
        });
    }

    /** Turns every kind of damage into CORRUPT, and sets its repair going. */
    private <T> T guarded(Replica replica, Supplier<T> work) {
        try {
            return work.get();
        } catch (DamagedPageException damage) {
            replica.shards.all().stream()
                    .filter(loaded -> loaded.file.handle == damage.file())
                    .forEach(loaded -> replica.markDamaged(loaded.file, String.valueOf(damage.getMessage())));
            replica.shards.all().forEach(loaded -> loaded.isSuspect |= loaded.readsSpilled(damage.file()));
            throw incomplete(replica, damage);
        } catch (Mismatch mismatch) {
            replica.shards.all().forEach(loaded -> loaded.isSuspect = true);
            replica.forgetSums();
            long epoch = replica.isStoring() ? logged() : position();
            // Once may be a fault of the memory. After a reload it is the disk or the other replica.
            if (mismatchedAt == epoch) {
                replica.comparer.noteDifference(String.valueOf(mismatch.getMessage()));
            }
            mismatchedAt = epoch;
            throw incomplete(replica, mismatch);
        }
    }

    private TercetException incomplete(Replica replica, RuntimeException cause) {
        replica.markIncomplete();
        return new TercetException(ErrorCode.CORRUPT, folder + ": " + cause.getMessage());
    }

    /** Runs in the store's scope, so that its memory is not freed meanwhile. To a visitor, damage is only a delay. */
    private <T> T forVisitor(Supplier<T> work) {
        try {
            whole().requireUndisputed();
            return scheduler.await(whole().scope.async(work));
        } catch (TercetException e) {
            throw switch (e.code()) {
                case CORRUPT -> new TercetException(ErrorCode.NOT_READY, String.valueOf(e.getMessage()));
                case TRIMMED -> new TercetException(ErrorCode.HISTORY_GONE, String.valueOf(e.getMessage()));
                default -> e;
            };
        }
    }

    private Replica whole() {
        if (opened == null || !opened.isWhole()) {
            throw new TercetException(ErrorCode.CORRUPT, folder + " is being loaded, copied or repaired");
        }
        return opened;
    }

    private ShardGroup newGroup(Replica replica) {
        ClusterState state = node.membership.state();
        Assignment counted =
                assignment == null ? state.record().rules().getFirst().assignment() : assignment;
        Duty duty = new Duty(
                state.homes(), state.record().layout().plan(), shape.part().duty(), counted);
        List<Shard> shards =
                replica.shards.all().stream().map(loaded -> loaded.shard).toList();
        return new ShardGroup(shape.grouping(), shape.part().index(), duty, shards, node.platform.workers());
    }
}
