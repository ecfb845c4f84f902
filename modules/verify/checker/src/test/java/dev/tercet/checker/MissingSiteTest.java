package dev.tercet.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Kind;
import dev.tercet.checker.Event.Question;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Made-up histories of a minute without site c, which is then retired. */
class MissingSiteTest {
    private static final long LOST_MS = 1_000_000;
    private static final long RETIRED_MS = LOST_MS + 60_000;

    @Test
    void itsSubscribersMustStillBeAnswered() {
        assertThat(judge(at -> answer(at, 200, LOST_MS)).broken())
                .doesNotContain(Promise.EVERYTHING_IS_ANSWERED_WITHOUT_A_SITE);
        assertThat(judge(at -> answer(at, at % 5_000 == 0 ? 503 : 200, LOST_MS)).broken())
                .contains(Promise.EVERYTHING_IS_ANSWERED_WITHOUT_A_SITE);
    }

    @Test
    void theWatermarkMustBeFreshHalfAMinuteAfterTheRetirement() {
        assertThat(judge(at -> answer(at, 200, at > RETIRED_MS + 25_000 ? at : LOST_MS))
                        .broken())
                .doesNotContain(Promise.WATERMARK_CATCHES_UP);
        assertThat(judge(at -> answer(at, 200, at > RETIRED_MS + 35_000 ? at : LOST_MS))
                        .broken())
                .contains(Promise.WATERMARK_CATCHES_UP);
    }

    @Test
    void theCatchUpMustFitTheOutage() {
        Fault cut = new Fault(Fault.Kind.CUT, List.of("c"), LOST_MS, LOST_MS + 20_000);
        assertThat(judge(cut, at -> answer(at, 200, at > cut.until() + 55_000 ? at : LOST_MS))
                        .broken())
                .doesNotContain(Promise.WATERMARK_CATCHES_UP);
        assertThat(judge(cut, at -> answer(at, 200, at > cut.until() + 65_000 ? at : LOST_MS))
                        .broken())
                .contains(Promise.WATERMARK_CATCHES_UP);
    }

    @Test
    void questionsMustBeAnsweredOnceTheFaultIsOverToo() {
        Fault death = new Fault(Fault.Kind.NODE, List.of("a-1"), LOST_MS, LOST_MS + 10_000);
        assertThat(judge(death, at -> answer(at, at < death.until() ? 503 : 200, at))
                        .broken())
                .doesNotContain(Promise.EVERYTHING_IS_ANSWERED);
        assertThat(judge(death, at -> answer(at, at % 5_000 == 0 ? 503 : 200, at))
                        .broken())
                .contains(Promise.EVERYTHING_IS_ANSWERED);
    }

    @Test
    void aStepOfTheClocksIsNoOutage() {
        Fault step = new Fault(Fault.Kind.CLOCK, List.of("c"), LOST_MS, LOST_MS + 2_000);
        assertThat(judge(step, at -> answer(at, 200, at > LOST_MS + 20_000 ? at : LOST_MS))
                        .broken())
                .contains(Promise.WATERMARK_IS_FRESH);
    }

    private static Verdict judge(LongFunction<Answer> answerAt) {
        return judge(new Fault(Fault.Kind.LOST, List.of("c"), LOST_MS, RETIRED_MS), answerAt);
    }

    private static Verdict judge(Fault fault, LongFunction<Answer> answerAt) {
        History history = new History(
                List.of(new Event.Run(Event.VERSION, 1, List.of("a", "b", "c"), LOST_MS, RETIRED_MS + 60_000)),
                List.of(),
                List.of(),
                LongStream.range(0, 120)
                        .map(second -> LOST_MS + 1_000 * second)
                        .mapToObj(answerAt)
                        .toList(),
                List.of(),
                List.of(),
                List.of(),
                List.of());
        Verdict verdict = new Verdict();
        new LivenessChecks(history, List.of(fault), verdict).run();
        return verdict;
    }

    private static Answer answer(long at, int status, long watermark) {
        Reply reply = new Reply("a-1", "a", at, at, status, null, "{\"watermark\": " + watermark + "}");
        return Answer.of(Question.of(Kind.SUBSCRIBERS, List.of(1L)), reply, List.of());
    }
}
