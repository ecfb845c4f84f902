package dev.tercet.checker;

import dev.tercet.checker.SavedErasures.Erasure;
import dev.tercet.checker.Traffic.Edge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes edges out of a {@link Recount} when they expire or are erased. */
final class Departures {
    private final Traffic traffic;
    private final Timetable timetable;
    private final Recount recount;
    private final NavigableMap<Long, List<Erasure>> erasures;
    private final Map<Edge, Long> leavesAt = new HashMap<>();

    /** An edge is listed under every stamp at which it was ever due. */
    private final NavigableMap<Long, List<Edge>> due = new TreeMap<>();

    private final List<Erasure> begun = new ArrayList<>();
    private Set<Integer> justErased = Set.of();
    private long departed;

    Departures(Traffic traffic, Timetable timetable, List<Erasure> erasures, Recount recount) {
        this.traffic = traffic;
        this.timetable = timetable;
        this.recount = recount;
        this.erasures =
                erasures.stream().collect(Collectors.groupingBy(Erasure::stamp, TreeMap::new, Collectors.toList()));
    }

    long departed() {
        return departed;
    }

    /** By vertex, when its latest erasure was done, for those that are done by this stamp. */
    Map<Integer, Long> erasedBy(long stamp) {
        return begun.stream()
                .filter(erasure -> erasure.done() <= stamp)
                .collect(Collectors.toMap(erasure -> traffic.vertexOf(erasure.number()), Erasure::done, Math::max));
    }

    /** The departures of a stamp come before its records. */
    void leaveThrough(long stamp) {
        justErased = Set.of();
        while (!erasures.isEmpty() && erasures.firstKey() <= stamp) {
            Map.Entry<Long, List<Erasure>> next = erasures.pollFirstEntry();
            removeThrough(next.getKey() - 1);
            next.getValue().forEach(this::begin);
            if (next.getKey() == stamp) {
                justErased = next.getValue().stream()
                        .map(erasure -> traffic.vertexOf(erasure.number()))
                        .collect(Collectors.toSet());
            }
        }
        removeThrough(stamp);
    }

    /** The records of a stamp that count. Each sets its edge's end anew, which also spares it an erasure under way. */
    Stream<Edge> admit(long stamp, Stream<Edge> records) {
        leaveThrough(stamp);
        List<Edge> admitted = records.filter(edge ->
                        edge.a() != edge.b() && !justErased.contains(edge.a()) && !justErased.contains(edge.b()))
                .toList();
        admitted.forEach(edge -> schedule(
                ordered(edge.a(), edge.b()),
                timetable.expiry(traffic.numberOf(edge.a()), traffic.numberOf(edge.b()), stamp)));
        return admitted.stream();
    }

    private void begin(Erasure erasure) {
        begun.add(erasure);
        int erased = traffic.vertexOf(erasure.number());
        recount.forEachContact(erased, contact -> {
            long step = timetable.erasure(traffic.numberOf(contact), erasure.stamp(), erasure.done());
            Edge edge = ordered(erased, contact);
            schedule(edge, Math.min(step, leavesAt.getOrDefault(edge, Timetable.NEVER)));
        });
    }

    private void schedule(Edge edge, long stamp) {
        if (stamp == Timetable.NEVER) {
            leavesAt.remove(edge);
        } else if (!Long.valueOf(stamp).equals(leavesAt.put(edge, stamp))) {
            due.computeIfAbsent(stamp, _ -> new ArrayList<>()).add(edge);
        }
    }

    private void removeThrough(long stamp) {
        while (!due.isEmpty() && due.firstKey() <= stamp) {
            Map.Entry<Long, List<Edge>> next = due.pollFirstEntry();
            for (Edge edge : next.getValue()) {
                if (leavesAt.remove(edge, next.getKey())) {
                    recount.remove(edge);
                    departed++;
                }
            }
        }
    }

    private static Edge ordered(int a, int b) {
        return new Edge(Math.min(a, b), Math.max(a, b));
    }
}
