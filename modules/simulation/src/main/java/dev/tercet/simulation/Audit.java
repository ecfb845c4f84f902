package dev.tercet.simulation;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** After the last fault: finds out which batches count, and puts every kind of question to a cluster that must answer. */
final class Audit {
    private static final String PROMISE = "answers when whole";
    private static final long PATIENCE_MILLIS = 15_000;

    private final Cluster cluster;
    private final History history;

    Audit(Cluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
    }

    void run(Producers producers, Analysts analysts) {
        Moment afterAll = Moment.atLeast(cluster.now() + 1_000);
        long watermark = cluster.insist(
                        PROMISE, PATIENCE_MILLIS, engine -> engine.answers().count(afterAll))
                .watermark();
        List<Runnable> inquiries = new ArrayList<>();
        for (int from = 0; from < history.batches.size(); from += Answers.MAX_SUBSCRIBERS) {
            List<Batch> some =
                    history.batches.subList(from, Math.min(history.batches.size(), from + Answers.MAX_SUBSCRIBERS));
            List<Answers.Subscriber> markers =
                    rows(some.stream().map(batch -> batch.marker).toList(), afterAll);
            for (int i = 0; i < some.size(); i++) {
                Batch batch = some.get(i);
                boolean counts = markers.get(i).contacts() > 0;
                inquiries.add(() -> settle(batch, counts, watermark, producers));
            }
        }
        for (Question question : analysts.oneOfEachKind()) {
            inquiries.add(() -> persist(question.toString(), () -> {
                Cluster.Reply<?> reply = analysts.ask(cluster.pick(cluster.liveMachines()), question, Moment.LATEST);
                return reply.isOk() ? Optional.empty() : Optional.of(reply.error() + ", " + reply.detail());
            }));
        }
        inquiries.stream()
                .map(inquiry -> cluster.world.scope().async(() -> {
                    inquiry.run();
                    return true;
                }))
                .toList()
                .forEach(cluster.world.scheduler()::await);
        history.isAudited = true;
    }

    private void settle(Batch batch, boolean counts, long watermark, Producers producers) {
        Optional<Batch.Attempt> acknowledgement = batch.acknowledgement();
        if (batch.producer != null && !batch.isImpostor && (acknowledgement.isEmpty() || cluster.oneIn(4))) {
            persist(
                    "the look-up of " + batch,
                    () -> producers.lookUp(batch) ? Optional.empty() : Optional.of("it cannot tell"));
        }
        if (counts) {
            batch.countedFrom = acknowledgement
                    .map(Batch.Attempt::stamp)
                    .or(() -> batch.lookups.stream()
                            .map(Batch.Lookup::stamp)
                            .filter(Objects::nonNull)
                            .findFirst())
                    .orElseGet(() -> firstStampWith(batch.marker, watermark));
        }
    }

    /** By bisection, since a batch without a producer cannot be looked up. */
    private long firstStampWith(long marker, long watermark) {
        long without = cluster.now() - cluster.world.elapsedMillis() - 1_000;
        long with = watermark;
        while (with - without > 1) {
            long middle = (with + without) / 2;
            if (rows(List.of(marker), Moment.asOf(middle)).getFirst().contacts() > 0) {
                with = middle;
            } else {
                without = middle;
            }
        }
        return with;
    }

    private List<Answers.Subscriber> rows(List<Long> numbers, Moment moment) {
        return cluster.insist(
                        PROMISE, PATIENCE_MILLIS, engine -> engine.answers().subscribers(numbers, moment))
                .subscribers();
    }

    /** @param attempt gives the reason if it failed */
    private void persist(String what, Supplier<Optional<String>> attempt) {
        long deadline = cluster.now() + PATIENCE_MILLIS;
        for (Optional<String> failure = attempt.get(); failure.isPresent(); failure = attempt.get()) {
            if (cluster.now() > deadline) {
                throw new Violation(PROMISE, "no node answers " + what + ": " + failure.get());
            }
            cluster.sleep(100);
        }
    }
}
