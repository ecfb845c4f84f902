package dev.tercet.http;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.reading.NumberingPlan;
import dev.tercet.reading.Rejected;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Files, Kafka and Python save +52 1 55 2618 9501 as 525526189501, but a request's digits are an id, which a batch may have
 * stored just so. The graph tells which is meant, and a request that would miss its subscriber fails with CONFLICT. One
 * that names both spellings is always taken as it stands (journal/one-spelling.md).
 */
record OtherSpellings(Answers answers, Alerts alerts) {
    /** A change must not depend on the quorum for this. */
    private static final Moment HERE = new Moment(true, 0, null, Moment.DEFAULT_TIMEOUT_MS);

    /** An answer of zeros is right unless the calls are under the other spelling. */
    void requireNoneMissed(List<Long> asked, Moment moment) {
        List<Long> absent = absent(respelt(asked), moment);
        List<Long> missed = withOtherPresent(absent, moment);
        refuse(
                missed.isEmpty() || areKept(missed) ? List.of() : missed,
                "the calls are under another spelling, so ask for that");
    }

    void requireNoneMissed(List<Long> asked) {
        requireNoneMissed(asked, HERE);
    }

    /** A list or a case is also about calls that are yet to come. */
    void requireSaved(List<Long> numbers) {
        List<Long> absent = absent(respelt(numbers), HERE);
        refuse(
                absent.isEmpty() || areTelephoneNumbers(numbers) ? absent : withOtherPresent(absent, HERE),
                "nothing was changed, because files and Kafka save calls under another spelling; give that, or both if"
                        + " these digits are meant");
    }

    /**
     * Those whose erasure may leave their subscriber in the graph, or in alerts and days that have outlasted its edges.
     * Nothing here may keep the erasure from being saved.
     */
    List<Long> notEnoughToErase(List<Long> numbers) {
        List<Long> respelt = respelt(numbers);
        try {
            Set<Long> present = present(respelt, HERE);
            Set<Long> left = Set.copyOf(withOtherPresent(respelt, HERE));
            boolean mayHaveMissed = present.size() < respelt.size() && areTelephoneNumbers(numbers);
            return respelt.stream()
                    .filter(number -> left.contains(number) || (mayHaveMissed && !present.contains(number)))
                    .toList();
        } catch (TercetException unknown) {
            return respelt;
        }
    }

    /** Does nothing if there are no such numbers. */
    static void refuse(List<Long> numbers, String why) {
        if (!numbers.isEmpty()) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    why + ": "
                            + numbers.stream()
                                    .map(number -> number + " is saved as " + NumberingPlan.saved(number))
                                    .collect(Collectors.joining(", ")));
        }
    }

    /** Lists and cases from earlier releases may have such digits, and must still be shown whole. */
    private boolean areKept(List<Long> numbers) {
        Set<Long> listed = Stream.of(Alerts.ListName.values())
                .flatMap(list -> alerts.numbers(list).numbers().stream())
                .map(Alerts.Listed::subscriber)
                .collect(Collectors.toSet());
        return numbers.stream()
                .allMatch(number -> listed.contains(number)
                        || alerts.list(new Alerts.Filter(0, Set.of(), null, number), 1, null).alerts().stream()
                                .anyMatch(alert -> alert.members().contains(number)));
    }

    /** One pseudonym in some hundreds has another spelling by chance, but most of those beside it are nobody's number. */
    private static boolean areTelephoneNumbers(List<Long> numbers) {
        try {
            for (long number : numbers) {
                var _ = NumberingPlan.subscriber(number);
            }
            return true;
        } catch (Rejected e) {
            return false;
        }
    }

    /** Those that have another spelling, which is not among them. */
    private static List<Long> respelt(List<Long> numbers) {
        List<Long> found = numbers.stream()
                .filter(number -> NumberingPlan.saved(number) != number)
                .distinct()
                .toList();
        Set<Long> all = found.isEmpty() ? Set.of() : Set.copyOf(numbers);
        return found.stream()
                .filter(number -> !all.contains(NumberingPlan.saved(number)))
                .toList();
    }

    private List<Long> absent(List<Long> numbers, Moment moment) {
        Set<Long> present = present(numbers, moment);
        return numbers.stream().filter(number -> !present.contains(number)).toList();
    }

    private List<Long> withOtherPresent(List<Long> numbers, Moment moment) {
        Set<Long> present = present(numbers.stream().map(NumberingPlan::saved).toList(), moment);
        return numbers.stream()
                .filter(number -> present.contains(NumberingPlan.saved(number)))
                .toList();
    }

    private Set<Long> present(Collection<Long> numbers, Moment moment) {
        if (numbers.isEmpty()) {
            return Set.of();
        }
        return numbers.stream()
                .gather(Gatherers.windowFixed(Answers.MAX_SUBSCRIBERS))
                .flatMap(some -> answers.subscribers(some, moment).subscribers().stream())
                .filter(row -> row.contacts() > 0)
                .map(Answers.Subscriber::subscriber)
                .collect(Collectors.toSet());
    }
}
