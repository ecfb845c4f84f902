package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.ingest.BatchSample.Pair;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Weighs every batch that a node is sent, in steps. That needs the contacts of its subscribers, which only the tallies
 * know. <b>They are asked only when many edges link subscribers who are both busy</b>, in that batch or in those just
 * before it. Other edges are too thinly spread to add up to much. A producer whose dense batch has turned out cheap is
 * not asked about again for a moment, unless a batch could make T stale by itself.
 */
final class Scales {
    /** What is known of a subscriber who has lately been in a sample. */
    private static final class Seen {
        long lastPartner;
        boolean isBusy;
    }

    /** @param steps if every distinct edge is new */
    record Estimate(BatchSample sample, long steps) {}

    private record Answer(long contacts, long atMillis) {}

    private record Weight(long steps, boolean isCostly, double unweighedEdges) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final Function<List<Long>, Map<Long, Long>> tallies;
    private final LinkedHashMap<Long, Seen> seen = new LinkedHashMap<>(16, 0.75f, true);
    private final LinkedHashMap<Long, Answer> answers = new LinkedHashMap<>();
    private final LinkedHashMap<String, Long> trustedUntilMillis = new LinkedHashMap<>();
    private CompletableFuture<?> question = CompletableFuture.completedFuture(null);
    private long askedMillis;
    private long batches;

    /** The edges between busy subscribers that have gone unweighed since the last answer. */
    private double unweighed;

    /** @param tallies say how many contacts each subscriber has */
    Scales(Platform platform, Function<List<Long>, Map<Long, Long>> tallies) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.tallies = tallies;
    }

    /** Ingest goes on while the tallies are silent, so the batch is then judged by what is known already. */
    Estimate estimate(Ingest.Batch batch, Deadline deadline) {
        Edges records = batch.records();
        String producer = Objects.requireNonNullElse(batch.producer(), "");
        long seed = scheduler.monotonicMillis() ^ ++batches << Integer.SIZE;
        BatchSample sample = records.size() <= tuning.sampleInlineRecords
                ? new BatchSample(records, seed)
                : sampleElsewhere(records, seed, deadline);
        sample.edges().forEach(this::note);
        Weight weight = weigh(sample);
        if (needsAnswer(sample, weight, producer)) {
            awaitAnswer(sample, producer, deadline);
            weight = weigh(sample);
            if (!weight.isCostly) {
                trustedUntilMillis.putLast(producer, scheduler.monotonicMillis() + tuning.contactsMillis);
            }
        }
        unweighed += weight.unweighedEdges;
        keepNewest(seen, tuning.seenSubscribers);
        keepNewest(trustedUntilMillis, tuning.seenSubscribers);
        return new Estimate(sample, weight.steps);
    }

    /** The steps that are left if the graph has these edges already. */
    long stepsWithout(Set<Pair> old, BatchSample sample) {
        return sample.steps(this::contacts, tuning.maxEdgeSteps, old);
    }

    private BatchSample sampleElsewhere(Edges records, long seed, Deadline deadline) {
        try {
            return scheduler.offload(() -> new BatchSample(records, seed), deadline.remainingMillis());
        } catch (TercetException tooSlow) {
            platform.counters().increment(Counter.NOT_READY_REFUSALS);
            throw new TercetException(ErrorCode.NOT_READY, "this node is too busy to weigh the batch");
        }
    }

    /** One question is under way at a time, and its answer often serves the batches that come meanwhile. */
    private void awaitAnswer(BatchSample sample, String producer, Deadline ofBatch) {
        Deadline deadline = Deadline.after(scheduler, Math.min(tuning.contactsMillis, ofBatch.remainingMillis()));
        while (!question.isDone()) {
            long overdueInMillis = askedMillis + tuning.contactsMillis - scheduler.monotonicMillis();
            if (!isAnsweredWithin(Math.min(overdueInMillis, deadline.remainingMillis()))
                    || !needsAnswer(sample, weigh(sample), producer)) {
                return;
            }
        }
        ask(sample);
        isAnsweredWithin(deadline.remainingMillis());
    }

    private Weight weigh(BatchSample sample) {
        long steps = stepsWithout(Set.of(), sample);
        return new Weight(steps, steps > sample.records() * tuning.costlyRecordSteps, unweighedEdges(sample));
    }

    private long contacts(long subscriber) {
        Answer answer = answers.get(subscriber);
        return answer == null ? 0 : answer.contacts;
    }

    /** A batch that is costly by what is known may be far costlier still. */
    private boolean needsAnswer(BatchSample sample, Weight weight, String producer) {
        if (weight.isCostly) {
            return !ends(sample).allMatch(this::isKnown);
        }
        double edges = weight.unweighedEdges;
        boolean isTrusted = scheduler.monotonicMillis() < trustedUntilMillis.getOrDefault(producer, Long.MIN_VALUE)
                && edges * tuning.maxEdgeSteps <= tuning.batchStepsPerPart;
        return !isTrusted
                && edges * tuning.maxEdgeSteps > sample.records() * tuning.costlyRecordSteps
                && unweighed + edges > tuning.unweighedEdges;
    }

    private double unweighedEdges(BatchSample sample) {
        return sample.edges().stream()
                .filter(edge -> isBusy(edge.low(), edge, sample) && isBusy(edge.high(), edge, sample))
                .filter(edge -> !isKnown(edge.low()) || !isKnown(edge.high()))
                .mapToDouble(sample::weight)
                .sum();
    }

    private boolean isBusy(long end, Pair edge, BatchSample sample) {
        Seen lately = seen.get(end);
        return (lately != null && lately.isBusy) || sample.isBusy(end, edge);
    }

    private boolean isKnown(long subscriber) {
        Answer answer = answers.get(subscriber);
        return answer != null && scheduler.monotonicMillis() - answer.atMillis < tuning.contactsMemoryMillis;
    }

    private void note(Pair edge) {
        note(edge.low(), edge.high());
        note(edge.high(), edge.low());
    }

    private void note(long subscriber, long partner) {
        Seen lately = seen.computeIfAbsent(subscriber, _ -> new Seen());
        lately.isBusy |= lately.lastPartner != 0 && lately.lastPartner != partner;
        lately.lastPartner = partner;
    }

    /** A small batch asks about the busy subscribers of earlier ones too, or each would need its own question. */
    private void ask(BatchSample sample) {
        Stream<Long> busy = seen.reversed().entrySet().stream()
                .filter(subscriber -> subscriber.getValue().isBusy)
                .map(Map.Entry::getKey);
        List<Long> subscribers = Stream.concat(ends(sample), busy)
                .filter(subscriber -> !isKnown(subscriber))
                .distinct()
                .limit(tuning.subscribersInAQuestion)
                .toList();
        askedMillis = scheduler.monotonicMillis();
        question = platform.scope().async(() -> learn(subscribers, tallies.apply(subscribers)));
    }

    private boolean learn(List<Long> subscribers, Map<Long, Long> contacts) {
        for (long subscriber : subscribers) {
            answers.putLast(subscriber, new Answer(contacts.getOrDefault(subscriber, 0L), scheduler.monotonicMillis()));
        }
        keepNewest(answers, tuning.knownSubscribers);
        unweighed = 0;
        return true;
    }

    private boolean isAnsweredWithin(long millis) {
        try {
            return millis > 0 && scheduler.await(question, millis) != null;
        } catch (TercetException noAnswer) {
            return false;
        }
    }

    static Stream<Long> ends(BatchSample sample) {
        return sample.edges().stream().flatMap(edge -> Stream.of(edge.low(), edge.high()));
    }

    private static void keepNewest(SequencedMap<?, ?> entries, int count) {
        while (entries.size() > count) {
            entries.pollFirstEntry();
        }
    }
}
