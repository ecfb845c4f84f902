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

    void add(long epoch, List<Credits> credits) {
        epochs.put(epoch, credits);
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
        Map<Long, Counts> sums = sums(Long.MIN_VALUE, epoch);
        return numbers.stream()
                .map(number -> sums.getOrDefault(number, Counts.ZERO))
                .toList();
    }

    List<Rank> top(long since, long through, int limit) {
        return sums(since, through).entrySet().stream()
                .map(sum -> new Rank(sum.getKey(), sum.getValue().triangles()))
                .filter(rank -> rank.closed() > 0)
                .sorted(Comparator.comparingLong(Rank::closed).reversed().thenComparingLong(Rank::subscriber))
                .limit(limit)
                .toList();
    }

    private Map<Long, Counts> sums(long since, long through) {
        Map<Long, Counts> sums = new HashMap<>();
        for (Credits credits : between(since, through)) {
            for (int i = 0; i < credits.size(); i++) {
                sums.merge(
                        credits.subscribers()[i],
                        new Counts(credits.closed()[i], credits.contacts()[i]),
                        (a, b) -> new Counts(a.triangles() + b.triangles(), a.edges() + b.edges()));
            }
        }
        return sums;
    }

    private List<Credits> between(long since, long through) {
        return epochs.subMap(since, false, through, true).values().stream()
                .flatMap(List::stream)
                .toList();
    }
}
