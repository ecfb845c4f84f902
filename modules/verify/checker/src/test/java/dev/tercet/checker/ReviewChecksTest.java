package dev.tercet.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.checker.Event.Edit;
import dev.tercet.checker.Event.Review;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An alert was marked as fraud, with a note. An edit that called it benign is in doubt. Then it is read. */
class ReviewChecksTest {
    private static final long END_MS = 9_000;

    @Test
    void anEditInDoubtMayOrMayNotCount() throws IOException {
        assertThat(passes(200, alert("fraud", "saved"))).isTrue();
        assertThat(passes(200, alert("benign", "saved", "doubted"))).isTrue();
    }

    @Test
    void aSavedNoteMustBeThereOnce() throws IOException {
        assertThat(passes(200, alert("benign", "doubted"))).isFalse();
        assertThat(passes(200, alert("fraud", "saved", "saved"))).isFalse();
    }

    @Test
    void theAlertMustStillBeShown() throws IOException {
        assertThat(passes(404, Map.of("code", "not_found"))).isFalse();
        assertThat(passes(503, Map.of("code", "not_ready"))).isFalse();
    }

    @Test
    void aVerdictStandsOrIsKeptAsAnEarlierOne() throws IOException {
        assertThat(passes(200, alert("benign", "saved"))).isFalse();
        Map<String, Object> reopened = new HashMap<>(alert("new", "saved"));
        assertThat(passes(200, reopened)).isFalse();
        reopened.put("verdicts", List.of(Map.of("state", "fraud")));
        assertThat(passes(200, reopened)).isTrue();
    }

    private static Map<String, Object> alert(String state, String... notes) {
        var shown = Stream.of(notes).map(note -> Map.of("text", note)).toList();
        return Map.of("state", state, "owner", notes[notes.length - 1], "notes", shown);
    }

    private static boolean passes(int status, Map<String, Object> body) throws IOException {
        History history = History.empty();
        history.runs().add(new Event.Run(Event.VERSION, 1, List.of("a"), 0, END_MS));
        history.reviews().add(new Review("1", new Edit("saved", "fraud"), reply(1_000, 200, alert("fraud", "saved"))));
        history.reviews().add(new Review("1", new Edit("doubted", "benign"), reply(2_000, Reply.NO_REPLY, Map.of())));
        history.reviews().add(new Review("1", null, reply(END_MS, status, body)));
        Verdict verdict = new Verdict();
        new ReviewChecks(history, 0, verdict).run();
        return verdict.broken().isEmpty();
    }

    private static Reply reply(long at, int status, Map<String, Object> body) throws IOException {
        return new Reply("a-1", "a", at, at + 100, status, null, History.JSON.writeValueAsString(body));
    }
}
