package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.http.Role;
import dev.tercet.http.Tokens;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsCommandsTest {
    private static final String EXAMPLE = "--config=../../deploy/five-sites.json";

    @TempDir
    Path secrets;

    @Test
    void theExampleConfigurationGetsCertificatesAndTokens() throws IOException {
        assertThat(run("certs", EXAMPLE).get("made")).hasSize(15);
        assertThat(run("certs", EXAMPLE).get("made")).isEmpty();
        JsonNode issued = run("token", "create", "--name=kari", "--role=analyst", "--days=30");
        assertThat(Tokens.load(secrets).verify(issued.get("token").asText()))
                .isEqualTo(new Tokens.Holder(issued.get("id").asText(), "kari", Role.ANALYST));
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
