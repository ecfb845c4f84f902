package dev.tercet.reads;

import dev.tercet.cluster.FanOut;
import dev.tercet.graph.Grouping;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads subscribers' rows from the parts of one duty: each from its own part, and a hub's from all the others too. */
final class DutyRows {
    private final GraphClient client;
    private final FanOut fanOut;
    private final Scheduler scheduler;
    private final Grouping grouping;
    private final int duty;
    private final long since;
    private final long epoch;

    /** @param since arrivals after this epoch are dated */
    DutyRows(Platform platform, GraphClient client, int duty, long since, long epoch) {
        this.client = client;
        this.fanOut = new FanOut(platform);
        this.scheduler = platform.scheduler();
        this.grouping = client.grouping();
        this.duty = duty;
        this.since = since;
        this.epoch = epoch;
    }

    /** The next neighbours of each. There may be more or fewer than the limit, but every row gets past its start. */
    List<Row> next(long[] numbers, long[] afters, int limit) {
        return read(new RowQuestion(since, epoch, numbers, afters, limit, null));
    }

    Row next(long number, long after, int limit) {
        return next(new long[] {number}, new long[] {after}, limit).getFirst();
    }

    /** Those of the ascending candidates that each has as later neighbours. */
    List<Row> among(long[] numbers, long[] afters, long[] candidates) {
        return read(new RowQuestion(since, epoch, numbers, afters, 1, candidates));
    }

    long[] among(long number, long[] candidates) {
        return candidates.length == 0
                ? candidates
                : among(new long[] {number}, new long[1], candidates).getFirst().neighbours();
    }

    private List<Row> read(RowQuestion question) {
        long[] numbers = question.numbers();
        List<List<Row>> slices = Stream.<List<Row>>generate(() -> new ArrayList<>(1))
                .limit(numbers.length)
                .toList();
        Map<Integer, List<Integer>> own = IntStream.range(0, numbers.length)
                .boxed()
                .collect(Collectors.groupingBy(i -> grouping.groupOf(numbers[i]), TreeMap::new, Collectors.toList()));
        List<Integer> hubs =
                fanOut.each(own.entrySet(), part -> ask(part.getKey(), question, part.getValue(), slices)).stream()
                        .flatMap(List::stream)
                        .toList();
        if (hubs.isEmpty()) {
            return slices.stream().map(List::getFirst).toList();
        }
        fanOut.each(IntStream.range(0, grouping.groups()).boxed().toList(), part -> {
            List<Integer> foreign = hubs.stream()
                    .filter(i -> grouping.groupOf(numbers[i]) != part)
                    .toList();
            RowQuestion sliced = scheduler.offload(
                    () -> question.sliced(grouping.groups(), neighbour -> grouping.groupOf(neighbour) == part));
            return foreign.isEmpty() ? foreign : ask(part, sliced, foreign, slices);
        });
        return scheduler.offload(() -> slices.stream().map(Row::join).toList());
    }

    /** Adds what the part has of some of the subscribers to their slices, and returns those that are hubs. */
    private List<Integer> ask(int part, RowQuestion question, List<Integer> indexes, List<List<Row>> slices) {
        RowQuestion.Reply reply = client.rows(new Part(duty, part), question.about(indexes));
        for (int i = 0; i < indexes.size(); i++) {
            slices.get(indexes.get(i)).add(reply.rows().get(i));
        }
        return Arrays.stream(reply.sliced()).mapToObj(indexes::get).toList();
    }
}
