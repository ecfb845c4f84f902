package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** The part of the graph that one scan has read: all contacts of some numbers, and the stamps of the recent ones. */
final class Neighbourhood {
    private final SequencedMap<Long, long[]> contacts = new LinkedHashMap<>();
    private final Map<Long, Map<Long, Long>> recent = new HashMap<>();
    private final Set<Long> leftOut;

    Neighbourhood(Set<Long> leftOut) {
        this.leftOut = new HashSet<>(leftOut);
    }

    /** @param row ascending */
    void add(long number, List<Graph.Contact> row) {
        contacts.put(number, row.stream().mapToLong(Graph.Contact::number).toArray());
        for (Graph.Contact contact : row) {
            if (contact.stamp() != Link.OLD && !leftOut.contains(contact.number())) {
                recent.computeIfAbsent(number, _ -> new HashMap<>()).put(contact.number(), contact.stamp());
                recent.computeIfAbsent(contact.number(), _ -> new HashMap<>()).put(number, contact.stamp());
            }
        }
    }

    /** From now on the number is in no group. */
    void leaveOut(long number) {
        leftOut.add(number);
        recentOf(number).keySet().forEach(other -> recentOf(other).remove(number));
        recent.remove(number);
    }

    /** In the order in which they were read. */
    Set<Long> read() {
        return contacts.keySet();
    }

    int contactsOf(long number) {
        return contacts.getOrDefault(number, new long[0]).length;
    }

    /** The stamps of a number's recent edges, by their other end. Of one that was not read, only some are known. */
    Map<Long, Long> recentOf(long number) {
        return recent.getOrDefault(number, Map.of());
    }

    /** The recent links from these numbers to others. Those of a busy number are left out, since it is linked to any group by chance. */
    List<Link> linksOutOf(List<Long> members) {
        List<Link> links = new ArrayList<>();
        for (long member : members) {
            recentOf(member).forEach((other, stamp) -> {
                if (!members.contains(other) && isQuiet(member) && isQuiet(other)) {
                    links.add(new Link(Math.min(member, other), Math.max(member, other), stamp));
                }
            });
        }
        return links;
    }

    private boolean isQuiet(long number) {
        return contacts.containsKey(number) && recentOf(number).size() < Ring.MAX_MEMBERS;
    }

    /** Those of a number that was read, apart from any that are left out. */
    List<Long> rowOf(long number) {
        return Arrays.stream(contacts.getOrDefault(number, new long[0]))
                .boxed()
                .filter(other -> !leftOut.contains(other))
                .toList();
    }

    List<Link> linksAmong(Collection<Long> members) {
        List<Link> links = new ArrayList<>();
        for (long low : members) {
            for (long high : members) {
                if (low < high && (lists(low, high) || lists(high, low))) {
                    links.add(new Link(low, high, recentOf(low).getOrDefault(high, Link.OLD)));
                }
            }
        }
        return links;
    }

    boolean lists(long number, long other) {
        long[] row = contacts.get(number);
        return row != null && Arrays.binarySearch(row, other) >= 0;
    }
}
