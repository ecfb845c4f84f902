package dev.tercet.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.model.Dates;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetellingTest {
    private static final long STAMP = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3 numbers made 3 of their 3 possible links. A member is on the watch-list.",
                "A number on the watch-list closed 1 triangle."
            })
    void anAlertStillSaysThatAMemberIsWatchedOnceItsLinksAreOld(String reason) {
        Summary alert = new Summary(1, List.of(1L, 2L, 3L), STAMP, STAMP, 3, 1, reason, Alerts.State.NEW, null, null);
        List<Link> links = Stream.of(Link.between(1, 2), Link.between(1, 3), Link.between(2, 3))
                .map(link -> link.withDate(Dates.dayOf(Dates.of(STAMP)) - 40 * Dates.DAY))
                .toList();

        Summary twice = alert.retold(Retelling.of(alert, links), STAMP);

        assertThat(Retelling.of(twice, links).reason())
                .containsOnlyOnce("A member is on the watch-list. Earlier calls came");
    }
}
