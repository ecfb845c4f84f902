package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.reading.NumberFile;
import dev.tercet.reading.SiteCountries;
import dev.tercet.reading.SubscriberReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InvestigatingCommandsTest {
    private static final long NORWEGIAN = 4_791_234_567L;
    private static final long BRITISH = 442_079_460_958L;

    @TempDir
    Path folder;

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
    void aListIsReadFromLinesOrFromATableBelowItsTitle() throws IOException {
        assertThat(read("# known\n+47 912 34 567\n\n442079460958,\n", null))
                .containsExactly(new NumberFile.Row(NORWEGIAN, ""), new NumberFile.Row(BRITISH, ""));
        assertThat(read(
                        "Fraud, January 2027\nid;MSISDN;Reason\n1;+4791234567;\"box; seen twice\"\n2;442079460958;\n",
                        null))
                .containsExactly(new NumberFile.Row(NORWEGIAN, "box; seen twice"), new NumberFile.Row(BRITISH, ""));
        assertThat(read("caller,callee\n4791234567,442079460958\n", "callee"))
                .containsExactly(new NumberFile.Row(BRITISH, ""));
    }

    @Test
    void aListWithALineThatIsNotUnderstoodIsRefusedWhole() {
        assertThatThrownBy(() -> read("4.79123E+09\n4791234567\n", null)).hasMessageContaining("line 1");
        assertThatThrownBy(() -> read("number\n4791234567\n091234567\n", null)).hasMessageContaining("line 3");
        assertThatThrownBy(() -> read("4791234567,442079460958\n", null)).hasMessageContaining("--column");
        assertThatThrownBy(() -> read("number\n", null)).hasMessageContaining("no numbers");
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

    private List<NumberFile.Row> read(String text, @Nullable String column) throws IOException {
        Path file = Files.writeString(folder.resolve("known.csv"), text);
        return new NumberFile(
                        new InputFile(file.toString()), column, SubscriberReader.international(SiteCountries.NONE))
                .read(Files.newInputStream(file), 10);
    }
}
