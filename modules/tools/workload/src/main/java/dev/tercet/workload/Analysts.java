package dev.tercet.workload;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.NodeClient;
import dev.tercet.model.TercetException;
import dev.tercet.workload.History.Kind;
import dev.tercet.workload.History.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Each analyst asks a random node a random question about twice a second, and adds no watermark to help it. */
final class Analysts {
    static final int SURGE_WINDOW_S = 10;
    static final int LIMIT = 20;

    private static final int RING_WINDOW_S = 60;
    private static final long MAX_PAUSE_MS = 1_000;
    private static final long RETRY_MS = 200;
    /** Rings are the costliest question, and change slowly. */
    private static final int QUESTIONS_PER_RINGS = 100;

    private record Reply(
            Kind kind,
            long watermark,
            long since,
            List<Row> rows,
            @Nullable List<List<Long>> rings) {}

    private interface Question extends BiFunction<NodeClient, Moment, Reply> {}

    private final Load load;
    private final List<Long> watch;
    private final List<NodeClient> nodes;
    private final Balancer balancer;
    private final Recorder recorder;
    private final List<Question> mix = new ArrayList<>();

    Analysts(Load load, List<Long> watch, List<NodeClient> nodes, Recorder recorder) {
        this.load = load;
        this.watch = watch;
        this.nodes = nodes;
        this.balancer = new Balancer(nodes);
        this.recorder = recorder;
        mix.addAll(Collections.nCopies(5, this::count));
        mix.addAll(Collections.nCopies(4, this::oneSubscriber));
        mix.add(this::allWatched);
        if (load.surges()) {
            mix.add(this::surges);
        }
    }

    Void work(CountDownLatch finished) throws InterruptedException {
        RandomGenerator random = ThreadLocalRandom.current();
        while (!finished.await(random.nextLong(MAX_PAUSE_MS), TimeUnit.MILLISECONDS)) {
            boolean rings = load.rings() && random.nextInt(QUESTIONS_PER_RINGS) == 0;
            ask(rings ? this::rings : mix.get(random.nextInt(mix.size())), Moment.LATEST);
        }
        return null;
    }

    /** Gets the graph's counts and every watched subscriber's at a watermark that includes the stamp. */
    void awaitCounted(long stamp) throws InterruptedException {
        long deadlineMs = System.currentTimeMillis() + load.patience().toMillis();
        for (Question question : List.<Question>of(this::count, this::allWatched)) {
            while (!ask(question, Moment.atLeast(stamp))) {
                if (System.currentTimeMillis() > deadlineMs) {
                    recorder.problem("liveness: no answer reached the last stamp, " + stamp);
                    return;
                }
                Thread.sleep(RETRY_MS);
            }
        }
    }

    private boolean ask(Question question, Moment moment) {
        long askedMs = System.currentTimeMillis();
        Reply reply;
        try {
            reply = askAny(question, moment);
            if (reply.watermark < moment.minWatermark()) {
                recorder.problem("monotone: %d answers a question for %d or later"
                        .formatted(reply.watermark, moment.minWatermark()));
            }
        } catch (TercetException _) {
            reply = new Reply(Kind.UNANSWERED, 0, 0, List.of(), null);
        }
        recorder.add(new History.Answer(
                reply.kind,
                askedMs,
                System.currentTimeMillis(),
                reply.watermark,
                reply.since,
                reply.rows,
                reply.rings));
        return reply.kind != Kind.UNANSWERED;
    }

    /** As our clients do, it goes to another node if the first is dead or starting. Any other refusal stands. */
    private Reply askAny(Question question, Moment moment) {
        NodeClient node = balancer.next();
        try {
            return question.apply(node.among(nodes), moment);
        } catch (TercetException e) {
            if (node.isPaused() || !node.isReady()) {
                balancer.leaveOut(node);
                return question.apply(balancer.next().among(nodes), moment);
            }
            throw e;
        }
    }

    private Reply count(NodeClient node, Moment moment) {
        Answers.Count count = node.count(moment);
        return new Reply(
                Kind.COUNTS,
                count.watermark(),
                0,
                List.of(new Row(Recount.GRAPH, count.triangles(), count.edges())),
                null);
    }

    private Reply oneSubscriber(NodeClient node, Moment moment) {
        long number = watch.get(ThreadLocalRandom.current().nextInt(watch.size()));
        return counts(List.of(number), node.subscriber(number, moment));
    }

    private Reply allWatched(NodeClient node, Moment moment) {
        return counts(watch, node.subscribers(watch, moment));
    }

    private Reply counts(List<Long> asked, Answers.Subscribers answer) {
        List<Row> rows = answer.subscribers().stream()
                .map(row -> new Row(row.subscriber(), row.triangles(), row.contacts()))
                .toList();
        if (!rows.stream().map(Row::subscriber).toList().equals(asked)) {
            recorder.problem(
                    "exact: the answer at %d is not about the subscribers asked for".formatted(answer.watermark()));
        }
        return new Reply(Kind.COUNTS, answer.watermark(), 0, rows, null);
    }

    private Reply surges(NodeClient node, Moment moment) {
        Answers.Surges answer = node.surges(SURGE_WINDOW_S, LIMIT, moment);
        List<Row> rows = answer.subscribers().stream()
                .map(surge -> new Row(surge.subscriber(), surge.closed(), 0))
                .toList();
        return new Reply(Kind.SURGES, answer.watermark(), answer.since(), rows, null);
    }

    private Reply rings(NodeClient node, Moment moment) {
        Answers.Rings answer = node.rings(RING_WINDOW_S, LIMIT, moment);
        return new Reply(
                Kind.RINGS,
                answer.watermark(),
                answer.since(),
                List.of(),
                answer.rings().stream().map(Answers.Ring::members).toList());
    }
}
