package dev.tercet.store;

import dev.tercet.cluster.ClusterState;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Gap;
import dev.tercet.feed.Patch;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Workers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Scrubber;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pieces of an open {@link PartStore}, what is known about their health, and the tasks that look after them. */
final class Replica {
    static final String CHANGES = "/changes";
    static final String SHARDS = "/shards";
    static final String LAYERS = "/layers";

    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    final PartShape shape;
    final Scope scope;
    final String folder;
    final DiskPages pages;
    final ChangeLog log;
    final ShardFolder files;
    final LayerFolder layers;
    final LoadedShards shards;
    final OtherReplicas others;
    final Rewriter rewriter;
    final Mender mender;
    final Comparer comparer;
    final DateComparer dates;
    final Digests digests;
    final Mirror mirror;

    /** Null while the shards are whole in memory, and from a repair until the summing has begun again. */
    @Nullable
    RunningSums sums;

    /** The largest long while it does not follow. */
    long followingSinceMillis = Long.MAX_VALUE;

    /** The same for standing by, which goes on while it stores, wakes or computes a sample. */
    long standingBySinceMillis = Long.MAX_VALUE;

    private final Stores node;
    private final ClusterState state;
    private final Scrubber.Item scrub;
    private final Warmer warmer;

    /** Every shard is loaded, and all stand at one epoch. */
    private boolean isWhole;

    private boolean isStoring;
    /** The sums have reached the end of the log, and move with it. */
    private boolean isSummed;

    private long askedUntilMillis = Long.MIN_VALUE;
    private String damage = "";
    private String obstacle = "";

    /** Waits for the disk, and starts the tasks. */
    Replica(Stores node, PartShape shape, Scope scope, String folder, DiskPages pages) {
        Platform platform = node.platform;
        this.node = node;
        this.state = node.membership.state();
        this.shape = shape;
        this.scope = scope;
        this.folder = folder;
        this.pages = pages;
        log = new ChangeLog(platform, shape, folder + CHANGES);
        files = new ShardFolder(platform, pages, shape, folder + SHARDS, log.through());

        layers = new LayerFolder(platform, folder + LAYERS, files, log);
        RewriteRule rule = new RewriteRule(node.tuning, rewriteEpochs(), shape.hash());
        shards = new LoadedShards(platform, shape, pages, rule);
        others = new OtherReplicas(platform, node.membership, shape.part());
        comparer = new Comparer(platform, others, shape.part());
        dates = new DateComparer(this, node);
        digests = new Digests(this, platform.scheduler());
        rewriter = new Rewriter(this, node);
        mender = new Mender(this, node);
        warmer = new Warmer(this, node);
        mirror = new Mirror(
                this, node, rule, rewriteEpochs() * state.record().settings().epochMs());
        scrub = node.membership.scrubber().register(scope, folder, this::scrub);
        files.all().stream()
                .filter(file -> file.isDamaged)
                .forEach(file -> markDamaged(file, "its last pages cannot be read, or are of another file"));
        node.feeds.offer(scope, FeedId.changes(shape.part()), this::readLog);
        scope.spawn("compare " + folder, comparer::run);
        scope.spawn("compare dates " + folder, dates::run);
        scope.spawn("rewrite " + folder, rewriter::run);
        scope.spawn("mend " + folder, mender::run);
        scope.spawn("mirror " + folder, mirror::run);
        scope.spawn("upkeep " + folder, this::keepUp);
        scope.spawn("cache of " + folder, this::keepSizingCache);
    }

    boolean isWhole() {
        return isWhole;
    }

    /** It keeps no shards in memory, and is not loading them. */
    boolean isStoring() {
        return isStoring;
    }

    /** T does not wait for one that stands by, so it leaves as many threads to the node's leaders as rewrites do. */
    Workers replayWorkers() {
        return standingBySinceMillis == Long.MAX_VALUE
                ? node.platform.workers()
                : node.platform.scheduler().workers(node.upkeepThreads());
    }

    boolean isSummed() {
        return isSummed;
    }

    /** Whether its files and its log are known to fit together, since they have been loaded or summed. */
    boolean isSound() {
        return isWhole || isSummed && isCompleteOnDisk();
    }

    /** Shards that are whole must stand at the end of the log, with nothing staged. They hand over their checksums. */
    void beginStoring() {
        shards.locked(() -> {
            if (isWhole) {
                noteSums(RunningSums.ofShards(shards.all()));
            }
            isWhole = false;
            isStoring = true;
        });
    }

    void endStoring() {
        isStoring = false;
    }

    void noteSums(RunningSums next) {
        sums = next;
        isSummed = next.through() == log.through();
    }

    void forgetSums() {
        sums = null;
        isSummed = false;
    }

    /** Another replica can be mended only with a newer file than anybody has. */
    void noteRewriteAsked() {
        askedUntilMillis = node.platform.scheduler().monotonicMillis() + node.tuning.lingerMillis;
    }

    /** Whether a file is due that only its own shards can give. */
    boolean needsItsShards() {
        return mirror.hasFailed()
                || isWhole && !isCompleteOnDisk()
                || node.platform.scheduler().monotonicMillis() < askedUntilMillis;
    }

    /** Logs another replica's epochs unchecked. They are checked when the shards are loaded or summed. */
    void copy(Patch patch) {
        if (patch.after() > log.through()) {
            skipTo(patch.after());
        } else if (patch.chunk().through() > log.through()) {
            forgetSums();
            log.append(patch.chunk());
        }
    }

    /** Needs the lock of the shards. */
    void markWhole() {
        isWhole = true;
        forgetSums();
        comparer.restart(log.through(), shards.checksum());
        dates.restart(log.through());
    }

    /** A replica that may be wrong gives nothing to a query or to another replica. */
    void requireUndisputed() {
        if (comparer.disagrees() || state.progress().disputed()) {
            throw new TercetException(ErrorCode.NOT_READY, folder + " is in dispute with other replicas");
        }
    }

    void markIncomplete() {
        isWhole = false;
        mender.wake();
    }

    /** Whether the log, as far as is known, leads from this file to the present. */
    boolean isUsable(StoredFile file) {
        return !file.isDamaged && file.epoch >= log.unbrokenAfter() && file.epoch <= log.through();
    }

    boolean isCompleteOnDisk() {
        return log.gaps().isEmpty() && files.all().stream().allMatch(this::isUsable);
    }

    void markDamaged(StoredFile file, String why) {
        file.isDamaged = true;
        LOG.error("{}/shards/{} is damaged: {}", folder, file.name(), why);
        reportDamage("shards/" + file.name() + " is damaged: " + why);
        mender.wake();
    }

    /** For a file whose pages are intact, but whose entries are not those that the log continues. */
    void markWrong(StoredFile file, String why) {
        file.isWrong = true;
        markDamaged(file, why);
    }

    /** For a replica so far behind that no other has its next epochs. It needs a newer file of every shard. */
    void skipTo(long epoch) {
        LOG.info("{}: no replica has the epochs after {} any more, so it takes their files", folder, log.through());
        isWhole = false;
        forgetSums();
        scrub.checkAgain("it is being copied");
        log.skipTo(epoch);
        mender.wake();
    }

    void reportDamage(String what) {
        damage = what;
        scrub.damaged(what + obstacle);
    }

    /** Tells status why the damage that was reported, if any, has not been repaired yet. */
    void reportObstacle(String why) {
        if (!damage.isEmpty()) {
            obstacle = "; " + why;
            scrub.checkAgain(damage + obstacle);
        }
    }

    void forgetDamage() {
        damage = "";
        obstacle = "";
    }

    /** Forgets what the memory has of a shard, so that it is loaded again from its current file. */
    void unload(int shard) {
        shards.locked(() -> {
            markIncomplete();
            forgetSums();
            shards.drop(shard);
        });
    }

    /** Asks for saved layers with all the changes so far. Does not wait. */
    void renewLayers() {
        shards.all().forEach(shards::wantSaved);
    }

    /** From this node's files if they have the start of the gap, and otherwise from the nearest replica that has. */
    Patch patch(Gap gap) {
        Patch own = log.patch(gap);
        return own.fits(gap) ? own : own.or(others.patch(gap));
    }

    Inventory inventory() {
        List<Inventory.File> described = files.all().stream()
                .filter(StoredFile::isSource)
                .map(StoredFile::describe)
                .toList();
        List<Inventory.Layer> saved = shape.shards().stream()
                .flatMap(shard -> layers
                        .saved(shard)
                        .map(layer -> new Inventory.Layer(shard, layer.fileEpoch(), layer.epoch(), layer.pages()))
                        .stream())
                .toList();
        return new Inventory(state.self(), log.start(), log.through(), isCompleteOnDisk(), described, saved);
    }

    /** It has a task of its own, because the deltas need the cache's memory most while syncs are slow. */
    private void keepSizingCache() {
        while (true) {
            node.memory.sleepUnlessSqueezed(node.tuning.syncMillis);
            node.memory.resizeCache(this);
            warmer.review();
        }
    }

    private void keepUp() {
        while (true) {
            node.memory.sleepUnlessSqueezed(node.tuning.syncMillis);
            mender.wake();
            rewriter.giveUpSpillsIfDiskIsShort();
            files.closeUnused();
            layers.deleteOutdated();
            try {
                log.sync();
                trim();
            } catch (TercetException full) {
                LOG.warn("{}: could not sync or trim the change log: {}", folder, full.getMessage());
            }
        }
    }

    /** No rewind and no question can reach the epochs through this one. */
    long unaskedThrough() {
        long historyEpochs =
                state.record().epochs(1_000L * state.record().settings().historyS());
        return Math.min(state.progress().archived(), state.progress().watermark() - historyEpochs);
    }

    /** The log keeps what any file, any rewind, any export and any question about the recent past may need. */
    private void trim() {
        long needed = Math.min(
                files.oldestEpoch(),
                Math.max(
                        log.start(),
                        Math.min(unaskedThrough(), state.exportHolds().oldest())));
        for (LoadedShard loaded : shards.all()) {
            needed = Math.min(needed, loaded.epoch);
        }
        log.trim(
                isCompleteOnDisk() ? needed : Long.MIN_VALUE,
                Math.max(1, rewriteEpochs() / node.tuning.logFilesPerRewrite));
    }

    /** An erased entry lasts until the next rewrite, and in the log until every shard has had that. */
    private long rewriteEpochs() {
        long boundMillis = 1_000 * state.record().settings().erasureS();
        return state.record()
                .epochs(Math.min(
                        node.tuning.rewriteMillis,
                        boundMillis / node.platform.tuning().forgetting().rewritesPerBound));
    }

    /** Succeeds only if what is on the device has been read, and makes up every shard. */
    private void scrub(LongConsumer throttle) {
        requireComplete();
        scrub.reading();
        List<String> leftovers = files.leftovers();
        List<String> setAside = log.setAside();
        log.verify(throttle);
        for (int shard : shape.shards()) {
            StoredFile file = files.current(shard);
            if (!file.isDamaged && !files.check(file, throttle)) {
                markDamaged(file, "a page fails its checksum");
            } else if (!file.isDamaged && !files.wouldOpen(file)) {
                markDamaged(file, "it has lost its name or its label");
            }
        }
        mender.wake();
        requireComplete();
        files.deleteCopies();
        if ((!leftovers.isEmpty() || !setAside.isEmpty()) && isSafeAtTwoSites()) {
            leftovers.forEach(files::deleteLeftover);
            log.deleteSetAside(setAside);
        }
    }

    private void requireComplete() {
        requireUndisputed();
        if (!isSound()
                || !isCompleteOnDisk()
                || log.through() < state.progress().archived()) {
            throw new TercetException(ErrorCode.NOT_READY, "it is still being loaded, copied or repaired");
        }
    }

    private boolean isSafeAtTwoSites() {
        long archived = state.progress().archived();
        return log.durable() >= archived
                && node.membership.peers().graphs(shape.part()).stream()
                        .filter(other ->
                                others.isRemote(other.node()) && other.report().durable() >= archived)
                        .flatMap(other -> node.membership.peers().report(other.node()).stream())
                        .anyMatch(report -> report.isVerified(folder));
    }

    Chunk readLog(long after, long tags, int referencesFor) {
        requireUndisputed();
        return log.read(after, tags, referencesFor);
    }
}
