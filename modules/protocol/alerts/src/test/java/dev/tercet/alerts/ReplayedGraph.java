package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.graph.Clue;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * A plain graph in memory, which takes in calls as each scan begins, and remembers one window of its past. It gives clues
 * as a pass does, from the dates that the larger end's row has.
 */
final class ReplayedGraph implements Graph {
    /** A file is read at this many records a second, all of which are new edges. */
    private static final int FILE_RECORDS_PER_S = 100_000;

    private record Closing(long number, long stamp) {}

    private record Arrival(Traffic.Call call, long stamp) {}

    private final Deque<Arrival> coming = new ArrayDeque<>();
    /** Ascending by the other end. */
    private final Map<Long, List<Link>> rows = new HashMap<>();

    private final Map<Long, Long> triangles = new HashMap<>();
    private final Deque<Closing> closings = new ArrayDeque<>();
    private final NavigableMap<Long, Long> sizes = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    private final List<Clue> clues = new ArrayList<>();
    private final List<Clue> slowClues = new ArrayList<>();
    private final NavigableSet<Long> inRandomOrder =
            new TreeSet<>(Comparator.comparingLong(number -> Numbers.hash(number, 1)));
    private long edges;
    Reads reads = new Reads();
    /** The pace is sampled as often in a network of any size, so that is not counted. */
    private boolean isSampling;
    /** Whether every scan is long after its window, so that past counts cost too much. */
    boolean isLate;
    /** Above 0 this is a corner of a far larger network, whose stronger clues and surges crowd out the others here. */
    double leastStrength;

    ReplayedGraph(Traffic traffic) {
        this(traffic, 0);
    }

    /** @param fileMillis how often a file of the calls comes, or 0 if they come live */
    ReplayedGraph(Traffic traffic, long fileMillis) {
        traffic.calls.stream()
                .filter(call -> call.stamp() == 0)
                .forEach(call -> insert(Link.between(call.one(), call.other())));
        double read = 0;
        for (Traffic.Call call : traffic.calls.stream()
                .filter(call -> call.stamp() > 0)
                .sorted(Comparator.comparingLong(Traffic.Call::stamp))
                .toList()) {
            read = fileMillis == 0
                    ? (double) call.stamp()
                    : Math.max(read + 1_000.0 / FILE_RECORDS_PER_S, (double)
                            (Math.ceilDiv(call.stamp(), fileMillis) * fileMillis));
            coming.add(new Arrival(call, (long) read / 100 * 100));
        }
    }

    /** The stamp of the next call that has not been taken in. */
    long nextStamp() {
        return coming.isEmpty() ? Long.MAX_VALUE : coming.element().stamp;
    }

    @Override
    public List<Answers.Point> growth(long stamp, int seconds) {
        while (nextStamp() <= stamp) {
            add(coming.remove());
        }
        return LongStream.rangeClosed(-seconds, 0)
                .map(second -> stamp + 1000 * second)
                .mapToObj(at -> new Answers.Point(at, 0, sizes.floorEntry(at).getValue()))
                .toList();
    }

    @Override
    public long retentionS() {
        return 0;
    }

    @Override
    public List<Answers.Surge> surges(long stamp, int windowS, int limit) {
        while (!closings.isEmpty() && closings.peek().stamp <= stamp - windowS * 1000L) {
            closings.poll();
        }
        return closedAfter(stamp - windowS * 1000L).entrySet().stream()
                .sorted(Map.Entry.<Long, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(leastStrength > 0 ? 0 : limit)
                .map(entry -> new Answers.Surge(entry.getKey(), entry.getValue()))
                .toList();
    }

    @Override
    public List<Answers.Surge> surgesOf(long stamp, int windowS, List<Long> numbers) {
        Map<Long, Long> closed = closedAfter(stamp - windowS * 1000L);
        return numbers.stream()
                .filter(closed::containsKey)
                .map(number -> new Answers.Surge(number, closed.get(number)))
                .toList();
    }

    @Override
    public List<Answers.Subscriber> latestCounts(List<Long> numbers) {
        return countsAt(Long.MAX_VALUE, numbers);
    }

    @Override
    public boolean isLongAgo(long stamp) {
        return isLate;
    }

    @Override
    public List<Answers.Subscriber> counts(long stamp, List<Long> numbers) {
        if (isLate) {
            throw new TercetException(ErrorCode.TOO_COSTLY, "the way back is too long");
        }
        return countsAt(stamp, numbers);
    }

    /** The triangles of the backfill are not counted, which only changes the order of the suspects. */
    private List<Answers.Subscriber> countsAt(long stamp, List<Long> numbers) {
        Map<Long, Long> later = closedAfter(stamp);
        return numbers.stream()
                .map(number -> new Answers.Subscriber(
                        number,
                        triangles.getOrDefault(number, 0L) - later.getOrDefault(number, 0L),
                        rowOf(number).stream()
                                .filter(link -> link.stamp() <= stamp)
                                .count(),
                        0))
                .toList();
    }

    @Override
    public List<List<Link>> contacts(long stamp, long since, List<Long> numbers, int limit) {
        reads.rows += numbers.size();
        numbers.forEach(number -> reads.contacts += rowOf(number).size());
        return numbers.stream()
                .map(number -> rowOf(number).stream()
                        .limit(limit)
                        .map(link -> new Link(link.low(), link.high(), link.stamp() > since ? link.stamp() : Link.OLD))
                        .toList())
                .toList();
    }

    @Override
    public List<Clue> clues(long after, long stamp, int limit) {
        List<Clue> strongest = Clue.strongest(clues.stream(), limit);
        clues.clear();
        reads.clues += strongest.size();
        return strongest;
    }

    @Override
    public List<Clue> slowClues(long after, long stamp, int limit) {
        List<Clue> strongest =
                Clue.strongest(slowClues.stream().filter(clue -> clue.strength() > leastStrength), limit);
        slowClues.clear();
        reads.clues += strongest.size();
        return strongest;
    }

    @Override
    public List<Link> sample(long stamp) {
        isSampling = true;
        Map<Long, Integer> taken = new HashMap<>();
        return inRandomOrder.stream()
                .flatMap(number -> rowOf(number).stream().filter(link -> link.low() == number))
                .limit(5_000)
                .filter(link -> taken.merge(link.low(), 1, Integer::sum) <= SAMPLED_PER_NUMBER)
                .toList();
    }

    @Override
    public List<Link> dated(long stamp, List<Link> links) {
        reads.datedRows +=
                isSampling ? 0 : links.stream().mapToLong(Link::low).distinct().count();
        isSampling = false;
        Dates kept = Dates.keptAt(stamp);
        return links.stream()
                .map(link -> link.withDate(kept.fade(dateOf(link.low(), link.high()))))
                .toList();
    }

    private int dateOf(long number, long other) {
        int place = placeOf(number, other);
        return place < 0 ? Dates.NONE : rowOf(number).get(place).date();
    }

    private Map<Long, Long> closedAfter(long stamp) {
        Map<Long, Long> closed = new HashMap<>();
        closings.stream()
                .filter(closing -> closing.stamp > stamp)
                .forEach(closing -> closed.merge(closing.number, 1L, Long::sum));
        return closed;
    }

    private void add(Arrival arrival) {
        Link edge = Link.between(
                arrival.call.one(), arrival.call.other(), arrival.stamp, Dates.live(Dates.of(arrival.call.stamp())));
        if (!insert(edge)) {
            return;
        }
        long quieter = rowOf(edge.low()).size() < rowOf(edge.high()).size() ? edge.low() : edge.high();
        long[] thirds = rowOf(quieter).stream()
                .mapToLong(link -> link.otherThan(quieter))
                .filter(third -> placeOf(edge.otherThan(quieter), third) >= 0)
                .toArray();
        boolean isScanned = edge.stamp() > Traffic.START - 10_000;
        reads.newEdges += isScanned ? 1 : 0;
        float strength = 0;
        for (long third : thirds) {
            strength += third > edge.high() ? Clue.strengthOf(edge.date(), dateOf(edge.high(), third)) : 0;
            for (long corner : List.of(edge.low(), edge.high(), third)) {
                triangles.merge(corner, 1L, Long::sum);
                if (isScanned) {
                    closings.add(new Closing(corner, edge.stamp()));
                }
            }
        }
        int[] seen = Arrays.stream(thirds)
                .filter(third -> third > edge.high())
                .mapToInt(third -> dateOf(edge.high(), third))
                .toArray();
        int young = (int) Arrays.stream(seen)
                .filter(side -> side >= Clue.slowFrom(edge.date()))
                .count();
        float slowStrength = Clue.slowStrengthOf(thirds.length, seen.length, young);
        long[] first = Arrays.stream(thirds).limit(Clue.MAX_THIRDS).toArray();
        boolean spansDays = Arrays.stream(seen)
                .anyMatch(side -> side >= Clue.slowFrom(edge.date()) && side < edge.date() - Dates.DAY);
        if (isScanned && spansDays && slowStrength > 0 && thirds.length <= Clue.MAX_TRIANGLES) {
            slowClues.add(new Clue(edge.stamp(), edge.low(), edge.high(), first, slowStrength, true));
        }
        if (isScanned
                && strength > leastStrength
                && Clue.isEnough(thirds.length, strength)
                && thirds.length <= Clue.MAX_TRIANGLES) {
            clues.add(new Clue(edge.stamp(), edge.low(), edge.high(), first, strength));
        }
    }

    private boolean insert(Link edge) {
        if (placeOf(edge.low(), edge.high()) >= 0) {
            return false;
        }
        for (long end : new long[] {edge.low(), edge.high()}) {
            if (rows.putIfAbsent(end, new ArrayList<>()) == null) {
                inRandomOrder.add(end);
            }
            rowOf(end).add(~placeOf(end, edge.otherThan(end)), edge);
        }
        sizes.put(edge.stamp(), ++edges);
        return true;
    }

    private int placeOf(long number, long other) {
        return Collections.binarySearch(
                rowOf(number), Link.between(number, other), Comparator.comparingLong(link -> link.otherThan(number)));
    }

    private List<Link> rowOf(long number) {
        return rows.getOrDefault(number, List.of());
    }
}
