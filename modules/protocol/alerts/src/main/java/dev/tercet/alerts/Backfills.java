package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Document;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells old records from live ones. An edge carries only its stamp, which it may share with any producer's. So the
 * registry says which process took backfills at which stamps, and that process is asked about the edges. An edge is old only
 * if that process says so. If it no longer can, a false alert is better than a hidden ring, and the alert says so.
 * The registry is told before a batch is saved, since the process may die before it learns the stamp.
 */
final class Backfills {
    private static final Logger LOG = LoggerFactory.getLogger(Backfills.class);

    /** Stamps this close together belong to one load, which keeps the document small. */
    private static final long JOIN_MILLIS = 1_000;

    private static final int MAX_SPANS = 2_000;

    /** @param process a random number, which tells one start of the node from another */
    record Loader(String node, int process) {}

    /** @param loader null if an earlier release wrote the span */
    record Span(long from, long through, @Nullable Loader loader) {
        boolean covers(long stamp) {
            return from <= stamp && stamp <= through;
        }

        boolean covers(Span other) {
            return Objects.equals(loader, other.loader) && covers(other.from) && covers(other.through);
        }
    }

    /** @param spans by their ends, oldest first */
    record Spans(List<Span> spans) {
        static final Spans NONE = new Spans(List.of());

        /** A scan asks about recent stamps, so this mostly ends at the newest span. */
        Stream<Span> at(long stamp) {
            return spans.reversed().stream()
                    .takeWhile(span -> span.through >= stamp)
                    .filter(span -> span.covers(stamp));
        }

        Spans with(Loader loader, List<Span> more) {
            List<Span> joined = new ArrayList<>();
            Stream.concat(spans.stream().filter(span -> loader.equals(span.loader)), more.stream())
                    .sorted(Comparator.comparingLong(Span::from))
                    .forEach(span -> {
                        boolean joins = !joined.isEmpty() && span.from <= joined.getLast().through + JOIN_MILLIS;
                        Span first = joins ? joined.removeLast() : span;
                        joined.add(new Span(first.from, Math.max(first.through, span.through), loader));
                    });
            spans.stream().filter(span -> !loader.equals(span.loader)).forEach(joined::add);
            joined.sort(Comparator.comparingLong(Span::through));
            return new Spans(List.copyOf(joined.subList(Math.max(0, joined.size() - MAX_SPANS), joined.size())));
        }
    }

    record Question(Loader loader, List<Link> links) {}

    /** Both have a bit for each edge that was asked about. */
    record Reply(byte[] old, byte[] unsettled, long forgottenThrough) {}

    private static final Reply FORGOTTEN = new Reply(new byte[0], new byte[0], Long.MAX_VALUE);
    private static final Rpc<Question, Reply> ASK = new Rpc<>("alerts.backfilled", Question.class, Reply.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final Document<Spans> document;
    private final Turns turns;
    private final BackfilledEdges taken;
    private final Mutex takenLock;
    private final AlertTuning tuning;
    private final long stampRangeMillis;
    private final List<Span> waiting = new ArrayList<>();

    /** How many batches may be saved without a mark, by the second at which the range of their stamps begins. */
    private final NavigableMap<Long, Integer> unsettled = new TreeMap<>();

    private Spans saved = Spans.NONE;
    private @Nullable Loader self;

    Backfills(Platform platform, Membership membership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.document = new Document<>(platform, "alerts-backfills", Spans.class, Spans.NONE);
        this.tuning = platform.tuning().alerts();
        this.stampRangeMillis = JOIN_MILLIS + platform.tuning().ingest().replyMillis + 2 * tuning.stampErrorMillis;
        this.turns = new Turns(platform);
        this.taken = new BackfilledEdges(
                platform.disk(),
                platform.tuning().store().spareDiskBytes,
                platform.tuning().alerts());
        this.takenLock = new Mutex(scheduler);
        membership.network().serve(ASK, this::answer);
    }

    /** See {@link Alerts#beginBackfill}. */
    long begin() {
        if (!membership.clock().isKnown()) {
            throw new TercetException(ErrorCode.NOT_READY, "the sites have not agreed on the time yet");
        }
        long from = Math.floorDiv(membership.clock().nowMillis() - tuning.stampErrorMillis, JOIN_MILLIS) * JOIN_MILLIS;
        announce(new Span(from, from + stampRangeMillis, self()), tuning.backfillAheadMillis);
        unsettled.merge(from, 1, Integer::sum);
        return from;
    }

    void end(long ticket) {
        unsettled.computeIfPresent(ticket, (_, batches) -> batches == 1 ? null : batches - 1);
    }

    void mark(long stamp, Edges records) {
        if (records.size() == 0) {
            return;
        }
        int[] fingerprints = scheduler.offload(() -> BackfilledEdges.fingerprints(records));
        takenLock.run(() -> scheduler.offload(() -> taken.add(stamp, fingerprints)));
        announce(new Span(stamp, stamp, self()), 0);
    }

    /** All the batches that are waiting share one write, which goes on if they give up. */
    private void announce(Span needed, long aheadMillis) {
        if (isSaved(needed)) {
            return;
        }
        Span wanted = new Span(needed.from, needed.through + aheadMillis, needed.loader);
        CompletableFuture<Boolean> written = platform.scope().async(() -> {
            waiting.add(wanted);
            try {
                turns.run(() -> {
                    if (!isSaved(needed)) {
                        saved = document.change(spans -> spans.with(self(), List.copyOf(waiting)));
                    }
                });
                return true;
            } finally {
                waiting.remove(wanted);
            }
        });
        try {
            scheduler.await(written, tuning.backfillRegistryMillis);
        } catch (TercetException e) {
            throw new TercetException(
                    ErrorCode.NO_QUORUM, "a backfill needs the registry, which has not confirmed: " + e.getMessage());
        }
    }

    private boolean isSaved(Span needed) {
        return saved.at(needed.through).anyMatch(span -> span.covers(needed));
    }

    /** Frees the memory of backfills that no scan can date any more. */
    void tidy() {
        ClusterState state = membership.state();
        int reachS = state.record().settings().historyS() + platform.tuning().alerts().lookBackS;
        long stamp = state.watermarkMillis() - 1_000L * reachS;
        unsettled.headMap(stamp - stampRangeMillis).clear();
        if (self != null) {
            takenLock.run(() -> scheduler.offload(() -> taken.forgetThrough(stamp)));
        }
    }

    ForScan forScan() {
        return new ForScan(document.read().value());
    }

    /** What one scan learns. */
    final class ForScan {
        private final Spans spans;
        private final Set<Link> doubtful = new HashSet<>();

        private ForScan(Spans spans) {
            this.spans = spans;
        }

        /** Picks the edges that came in a backfill. It fails if a loader is up but slow, and the scan is then repeated. */
        Set<Link> old(List<Link> links) {
            Set<Link> old = new HashSet<>();
            scheduler.offload(() -> byLoader(spans, links)).forEach((loader, some) -> {
                Reply reply = loader.map(known -> ask(known, some)).orElse(FORGOTTEN);
                BitSet.valueOf(reply.old).stream().mapToObj(some::get).forEach(old::add);
                BitSet.valueOf(reply.unsettled).stream().mapToObj(some::get).forEach(doubtful::add);
                some.stream()
                        .filter(link -> link.stamp() <= reply.forgottenThrough)
                        .forEach(doubtful::add);
            });
            return old;
        }

        /** Warns of edges whose loader could not say. */
        Ring qualified(Ring ring) {
            return ring.links().stream().noneMatch(doubtful::contains)
                    ? ring
                    : new Ring(
                            ring.members(),
                            ring.links(),
                            ring.ties(),
                            ring.formed(),
                            ring.score(),
                            ring.closed(),
                            ring.reason() + " Some links may be old records, from a backfill at that time.");
        }
    }

    private static Map<Optional<Loader>, List<Link>> byLoader(Spans spans, List<Link> links) {
        Map<Optional<Loader>, List<Link>> found = new LinkedHashMap<>();
        links.forEach(link -> spans.at(link.stamp())
                .forEach(span -> found.computeIfAbsent(Optional.ofNullable(span.loader), _ -> new ArrayList<>())
                        .add(link)));
        return found;
    }

    private Reply ask(Loader loader, List<Link> links) {
        if (!membership.peers().isAlive(loader.node)) {
            return FORGOTTEN;
        }
        return scheduler.await(membership
                .crossSite()
                .call(
                        loader.node,
                        ASK,
                        new Question(loader, links),
                        platform.tuning().alerts().copyTimeoutMillis));
    }

    private Reply answer(Question question) {
        if (!question.loader.equals(self)) {
            return FORGOTTEN;
        }
        NavigableSet<Long> starts = new TreeSet<>(unsettled.keySet());
        return takenLock.get(() -> scheduler.offload(() -> {
            BitSet doubtful = new BitSet();
            for (int i = 0; i < question.links.size(); i++) {
                long stamp = question.links.get(i).stamp();
                Long from = starts.floor(stamp);
                doubtful.set(i, from != null && stamp <= from + stampRangeMillis);
            }
            BitSet old = new BitSet();
            try {
                IntStream.range(0, question.links.size()).forEach(i -> old.set(i, taken.has(question.links.get(i))));
            } catch (TercetException damaged) {
                LOG.warn("The edges of a backfill are lost, and may raise alerts: {}", damaged.getMessage());
                return FORGOTTEN;
            }
            return new Reply(old.toByteArray(), doubtful.toByteArray(), taken.forgottenThrough());
        }));
    }

    private Loader self() {
        if (self == null) {
            self = new Loader(membership.state().self(), scheduler.random().nextInt());
        }
        return self;
    }
}
