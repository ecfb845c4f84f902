package dev.tercet.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Alerts.Addition;
import dev.tercet.model.TercetException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NumberFileTest {
    private static final long A = 4_791_234_567L;
    private static final long B = 442_079_460_958L;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# known, and more\n+47 912 34 567\n\n442079460958,\n",
                "Fraud, January 2027\nid;MSISDN;Reason\n1;+4791234567;\n2;442079460958;\n",
                "Subscribers\nAs of today\nid,number\n1,@A\n2,@B\n",
                "sep=;\r\nPhone No.;Name\r\n@A;Kari\r\n@B;Ola",
                "number,reported_by,reason\n@A,subscriber,\n@B,phone,\n",
                "number,by\n@A,bank\nby,number\nbank,@B\n",
                "Mobile numbers\nCase 17, from the police\nmsisdn\n@A\n@B\n",
                "msisdn,mobile,reason\n@A,yes,\n@B,no,\n",
                "number,reason\n@A,\"seen on\n2027-01-03\nin Oslo\"\n@B,\n",
                "#,number\n1,@A\n# 2,@B\n",
                "number,reason\n@A,\n# checked, twice\n@B,\n"
            })
    void everyRowIsRead(String text) throws IOException {
        assertThat(read(text, null)).map(Addition::subscriber).containsExactly(A, B);
    }

    @Test
    void aRowHasItsReasonAndItsThreshold() throws IOException {
        assertThat(read("number;Reason;threshold\n@A;\"box;\nseen twice\";3\n@B;;\n", null))
                .containsExactly(new Addition(A, "box;\nseen twice", 3), new Addition(B, null, null));
        assertThat(read("caller,callee\n@A,@B\n", "callee")).containsExactly(new Addition(B, null, null));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '!',
            value = {
                "4.79123E+09/@A ! line 1 ! rounded",
                "number/@A/091234567 ! line 3 ! never with 0",
                "number/091234567/@A ! line 2 ! never with 0",
                "number/091234567/number/@A ! line 2 ! never with 0",
                "@A,@B ! line 1 ! --column",
                "@A,phone/@B,phone ! line 1 ! --column",
                "@A,bank/number,by/@B,bank ! line 1 ! --column",
                "@A/phone/@B ! line 2 ! one number",
                "number,by/unknown,subscriber/@A,@B ! line 2 ! only digits",
                "Number,MSISDN,Reason/1,@A,box ! line 1 ! several columns",
                "number/94100051 ! line 2 ! too short",
                "number,reason/@A,\"a box/@B,a 5\"/@A,again ! line 2 ! quote",
                "number,reason/@A,a box, seen twice ! line 2 ! needs quotes",
                "number,reason/@A,fra Troms\uFFFD ! line 2 ! UTF-8",
                "number,threshold/@A,many ! line 2 ! threshold",
                "number ! has no ! numbers"
            })
    void aLineThatIsNotUnderstoodRefusesTheWholeFile(String lines, String where, String why) {
        assertThatThrownBy(() -> read(lines.replace('/', '\n'), null)).hasMessageContainingAll(where, why);
    }

    @ParameterizedTest
    @ValueSource(strings = {"A,", "1", "\"\"", "\"1\",", "<", " ", "+1.", "\\\"", "#"})
    void aRowOfAnyLengthIsRefusedWithItsLine(String piece) {
        for (String before : List.of("", "number,note\n", "number,note\n@A,\"x\n")) {
            assertThatThrownBy(() -> read(before + piece.repeat(20_000 / piece.length()) + "a\n", null))
                    .isInstanceOf(TercetException.class);
            assertThatThrownBy(() -> read(before + piece.repeat(50_000) + "a\n", null))
                    .hasMessageContaining("does not end within 20,000 characters");
        }
    }

    @Test
    void aTitleHasABoundToo() {
        assertThatThrownBy(() -> read("a,title\n".repeat(101) + "number\n@A\n", null))
                .hasMessageContaining("line 101");
    }

    private static List<Addition> read(String text, @Nullable String column) throws IOException {
        return NumberFile.read(
                () -> "the file",
                new ByteArrayInputStream(
                        text.replace("@A", "+" + A).replace("@B", "+" + B).getBytes(StandardCharsets.UTF_8)),
                column,
                SubscriberReader.international(SiteCountries.NONE));
    }
}
