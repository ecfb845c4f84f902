package dev.tercet.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Numbers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvRecordsTest {
    private static final Pattern LINE = Pattern.compile(" *(?:([1-9]\\d*) *[,\t] *([1-9]\\d*) *|#(?: [^\r]*)?)?\r?");

    @ParameterizedTest
    @ValueSource(
            strings = {"1,999999999999999", " 1 , 999999999999999 \r\n", "# From\tTo, 2024\n#\n\n1\t999999999999999\n"})
    void readsTheWholeRange(String text) {
        assertThat(read(text)).containsExactly(1L, Numbers.MAX);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "07911123456,07911123457",
                "4791234567,004798765432",
                "47 91234567",
                "47 91234567,4798765432",
                "47\t91234567,4798765432",
                "#31#4791234567,4798765432",
                "# calls\r1,2\r3,4\r",
                "1,000,000",
                "4791234567.0,2",
                "4.79E9,2",
                "1,1000000000000000",
                "18446744073709551617,2",
                "-1,2",
                "1,,2"
            })
    void refusesWhatItCouldMisread(String text) {
        assertThatThrownBy(() -> read(text)).isInstanceOf(BadRecord.class).hasMessageStartingWith("record 1 (line 1)");
    }

    @Property(tries = 20_000)
    void agreesWithARegularExpression(
            @ForAll @Chars({'0', '1', '9', ',', ' ', '\t', '\r', '#', 'x'}) @StringLength(max = 7) String line) {
        Matcher expected = LINE.matcher(line);
        if (!expected.matches()) {
            assertThatThrownBy(() -> read(line)).isInstanceOf(BadRecord.class);
        } else if (expected.group(1) == null) {
            assertThat(read(line)).isEmpty();
        } else {
            assertThat(read(line)).containsExactly(Long.valueOf(expected.group(1)), Long.valueOf(expected.group(2)));
        }
    }

    private static List<Long> read(String text) {
        List<Long> ends = new ArrayList<>();
        CsvRecords.read(text.getBytes(StandardCharsets.UTF_8), (first, second) -> ends.addAll(List.of(first, second)));
        return ends;
    }
}
