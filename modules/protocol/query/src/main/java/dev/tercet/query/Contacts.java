package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.slice.SiteGraph;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the contacts of many subscribers at one epoch. */
public final class Contacts {
    /** @param epoch when the two were first in touch, or 0 if that was not after the epoch asked about */
    public record Contact(long number, long epoch) {}

    private final ClusterState state;
    private final Gather gather;
    private final GraphClient graphs;

    Contacts(ClusterState state, Gather gather, GraphClient graphs) {
        this.state = state;
        this.gather = gather;
        this.graphs = graphs;
    }

    /** For each number, its first {@code limit} contacts above {@code after}, in ascending order. */
    public List<Contact[]> of(long[] numbers, long epoch, long sinceEpoch, long after, int limit) {
        List<SiteGraph.ContactLists> bySite = gather.inCurrentGeneration(generation -> graphs.ask(
                generation,
                Arrays.stream(numbers)
                        .mapToInt(state.homes()::of)
                        .distinct()
                        .flatMap(home -> IntStream.range(0, generation.plan().regions())
                                .map(other -> generation.plan().contactCounter(home, other))),
                SiteGraph.CONTACTS,
                new SiteGraph.ListContacts(generation.id(), Math.max(0, sinceEpoch), epoch, numbers, after, limit)));
        List<Contact[]> all = new ArrayList<>();
        for (int i = 0; i < numbers.length; i++) {
            List<Contact> found = new ArrayList<>();
            for (SiteGraph.ContactLists site : bySite) {
                long[] pairs = site.contacts().get(i);
                for (int at = 0; at < pairs.length; at += 2) {
                    found.add(new Contact(pairs[at], pairs[at + 1]));
                }
            }
            all.add(found.stream()
                    .sorted(Comparator.comparingLong(Contact::number))
                    .limit(limit)
                    .toArray(Contact[]::new));
        }
        return all;
    }
}
