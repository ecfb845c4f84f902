package dev.tercet.slice;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.SliceReport;
import dev.tercet.feed.EpochLog;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Feeds;
import dev.tercet.feed.Gap;
import dev.tercet.feed.LogRepair;
import dev.tercet.feed.Merge;
import dev.tercet.feed.Patch;
import dev.tercet.kernel.SliceGraph;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Generation;
import dev.tercet.model.Numbers;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.Deadlines;
import dev.tercet.platform.tuning.SliceTuning;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a slice: a {@link Deduplicator} that fills the first-seen log, and a {@link Closer} that turns the site's
 * logs into credits. Always applied &le; sifted. On disk it keeps the log, and {@link Snapshots}.
 *
 * <p>When a newer generation needs the room, the slice lets its graph go and stops counting. It goes on serving its
 * log, which is what the newer one reads.
 */
final class Slice implements HostedParts.Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Slice.class);

    private final Platform platform;
    private final Membership membership;
    private final Feeds feeds;
    private final Part part;
    private final Generation generation;
    private final long seed;
    private final Scope scope;
    /** Whatever uses the graph. */
    private final Scope counting;

    private final String folder;
    private final Archives archives;
    private final Signal advanced;
    private final CreditLog credits;

    @SuppressWarnings("NullAway.Init")
    private FirstSeenLog log;

    @SuppressWarnings("NullAway.Init")
    private SharedGraph graph;

    @SuppressWarnings("NullAway.Init")
    private Dating dating;

    @SuppressWarnings("NullAway.Init")
    private Snapshots snapshots;

    @SuppressWarnings("NullAway.Init")
    private Closer closer;

    private long taken;

    Slice(Platform platform, Membership membership, Feeds feeds, Part part, Scope scope, String folder) {
        this.platform = platform;
        this.membership = membership;
        this.feeds = feeds;
        this.part = part;
        this.generation =
                membership.state().record().generation(part.generation()).orElseThrow();
        this.seed = membership.state().record().seed();
        this.scope = scope;
        this.counting = scope.child();
        this.folder = folder;
        this.archives = new Archives(membership, part, generation.parts(part.site()), held());
        this.advanced = new Signal(platform.scheduler());
        this.credits = new CreditLog(platform, membership, part.generation(), folder + "/credits", scope::close);
    }

    @Override
    public void run() {
        credits.deleteOldFiles();
        EpochLog files =
                new EpochLog(platform, folder, membership.state().record().firstEpoch(), salt());
        LogRepair repair = new LogRepair(platform, files);
        log = new FirstSeenLog(platform, files, repair);
        graph = new SharedGraph(
                scheduler(),
                new SliceGraph(
                        membership.state().homes(),
                        plan(),
                        part.site(),
                        part.index(),
                        generation.parts(part.site()),
                        seed,
                        platform.threads()));
        dating = new Dating(scheduler(), log, membership.state().homes(), tuning());
        snapshots = new Snapshots(this, platform, folder + "/snapshots");
        closer = new Closer(this, credits);
        feeds.offer(scope, FeedId.firstSeen(part), log);
        feeds.offer(scope, FeedId.credits(part), credits);
        new LogKeeper(this, folder, files, repair).start(scope);
        scope.spawn("sync " + folder, log::keepSyncing);
        counting.spawn("dating", dating::keepScanning);
        counting.spawn("deduplicator", new Deduplicator(this)::run);
        scope.spawn("eviction", this::giveWay);
        CompletableFuture<Void> failure = new CompletableFuture<>();
        counting.spawn("closer", () -> {
            try {
                credits.dropThrough(snapshots.restore());
                advanced.fire();
                snapshots.start(counting);
                closer.run();
            } catch (TercetException e) {
                failure.completeExceptionally(e);
            }
        });
        scheduler().await(failure);
    }

    @Override
    public void release() {
        if (graph != null) {
            graph.close();
        }
    }

    private void giveWay() {
        membership.memory().awaitEviction(generation);
        LOG.warn("Letting go of the graph of {}, to make room for the recount", folder);
        counting.close();
        scheduler().await(counting.ended());
        graph.empty();
    }

    private int salt() {
        return Long.hashCode(Numbers.hash((long) part.generation() << 24 | part.site() << 16 | part.index(), seed));
    }

    /** What this replica's log has of a gap. */
    Patch patch(Gap gap) {
        if (log == null) {
            throw new TercetException(ErrorCode.NOT_READY, membership.state().self() + " is opening " + folder);
        }
        return scheduler().await(scope.async(() -> log.patch(gap)));
    }

    Optional<SliceReport> report() {
        return Optional.ofNullable(closer)
                .map(_ -> new SliceReport(
                        part,
                        log.through(),
                        log.durable(),
                        applied(),
                        closer.isLoading() || counting.isClosed(),
                        graph.bytes(),
                        graph.work()));
    }

    /**
     * Runs a question once the graph has reached the epoch. The graph outlives it.
     */
    <T> T ask(long epoch, long timeoutMillis, Supplier<T> question) {
        if (counting.isClosed()) {
            throw new TercetException(
                    ErrorCode.NOT_READY,
                    membership.state().self() + " has let go of its graph to make room for a recount");
        }
        return scheduler().await(counting.async(() -> {
            if (!advanced.await(() -> closer != null && applied() >= epoch, timeoutMillis)) {
                throw new TercetException(
                        ErrorCode.NOT_READY, membership.state().self() + " is catching up");
            }
            return question.get();
        }));
    }

    static Edges decode(Merge.Epoch epoch, long classes) {
        return decode(epoch.payloads(), classes);
    }

    static Edges decode(List<byte[]> payloads, long classes) {
        Edges edges = new Edges(payloads.stream()
                .mapToInt(payload -> EdgeCodec.count(payload, classes))
                .sum());
        payloads.forEach(payload -> EdgeCodec.decode(payload, classes, edges));
        return edges;
    }

    Merge merge(long after) {
        return feeds.merge(counting, after);
    }

    /** Unlike {@link #merge}, it outlives the graph, as the log does. */
    Merge mergeForRepair(long after) {
        return feeds.merge(scope, after);
    }

    void addLanes(Merge merge) {
        ClusterRecord record = membership.state().record();
        for (int site = 0; site < record.sites(); site++) {
            for (int lane = 0; lane < record.settings().lanesPerSite(); lane++) {
                merge.add(FeedId.lane(site, lane), held());
            }
        }
    }

    /** As {@link Merge#next}, but returns edges only when the graph has room for them. */
    Merge.Step next(Merge merge, long cursor, long maxBytes, long timeoutMillis) {
        membership.state().changed().await(() -> !holdsUpTheAnswers(), tuning().giveWayMillis);
        return admit(merge.next(membership.memory().stepBytes(cursor, maxBytes), timeoutMillis), cursor);
    }

    /** Waits until the graph has room for the step's edges, which follow the cursor. */
    Merge.Step admit(Merge.Step step, long cursor) {
        if (!step.epochs().isEmpty()) {
            membership.memory().awaitRoom(cursor);
            taken = Math.max(taken, step.through());
        }
        return step;
    }

    /** A recount takes processor time that the generation that answers may need, unless that cannot advance. */
    private boolean holdsUpTheAnswers() {
        ClusterRecord record = membership.state().record();
        Progress progress = membership.state().progress();
        return part.generation() > progress.generation()
                && applied() < progress.watermark() - record.epochs(deadlines().lateMillis)
                && membership.diagnosis().lagMillis() > deadlines().lateMillis
                && membership.diagnosis().canAdvance();
    }

    long applied() {
        return credits.through();
    }

    /** No edge in the graph is newer than this epoch. */
    long entered() {
        return Math.max(closer.entered(), snapshots.ended());
    }

    /** Like {@link #entered}, for edges that are only sifted too. */
    long taken() {
        return Math.max(taken, snapshots.ended());
    }

    /** The classes of the edges that this site keeps. */
    long held() {
        return plan().held().get(part.site());
    }

    /** Whether the number hashes to this slice. */
    boolean owns(long number) {
        return Numbers.part(number, seed, generation.parts(part.site())) == part.index();
    }

    Archives archives() {
        return archives;
    }

    SliceTuning tuning() {
        return platform.tuning().slice();
    }

    Deadlines deadlines() {
        return platform.tuning().deadlines();
    }

    Snapshots snapshots() {
        return snapshots;
    }

    Closer closer() {
        return closer;
    }

    Dating dating() {
        return dating;
    }

    Signal advanced() {
        return advanced;
    }

    Scheduler scheduler() {
        return platform.scheduler();
    }

    Membership membership() {
        return membership;
    }

    Part part() {
        return part;
    }

    Generation generation() {
        return generation;
    }

    Plan plan() {
        return generation.plan();
    }

    FirstSeenLog log() {
        return log;
    }

    SharedGraph graph() {
        return graph;
    }
}
