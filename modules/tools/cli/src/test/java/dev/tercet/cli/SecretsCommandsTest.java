package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.http.Tokens;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsCommandsTest {
    private static final String EXAMPLE = "--config=../../../deploy/five-sites.json";

    @TempDir
    Path secrets;

    @Test
    void theExampleConfigurationGetsCertificatesAndTokens() throws IOException {
        assertThat(run("certs", EXAMPLE).get("made")).hasSize(15);
        assertThat(run("certs", EXAMPLE).get("made")).isEmpty();
        JsonNode issued = run("token", "create", "--name=feed", "--role=ingest");
        Token token = Tokens.load(secrets).verify(issued.get("token").asText());
        assertThat(List.of(token.id(), token.name(), token.role()))
                .containsExactly(issued.get("id").asText(), "feed", Role.INGEST);
        assertThat(Duration.ofMillis(token.expires() - token.issued()).toDays()).isBetween(89L, 90L);
        assertThat(token.recordsPerDay()).isGreaterThan(5 * 400_000L * 86_400);
    }

    @Test
    void aNumberWithALeadingZeroIsNotTakenForAnother() {
        for (String command : List.of("subscriber", "triangles", "watch")) {
            assertThatThrownBy(() -> Main.commandLine().parseArgs(command, "07911123456"))
                    .hasMessageContaining("07911123456");
        }
    }

    private JsonNode run(String... words) throws IOException {
        StringWriter out = new StringWriter();
        String[] arguments = Stream.concat(Stream.of(words), Stream.of("--json", "--secrets=" + secrets))
                .toArray(String[]::new);
        assertThat(Main.commandLine()
                        .setOut(new PrintWriter(out))
                        .setErr(new PrintWriter(new StringWriter()))
                        .execute(arguments))
                .isZero();
        return Json.MAPPER.readTree(out.toString());
    }
}
