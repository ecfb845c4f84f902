package dev.tercet.kernel;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Adds one edge at a time to plain sets. It shares nothing with the kernel. */
final class NaiveCounter {
    final Map<Long, TreeSet<Long>> neighbours = new TreeMap<>();
    final Map<Long, Long> closed = new TreeMap<>();
    long triangles;
    long edges;

    void add(long u, long v) {
        if (of(u).contains(v)) {
            return;
        }
        boolean uIsSmaller = of(u).size() < of(v).size();
        Set<Long> larger = of(uIsSmaller ? v : u);
        for (long w : of(uIsSmaller ? u : v)) {
            if (larger.contains(w)) {
                triangles++;
                List.of(u, v, w).forEach(corner -> closed.merge(corner, 1L, Long::sum));
            }
        }
        edges++;
        of(u).add(v);
        of(v).add(u);
    }

    TreeSet<Long> of(long number) {
        return neighbours.computeIfAbsent(number, _ -> new TreeSet<>());
    }

    Map<Long, Long> contacts() {
        Map<Long, Long> contacts = new TreeMap<>();
        neighbours.forEach((number, others) -> contacts.put(number, (long) others.size()));
        contacts.values().removeIf(count -> count == 0);
        return contacts;
    }
}
