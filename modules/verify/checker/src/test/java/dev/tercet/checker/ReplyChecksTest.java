package dev.tercet.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Attempt;
import dev.tercet.checker.Event.Question;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Made-up histories of two minutes, with a fault in the first. Nodes a-1 and a-2 serve in every second. */
class ReplyChecksTest {
    private static final long START_MS = 1_000_000;
    private static final Fault DEATH = fault(Fault.Kind.NODE, "killed:a-2");

    private final History history = History.empty();

    ReplyChecksTest() {
        history.runs().add(new Event.Run(Event.VERSION, 1, List.of("a"), START_MS, START_MS + 120_000));
        for (long second = 0; second < 120; second++) {
            for (String node : List.of("a-1", "a-2")) {
                String body = "{\"watermark\": " + (START_MS + 1_000 * second) + "}";
                ask(Event.Kind.COUNT, reply(node, second, 0, 200, body));
                send(second, reply(node, second, 0, 200, "{}"));
            }
        }
    }

    @Test
    void onlyTheNodeThatFailedMayLeaveQuestionsUnanswered() {
        failSurges("a-2");
        assertThat(broken(DEATH)).isEmpty();
        failSurges("a-1");
        assertThat(broken(DEATH)).containsExactly(Promise.EVERYTHING_IS_ANSWERED);
    }

    @Test
    void aFaultDoesNotExcuseANodeWithASimilarName() {
        failSurges("a-2");
        assertThat(broken(fault(Fault.Kind.NODE, "a-2-loses:b-1+c-1"))).isEmpty();
        assertThat(broken(fault(Fault.Kind.NODE, "killed:a-20"))).containsExactly(Promise.EVERYTHING_IS_ANSWERED);
        assertThat(broken(fault(Fault.Kind.NODE, "killed:virginia-2"))).containsExactly(Promise.EVERYTHING_IS_ANSWERED);
    }

    @Test
    void noSiteIsUnreachableBetweenFaults() {
        String body = "{\"code\": \"site_unreachable\"}";
        ask(Event.Kind.COUNT, reply("a-2", 30, 0, 503, body));
        assertThat(broken(DEATH)).isEmpty();
        ask(Event.Kind.COUNT, reply("a-2", 110, 0, 503, body));
        assertThat(broken(DEATH)).containsExactly(Promise.ERRORS_ARE_EXPLICIT);
    }

    @Test
    void aRunningNodeMustReplyToABatch() {
        send(200, reply("a-2", 30, 8_000, Reply.NO_REPLY, ""));
        send(201, reply("a-1", 30, 5_100, 503, "{}"));
        assertThat(broken(DEATH)).isEmpty();
        send(202, reply("a-1", 30, 8_000, Reply.NO_REPLY, ""));
        assertThat(broken(DEATH)).containsExactly(Promise.REPLIES_IN_TIME);
    }

    @Test
    void onlyAFullBufferExcusesRefusingEveryBatch() {
        history.attempts().removeIf(attempt -> DEATH.spans(attempt.reply()));
        assertThat(broken(fault(Fault.Kind.FULL, "buffers"))).isEmpty();
        assertThat(broken(fault(Fault.Kind.OVERLOAD, "flood"))).containsExactly(Promise.INGEST_GOES_ON);
    }

    @Test
    void aPromiseThatWasNeverTriedIsNamed() {
        assertThat(judge(DEATH).untried())
                .contains(Promise.EVERYTHING_IS_ANSWERED_WITHOUT_A_SITE)
                .doesNotContain(Promise.EVERYTHING_IS_ANSWERED);
    }

    private void failSurges(String node) {
        LongStream.range(30, 35).forEach(second -> ask(Event.Kind.SURGES, reply(node, second, 0, 503, "{}")));
    }

    private void ask(Event.Kind kind, Reply reply) {
        history.answers().add(Answer.of(Question.of(kind, List.of()), reply, List.of()));
    }

    private void send(long sequence, Reply reply) {
        history.attempts().add(new Attempt(new Event.Batch("a", sequence, 0, 0, 100), Event.Purpose.SAVE, reply));
    }

    private static Reply reply(String node, long second, long waitMs, int status, String body) {
        long sent = START_MS + 1_000 * second;
        return new Reply(node, "a", sent, sent + waitMs, status, null, body);
    }

    private static Fault fault(Fault.Kind kind, String label) {
        return new Fault(kind, List.of(label), START_MS + 20_000, START_MS + 50_000);
    }

    private Set<Promise> broken(Fault fault) {
        return judge(fault).broken();
    }

    private Verdict judge(Fault fault) {
        Verdict verdict = new Verdict();
        new LivenessChecks(history, List.of(fault), verdict).run();
        return verdict;
    }
}
