package dev.tercet.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Kind;
import dev.tercet.checker.Event.Question;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The kinds of answer that {@link FakeCluster} does not give, judged against a count over all triples. */
class ForgedAnswerTest {
    private static final long STAMP = 1_000_000;
    private static final long HUB = 1;
    private static final Traffic TRAFFIC = new Traffic(1);
    private static final Event.Batch BATCH = new Event.Batch("a", 1, 0, 0, 8_000);
    private static final Map<Long, Set<Long>> CONTACTS = new HashMap<>();

    static {
        for (int i = 0; i < BATCH.size(); i++) {
            long a = TRAFFIC.numberOf(TRAFFIC.edge(0, i).a());
            long b = TRAFFIC.numberOf(TRAFFIC.edge(0, i).b());
            if (a != b) {
                CONTACTS.computeIfAbsent(a, _ -> new HashSet<>()).add(b);
                CONTACTS.computeIfAbsent(b, _ -> new HashSet<>()).add(a);
            }
        }
    }

    private static List<List<Long>> trianglesOf(long a) {
        return CONTACTS.get(a).stream()
                .flatMap(b -> CONTACTS.get(a).stream()
                        .filter(c -> b < c && CONTACTS.get(b).contains(c))
                        .map(c -> List.of(a, b, c)))
                .toList();
    }

    @Test
    void aSubscribersCountMustBeExact() throws IOException {
        int triangles = trianglesOf(HUB).size();
        Question question = Question.of(Kind.SUBSCRIBERS, List.of(HUB));
        assertThat(broken(question, hubWith(triangles))).isEmpty();
        assertThat(broken(question, hubWith(triangles + 1))).containsExactly(Promise.ANSWERS_ARE_EXACT);
    }

    private static Map<String, Object> hubWith(int triangles) {
        int contacts = CONTACTS.get(HUB).size();
        double clustering = 2.0 * triangles / contacts / (contacts - 1);
        return Map.of("subscriber", HUB, "triangles", triangles, "contacts", contacts, "clustering", clustering);
    }

    @Test
    void surgesMayNotMissTheTop() throws IOException {
        var ranked = CONTACTS.keySet().stream()
                .map(number -> Map.of("subscriber", number, "closed", (long)
                        trianglesOf(number).size()))
                .sorted(Comparator.comparingLong(row -> -row.get("closed")))
                .toList();
        Question question = Question.of(Kind.SURGES, List.of()).sized(10, 3);
        assertThat(broken(question, Map.of("since", STAMP - 10_000, "subscribers", ranked.subList(0, 3))))
                .isEmpty();
        assertThat(broken(question, Map.of("since", STAMP - 10_000, "subscribers", ranked.subList(1, 4))))
                .containsExactly(Promise.ANSWERS_ARE_EXACT);
    }

    @Test
    void aListOfTrianglesMustBeWholeAndTrue() throws IOException {
        var listed = new ArrayList<>(trianglesOf(HUB).stream()
                .map(members -> Map.of("members", members))
                .toList());
        Question question = Question.of(Kind.TRIANGLES, List.of(HUB));
        assertThat(broken(question, Map.of("triangles", listed))).isEmpty();
        listed.removeLast();
        assertThat(broken(question, Map.of("triangles", listed))).containsExactly(Promise.ANSWERS_ARE_EXACT);
        listed.add(listed.getFirst());
        assertThat(broken(question, Map.of("triangles", listed))).containsExactly(Promise.ANSWERS_ARE_EXACT);
    }

    @Test
    void contactsMustBeWholeAndInOrder() throws IOException {
        var all = CONTACTS.get(HUB).stream()
                .sorted()
                .map(number -> Map.of("subscriber", number))
                .toList();
        Question question = Question.of(Kind.CONTACTS, List.of(HUB));
        assertThat(broken(question, Map.of("contacts", all))).isEmpty();
        assertThat(broken(question, Map.of("contacts", all.subList(0, 3), "next", "more")))
                .isEmpty();

        assertThat(broken(question, Map.of("contacts", all.subList(0, 3)))).containsExactly(Promise.ANSWERS_ARE_EXACT);
        assertThat(broken(question, Map.of("contacts", all.subList(1, 4), "next", "more")))
                .containsExactly(Promise.ANSWERS_ARE_EXACT);
    }

    @Test
    void aWatchMustResumeWhereItEnded() throws IOException {
        Question question = Question.of(Kind.WATCH, List.of()).after(500);
        assertThat(broken(question, Map.of("since", 500))).doesNotContain(Promise.WATCH_HAS_NO_GAPS);
        assertThat(broken(question, Map.of("since", 600))).contains(Promise.WATCH_HAS_NO_GAPS);
    }

    @Test
    void theListSettlesAnErasureInDoubt() throws IOException {
        Event.Erasure inDoubt = new Event.Erasure(HUB, new Reply("a-1", "a", STAMP, STAMP, 503, null, "{}"));
        Question question = Question.of(Kind.SUBSCRIBERS, List.of(HUB));
        Map<String, Object> before = hubWith(trianglesOf(HUB).size());
        Map<String, Object> after = Map.of("subscriber", HUB, "triangles", 0, "contacts", 0, "clustering", 0);

        assertThat(broken(question, after, List.of(inDoubt), list(true))).isEmpty();
        assertThat(broken(question, before, List.of(inDoubt), list(false))).isEmpty();
        assertThat(broken(question, before, List.of(inDoubt), list(true))).containsExactly(Promise.ANSWERS_ARE_EXACT);
        assertThat(broken(question, after, List.of(inDoubt), list(false))).containsExactly(Promise.ANSWERS_ARE_EXACT);
        assertThat(broken(question, before, List.of(inDoubt), List.of())).containsExactly(Promise.ERASURES_ARE_LISTED);
    }

    @Test
    void theListHasTheAcknowledgedErasuresAndNoRefusedOne() throws IOException {
        Event.Erasure acknowledged = new Event.Erasure(HUB, reply(Map.of("stamp", STAMP)));
        Event.Erasure refused =
                new Event.Erasure(HUB, new Reply("a-1", "a", STAMP, STAMP, 503, null, "{\"outcome\": \"refused\"}"));
        Question question = Question.of(Kind.SUBSCRIBERS, List.of(HUB));
        Map<String, Object> after = Map.of("subscriber", HUB, "triangles", 0, "contacts", 0, "clustering", 0);

        assertThat(broken(question, after, List.of(acknowledged), list(true))).isEmpty();
        assertThat(broken(question, after, List.of(acknowledged), list(false))).contains(Promise.ERASURES_ARE_LISTED);
        assertThat(broken(question, after, List.of(refused), list(true))).contains(Promise.ERASURES_ARE_LISTED);
    }

    /** The fingerprint is from {@code printf s:1 | sha256sum}. */
    private static List<Event.ErasurePage> list(boolean hasTheHub) throws IOException {
        Map<String, Object> order =
                Map.of("stamp", STAMP, "done", STAMP, "fingerprints", List.of("1b25f38c1aa8553b03240e79"));
        return List.of(
                new Event.ErasurePage(reply(Map.of("salt", "s", "erasures", hasTheHub ? List.of(order) : List.of()))));
    }

    private static Set<Promise> broken(Question question, Map<String, ?> fields) throws IOException {
        return broken(question, fields, List.of(), List.of());
    }

    private static Set<Promise> broken(
            Question question, Map<String, ?> fields, List<Event.Erasure> erasures, List<Event.ErasurePage> list)
            throws IOException {
        Reply retention = reply(Map.of("retention_s", 0, "since", 0, "epoch_ms", 100, "parts", 1, "seed", "1"));
        Map<String, Object> body = new HashMap<>(fields);
        body.put("watermark", STAMP);
        History history = new History(
                List.of(new Event.Run(Event.VERSION, TRAFFIC.seed(), List.of("a"), STAMP, STAMP)),
                List.of(new Event.Attempt(BATCH, Event.Purpose.SAVE, reply(Map.of("stamp", STAMP)))),
                List.of(),
                List.of(Answer.of(question, reply(body), List.of())),
                erasures,
                list,
                erasures.isEmpty() ? List.of() : List.of(new Event.Retention(retention)),
                List.of());
        Verdict verdict = new Verdict();
        new ExactnessChecks(history, verdict).run();
        new WatermarkChecks(history, List.of(), 0, verdict).run();
        // The history has no closing count.
        return verdict.broken().stream()
                .filter(promise -> promise != Promise.WATERMARK_CATCHES_UP)
                .collect(Collectors.toSet());
    }

    private static Reply reply(Map<String, ?> body) throws IOException {
        return new Reply("a-1", "a", STAMP, STAMP, 200, null, History.JSON.writeValueAsString(body));
    }
}
