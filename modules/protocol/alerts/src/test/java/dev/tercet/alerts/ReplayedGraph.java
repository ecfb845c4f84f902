package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A plain graph in memory, which takes in calls as each scan begins, and remembers one window of its past. */
final class ReplayedGraph implements Graph {
    private record Closing(long number, long stamp) {}

    private final Deque<Traffic.Call> coming;
    private final Map<Long, Map<Long, Long>> contacts = new HashMap<>();
    private final Map<Long, Long> triangles = new HashMap<>();
    private final Deque<Closing> closings = new ArrayDeque<>();
    private final NavigableMap<Long, Long> sizes = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    private long edges;
    long contactsRead;

    /** Whether every scan is long after its window, so that past counts cost too much. */
    boolean isLate;

    ReplayedGraph(Traffic traffic) {
        coming = new ArrayDeque<>(traffic.calls.stream()
                .sorted(Comparator.comparingLong(Traffic.Call::stamp))
                .toList());
    }

    @Override
    public List<Answers.Point> growth(long stamp, int seconds) {
        while (!coming.isEmpty() && coming.peek().stamp() <= stamp) {
            add(coming.poll());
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
                .limit(limit)
                .map(entry -> new Answers.Surge(entry.getKey(), entry.getValue()))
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

    private List<Answers.Subscriber> countsAt(long stamp, List<Long> numbers) {
        Map<Long, Long> later = closedAfter(stamp);
        return numbers.stream()
                .map(number -> new Answers.Subscriber(
                        number,
                        triangles.getOrDefault(number, 0L) - later.getOrDefault(number, 0L),
                        rowOf(number).values().stream()
                                .filter(first -> first <= stamp)
                                .count(),
                        0))
                .toList();
    }

    @Override
    public List<List<Contact>> contacts(long stamp, long since, List<Long> numbers, int limit) {
        numbers.forEach(number -> contactsRead += rowOf(number).size());
        return numbers.stream()
                .map(number -> new TreeMap<>(rowOf(number))
                        .entrySet().stream()
                                .limit(limit)
                                .map(edge -> new Contact(edge.getKey(), edge.getValue() > since ? edge.getValue() : 0))
                                .toList())
                .toList();
    }

    @Override
    public List<Link> dated(long stamp, List<Link> links) {
        return links.stream()
                .map(link -> link.withDate(Dates.of(rowOf(link.low()).getOrDefault(link.high(), 0L))))
                .toList();
    }

    private Map<Long, Long> closedAfter(long stamp) {
        Map<Long, Long> closed = new HashMap<>();
        closings.stream()
                .filter(closing -> closing.stamp > stamp)
                .forEach(closing -> closed.merge(closing.number, 1L, Long::sum));
        return closed;
    }

    private void add(Traffic.Call call) {
        Map<Long, Long> one = rowOf(call.one());
        Map<Long, Long> other = rowOf(call.other());
        if (one.containsKey(call.other())) {
            return;
        }
        for (long third : (one.size() < other.size() ? one : other).keySet()) {
            if (one.containsKey(third) && other.containsKey(third)) {
                for (long corner : List.of(call.one(), call.other(), third)) {
                    triangles.merge(corner, 1L, Long::sum);
                    if (call.stamp() > Traffic.START - 60_000) {
                        closings.add(new Closing(corner, call.stamp()));
                    }
                }
            }
        }
        one.put(call.other(), call.stamp());
        other.put(call.one(), call.stamp());
        sizes.put(call.stamp(), ++edges);
    }

    private Map<Long, Long> rowOf(long number) {
        return contacts.computeIfAbsent(number, _ -> new HashMap<>());
    }
}
