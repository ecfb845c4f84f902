package dev.tercet.alerts;

import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The part of the graph that one scan has read: all contacts of some numbers, and which of those links are <i>recent</i>: live, and young enough to have their minutes. A link that was not dated counts as old. */
final class Neighbourhood {
    /** So many of a number's other links are dated to tell how many are recent. */
    private static final int SAMPLED = 16;

    private final SequencedMap<Long, List<Link>> contacts;
    private final Map<Long, Map<Long, Link>> recent;
    private final Set<Link.Ends> dated = new HashSet<>();
    private final Map<Long, Sample> samples;
    private final int lastDate;
    private final Map<Long, Map<Long, Link>> recentByThen = new HashMap<>();
    private final Set<Long> leftOut;

    /** @param among how many links were without a date when these were picked */
    private record Sample(List<Long> others, int among) {}

    Neighbourhood(Set<Long> leftOut) {
        this.leftOut = new HashSet<>(leftOut);
        contacts = new LinkedHashMap<>();
        recent = new HashMap<>();
        samples = new HashMap<>();
        lastDate = Integer.MAX_VALUE;
    }

    private Neighbourhood(Neighbourhood whole, int lastDate) {
        leftOut = whole.leftOut;
        contacts = whole.contacts;
        recent = whole.recent;
        samples = whole.samples;
        this.lastDate = lastDate;
    }

    /** One that leaves out the same numbers, and of which nothing is read yet. */
    Neighbourhood emptied() {
        return new Neighbourhood(leftOut);
    }

    /** A view for reading, in which later links are not recent, and are in no group. */
    Neighbourhood until(int date) {
        return new Neighbourhood(this, date);
    }

    /** @param row ascending */
    void add(long number, List<Link> row) {
        List<Link> links = new ArrayList<>(row);
        // The other end's row may have the date already.
        links.replaceAll(
                link -> find(link.otherThan(number), /* other= */ number).orElse(link));
        contacts.put(number, links);
    }

    /** The links that have just arrived, and those to a number that was read or is shared. No other can be in a triangle. */
    List<Link> toDate() {
        long[] named = contacts.entrySet().stream()
                .flatMapToLong(row -> LongStream.concat(
                        LongStream.of(row.getKey()),
                        row.getValue().stream().mapToLong(link -> link.otherThan(row.getKey()))))
                .sorted()
                .toArray();
        long[] twice = IntStream.range(1, named.length)
                .filter(i -> named[i] == named[i - 1])
                .mapToLong(i -> named[i])
                .toArray();
        return contacts.entrySet().stream()
                .flatMap(row -> row.getValue().stream()
                        .filter(link -> link.stamp() != Link.OLD
                                || Arrays.binarySearch(twice, link.otherThan(row.getKey())) >= 0))
                .filter(link -> dated.add(link.ends()))
                .toList();
    }

    /** Picks links at even distances among the undated ones of each number. */
    List<Link> toSample(List<Long> numbers) {
        List<Link> links = new ArrayList<>();
        for (long number : numbers) {
            List<Link> rest = linksOf(number).stream()
                    .filter(link -> !dated.contains(link.ends()))
                    .toList();
            int size = Math.min(SAMPLED, rest.size());
            List<Link> picked = IntStream.range(0, size)
                    .mapToObj(i -> rest.get(i * rest.size() / size))
                    .toList();
            samples.put(
                    number,
                    new Sample(
                            picked.stream().map(link -> link.otherThan(number)).toList(), rest.size()));
            links.addAll(picked);
        }
        return links;
    }

    void date(Link link) {
        for (long number : List.of(link.low(), link.high())) {
            List<Link> row = contacts.getOrDefault(number, List.of());
            int at = placeOf(number, link.otherThan(number));
            if (at >= 0) {
                row.set(at, link);
            }
            if (Dates.isLive(link.date()) && !leftOut.contains(link.low()) && !leftOut.contains(link.high())) {
                recent.computeIfAbsent(number, _ -> new HashMap<>()).put(link.otherThan(number), link);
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
        Map<Long, Link> all = recent.getOrDefault(number, Map.of());
        return lastDate == Integer.MAX_VALUE
                ? all
                : recentByThen.computeIfAbsent(number, _ -> {
                    Map<Long, Link> earlier = new HashMap<>(all);
                    earlier.values().removeIf(link -> link.date() > lastDate);
                    return earlier;
                });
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
        return samples.containsKey(number) && recentCount(number) < Ring.MAX_MEMBERS;
    }

    /** An estimate, for a number that was sampled. */
    double recentCount(long number) {
        Sample sample = Objects.requireNonNull(samples.get(number));
        long hits = sample.others.stream().filter(recentOf(number)::containsKey).count();
        return recentOf(number).size() + (hits == 0 ? 0 : hits * ((double) sample.among / sample.others.size() - 1));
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
                    find(low, high)
                            .or(() -> find(high, low))
                            .filter(link -> link.date() <= lastDate)
                            .ifPresent(links::add);
                }
            }
        }
        return links;
    }

    /** In the first number's row, if that was read. */
    Optional<Link> find(long number, long other) {
        int at = contacts.containsKey(number) ? placeOf(number, other) : -1;
        return at < 0
                ? Optional.empty()
                : Optional.of(contacts.getOrDefault(number, List.of()).get(at));
    }

    private int placeOf(long number, long other) {
        return Collections.binarySearch(
                contacts.getOrDefault(number, List.of()),
                Link.between(number, other),
                Comparator.comparingLong(link -> link.otherThan(number)));
    }
}
