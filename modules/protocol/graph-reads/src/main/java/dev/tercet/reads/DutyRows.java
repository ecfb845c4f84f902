package dev.tercet.reads;

import dev.tercet.cluster.FanOut;
import dev.tercet.graph.Grouping;
import dev.tercet.model.Dates;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads subscribers' rows from the parts of one duty: each from its own part, and a hub's from all the others too. */
final class DutyRows {
    private final GraphClient client;
    private final FanOut fanOut;
    private final Read read;
    private final Grouping grouping;
    private final int duty;
    private final long since;
    private final long epoch;
    private final Set<Long> hubs = new HashSet<>();

    /** @param since the arrivals of candidates after this epoch are dated */
    DutyRows(Platform platform, Read read, GraphClient client, int duty, long since, long epoch) {
        this.client = client;
        this.fanOut = new FanOut(platform);
        this.read = read;
        this.grouping = client.grouping();
        this.duty = duty;
        this.since = since;
        this.epoch = epoch;
    }

    /**
     * The next neighbours of each. There may be more or fewer than the limit, but every row gets past its start. Nothing
     * is dated, since millions of others may have come and gone in the same stretch.
     */
    List<Row> next(long[] numbers, long[] afters, int limit) {
        return fetch(new RowQuestion(epoch, epoch, numbers, afters, limit, List.of(), false));
    }

    Row next(long number, long after, int limit) {
        return next(new long[] {number}, new long[] {after}, limit).getFirst();
    }

    /** Those of the ascending candidates that each has as later neighbours. */
    List<Row> among(long[] numbers, long[] afters, long[] candidates) {
        return fetch(new RowQuestion(since, epoch, numbers, afters, 1, List.of(candidates), false));
    }

    /** The same, with a list of candidates for each. */
    List<Row> amongOwn(long[] numbers, List<long[]> candidates) {
        return fetch(new RowQuestion(since, epoch, numbers, new long[numbers.length], 1, candidates, false));
    }

    long[] among(long number, long[] candidates) {
        return candidates.length == 0
                ? candidates
                : among(new long[] {number}, new long[1], candidates).getFirst().neighbours();
    }

    /** The {@link Dates} of edges whose classes the duty holds, in the order given. Each is read at its smaller end. */
    int[] dates(long[] ends) {
        return dates(ends, Dates.NONE);
    }

    /** @param absent stands for an edge that is not there */
    int[] dates(long[] ends, int absent) {
        SortedMap<Long, SortedMap<Long, Integer>> bySmaller = read.offload(() -> {
            SortedMap<Long, SortedMap<Long, Integer>> edges = new TreeMap<>();
            for (int i = 0; i < ends.length; i += 2) {
                edges.computeIfAbsent(Math.min(ends[i], ends[i + 1]), _ -> new TreeMap<>())
                        .put(Math.max(ends[i], ends[i + 1]), absent);
            }
            return edges;
        });
        long[] numbers = toArray(bySmaller.keySet());
        List<long[]> candidates =
                bySmaller.values().stream().map(row -> toArray(row.keySet())).toList();
        List<Row> rows = fetch(new RowQuestion(epoch, epoch, numbers, numbers, 1, candidates, true));
        return read.offload(() -> {
            for (int row = 0; row < numbers.length; row++) {
                long[] found = rows.get(row).dates();
                for (int at = 0; at < found.length; at += 2) {
                    Objects.requireNonNull(bySmaller.get(numbers[row])).put(found[at], (int) found[at + 1]);
                }
            }
            return IntStream.range(0, ends.length / 2)
                    .map(i -> Objects.requireNonNull(bySmaller.get(Math.min(ends[2 * i], ends[2 * i + 1])))
                            .getOrDefault(Math.max(ends[2 * i], ends[2 * i + 1]), absent))
                    .toArray();
        });
    }

    private static long[] toArray(Set<Long> numbers) {
        return numbers.stream().mapToLong(number -> number).toArray();
    }

    private List<Row> fetch(RowQuestion question) {
        long[] numbers = question.numbers();
        List<List<Row>> slices = Stream.<List<Row>>generate(() -> new ArrayList<>(1))
                .limit(numbers.length)
                .toList();
        // Those who are known to be hubs need not wait for their own parts to say so.
        List<Integer> known = hubsAmong(numbers, List.of());
        List<Runnable> requests = new ArrayList<>(toOwnParts(question, slices));
        requests.addAll(toOtherParts(question, known, slices));
        run(requests);
        run(toOtherParts(question, hubsAmong(numbers, known), slices));
        return hubs.isEmpty()
                ? slices.stream().map(List::getFirst).toList()
                : read.offload(() -> slices.stream().map(Row::join).toList());
    }

    private List<Integer> hubsAmong(long[] numbers, List<Integer> except) {
        return IntStream.range(0, numbers.length)
                .filter(i -> hubs.contains(numbers[i]) && !except.contains(i))
                .boxed()
                .toList();
    }

    private List<Runnable> toOwnParts(RowQuestion question, List<List<Row>> slices) {
        long[] numbers = question.numbers();
        Map<Integer, List<Integer>> byPart = IntStream.range(0, numbers.length)
                .boxed()
                .collect(Collectors.groupingBy(i -> grouping.groupOf(numbers[i]), TreeMap::new, Collectors.toList()));
        return byPart.entrySet().stream()
                .<Runnable>map(
                        part -> () -> ask(part.getKey(), question.about(part.getValue()), part.getValue(), slices))
                .toList();
    }

    private List<Runnable> toOtherParts(RowQuestion question, List<Integer> indexes, List<List<Row>> slices) {
        List<Runnable> requests = new ArrayList<>();
        IntStream.range(0, grouping.groups()).forEach(part -> {
            List<Integer> foreign = indexes.stream()
                    .filter(i -> grouping.groupOf(question.numbers()[i]) != part)
                    .toList();
            LongPredicate isThere = neighbour -> grouping.groupOf(neighbour) == part;
            if (!foreign.isEmpty()) {
                requests.add(() -> ask(
                        part,
                        read.offload(() -> question.about(foreign).sliced(grouping.groups(), isThere)),
                        foreign,
                        slices));
            }
        });
        return requests;
    }

    private void run(List<Runnable> requests) {
        fanOut.each(requests, request -> {
            request.run();
            return true;
        });
    }

    /**
     * Adds what the part has of some of the subscribers to their slices, and notes which of them are hubs.
     *
     * @param question about only these subscribers
     */
    private void ask(int part, RowQuestion question, List<Integer> indexes, List<List<Row>> slices) {
        RowQuestion.Reply reply = client.rows(new Part(duty, part), question);
        for (int i = 0; i < indexes.size(); i++) {
            slices.get(indexes.get(i)).add(reply.rows().get(i));
        }
        Arrays.stream(reply.sliced()).forEach(i -> hubs.add(question.numbers()[i]));
    }
}
