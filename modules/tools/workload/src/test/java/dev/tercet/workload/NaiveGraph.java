package dev.tercet.workload;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** Counts triangles in the plainest way, one edge at a time. */
final class NaiveGraph {
    private final Map<Long, Set<Long>> contacts = new HashMap<>();
    private final Map<Long, Long> triangles = new HashMap<>();
    private long edges;

    void add(long[] ends) {
        for (int i = 0; i < ends.length; i += 2) {
            long a = ends[i];
            long b = ends[i + 1];
            if (a != b && contactsOf(a).add(b) && contactsOf(b).add(a)) {
                edges++;
                creditCorners(a, b, 1);
            }
        }
    }

    void remove(long a, long b) {
        if (contactsOf(a).remove(b) && contactsOf(b).remove(a)) {
            edges--;
            creditCorners(a, b, -1);
        }
    }

    private void creditCorners(long a, long b, long sign) {
        boolean aHasFewer = contactsOf(a).size() < contactsOf(b).size();
        for (long third : contactsOf(aHasFewer ? a : b)) {
            if (contactsOf(aHasFewer ? b : a).contains(third)) {
                LongStream.of(a, b, third, Recount.GRAPH).forEach(number -> triangles.merge(number, sign, Long::sum));
            }
        }
    }

    Set<Long> contactsOf(long number) {
        return contacts.computeIfAbsent(number, _ -> new HashSet<>());
    }

    Workload.Totals totals(long number) {
        return new Workload.Totals(
                triangles.getOrDefault(number, 0L),
                number == Recount.GRAPH ? edges : contactsOf(number).size());
    }
}
