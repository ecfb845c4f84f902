package dev.tercet.alerts;

import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/** The part of the graph that one scan has read: all contacts of some numbers, and which of those links are <i>recent</i>: live, and young enough to have their minutes. */
final class Neighbourhood {
    private final SequencedMap<Long, List<Link>> contacts = new LinkedHashMap<>();
    private final Map<Long, Map<Long, Link>> recent = new HashMap<>();
    private final Set<Long> leftOut;

    Neighbourhood(Set<Long> leftOut) {
        this.leftOut = new HashSet<>(leftOut);
    }

    /** @param row ascending */
    void add(long number, List<Link> row) {
        contacts.put(number, row);
        for (Link link : row) {
            long other = link.otherThan(number);
            if (Dates.isLive(link.date()) && !leftOut.contains(other)) {
                recent.computeIfAbsent(number, _ -> new HashMap<>()).put(other, link);
                recent.computeIfAbsent(other, _ -> new HashMap<>()).put(number, link);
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
        return contacts.getOrDefault(number, List.of()).size();
    }

    /** A number's recent links, by their other end. Of one that was not read, only some are known. */
    Map<Long, Link> recentOf(long number) {
        return recent.getOrDefault(number, Map.of());
    }

    /** The recent links from these numbers to others. Those of a busy number are left out, since it is linked to any group by chance. */
    List<Link> linksOutOf(List<Long> members) {
        List<Link> links = new ArrayList<>();
        for (long member : members) {
            recentOf(member).forEach((other, link) -> {
                if (!members.contains(other) && isQuiet(member) && isQuiet(other)) {
                    links.add(link);
                }
            });
        }
        return links;
    }

    boolean isQuiet(long number) {
        return contacts.containsKey(number) && recentOf(number).size() < Ring.MAX_MEMBERS;
    }

    /** Those of a number that was read, apart from any that are left out. */
    List<Link> linksOf(long number) {
        return contacts.getOrDefault(number, List.of()).stream()
                .filter(link -> !leftOut.contains(link.otherThan(number)))
                .toList();
    }

    List<Long> rowOf(long number) {
        return linksOf(number).stream().map(link -> link.otherThan(number)).toList();
    }

    List<Link> linksAmong(Collection<Long> members) {
        List<Link> links = new ArrayList<>();
        for (long low : members) {
            for (long high : members) {
                if (low < high) {
                    find(low, high).or(() -> find(high, low)).ifPresent(links::add);
                }
            }
        }
        return links;
    }

    /** In the first number's row, if that was read. */
    Optional<Link> find(long number, long other) {
        List<Link> row = contacts.getOrDefault(number, List.of());
        int at = Collections.binarySearch(
                row, Link.between(number, other), Comparator.comparingLong(link -> link.otherThan(number)));
        return at < 0 ? Optional.empty() : Optional.of(row.get(at));
    }
}
