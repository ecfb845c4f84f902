package dev.tercet.slice;

import dev.tercet.kernel.SliceGraph;
import dev.tercet.membership.HostedParts;
import dev.tercet.membership.Membership;
import dev.tercet.membership.SliceReport;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.TercetException;
import dev.tercet.route.EpochBuffer;
import dev.tercet.route.EpochLog;
import dev.tercet.route.FeedId;
import dev.tercet.route.Feeds;
import dev.tercet.route.Merge;
import dev.tercet.runtime.Platform;
import dev.tercet.runtime.Scheduler;
import dev.tercet.runtime.Scope;
import dev.tercet.runtime.Signal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a slice: a {@link Sieve} that fills the first-seen log, and a {@link Closer} that turns the site's
 * logs into credits. Always applied &le; sifted. The log is all that it keeps on disk.
 */
final class Slice implements HostedParts.Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Slice.class);

    private final Platform platform;
    private final Membership membership;
    private final Feeds feeds;
    private final Part part;
    private final Generation generation;
    private final Scope scope;
    private final String folder;
    private final Set<Part> damaged;
    private final Signal advanced;
    private final EpochBuffer credits;
    private FirstSeenLog log;
    private SharedGraph graph;
    private Dating dating;
    private Closer closer;

    /** @param damaged the parts whose files must be thrown away before they start again */
    Slice(
            Platform platform,
            Membership membership,
            Feeds feeds,
            Part part,
            Scope scope,
            String folder,
            Set<Part> damaged) {
        this.platform = platform;
        this.membership = membership;
        this.feeds = feeds;
        this.part = part;
        this.generation = membership.record().generation(part.generation()).orElseThrow();
        this.scope = scope;
        this.folder = folder;
        this.damaged = damaged;
        this.advanced = new Signal(platform.scheduler());
        this.credits = new EpochBuffer(platform.scheduler(), membership.record().firstEpoch());
    }

    @Override
    public void run() {
        log = new FirstSeenLog(scheduler(), openLog(), this::abandon);
        graph = new SharedGraph(
                scheduler(),
                new SliceGraph(
                        membership.homes(),
                        plan(),
                        part.site(),
                        part.index(),
                        generation.parts(part.site()),
                        membership.record().seed(),
                        platform.threads()));
        dating = new Dating(scheduler(), log, membership.homes());
        closer = new Closer(this, credits);
        feeds.offer(scope, FeedId.firstSeen(part), log);
        feeds.offer(scope, FeedId.credits(part), credits);
        scope.spawn("sync", log::keepSyncing);
        scope.spawn("dating", dating::keepScanning);
        scope.spawn("sieve", new Sieve(this)::run);
        closer.run();
    }

    @Override
    public void release() {
        if (graph != null) {
            graph.close();
        }
    }

    private EpochLog openLog() {
        if (damaged.contains(part)) {
            scheduler().offload(() -> platform.disk().delete(folder));
            damaged.remove(part);
        }
        long firstEpoch = membership.record().firstEpoch();
        EpochLog opened = new EpochLog(scheduler(), platform.disk(), folder, firstEpoch);
        if (opened.start() != firstEpoch) {
            damaged.add(part);
            throw new TercetException(ErrorCode.CORRUPT, folder + " has lost its first file");
        }
        return opened;
    }

    private void abandon(TercetException damage) {
        LOG.error("Rebuilding {} from other copies: {}", folder, damage.getMessage());
        damaged.add(part);
        scope.close();
    }

    Optional<SliceReport> report() {
        return Optional.ofNullable(closer)
                .map(_ -> new SliceReport(
                        part,
                        log.through(),
                        log.durable(),
                        applied(),
                        closer.isLoading(),
                        graph.bytes(),
                        graph.work()));
    }

    /**
     * Runs a question once the graph has reached the epoch. It runs in the replica's scope, so the graph outlives it.
     */
    <T> T ask(long epoch, long patienceMillis, Supplier<T> question) {
        return scheduler().await(scope.async(() -> {
            if (!advanced.await(() -> closer != null && applied() >= epoch, patienceMillis)) {
                throw new TercetException(ErrorCode.NOT_READY, membership.self() + " is catching up");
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
        return feeds.merge(scope, after);
    }

    long applied() {
        return credits.through();
    }

    /** No edge in the graph is newer than this epoch. */
    long entered() {
        return closer.entered();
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
