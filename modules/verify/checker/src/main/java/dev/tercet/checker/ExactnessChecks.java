package dev.tercet.checker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Batch;
import dev.tercet.checker.Event.Kind;
import dev.tercet.checker.Event.Question;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replays the saved batches in order of stamp, and compares every answer with the recount at its watermark. */
final class ExactnessChecks {
    private final History history;
    private final Verdict verdict;
    private final Traffic traffic;
    private final Recount recount = new Recount();
    private final @Nullable Departures departures;
    private final @Nullable PaceChecks paces;
    private final NavigableMap<Long, List<Batch>> waiting = new TreeMap<>();
    private final Map<Integer, BitSet> replayed = new HashMap<>();

    ExactnessChecks(History history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
        traffic = new Traffic(history.seed());
        if (history.retentions().isEmpty()) {
            departures = null;
            paces = null;
        } else {
            Timetable timetable =
                    Timetable.of(history.retentions().getLast().reply().json());
            departures = new Departures(traffic, timetable, SavedErasures.check(history, verdict), recount);
            paces = new PaceChecks(timetable, history.start());
        }
        history.stamps()
                .forEach((batch, stamp) ->
                        waiting.computeIfAbsent(stamp, _ -> new ArrayList<>()).add(batch));
    }

    void run() {
        List<Answer> answers = history.answers().stream()
                .filter(answer -> answer.reply().succeeded())
                .sorted(Comparator.comparingLong(Answer::watermark))
                .toList();
        Answer lastCount = null;
        long edgesThen = 0;
        for (Answer answer : answers) {
            replayThrough(answer.watermark());
            JsonNode body = answer.reply().json();
            Question question = answer.question();
            verdict.add("answers: " + question.kind().name().toLowerCase(Locale.ROOT), 1);
            switch (question.kind()) {
                case COUNT -> checkCount(answer, body);
                case SUBSCRIBERS -> checkSubscribers(answer, body);
                case SURGES -> checkSurges(answer, body);
                case TRIANGLES -> checkTriangles(answer);
                case CONTACTS -> checkContacts(answer);
                case WATCH -> {
                    checkCount(answer, body);
                    checkSubscribers(answer, body);
                }
            }
            if (waiting.isEmpty() && question.kind() == Kind.COUNT) {
                lastCount = answer;
                edgesThen = recount.edges();
            }
        }
        if (departures != null) {
            verdict.add("edges departed", departures.departed());
        }
        if (paces != null) {
            paces.run(verdict);
        }
        checkEnd(lastCount, edgesThen);
    }

    private void replayThrough(long watermark) {
        while (!waiting.isEmpty() && waiting.firstKey() <= watermark) {
            var next = waiting.pollFirstEntry();
            next.getValue().stream().filter(Batch::isCostly).forEach(batch -> recount.addApart(batch.size()));
            Stream<Traffic.Edge> records =
                    next.getValue().stream().filter(batch -> !batch.isCostly()).flatMap(this::unreplayedRecords);
            recount.add(next.getKey(), departures == null ? records : departures.admit(next.getKey(), records));
            if (paces != null) {
                paces.note(next.getKey(), recount);
            }
        }
        if (departures != null) {
            departures.leaveThrough(watermark);
        }
    }

    /** Unless edges leave, records that were replayed before are skipped. That saves minutes after many repeats. */
    private Stream<Traffic.Edge> unreplayedRecords(Batch batch) {
        BitSet done = replayed.computeIfAbsent(batch.stream(), _ -> new BitSet());
        int end = Math.toIntExact(batch.first() + batch.size());
        int[] indexes = IntStream.range((int) batch.first(), end)
                .filter(index -> departures != null || !done.get(index))
                .toArray();
        done.set((int) batch.first(), end);
        return IntStream.of(indexes).mapToObj(index -> traffic.edge(batch.stream(), index));
    }

    /** @param saved the recount at the answer's own watermark, since edges may leave before a later answer's */
    private void checkEnd(@Nullable Answer last, long saved) {
        verdict.check(
                Promise.WATERMARK_CATCHES_UP, last != null, () -> "no count was given at or after the last stamp");
        if (last != null) {
            long edges = last.reply().number("edges");
            Supplier<String> seen = () -> "%d edges were saved, but %s".formatted(saved, last.reply());
            verdict.check(Promise.ACKNOWLEDGED_EDGES_SURVIVE, edges >= saved, seen);
            verdict.check(Promise.REFUSED_BATCHES_NEVER_COUNT, edges <= saved, seen);
        }
        verdict.add("edges", recount.edges());
        verdict.add("triangles", recount.triangles());
    }

    private void checkCount(Answer answer, JsonNode body) {
        expect(answer, List.of(recount.triangles(), recount.edges()), fields(body, "triangles", "edges"));
    }

    private void checkSubscribers(Answer answer, JsonNode body) {
        List<JsonNode> rows =
                body.has("subscribers") ? body.get("subscribers").valueStream().toList() : List.of(body);
        List<List<Long>> expected = answer.question().numbers().stream()
                .map(number -> List.of(
                        number,
                        recount.trianglesOf(traffic.vertexOf(number)),
                        recount.contactsOf(traffic.vertexOf(number))))
                .toList();
        expect(
                answer,
                expected,
                rows.stream()
                        .map(row -> fields(row, "subscriber", "triangles", "contacts"))
                        .toList());
        verdict.check(
                Promise.ANSWERS_ARE_EXACT,
                rows.stream().allMatch(ExactnessChecks::hasTrueClustering),
                () -> "wrong clustering: " + answer.reply());
    }

    private static boolean hasTrueClustering(JsonNode row) {
        double contacts = row.path("contacts").asDouble();
        double expected = contacts < 2 ? 0 : 2 * row.path("triangles").asDouble() / contacts / (contacts - 1);
        return Math.abs(row.path("clustering").asDouble(-1) - expected) < 1e-6;
    }

    /** Ties may come in any order, so the counts must be the top ones and each must be its subscriber's own. */
    private void checkSurges(Answer answer, JsonNode body) {
        long windowMs = answer.question().windowS() * 1000L;
        long since = body.path("since").asLong();
        verdict.check(
                Promise.ASKED_MOMENT_IS_HONOURED,
                Math.abs(answer.watermark() - windowMs - since) <= Math.max(1000, windowMs / 50),
                answer::toString);
        long[] closed =
                recount.closedSince(since, departures == null ? Map.of() : departures.erasedBy(answer.watermark()));
        List<JsonNode> rows = body.path("subscribers").valueStream().toList();
        List<Long> given = rows.stream().map(row -> row.path("closed").asLong()).toList();
        long least = given.size() < answer.question().limit() ? 0 : given.getLast();
        List<Long> top = LongStream.of(closed)
                .filter(count -> count > 0 && count >= least)
                .boxed()
                .sorted(Comparator.reverseOrder())
                .limit(answer.question().limit())
                .toList();
        List<Long> own = rows.stream()
                .map(row -> row.path("subscriber").asLong())
                .distinct()
                .map(traffic::vertexOf)
                .map(vertex -> vertex >= 0 && vertex < closed.length ? closed[vertex] : 0)
                .toList();
        expect(answer, top, given);
        expect(answer, own, given);
    }

    private void checkTriangles(Answer answer) {
        long number = answer.question().numbers().getFirst();
        List<Reply> pages = answer.pages();
        Set<Set<Long>> listed = new HashSet<>();
        for (Reply page : pages) {
            expect(answer, answer.watermark(), page.number("watermark"));
            for (JsonNode triangle : page.json().path("triangles")) {
                List<Long> members = triangle.path("members")
                        .valueStream()
                        .map(JsonNode::asLong)
                        .toList();
                verdict.check(
                        Promise.ANSWERS_ARE_EXACT,
                        members.contains(number) && isTriangle(members) && listed.add(new HashSet<>(members)),
                        () -> members + " is listed twice, or is no triangle of " + number + ": " + page);
            }
        }
        if (!pages.getLast().json().hasNonNull("next")) {
            expect(answer, recount.trianglesOf(traffic.vertexOf(number)), (long) listed.size());
        }
    }

    /** They come in ascending order, so the pages that were read must be the beginning of the true list. */
    private void checkContacts(Answer answer) {
        List<Reply> pages = answer.pages();
        pages.forEach(page -> expect(answer, answer.watermark(), page.number("watermark")));
        List<Long> listed = pages.stream()
                .flatMap(page -> page.json().path("contacts").valueStream())
                .map(contact -> contact.path("subscriber").asLong())
                .toList();
        LongStream.Builder all = LongStream.builder();
        recount.forEachContact(
                traffic.vertexOf(answer.question().numbers().getFirst()),
                contact -> all.add(traffic.numberOf(contact)));
        long length = pages.getLast().json().hasNonNull("next") ? listed.size() : Long.MAX_VALUE;
        expect(answer, all.build().sorted().limit(length).boxed().toList(), listed);
    }

    private boolean isTriangle(List<Long> members) {
        int[] v = members.stream().mapToInt(traffic::vertexOf).toArray();
        return v.length == 3
                && recount.connects(v[0], v[1])
                && recount.connects(v[1], v[2])
                && recount.connects(v[0], v[2]);
    }

    private static List<Long> fields(JsonNode node, String... names) {
        return Stream.of(names).map(name -> node.path(name).asLong(-1)).toList();
    }

    private <T> void expect(Answer answer, T expected, T given) {
        verdict.check(
                Promise.ANSWERS_ARE_EXACT,
                expected.equals(given),
                () -> "%.200s: expected %.300s, but %s"
                        .formatted(Analyst.pathOf(answer.question()), expected, answer.reply()));
    }
}
