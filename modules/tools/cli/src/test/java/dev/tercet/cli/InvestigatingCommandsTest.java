package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InvestigatingCommandsTest {
    private static final long NORWEGIAN = 4_791_234_567L;
    private static final long BRITISH = 442_079_460_958L;

    @Test
    void numbersAndDaysAreReadAsPeopleTypeThem() {
        assertThat(Stream.of("+47 912 34 567", "+47\u00a0912-34-567", "+44 (0)20 7946 0958")
                        .map(new SubscriberNumber()::convert))
                .containsExactly(NORWEGIAN, NORWEGIAN, BRITISH);
        assertThatThrownBy(() -> new SubscriberNumber().convert("912 34 567")).hasMessageContaining("country code");

        assertThat(Stream.of("2027-01-04", "2027-01-04 00:00", "2027-01-04T01:00+01:00", "2027-01-04T00:00:00Z")
                        .map(new When.Stamp()::convert))
                .containsOnly(Instant.parse("2027-01-04T00:00:00Z").toEpochMilli());
        assertThat(Stream.of("2027-01-04", "4 Jan 2027", "04.01.2027").map(new When.Day()::convert))
                .containsOnly(LocalDate.of(2027, 1, 4));
        assertThat(new When.Day().convert("7d"))
                .isBefore(LocalDate.now(ZoneOffset.UTC).minusDays(6));
        assertThatThrownBy(() -> new When.Day().convert("01/04/2027")).hasMessageContaining("not clearly a day");
    }

    @Test
    void aListsNumbersAreReadAsTheOptionsSay() throws IOException {
        List<String> asked = new CopyOnWriteArrayList<>();
        try (StandIn node = new StandIn(target -> {
            asked.add(target);
            return "{'live': true, 'numbers': [{'subscriber': 4791234567, 'author': 'kari', 'stamp': 1, 'note': ''}]}";
        })) {
            assertThat(Run.tercet("list", "watch", "91234567", "--region", "NO", "--remove", "--url", node.url())
                            .exitCode())
                    .isZero();
        }
        assertThat(asked).contains("/v1/lists/watch/" + NORWEGIAN);
    }

    @Test
    void aQuestionThatCostsTooMuchIsAskedOnce() throws IOException {
        List<String> asked = new CopyOnWriteArrayList<>();
        try (StandIn node = new StandIn(target -> {
            asked.add(target);
            return "{'status': 429, 'code': 'too_costly', 'detail': 'it is a hub'}";
        })) {
            assertThat(Run.tercet("history", NORWEGIAN, "--days", "7d", "--url", node.url())
                            .err())
                    .contains("it is a hub");
        }
        assertThat(asked)
                .filteredOn(target -> target.startsWith("/v1/"))
                .singleElement()
                .asString()
                .contains("/days?days=7");
    }
}
