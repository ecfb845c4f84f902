package dev.tercet.simulation;

import dev.tercet.api.Answers;
import dev.tercet.simulation.History.Answer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What analysts were promised of every answer. */
final class AnswerChecks {
    private AnswerChecks() {}

    static Stream<String> exactAtT(History history) {
        Recount truth = new Recount(history);
        long knownThrough = history.isAudited
                ? Long.MAX_VALUE
                : history.batches.stream()
                                .flatMap(Batch::doubts)
                                .min(Long::compare)
                                .orElse(Long.MAX_VALUE)
                        - BatchChecks.STAMP_ERROR_MILLIS;
        return history.answers.stream().flatMap(answer -> {
            Optional<String> fault = answer.watermark() <= knownThrough
                    ? answer.question().fault(answer.result(), truth)
                    : history.published.eras().isEmpty() ? shortfall(answer, truth) : Optional.empty();
            return fault.map(what -> answer + ", but " + what).stream();
        });
    }

    /** Unless edges leave, batches in doubt can only add to a count, so the acknowledged ones give a lower bound. */
    private static Optional<String> shortfall(Answer answer, Recount truth) {
        if (!(answer.result().value() instanceof Answers.Count count)) {
            return Optional.empty();
        }
        long edges = truth.edges(Recount.EVERYONE, count.watermark());
        long triangles = truth.triangles(Recount.EVERYONE, count.watermark());
        return count.edges() < edges || count.triangles() < triangles
                ? Optional.of("acknowledged batches alone give " + edges + " edges and " + triangles + " triangles")
                : Optional.empty();
    }

    /** Default answers are ordered across the cluster, and local ones at each node. */
    static Stream<String> neverGoesBack(History history) {
        Collection<List<Answer>> localByNode = history.answers.stream()
                .filter(answer -> answer.moment().local() && answer.moment().at() == null)
                .collect(Collectors.groupingBy(Answer::node, TreeMap::new, Collectors.toList()))
                .values();
        return Stream.concat(
                        Stream.of(history.answers.stream()
                                .filter(Answer::isDefault)
                                .toList()),
                        localByNode.stream())
                .flatMap(AnswerChecks::reversals);
    }

    private static Stream<String> reversals(List<Answer> inOrderReceived) {
        TreeMap<Long, Answer> highestByTime = new TreeMap<>();
        for (Answer answer : inOrderReceived) {
            Map.Entry<Long, Answer> before = highestByTime.lowerEntry(answer.askedMillis());
            if (before != null && before.getValue().watermark() > answer.watermark()) {
                return Stream.of(answer + " came after " + before.getValue());
            }
            if (highestByTime.isEmpty() || highestByTime.lastEntry().getValue().watermark() < answer.watermark()) {
                highestByTime.put(answer.receivedMillis(), answer);
            }
        }
        return Stream.empty();
    }

    static Stream<String> isAsAsked(History history) {
        return breaches(
                history,
                answer -> answer.watermark() < answer.moment().minWatermark()
                        || answer.moment().at() != null
                                && answer.watermark() != answer.moment().at());
    }

    static Stream<String> isNotInTheFuture(History history) {
        return breaches(history, answer -> answer.watermark() > answer.receivedMillis());
    }

    /** Neither side can know what the other saved after the cut, so T cannot pass it. */
    static Stream<String> freezesWhenCut(History history) {
        return history.cuts.stream()
                .flatMap(cut -> breaches(
                        history,
                        answer ->
                                answer.receivedMillis() < cut.untilMillis() && answer.watermark() > cut.fromMillis()));
    }

    private static Stream<String> breaches(History history, Predicate<Answer> isBreach) {
        return history.answers.stream().filter(isBreach).map(Answer::toString);
    }
}
