package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.BadRecord;
import dev.tercet.api.Ingest;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FormatTest {
    private static final String CSV_LINE = " *([1-9][0-9]{0,14} *[,\t] *[1-9][0-9]{0,14} *|#( [^\r]*)?)?\r?";

    @Property(tries = 300)
    void readsWhatWasWrittenHoweverItIsSplit(
            @ForAll Format format,
            @ForAll @Size(max = 3_000) List<@LongRange(min = 1, max = Numbers.MAX) Long> numbers,
            @ForAll long seed) {
        List<Long> ends = numbers.subList(0, numbers.size() / 2 * 2);
        Random random = new Random(seed);
        InputStream trickle = new FilterInputStream(new ByteArrayInputStream(write(format, ends))) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                return super.read(into, offset, Math.min(length, 1 + random.nextInt(40)));
            }
        };
        assertThat(ends(format.read(trickle, _ -> {}))).isEqualTo(ends);
    }

    @Property(tries = 10_000)
    void damageIsRefusedOrReadsAsValidNumbers(@ForAll Format format, @ForAll long seed) {
        Random random = new Random(seed);
        byte[] body = Fuzz.damage(
                write(
                        format,
                        random.longs(2L * random.nextInt(5), 1, Numbers.MAX)
                                .boxed()
                                .toList()),
                random);
        boolean accepted = true;
        try {
            assertThat(read(format, body)).allMatch(Numbers::isValid);
        } catch (BadRecord refused) {
            accepted = false;
        }
        if (format == Format.CSV) {
            String[] lines = new String(body, StandardCharsets.ISO_8859_1).split("\n");
            assertThat(accepted).isEqualTo(Stream.of(lines).allMatch(line -> line.matches(CSV_LINE)));
        }
    }

    @Test
    void csvTakesEitherLineEndAndSkipsEmptyLines() {
        assertThat(read(Format.CSV, "1,2\r\n\r\n3,3\n\n999999999999999,4".getBytes(StandardCharsets.UTF_8)))
                .containsExactly(1L, 2L, 3L, 3L, Numbers.MAX, 4L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            CSV  | a,b~1,2                                   | record 1 (line 1)
            CSV  | 1,2~~0,3                                  | record 2 (line 3)
            CSV  | 1,2~1,1000000000000000                    | record 2 (line 2)
            CSV  | 1,18446744073709551617                    | record 1 (line 1)
            CSV  | 1,2,3                                     | record 1 (line 1)
            CSV  | 1,2~3                                     | record 2 (line 2)
            CSV  | 1,2~3,                                    | record 2 (line 2)
            CSV  | -1,2                                      | record 1 (line 1)
            CSV  | 0047,2                                    | record 1 (line 1)
            JSON | {"edges": [[1,2],~[3,0]]}                 | record 2 (line 2)
            JSON | {"edges": [[1,2],[3,4.0]]}                | record 2 (line 1)
            JSON | {"edges": [[1,2],[3,"4"]]}                | record 2 (line 1)
            JSON | {"edges": [[1,18446744073709551617]]}     | record 1 (line 1)
            JSON | {"edges": [[1,2,3]]}                      | record 1 (line 1)
            JSON | {"edges": [[1,2],[3]]}                    | record 2 (line 1)
            JSON | {"edges": [[1,2],null]}                   | record 2 (line 1)
            JSON | {"edges": [[1,2]]                         | record 2 (line 1)
            JSON | {"edges": [[1,2]]}{"edges": [[3,4]]}      | record 2 (line 1)
            JSON | {"edges": [[1,2]], "edges": [[3,4]]}      | record 2 (line 1)
            JSON | {"egdes": [[1,2]]}                        | record 1 (line 1)
            JSON | {"stamp": 5, "edges": [[1,2]]}            | record 1 (line 1)
            JSON | {"edges": [[1,2]], "producer": "p"}       | record 2 (line 1)
            JSON | {"edges": [[1,047]]}                      | record 1 (line 1)
            JSON | [[1,2]]                                   | record 1 (line 1)
            """)
    void namesTheFirstBadRecord(Format format, String body, String place) {
        assertThatThrownBy(() -> read(format, body.replace('~', '\n').getBytes(StandardCharsets.UTF_8)))
                .isInstanceOf(BadRecord.class)
                .hasMessageStartingWith(place);
    }

    @Test
    void binaryMustBeWholePairsInRange() {
        assertThatThrownBy(() -> read(Format.BINARY, Arrays.copyOf(Served.binary(3_000), 16 * 2_999 + 8)))
                .hasMessageStartingWith("record 3000:");
        assertThatThrownBy(() -> read(Format.BINARY, write(Format.BINARY, List.of(1L, 2L, -1L, 2L))))
                .hasMessageStartingWith("record 2:");
    }

    @ParameterizedTest
    @EnumSource
    void aMillionRecordsFitAndClaimTheirMemory(Format format) {
        AtomicLong claimed = new AtomicLong();
        byte[] full = write(format, Collections.nCopies(2 * Ingest.MAX_RECORDS, 7L));
        assertThat(format.read(new ByteArrayInputStream(full), claimed::addAndGet)
                        .size())
                .isEqualTo(Ingest.MAX_RECORDS);
        assertThat(claimed).hasValue(16L * Ingest.MAX_RECORDS);
        assertThatThrownBy(() -> read(format, write(format, Collections.nCopies(2 * Ingest.MAX_RECORDS + 2, 7L))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
    }

    private static List<Long> read(Format format, byte[] body) {
        return ends(format.read(new ByteArrayInputStream(body), _ -> {}));
    }

    private static List<Long> ends(Edges edges) {
        return IntStream.range(0, edges.size())
                .boxed()
                .flatMap(i -> Stream.of(edges.first(i), edges.second(i)))
                .toList();
    }

    private static byte[] write(Format format, List<Long> ends) {
        Stream<String> pairs =
                IntStream.range(0, ends.size() / 2).mapToObj(i -> ends.get(2 * i) + "," + ends.get(2 * i + 1));
        return switch (format) {
            case CSV -> pairs.collect(Collectors.joining("\n")).getBytes(StandardCharsets.UTF_8);
            case JSON ->
                pairs.map(pair -> "[" + pair + "]")
                        .collect(Collectors.joining(", ", "{\"edges\": [", "]}"))
                        .getBytes(StandardCharsets.UTF_8);
            case BINARY -> {
                ByteBuffer out = ByteBuffer.allocate(8 * ends.size()).order(ByteOrder.LITTLE_ENDIAN);
                ends.forEach(out::putLong);
                yield out.array();
            }
        };
    }
}
