package dev.tercet.simulation;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import dev.tercet.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * After the last fault: finds out which batches count, and puts every kind of question to a cluster that must answer.
 */
final class Audit {
    static final String PROMISE = "answers when whole";
    private static final long TIMEOUT_MILLIS = 15_000;

    private final Cluster cluster;
    private final History history;

    Audit(Cluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
    }

    void run(Producers producers, Analysts analysts) {
        Moment afterAll = Moment.atLeast(cluster.now() + 1_000);
        long watermark = watermark(afterAll);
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
            inquiries.add(() -> demand(question, analysts));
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

    private void demand(Question question, Analysts analysts) {
        if (question instanceof Question.Triangles listing && Shapes.hasShortHistory(cluster.topology())) {
            retryUntilAnswered(listing.toString(), () -> failureWithinHistory(listing, analysts));
            // A cramped tuning looks at so few neighbours for each page that even a large one may outlast the history.
            if (!cluster.scenario.cramped()) {
                demandLargePages(listing.number(), analysts);
            }
        } else {
            retryUntilAnswered(question.toString(), () -> failure(ask(question, analysts)));
        }
    }

    private void demandLargePages(long number, Analysts analysts) {
        Question listing = new Question.Triangles(number, Answers.MAX_LIMIT);
        retryUntilAnswered(listing.toString(), () -> failure(ask(listing, analysts)));
    }

    /** A walk through many pages may rightly get a 410, but only if T has moved on by the whole history meanwhile. */
    private Optional<String> failureWithinHistory(Question listing, Analysts analysts) {
        long before = watermark(Moment.LATEST);
        Cluster.Reply<?> reply = ask(listing, analysts);
        boolean hasExpired = reply.error() == ErrorCode.HISTORY_GONE
                && watermark(Moment.LATEST) - before
                        > 1_000L * cluster.topology().settings().historyS();
        return hasExpired ? Optional.empty() : failure(reply);
    }

    private Cluster.Reply<?> ask(Question question, Analysts analysts) {
        return analysts.ask(cluster.pick(cluster.liveMachines()), question, Moment.LATEST);
    }

    private static Optional<String> failure(Cluster.Reply<?> reply) {
        return reply.isOk() ? Optional.empty() : Optional.of(reply.error() + ", " + reply.detail());
    }

    private long watermark(Moment moment) {
        return cluster.askUntilAnswered(
                        PROMISE, TIMEOUT_MILLIS, engine -> engine.answers().count(moment))
                .watermark();
    }

    private void settle(Batch batch, boolean counts, long watermark, Producers producers) {
        Optional<Batch.Attempt> acknowledgement = batch.acknowledgement();
        if (batch.producer != null && !batch.reusesSequence && (acknowledgement.isEmpty() || cluster.oneIn(4))) {
            demandLookUp(batch, producers);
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

    /** A retired site's node must not give a wrong reply, but need not reply at all, since it may have been left paused. */
    private void demandLookUp(Batch batch, Producers producers) {
        Machine any = cluster.pick(cluster.world.machines());
        if (!cluster.liveMachines().contains(any)) {
            producers.lookUp(batch, any);
        }
        retryUntilAnswered("the look-up of " + batch, () -> {
            boolean isAnswered = producers.lookUp(batch, cluster.pick(cluster.liveMachines()));
            return isAnswered ? Optional.empty() : Optional.of("it cannot tell");
        });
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
        return cluster.askUntilAnswered(
                        PROMISE, TIMEOUT_MILLIS, engine -> engine.answers().subscribers(numbers, moment))
                .subscribers();
    }

    /** @param attempt gives the reason if it failed */
    private void retryUntilAnswered(String what, Supplier<Optional<String>> attempt) {
        long deadline = cluster.now() + TIMEOUT_MILLIS;
        for (Optional<String> failure = attempt.get(); failure.isPresent(); failure = attempt.get()) {
            if (cluster.now() > deadline) {
                throw new Violation(PROMISE, "no node answers " + what + ": " + failure.get());
            }
            cluster.sleep(100);
        }
    }
}
