package dev.tercet.simulation;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an analyst can ask. Each kind knows how to ask itself and how to judge the reply by a recount. */
sealed interface Question {
    /** @param value as the API returned it */
    record Result(long watermark, Object value) {}

    Result ask(Answers answers, Moment moment);

    /** The same, for an asker that wants to hear of each page of a listing, and whether it was full. */
    default Result ask(Answers answers, Moment moment, Consumer<Boolean> afterPage) {
        return ask(answers, moment);
    }

    /** What is wrong with the reply, if anything. */
    Optional<String> fault(Result result, Recount truth);

    private static Optional<String> unlessEqual(Object expected, Object actual) {
        return expected.equals(actual) ? Optional.empty() : Optional.of("the recount gives " + expected);
    }

    private static List<Long> withDate(List<Long> numbers, @Nullable Long stamp) {
        return Stream.concat(numbers.stream(), Stream.of(stamp == null ? 0 : stamp))
                .toList();
    }

    private static Map<Long, Long> timesNamed(Stream<List<Long>> groups) {
        return groups.flatMap(List::stream).collect(Collectors.groupingBy(number -> number, Collectors.counting()));
    }

    private static Optional<String> unlessWindowFits(long since, long watermark, int windowS) {
        boolean fits = Math.abs(watermark - 1000L * windowS - since) <= Math.max(1_000, 20L * windowS);
        return fits ? Optional.empty() : Optional.of("the window starts at the wrong time");
    }

    record Count() implements Question {
        @Override
        public Result ask(Answers answers, Moment moment) {
            Answers.Count count = answers.count(moment);
            return new Result(count.watermark(), count);
        }

        @Override
        public Optional<String> fault(Result result, Recount truth) {
            long at = result.watermark();
            return unlessEqual(
                    new Answers.Count(at, truth.triangles(Recount.EVERYONE, at), truth.edges(Recount.EVERYONE, at)),
                    result.value());
        }
    }

    record Subscribers(List<Long> numbers) implements Question {
        @Override
        public Result ask(Answers answers, Moment moment) {
            Answers.Subscribers reply = answers.subscribers(numbers, moment);
            return new Result(reply.watermark(), reply.subscribers());
        }

        @Override
        public Optional<String> fault(Result result, Recount truth) {
            List<Answers.Subscriber> expected = new ArrayList<>();
            for (long number : numbers) {
                long triangles = truth.triangles(number, result.watermark());
                long contacts = truth.edges(number, result.watermark());
                double clustering = contacts < 2 ? 0 : 2.0 * triangles / (contacts * (contacts - 1));
                expected.add(new Answers.Subscriber(number, triangles, contacts, clustering));
            }
            return unlessEqual(expected, result.value());
        }
    }

    /** Every page, one after another. */
    sealed interface Listing extends Question {
        int limit();

        Pages.Page page(Answers answers, @Nullable String cursor, Moment moment);

        Stream<List<Long>> rows(Recount truth, long at);

        @Override
        default Result ask(Answers answers, Moment moment) {
            return ask(answers, moment, _ -> {});
        }

        @Override
        default Result ask(Answers answers, Moment moment, Consumer<Boolean> afterPage) {
            return Pages.read(cursor -> page(answers, cursor, moment), limit(), afterPage);
        }

        @Override
        default Optional<String> fault(Result result, Recount truth) {
            return ((Pages) result.value())
                    .fault(rows(truth, result.watermark()).toList(), limit());
        }
    }

    record Triangles(long number, int limit) implements Listing {
        @Override
        public Pages.Page page(Answers answers, @Nullable String cursor, Moment moment) {
            Answers.TrianglePage page = answers.triangles(number, limit, cursor, moment);
            return new Pages.Page(
                    page.watermark(),
                    page.triangles().stream()
                            .map(triangle -> withDate(triangle.members(), triangle.closedAt()))
                            .toList(),
                    page.next());
        }

        @Override
        public Stream<List<Long>> rows(Recount truth, long at) {
            return truth.existing(at)
                    .filter(members -> members.contains(number))
                    .map(members -> withDate(members, truth.closedAt(members, at)));
        }
    }

    record Contacts(long number, int limit) implements Listing {
        @Override
        public Pages.Page page(Answers answers, @Nullable String cursor, Moment moment) {
            Answers.ContactPage page = answers.contacts(number, limit, cursor, moment);
            return new Pages.Page(
                    page.watermark(),
                    page.contacts().stream()
                            .map(contact -> withDate(List.of(contact.subscriber()), contact.firstSeen()))
                            .toList(),
                    page.next());
        }

        @Override
        public Stream<List<Long>> rows(Recount truth, long at) {
            return truth.existingEdges(at)
                    .filter(ends -> ends.contains(number))
                    .map(ends -> ends.getFirst() == number ? ends.getLast() : ends.getFirst())
                    .map(contact -> List.of(contact, truth.firstSeen(number, contact, at)));
        }
    }

    record Export(ExportTable table, int limit) implements Listing {
        @Override
        public Pages.Page page(Answers answers, @Nullable String cursor, Moment moment) {
            Answers.ExportPage page = answers.export(table, limit, cursor, moment);
            return new Pages.Page(
                    page.watermark(),
                    Stream.of(page.rows())
                            .map(row -> LongStream.of(row).boxed().toList())
                            .toList(),
                    page.next());
        }

        @Override
        public Stream<List<Long>> rows(Recount truth, long at) {
            if (table == ExportTable.EDGES) {
                return truth.existingEdges(at);
            }
            Map<Long, Long> triangles = timesNamed(truth.existing(at));
            return timesNamed(truth.existingEdges(at)).entrySet().stream()
                    .map(row -> List.of(row.getKey(), triangles.getOrDefault(row.getKey(), 0L), row.getValue()));
        }
    }

    private static LocalDate dayOf(long stamp) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(stamp), ZoneOffset.UTC);
    }

    record Days(long number, int days) implements Question {
        @Override
        public Result ask(Answers answers, Moment moment) {
            Answers.Days reply = answers.days(number, days, moment);
            return new Result(reply.watermark(), reply.days());
        }

        @Override
        public Optional<String> fault(Result result, Recount truth) {
            long at = result.watermark();
            List<LocalDate> closed = truth.existing(at)
                    .filter(members -> members.contains(number))
                    .map(members -> dayOf(truth.closedAt(members, at)))
                    .toList();
            List<LocalDate> begun = truth.contacts(number, at).stream()
                    .map(contact -> dayOf(truth.firstSeen(number, contact, at)))
                    .toList();
            return unlessEqual(
                    dayOf(at)
                            .minusDays(days - 1)
                            .datesUntil(dayOf(at).plusDays(1))
                            .map(day -> new Answers.Day(day.toString(), upTo(day, closed), upTo(day, begun)))
                            .toList(),
                    result.value());
        }

        private static long upTo(LocalDate day, List<LocalDate> dates) {
            return dates.stream().filter(date -> !date.isAfter(day)).count();
        }
    }

    record Group(List<Long> numbers, @Nullable LocalDate on) implements Question {
        @Override
        public Result ask(Answers answers, Moment moment) {
            Answers.Group reply = answers.group(numbers, on, moment);
            return new Result(reply.watermark(), reply);
        }

        @Override
        public Optional<String> fault(Result result, Recount truth) {
            long at = result.watermark();
            Set<Long> group = new TreeSet<>(numbers);
            List<Answers.GroupEdge> edges = new ArrayList<>();
            for (long low : group) {
                for (long high : truth.contacts(low, at)) {
                    if (low < high && group.contains(high)) {
                        long firstSeen = truth.firstSeen(low, high, at);
                        if (hasBegun(firstSeen)) {
                            edges.add(new Answers.GroupEdge(List.of(low, high), firstSeen == 0 ? null : firstSeen));
                        }
                    }
                }
            }
            long triangles = truth.existing(at)
                    .filter(members -> group.containsAll(members) && hasBegun(truth.closedAt(members, at)))
                    .count();
            return unlessEqual(new Answers.Group(at, edges, triangles), result.value());
        }

        private boolean hasBegun(long stamp) {
            return on == null || !dayOf(stamp).isAfter(on);
        }
    }

    record Near(List<Long> numbers, int limit, int maxContacts) implements Question {
        @Override
        public Result ask(Answers answers, Moment moment) {
            Answers.Near reply = answers.near(numbers, limit, maxContacts, moment);
            return new Result(reply.watermark(), reply.subscribers());
        }

        @Override
        public Optional<String> fault(Result result, Recount truth) {
            long at = result.watermark();
            Map<Long, Long> direct = contactsOf(Set.copyOf(numbers), truth, at);
            Map<Long, Long> shared = contactsOf(direct.keySet(), truth, at);
            return unlessEqual(
                    Stream.concat(direct.keySet().stream(), shared.keySet().stream())
                            .distinct()
                            .map(number -> new Answers.Neighbour(
                                    number, direct.getOrDefault(number, 0L), shared.getOrDefault(number, 0L)))
                            .sorted(Comparator.<Answers.Neighbour>comparingLong(one -> -one.direct() - one.shared())
                                    .thenComparingLong(Answers.Neighbour::subscriber))
                            .limit(limit)
                            .toList(),
                    result.value());
        }

        /** How many of these each other subscriber is in touch with, without hubs and the numbers that were given. */
        private Map<Long, Long> contactsOf(Set<Long> these, Recount truth, long at) {
            Map<Long, Long> counts = new HashMap<>();
            these.forEach(one -> truth.contacts(one, at).forEach(contact -> counts.merge(contact, 1L, Long::sum)));
            counts.keySet().removeIf(number -> numbers.contains(number) || truth.edges(number, at) > maxContacts);
            return counts;
        }
    }

    record Surges(int windowS, int limit) implements Question {
        @Override
        public Result ask(Answers answers, Moment moment) {
            Answers.Surges surges = answers.surges(windowS, limit, moment);
            return new Result(surges.watermark(), surges);
        }

        /** Ties may be broken either way, so the ranks and each subscriber's own figure are checked apart. */
        @Override
        public Optional<String> fault(Result result, Recount truth) {
            Answers.Surges surges = (Answers.Surges) result.value();
            Map<Long, Long> closed = truth.surges(surges.since(), surges.watermark());
            List<Long> top = closed.values().stream()
                    .sorted(Comparator.reverseOrder())
                    .limit(limit)
                    .toList();
            List<Long> ofThoseNamed = surges.subscribers().stream()
                    .map(Answers.Surge::subscriber)
                    .distinct()
                    .map(number -> closed.getOrDefault(number, 0L))
                    .toList();
            return unlessWindowFits(surges.since(), surges.watermark(), windowS)
                    .or(() -> unlessEqual(
                            top,
                            surges.subscribers().stream()
                                    .map(Answers.Surge::closed)
                                    .toList()))
                    .or(() -> unlessEqual(top, ofThoseNamed));
        }
    }

    /**
     * @param began the stamp from which the cluster first said that it keeps days. No fault may make that later.
     * @param upgradeSeenMillis when the registry was first seen to have days, if an upgrade brought them
     */
    record DaySurges(int days, int limit, long began, OptionalLong upgradeSeenMillis) implements Question {
        private static final long DAY_MILLIS = 86_400_000;

        @Override
        public Result ask(Answers answers, Moment moment) {
            Answers.Surges surges = answers.surges(days * 86_400, limit, moment);
            return new Result(surges.watermark(), surges);
        }

        @Override
        public Optional<String> fault(Result result, Recount truth) {
            long at = result.watermark();
            long since = Math.min(at, Math.max(began, (at / DAY_MILLIS - days) * DAY_MILLIS));
            List<Answers.Surge> top = truth.surges(since, at).entrySet().stream()
                    .filter(row -> truth.edges(row.getKey(), at) > 0)
                    .map(row -> new Answers.Surge(row.getKey(), row.getValue()))
                    .sorted(Comparator.comparingLong(Answers.Surge::closed)
                            .reversed()
                            .thenComparingLong(Answers.Surge::subscriber))
                    .limit(limit)
                    .toList();
            return unlessEqual(new Answers.Surges(at, since, top), result.value());
        }
    }

    record Rings(int windowS, int limit) implements Question {
        @Override
        public Result ask(Answers answers, Moment moment) {
            Answers.Rings rings = answers.rings(windowS, limit, moment);
            return new Result(rings.watermark(), rings);
        }

        @Override
        public Optional<String> fault(Result result, Recount truth) {
            Answers.Rings rings = (Answers.Rings) result.value();
            List<Long> expected = rings.rings().stream()
                    .map(ring -> truth.closedAmong(ring.members(), rings.since(), rings.watermark()))
                    .toList();
            return unlessWindowFits(rings.since(), rings.watermark(), windowS)
                    .or(() -> unlessEqual(
                            expected,
                            rings.rings().stream().map(Answers.Ring::closed).toList()));
        }
    }

    record Past(long number, int windowS, int points) implements Question {
        @Override
        public Result ask(Answers answers, Moment moment) {
            Answers.History history = answers.history(number, windowS, points, moment);
            return new Result(history.watermark(), history);
        }

        @Override
        public Optional<String> fault(Result result, Recount truth) {
            List<Answers.Point> given = ((Answers.History) result.value()).points();
            List<Answers.Point> expected = given.stream()
                    .map(point -> new Answers.Point(
                            point.stamp(), truth.triangles(number, point.stamp()), truth.edges(number, point.stamp())))
                    .toList();
            return given.isEmpty() || given.getLast().stamp() != result.watermark()
                    ? Optional.of("the points do not end at the watermark")
                    : unlessEqual(expected, given);
        }
    }
}
