package dev.tercet.cli;

import static dev.tercet.cli.Run.tercet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.model.Json;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.TypeConversionException;

class ScriptingTest {
    @Test
    void spansTakeUnitsAndBareNumbersKeepTheirMeaning() {
        assertThat(Stream.of("90", "90s", "1.5m", "1h30m", "2000ms").map(new Span.Seconds()::convert))
                .containsExactly(90, 90, 90, 5400, 2);
        assertThat(Stream.of("-250", "-1m1s").map(new Span.Millis()::convert)).containsExactly(-250L, -61_000L);
        assertThat(Stream.of("7", "48h").map(new Span.Days()::convert)).containsExactly(7, 2);
        for (String text : List.of("", "m", "5M", "1h30", "1500ms", "-5", "99999d")) {
            assertThatThrownBy(() -> new Span.Seconds().convert(text)).isInstanceOf(TypeConversionException.class);
        }
    }

    @Test
    void aSpanInPlaceOfAStampMeansThatLongAgo() {
        long before = System.currentTimeMillis();
        long stamp = new When.Stamp().convert("1h");
        assertThat(stamp + 3_600_000).isBetween(before, System.currentTimeMillis());
        assertThat(new When.Stamp().convert("60")).isEqualTo(60);
    }

    @Test
    void everyOptionThatIsLabelledASpanReadsOne() {
        assertThat(arguments(Main.commandLine())
                        .filter(argument -> argument.paramLabel().matches("SPAN|SECONDS")))
                .isNotEmpty()
                .allSatisfy(argument -> assertThat(argument.converters()).hasSize(1));
    }

    @Test
    void underJsonEveryLineOfAFailureIsJson() throws IOException {
        assertFailsWith("not_found", Exit.ABSENT, tercet("count", "no-such-file", "--json"));
        assertFailsWith("bad_request", Exit.BAD_INPUT, tercet("rings", "--window", "soon", "--json"));
        assertFailsWith("bad_request", Exit.BAD_INPUT, tercet("count", "--url", "nowhere", "--json"));
        assertFailsWith(
                "not_found", Exit.ABSENT, tercet("ingest", "no-such-file", "--url", "http://127.0.0.1:1", "--json"));
    }

    @Test
    void completionKnowsTheCommandsAndTheirOptions() {
        assertThat(tercet("completion").out()).contains("_picocli_tercet_cluster_up", "--per-vertex");
    }

    private static void assertFailsWith(String code, Exit exit, Run run) throws IOException {
        JsonNode last = null;
        for (String line : run.err().lines().toList()) {
            last = Json.MAPPER.readTree(line);
        }
        assertThat(last.get("code").asText()).isEqualTo(code);
        assertThat(last.get("detail").asText()).isNotBlank();
        assertThat(last.get("exit_code").asInt()).isEqualTo(run.exitCode()).isEqualTo(exit.code());
        assertThat(run.out()).isEmpty();
    }

    private static Stream<ArgSpec> arguments(CommandLine line) {
        return Stream.concat(
                line.getCommandSpec().args().stream(),
                line.getSubcommands().values().stream().flatMap(ScriptingTest::arguments));
    }
}
