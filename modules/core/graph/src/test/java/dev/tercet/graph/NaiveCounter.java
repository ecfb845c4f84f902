package dev.tercet.graph;

import dev.tercet.model.Edges;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Counts from scratch, by trying each pair of each subscriber's contacts. It shares nothing with the module. */
final class NaiveCounter {
    private final Map<Long, Set<Long>> contacts = new TreeMap<>();

    void apply(Edges edges, boolean departing) {
        for (int i = 0; i < edges.size(); i++) {
            Set<Long> first = contacts.computeIfAbsent(edges.first(i), _ -> new HashSet<>());
            Set<Long> second = contacts.computeIfAbsent(edges.second(i), _ -> new HashSet<>());
            if (departing) {
                first.remove(edges.second(i));
                second.remove(edges.first(i));
            } else {
                first.add(edges.second(i));
                second.add(edges.first(i));
            }
        }
    }

    long[] neighbours(long subscriber) {
        return contacts.getOrDefault(subscriber, Set.of()).stream()
                .mapToLong(n -> n)
                .sorted()
                .toArray();
    }

    Counts count() {
        long corners = 0;
        long ends = 0;
        Counts counts = new Counts();
        for (var subscriber : contacts.entrySet()) {
            long triangles = 0;
            for (long a : subscriber.getValue()) {
                for (long b : subscriber.getValue()) {
                    triangles += a < b && contacts.get(a).contains(b) ? 1 : 0;
                }
            }
            counts.add("triangles of " + subscriber.getKey(), triangles);
            counts.add(
                    "contacts of " + subscriber.getKey(), subscriber.getValue().size());
            corners += triangles;
            ends += subscriber.getValue().size();
        }
        counts.add("triangles", corners / 3);
        counts.add("edges", ends / 2);
        return counts;
    }
}
