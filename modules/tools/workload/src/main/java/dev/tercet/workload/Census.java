package dev.tercet.workload;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Asks a running cluster about every subscriber, all at one watermark. */
public final class Census {
    private static final int ASKERS = 32;
    /** A stamp may be this far ahead of true time. */
    private static final long STAMP_TOLERANCE_MS = 2_000;

    private static final long CATCH_UP_MS = 20_000;

    private Census() {}

    /** Checks a cluster that has saved these records and no others. Each array holds pairs of numbers. */
    public static Verdict check(List<long[]> pieces, Answers cluster) {
        long savedBy = System.currentTimeMillis() + STAMP_TOLERANCE_MS;
        Records records = new Records(pieces.stream()
                .map(ends -> new Records.Piece(0, 0, ends.length / 2, () -> ends))
                .toList());
        Recount truth = new Recount(records, Map.of());
        Answers.Count count = cluster.count(Moment.LATEST);
        if (count.edges() < truth.atTheEnd().edges()) {
            count = cluster.count(new Moment(false, savedBy, null, CATCH_UP_MS));
        }
        Findings findings = new Findings();
        findings.used("full recount");
        compare(cluster, count, truth, Recount.THE_END, findings);
        return findings.verdict(GraphShape.of(records, truth), null);
    }

    /** @param stamp one at which the recount has the graph of that count */
    static void compare(Answers cluster, Answers.Count count, Recount truth, long stamp, Findings findings) {
        findings.used("every subscriber asked and compared");
        findings.compare(
                Recount.GRAPH, count.watermark(), truth.at(Recount.GRAPH, stamp), count.triangles(), count.edges());
        LongFunction<Workload.Totals> totals = truth.everyoneAt(stamp);
        askEveryone(
                cluster,
                count.watermark(),
                truth.subscribers(),
                (number, row) -> findings.compare(
                        number, count.watermark(), totals.apply(number), row.triangles(), row.contacts()));
    }

    /** Needs no recount: a triangle has three members, and an edge two ends. */
    static void addUp(Answers cluster, Answers.Count count, NumberTable subscribers, Findings findings) {
        findings.used("every subscriber asked and added up");
        LongAdder triangles = new LongAdder();
        LongAdder contacts = new LongAdder();
        askEveryone(cluster, count.watermark(), subscribers, (_, row) -> {
            triangles.add(row.triangles());
            contacts.add(row.contacts());
        });
        findings.check(
                triangles.sum() == 3 * count.triangles() && contacts.sum() == 2 * count.edges(),
                () -> "exact: at %d, the graph has %d triangles and %d edges, but its subscribers' add up to %d and %d"
                        .formatted(
                                count.watermark(), count.triangles(), count.edges(), triangles.sum(), contacts.sum()));
    }

    private static void askEveryone(
            Answers cluster, long watermark, NumberTable subscribers, BiConsumer<Long, Answers.Subscriber> rows) {
        AtomicLong nextPlace = new AtomicLong();
        Runnable asker = () -> {
            for (long from; (from = nextPlace.getAndAdd(Answers.MAX_SUBSCRIBERS)) < subscribers.places(); ) {
                List<Long> numbers = LongStream.range(
                                from, Math.min(subscribers.places(), from + Answers.MAX_SUBSCRIBERS))
                        .map(place -> subscribers.at((int) place))
                        .filter(number -> number != 0)
                        .boxed()
                        .toList();
                if (!numbers.isEmpty()) {
                    Iterator<Answers.Subscriber> answer = cluster.subscribers(numbers, Moment.asOf(watermark))
                            .subscribers()
                            .iterator();
                    numbers.forEach(number -> rows.accept(number, answer.next()));
                }
            }
        };
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Object> done : threads.invokeAll(Collections.nCopies(ASKERS, Executors.callable(asker)))) {
                Driver.resultOf(done);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
