package dev.tercet.reads;

import dev.tercet.model.Part;
import dev.tercet.platform.Rpc;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a stretch of each of some subscribers' rows, at an epoch.
 *
 * @param since arrivals after this epoch are dated
 * @param afters by subscriber: only greater neighbours are wanted
 * @param limit about how many neighbours of each are wanted; ignored if there are candidates
 * @param candidates ascending; if given, only these neighbours are wanted, and all of them
 */
record RowQuestion(long since, long epoch, long[] numbers, long[] afters, int limit, long @Nullable [] candidates) {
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
                candidates);
    }

    /** The same question for one of several parts, which has only the neighbours that pass the test. */
    RowQuestion sliced(int parts, LongPredicate isThere) {
        return new RowQuestion(
                since,
                epoch,
                numbers,
                afters,
                Math.ceilDiv(2 * limit, parts),
                candidates == null
                        ? null
                        : Arrays.stream(candidates).filter(isThere).toArray());
    }
}
