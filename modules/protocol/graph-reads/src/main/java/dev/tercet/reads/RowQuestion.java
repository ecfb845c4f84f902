package dev.tercet.reads;

import dev.tercet.model.Part;
import dev.tercet.platform.Rpc;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Asks for a stretch of each of some subscribers' rows, at an epoch.
 *
 * @param since the candidates' arrivals and departures after this epoch are dated
 * @param afters by subscriber: only greater neighbours are wanted
 * @param limit about how many neighbours of each are wanted. A part gives fewer if they are too many in all. Ignored if there are candidates
 * @param candidates no list, one for all subscribers, or one for each. Lists are ascending. If there are any, only these
 *     neighbours are wanted, and all of them
 * @param withDates whether the first calls to the larger neighbours are wanted too
 */
record RowQuestion(
        long since, long epoch, long[] numbers, long[] afters, int limit, List<long[]> candidates, boolean withDates) {
    record Ask(Part part, RowQuestion question) {}

    /** @param sliced the indexes of the subscribers who were hubs at any time from {@code since} to the epoch */
    record Reply(List<Row> rows, int[] sliced) {}

    static final Rpc<Ask, Reply> RPC = new Rpc<>("graph.rows", Ask.class, Reply.class);

    /** The same question about only some of the subscribers. */
    RowQuestion about(List<Integer> indexes) {
        return new RowQuestion(
                since,
                epoch,
                indexes.stream().mapToLong(i -> numbers[i]).toArray(),
                indexes.stream().mapToLong(i -> afters[i]).toArray(),
                limit,
                candidates.size() > 1 ? indexes.stream().map(candidates::get).toList() : candidates,
                withDates);
    }

    /** Whether it has no more entries than candidates, so that the asker has chosen the size of the reply. */
    boolean namesItsEntries() {
        return !candidates.isEmpty() && candidates.size() == numbers.length;
    }

    /** The most that the reply could have, were it not for the limit on all rows together. */
    long mostEntries() {
        return candidates.isEmpty()
                ? (long) numbers.length * limit
                : IntStream.range(0, numbers.length)
                        .mapToLong(i -> candidatesOf(i).length)
                        .sum();
    }

    long[] candidatesOf(int index) {
        return candidates.get(candidates.size() > 1 ? index : 0);
    }

    /** The same question for one of several parts, which has only the neighbours that pass the test. */
    RowQuestion sliced(int parts, LongPredicate isThere) {
        return new RowQuestion(
                since,
                epoch,
                numbers,
                afters,
                Math.ceilDiv(2 * limit, parts),
                candidates.stream()
                        .map(list -> Arrays.stream(list).filter(isThere).toArray())
                        .toList(),
                withDates);
    }
}
