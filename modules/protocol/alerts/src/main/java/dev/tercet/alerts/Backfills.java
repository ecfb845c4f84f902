package dev.tercet.alerts;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells old records from live ones. An edge carries only its stamp, which it may share with any producer's. So the
 * registry says which process took backfills at which stamps, and that process is asked about the edges. If it cannot
 * say, all edges with those stamps are taken for old ones.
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

        Spans with(Loader loader, List<Long> stamps) {
            List<Span> joined = new ArrayList<>();
            Stream.concat(
                            spans.stream().filter(span -> loader.equals(span.loader)),
                            stamps.stream().map(stamp -> new Span(stamp, stamp, loader)))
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

    /** @param old a bit for each edge that was asked about */
    record Reply(byte[] old) {}

    private static final Rpc<Question, Reply> ASK = new Rpc<>("alerts.backfilled", Question.class, Reply.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final Document<Spans> document;
    private final Turns turns;
    private final BackfilledEdges taken;
    private final NavigableSet<Long> waiting = new TreeSet<>();
    private Spans saved = Spans.NONE;
    private @Nullable Loader self;

    Backfills(Platform platform, Membership membership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.document = new Document<>(platform, "alerts-backfills", Spans.class, Spans.NONE);
        this.turns = new Turns(platform);
        this.taken = new BackfilledEdges(platform.tuning().alerts().backfilledEdges);
        membership.network().serve(ASK, this::answer);
    }

    /** All the batches that are waiting share one write. */
    void mark(long stamp, Edges records) {
        if (records.size() == 0) {
            return;
        }
        taken.add(stamp, scheduler.offload(() -> BackfilledEdges.fingerprints(records)));
        Loader loader = self();
        waiting.add(stamp);
        try {
            turns.run(() -> {
                if (saved.at(stamp).noneMatch(span -> loader.equals(span.loader))) {
                    saved = document.change(spans -> spans.with(
                            loader,
                            Stream.concat(waiting.stream(), Stream.of(stamp)).toList()));
                }
            });
        } finally {
            waiting.remove(stamp);
        }
    }

    /** Frees the memory of backfills that no scan can date any more. */
    void tidy() {
        ClusterState state = membership.state();
        int reachS = state.record().settings().historyS() + platform.tuning().alerts().lookBackS;
        taken.forgetThrough(state.watermarkMillis() - 1_000L * reachS);
    }

    /** For one scan. The function picks the edges that came in a backfill. */
    Function<List<Link>, Set<Link>> read() {
        Spans spans = document.read().value();
        Set<Loader> silent = new HashSet<>();
        return links -> {
            Set<Link> old = new HashSet<>();
            scheduler
                    .offload(() -> byLoader(spans, links))
                    .forEach((loader, some) -> old.addAll(
                            loader.map(known -> ask(known, some, silent)).orElse(some)));
            return old;
        };
    }

    private static Map<Optional<Loader>, List<Link>> byLoader(Spans spans, List<Link> links) {
        Map<Optional<Loader>, List<Link>> found = new LinkedHashMap<>();
        links.forEach(link -> spans.at(link.stamp())
                .forEach(span -> found.computeIfAbsent(Optional.ofNullable(span.loader), _ -> new ArrayList<>())
                        .add(link)));
        return found;
    }

    /** @param silent those that have not answered in this scan, and are not waited for again */
    private List<Link> ask(Loader loader, List<Link> links, Set<Loader> silent) {
        try {
            if (!silent.contains(loader) && membership.peers().isAlive(loader.node)) {
                Reply reply = scheduler.await(membership
                        .crossSite()
                        .call(
                                loader.node,
                                ASK,
                                new Question(loader, links),
                                platform.tuning().alerts().copyTimeoutMillis));
                return BitSet.valueOf(reply.old).stream().mapToObj(links::get).toList();
            }
        } catch (TercetException e) {
            LOG.debug("{} did not say which edges it has backfilled: {}", loader.node, e.getMessage());
        }
        silent.add(loader);
        return links;
    }

    private Reply answer(Question question) {
        if (!question.loader.equals(self)) {
            throw new TercetException(ErrorCode.NOT_FOUND, "an earlier process took that backfill");
        }
        Predicate<Link> isOld = taken.snapshot();
        return scheduler.offload(() -> {
            BitSet old = new BitSet();
            IntStream.range(0, question.links.size()).forEach(i -> old.set(i, isOld.test(question.links.get(i))));
            return new Reply(old.toByteArray());
        });
    }

    private Loader self() {
        if (self == null) {
            self = new Loader(membership.state().self(), scheduler.random().nextInt());
        }
        return self;
    }
}
