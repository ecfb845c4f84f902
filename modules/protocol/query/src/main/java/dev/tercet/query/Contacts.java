package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.GraphClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads the contacts of many subscribers at one epoch. */
public final class Contacts {
    /**
     * @param epoch when the edge between the two arrived, or 0 if that was not after the epoch asked about
     * @param date of their first call. It has yet to fade
     */
    public record Contact(long number, long epoch, int date) {}

    private final ReadBudget budget;
    private final long timeoutMillis;
    private final ClusterState state;
    private final Watermarks watermarks;
    private final GraphClient graphs;
    private final FanOut fanOut;

    Contacts(Platform platform, ReadBudget budget, ClusterState state, Watermarks watermarks, GraphClient graphs) {
        this.budget = budget;
        this.timeoutMillis = platform.tuning().query().graphTimeoutMillis;
        this.state = state;
        this.watermarks = watermarks;
        this.graphs = graphs;
        this.fanOut = new FanOut(platform);
    }

    /** See {@link EdgeSample}. */
    public Edges sample(long epoch, int limit, int perNumber) {
        return new EdgeSample(graphs::scan, graphs.grouping(), fanOut)
                .take(state.record().layout().duties(), epoch, limit, perNumber);
    }

    /** The edges among a few hundred ascending numbers. */
    public Edges among(long[] numbers, long epoch) {
        Plan plan = state.planAt(epoch);
        int[] regions =
                Arrays.stream(numbers).mapToInt(state.homes()::of).distinct().toArray();
        List<Integer> duties = Arrays.stream(regions)
                .flatMap(one -> Arrays.stream(regions).map(other -> plan.edgeCounter(one, other)))
                .distinct()
                .sorted()
                .boxed()
                .toList();
        Edges edges = new Edges(0);
        fanOut.each(duties, duty -> graphs.edges(new GraphCalls.ListEdges(duty, epoch, epoch, numbers)))
                .forEach(list -> list.edges().forEach(edge -> edges.add(edge.low(), edge.high())));
        return edges;
    }

    /** The {@link Dates} of the edges with these ends, which have yet to fade. One that is not there has {@link GraphCalls.EdgeDates#ABSENT}. */
    public int[] datesOf(Edges edges, long epoch) {
        watermarks.requireAgreement();
        Plan plan = state.planAt(epoch);
        Homes homes = state.homes();
        Map<Integer, List<Integer>> byDuty = IntStream.range(0, edges.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        i -> plan.edgeCounter(homes.of(edges.first(i)), homes.of(edges.second(i))),
                        TreeMap::new,
                        Collectors.toList()));
        int[] dates = new int[edges.size()];
        fanOut.each(byDuty.entrySet(), duty -> {
            List<Integer> asked = duty.getValue();
            long[] ends = asked.stream()
                    .flatMapToLong(i -> LongStream.of(edges.first(i), edges.second(i)))
                    .toArray();
            int[] found = graphs.dates(new GraphCalls.DateEdges(duty.getKey(), epoch, ends))
                    .dates();
            IntStream.range(0, found.length).forEach(i -> dates[asked.get(i)] = found[i]);
            return true;
        });
        return dates;
    }

    /** For each number, its first {@code limit} contacts above {@code after}, in ascending order. */
    public List<Contact[]> of(long[] numbers, long epoch, long sinceEpoch, long after, int limit) {
        return list(numbers, epoch, sinceEpoch, after, limit, true);
    }

    /** The same from the first contact on, without the dates, which take a look-up each. */
    public List<Contact[]> undated(long[] numbers, long epoch, long sinceEpoch, int limit) {
        return list(numbers, epoch, sinceEpoch, 0, limit, false);
    }

    /** For each number, its contacts in no order: all of them, or at least {@code limit}. It makes no object for each. */
    long[][] rows(long[] numbers, long epoch, int limit, Read read) {
        Map<Integer, List<Integer>> byDuty = indexesByDuty(numbers, epoch);
        List<GraphCalls.ContactLists> replies = ask(
                numbers,
                byDuty,
                (duty, asked) -> new GraphCalls.ListContacts(duty, epoch, epoch, asked, 0, limit, false));
        return read.offload(() -> {
            long[][] rows = new long[numbers.length][0];
            Iterator<long[]> lists =
                    replies.stream().flatMap(reply -> reply.contacts().stream()).iterator();
            byDuty.values().stream().flatMap(List::stream).forEachOrdered(i -> rows[i] = joined(rows[i], lists.next()));
            return rows;
        });
    }

    private static long[] joined(long[] row, long[] pairs) {
        long[] longer = Arrays.copyOf(row, row.length + pairs.length / 2);
        for (int at = 0; at < pairs.length; at += 2) {
            longer[row.length + at / 2] = pairs[at];
        }
        return longer;
    }

    private List<GraphCalls.ContactLists> ask(
            long[] numbers,
            Map<Integer, List<Integer>> byDuty,
            BiFunction<Integer, long[], GraphCalls.ListContacts> question) {
        watermarks.requireAgreement();
        return fanOut.each(
                byDuty.entrySet(),
                duty -> graphs.contacts(question.apply(
                        duty.getKey(),
                        duty.getValue().stream().mapToLong(i -> numbers[i]).toArray())));
    }

    private List<Contact[]> list(
            long[] numbers, long epoch, long sinceEpoch, long after, int limit, boolean withDates) {
        Map<Integer, List<Integer>> byDuty = indexesByDuty(numbers, epoch);
        List<GraphCalls.ContactLists> replies = ask(
                numbers,
                byDuty,
                (duty, asked) -> new GraphCalls.ListContacts(duty, sinceEpoch, epoch, asked, after, limit, withDates));
        return budget.begin(timeoutMillis).offload(() -> {
            List<List<Contact>> found = Stream.<List<Contact>>generate(ArrayList::new)
                    .limit(numbers.length)
                    .toList();
            Iterator<long[]> lists =
                    replies.stream().flatMap(reply -> reply.contacts().stream()).iterator();
            PrimitiveIterator.OfInt dates = replies.stream()
                    .flatMapToInt(reply -> IntStream.of(reply.dates()))
                    .iterator();
            byDuty.values().stream().flatMap(List::stream).forEachOrdered(i -> add(lists.next(), dates, found.get(i)));
            return found.stream()
                    .map(contacts -> contacts.stream()
                            .sorted(Comparator.comparingLong(Contact::number))
                            .limit(limit)
                            .toArray(Contact[]::new))
                    .toList();
        });
    }

    /** A subscriber's contacts in each region are counted by one duty. */
    private Map<Integer, List<Integer>> indexesByDuty(long[] numbers, long epoch) {
        Plan plan = state.planAt(epoch);
        Homes homes = state.homes();
        Map<Integer, List<Integer>> byDuty = new TreeMap<>();
        for (int i = 0; i < numbers.length; i++) {
            int home = homes.of(numbers[i]);
            for (int duty : IntStream.range(0, plan.regions())
                    .map(other -> plan.contactCounter(home, other))
                    .distinct()
                    .toArray()) {
                byDuty.computeIfAbsent(duty, _ -> new ArrayList<>()).add(i);
            }
        }
        return byDuty;
    }

    private static void add(long[] pairs, PrimitiveIterator.OfInt dates, List<Contact> contacts) {
        for (int at = 0; at < pairs.length; at += 2) {
            contacts.add(new Contact(pairs[at], pairs[at + 1], dates.hasNext() ? dates.nextInt() : Dates.NONE));
        }
    }
}
