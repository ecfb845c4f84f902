package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.GraphClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the contacts of many subscribers at one epoch. */
public final class Contacts {
    /** @param epoch when the edge between the two arrived, or 0 if that was not after the epoch asked about */
    public record Contact(long number, long epoch) {}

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

    /** For each number, its first {@code limit} contacts above {@code after}, in ascending order. */
    public List<Contact[]> of(long[] numbers, long epoch, long sinceEpoch, long after, int limit) {
        watermarks.requireAgreement();
        Map<Integer, List<Integer>> byDuty = indexesByDuty(numbers, epoch);
        List<GraphCalls.ContactLists> replies = fanOut.each(byDuty.entrySet(), duty -> {
            long[] asked = duty.getValue().stream().mapToLong(i -> numbers[i]).toArray();
            return graphs.contacts(new GraphCalls.ListContacts(duty.getKey(), sinceEpoch, epoch, asked, after, limit));
        });
        return budget.begin(timeoutMillis).offload(() -> {
            List<List<Contact>> found = Stream.<List<Contact>>generate(ArrayList::new)
                    .limit(numbers.length)
                    .toList();
            Iterator<long[]> lists =
                    replies.stream().flatMap(reply -> reply.contacts().stream()).iterator();
            byDuty.values().stream().flatMap(List::stream).forEachOrdered(i -> add(lists.next(), found.get(i)));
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

    private static void add(long[] pairs, List<Contact> contacts) {
        for (int at = 0; at < pairs.length; at += 2) {
            contacts.add(new Contact(pairs[at], pairs[at + 1]));
        }
    }
}
