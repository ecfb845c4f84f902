package dev.tercet.simulation;

import dev.tercet.simulation.Lifetimes.Life;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The truth, found the slow and obvious way. It shares nothing with the kernel. */
final class Recount {
    static final long EVERYONE = 0;

    /** A triangle's members in ascending order, and one stretch of time in which it exists. */
    private record Triangle(List<Long> members, Life life) {}

    /** @param made 0 if that is not known */
    private record Call(long stamp, long made) {}

    private record Contact(long number, Life life) {}

    private final Map<Long, List<Life>> edges = new HashMap<>();
    private final Map<Long, List<Contact>> contacts = new HashMap<>();

    /** The lives of each edge, by its smaller and then its larger end. */
    private final Map<Long, Map<Long, List<Life>>> higher = new TreeMap<>();

    private final List<Triangle> triangles = new ArrayList<>();
    private final Lifetimes lifetimes;

    /** By the edge's two ends. */
    private final Map<List<Long>, List<Call>> calls = new HashMap<>();

    /**
     * An acknowledged batch counts from the stamp that its producer was told; one in doubt, from whenever it turned up.
     */
    Recount(History history) {
        lifetimes = new Lifetimes(history.published);
        Map<Long, Map<Long, SortedSet<Long>>> stamps = new TreeMap<>();
        for (Batch batch : history.batches) {
            Long stamp = batch.acknowledgement().map(Batch.Attempt::stamp).orElse(batch.countedFrom);
            if (stamp != null) {
                batch.erasures.forEach(erasure -> lifetimes.add(erasure, stamp));
            }
            for (int i = 0; stamp != null && batch.erasures.isEmpty() && i < batch.ends.length; i += 2) {
                long low = Math.min(batch.ends[i], batch.ends[i + 1]);
                long high = Math.max(batch.ends[i], batch.ends[i + 1]);
                if (low != high) {
                    calls.computeIfAbsent(List.of(low, high), _ -> new ArrayList<>())
                            .add(new Call(stamp, Math.min(stamp, batch.calledAt())));
                    stamps.computeIfAbsent(low, _ -> new TreeMap<>())
                            .computeIfAbsent(high, _ -> new TreeSet<>())
                            .add(stamp);
                }
            }
        }
        stamps.forEach((low, ofLow) -> ofLow.forEach((high, seen) ->
                higher.computeIfAbsent(low, _ -> new TreeMap<>()).put(high, lifetimes.of(low, high, seen))));
        higher.forEach((a, ofA) -> ofA.forEach((b, ab) -> {
            Stream.of(a, b, EVERYONE)
                    .forEach(number -> edges.computeIfAbsent(number, _ -> new ArrayList<>())
                            .addAll(ab));
            for (Life life : ab) {
                contacts.computeIfAbsent(a, _ -> new ArrayList<>()).add(new Contact(b, life));
                contacts.computeIfAbsent(b, _ -> new ArrayList<>()).add(new Contact(a, life));
            }
            higher.getOrDefault(b, Map.of()).forEach((c, bc) -> {
                if (ofA.containsKey(c)) {
                    overlap(ab, overlap(bc, ofA.get(c)))
                            .forEach(life -> triangles.add(new Triangle(List.of(a, b, c), life)));
                }
            });
        }));
    }

    long triangles(long number, long at) {
        return existing(at)
                .filter(members -> number == EVERYONE || members.contains(number))
                .count();
    }

    long edges(long number, long at) {
        return edges.getOrDefault(number, List.of()).stream()
                .filter(life -> life.covers(at))
                .count();
    }

    /** In ascending order. */
    List<Long> contacts(long number, long at) {
        return contacts.getOrDefault(number, List.of()).stream()
                .filter(contact -> contact.life.covers(at))
                .map(Contact::number)
                .toList();
    }

    Stream<List<Long>> existingEdges(long at) {
        return higher.entrySet().stream()
                .flatMap(low -> low.getValue().entrySet().stream()
                        .filter(high -> high.getValue().stream().anyMatch(life -> life.covers(at)))
                        .map(high -> List.of(low.getKey(), high.getKey())));
    }

    /** Of an edge that exists, as docs/clients.md gives it, or 0 for null. */
    long firstSeen(long one, long other, long at) {
        long low = Math.min(one, other);
        long high = Math.max(one, other);
        Life life = higher.getOrDefault(low, Map.of()).getOrDefault(high, List.of()).stream()
                .filter(some -> some.covers(at))
                .findFirst()
                .orElseThrow();
        Instant call = Instant.ofEpochMilli(firstCall(low, high, life.from(), at));
        long days = ChronoUnit.DAYS.between(call.truncatedTo(ChronoUnit.DAYS), Instant.ofEpochMilli(at));
        return days > 90
                ? 0
                : call.truncatedTo(days > 1 ? ChronoUnit.DAYS : ChronoUnit.MINUTES)
                        .toEpochMilli();
    }

    /** An edge that an erasure has yet to remove keeps its date until it has a later record. */
    private long firstCall(long low, long high, long arrived, long at) {
        List<Call> ofLife = calls.getOrDefault(List.of(low, high), List.of()).stream()
                .filter(call -> arrived <= call.stamp && call.stamp <= at && !lifetimes.drops(low, high, call.stamp))
                .sorted(Comparator.comparingLong(Call::stamp).thenComparingLong(Call::made))
                .toList();
        long last = ofLife.getLast().stamp;
        long erased = Math.max(lifetimes.erasureBefore(low, last), lifetimes.erasureBefore(high, last));
        List<Call> counted = ofLife.stream().filter(call -> call.stamp > erased).toList();
        return counted.stream()
                .mapToLong(Call::made)
                .filter(made -> made != 0)
                .reduce(counted.getFirst().made, Math::min);
    }

    long closedAt(List<Long> members, long at) {
        return IntStream.range(0, 3)
                .mapToLong(i -> firstSeen(members.get(i), members.get((i + 1) % 3), at))
                .max()
                .orElseThrow();
    }

    Stream<List<Long>> existing(long at) {
        return triangles.stream().filter(triangle -> triangle.life.covers(at)).map(Triangle::members);
    }

    /** Each triangle that closed in (after, through], as often as it did. */
    private Stream<Triangle> closings(long after, long through) {
        return triangles.stream().filter(triangle -> triangle.life.from() > after && triangle.life.from() <= through);
    }

    /** How many of those are among a ring's members, without what any of them closed before it was erased. */
    long closedAmong(List<Long> ring, long after, long through) {
        return closings(after, through)
                .filter(triangle -> ring.containsAll(triangle.members)
                        && triangle.members.stream().allMatch(member -> counts(triangle, member, through)))
                .count();
    }

    private boolean counts(Triangle triangle, long member, long at) {
        return triangle.life.from() >= lifetimes.erasedBy(member, at);
    }

    /** The same by subscriber, without what each closed before it was erased. */
    Map<Long, Long> surges(long after, long through) {
        return closings(after, through)
                .flatMap(triangle -> triangle.members.stream().filter(member -> counts(triangle, member, through)))
                .collect(Collectors.groupingBy(member -> member, Collectors.counting()));
    }

    private static List<Life> overlap(List<Life> some, List<Life> others) {
        return some.stream()
                .flatMap(one -> others.stream()
                        .map(other ->
                                new Life(Math.max(one.from(), other.from()), Math.min(one.until(), other.until()))))
                .filter(life -> life.from() < life.until())
                .toList();
    }
}
