package dev.tercet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvLineTest {
    @ParameterizedTest
    @ValueSource(strings = {"1,999999999999999", " 1 , 999999999999999 ", "1\t999999999999999"})
    void readsTheWholeRange(String line) {
        Edges edges = new Edges(1);
        CsvLine.parse(line, edges);
        assertThat(List.of(edges.first(0), edges.second(0))).containsExactly(1L, Numbers.MAX);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1",
                "0,1",
                "1,1000000000000000",
                "18446744073709551617,2",
                "10000000000000001",
                "1,2,3",
                "-1,2",
                "1,,2",
                "a,b"
            })
    void rejects(String line) {
        assertThatThrownBy(() -> CsvLine.parse(line, new Edges(1))).isInstanceOf(TercetException.class);
    }

    @Property(tries = 5_000)
    void agreesWithARegularExpression(
            @ForAll @Chars({'0', '1', '9', ',', ' ', 'x'}) @StringLength(max = 7) String line) {
        Edges edges = new Edges(1);
        try {
            CsvLine.parse(line, edges);
        } catch (TercetException e) {
            assertThat(line).isNotBlank();
        }
        assertThat(edges.size() == 1).isEqualTo(line.matches(" *0*[1-9]\\d*( *, *| +)0*[1-9]\\d* *"));
    }
}
