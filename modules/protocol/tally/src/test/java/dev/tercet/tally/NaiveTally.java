package dev.tercet.tally;

import dev.tercet.model.Credits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Keeps every credit, and adds them all up for each question. */
final class NaiveTally {
    private final TreeMap<Long, List<Credits>> epochs = new TreeMap<>();
    private final TreeMap<Long, List<Long>> erased = new TreeMap<>();

    /** @param credits arrivals and departures alike */
    void add(long epoch, List<Credits> credits) {
        epochs.put(epoch, credits);
    }

    void erase(long epoch, List<Long> numbers) {
        erased.put(epoch, numbers);
    }

    List<Long> erasedIn(long epoch) {
        return erased.getOrDefault(epoch, List.of());
    }

    NavigableMap<Long, List<Credits>> after(long epoch) {
        return epochs.tailMap(epoch, false);
    }

    Counts global(long epoch) {
        List<Credits> all = between(Long.MIN_VALUE, epoch);
        return new Counts(
                all.stream().mapToLong(Credits::triangles).sum(),
                all.stream().mapToLong(Credits::edges).sum());
    }

    List<Counts> subscribers(List<Long> numbers, long epoch) {
        Map<Long, Counts> sums = all(epoch);
        return numbers.stream()
                .map(number -> sums.getOrDefault(number, Counts.ZERO))
                .toList();
    }

    Map<Long, Counts> all(long epoch) {
        Map<Long, Counts> sums = new TreeMap<>();
        for (Credits credits : between(Long.MIN_VALUE, epoch)) {
            credits.forEach((subscriber, triangles, contacts) ->
                    sums.merge(subscriber, new Counts(triangles, contacts), Counts::plus));
        }
        return sums;
    }

    List<Rank> top(long since, long through, int limit) {
        Map<Long, Long> closed = new HashMap<>();
        Map<Long, Long> restarts = new HashMap<>();
        epochs.subMap(since, false, through, true).forEach((epoch, all) -> {
            for (long number : erasedIn(epoch)) {
                if (closed.getOrDefault(number, 0L) > 0 || restarts.containsKey(number)) {
                    restarts.put(number, epoch);
                }
                closed.remove(number);
            }
            all.forEach(credits -> credits.forEach(
                    (subscriber, triangles, _) -> closed.merge(subscriber, Math.max(0, triangles), Long::sum)));
        });
        return closed.entrySet().stream()
                .map(sum -> new Rank(sum.getKey(), sum.getValue(), restarts.getOrDefault(sum.getKey(), 0L)))
                .filter(rank -> rank.closed() > 0)
                .sorted(Comparator.comparingLong(Rank::closed).reversed().thenComparingLong(Rank::subscriber))
                .limit(limit)
                .toList();
    }

    private List<Credits> between(long since, long through) {
        return epochs.subMap(since, false, through, true).values().stream()
                .flatMap(List::stream)
                .toList();
    }
}
