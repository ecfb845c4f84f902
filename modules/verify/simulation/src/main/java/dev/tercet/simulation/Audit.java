package dev.tercet.simulation;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * After the last fault: finds out which batches count, and puts every kind of question to a cluster that must answer.
 */
final class Audit {
    static final String PROMISE = "answers when whole";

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
                inquiries.add(
                        cluster.scenario.forgets()
                                ? () -> settleByStamp(batch, producers, analysts)
                                : () -> settle(batch, counts, watermark, producers));
            }
        }
        inquiries.add(new Inquiry(cluster, analysts, PROMISE, cluster.liveMachines(), Moment.LATEST)::demandEverything);
        cluster.runSideBySide(inquiries);
        history.isAudited = true;
    }

    private long watermark(Moment moment) {
        return cluster.askUntilAnswered(
                        PROMISE,
                        Cluster.RETRY_MILLIS,
                        engine -> engine.answers().count(moment))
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

    /** Where edges leave, a marker proves nothing at the end. The counts at the batch's own stamp are checked instead. */
    private void settleByStamp(Batch batch, Producers producers, Analysts analysts) {
        if (!batch.reusesSequence) {
            demandLookUp(batch, producers);
            batch.countedFrom = batch.lookups.getLast().stamp();
        }
        if (batch.countedFrom != null) {
            Moment then = new Moment(false, batch.countedFrom, batch.countedFrom, Moment.DEFAULT_TIMEOUT_MS);
            cluster.retryUntilAnswered(PROMISE, "the count at the stamp of " + batch, () -> {
                Cluster.Reply<?> reply = analysts.ask(cluster.pick(cluster.liveMachines()), new Question.Count(), then);
                return reply.isOk() ? Optional.empty() : Optional.of(reply.detail());
            });
        }
    }

    /** A retired site's node must not give a wrong reply, but need not reply at all, since it may have been left paused. */
    private void demandLookUp(Batch batch, Producers producers) {
        Machine any = cluster.pick(cluster.world.machines());
        if (!cluster.liveMachines().contains(any)) {
            producers.lookUp(batch, any);
        }
        cluster.retryUntilAnswered(PROMISE, "the look-up of " + batch, () -> {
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
                        PROMISE,
                        Cluster.RETRY_MILLIS,
                        engine -> engine.answers().subscribers(numbers, moment))
                .subscribers();
    }
}
