package dev.tercet.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateErasuresTest {
    private static final String BOTH = "4791234567 and 4791230000";
    private static final List<Erasure> ERASURES =
            List.of(new Erasure(4791234567L, 10_000), new Erasure(4791230000L, 50_000));
    private static final Lists LISTS = new Lists(List.of(listed(11_000)), List.of(listed(30_000)), List.of());

    @Test
    void anErasureThatIsFinishedLateSparesWhatWasWrittenAfterIt() {
        Erasures late = new Erasures(ERASURES, 2_000);
        assertThat(late.redact(List.of(note(11_000), note(30_000), note(60_000))))
                .map(Alerts.Note::text)
                .containsExactly("[erased] and [erased]", "4791234567 and [erased]", BOTH);
        assertThat(LISTS.without(late).allow()).isEmpty();
        assertThat(LISTS.without(late).watch()).map(Alerts.Listed::note).containsExactly("4791234567 and [erased]");
    }

    @Test
    void oneThatIsMadeNowDoesNotGoByStamps() {
        Erasures now = new Erasures(ERASURES, Long.MAX_VALUE);
        assertThat(now.redact(List.of(note(60_000)))).map(Alerts.Note::text).containsExactly("[erased] and [erased]");
        assertThat(LISTS.without(now).watch()).isEmpty();
    }

    private static Alerts.Note note(long stamp) {
        return new Alerts.Note("nils", stamp, BOTH);
    }

    private static Alerts.Listed listed(long stamp) {
        return new Alerts.Listed(4791234567L, "nils", stamp, BOTH);
    }
}
