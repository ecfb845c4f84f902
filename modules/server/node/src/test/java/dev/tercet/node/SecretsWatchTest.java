package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Role;
import dev.tercet.http.ApiServer;
import dev.tercet.http.Limits;
import dev.tercet.http.TokenIssuer;
import dev.tercet.http.Tokens;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsWatchTest {
    @TempDir
    Path folder;

    @Test
    void aRunningNodeTakesUpACertificateForHttpsOnlyOnceItsKeyFits() throws Exception {
        Path company = folder.resolve("company");
        Certificates.make(SecretsTest.topology("a"), folder, List.of());
        Certificates.make(SecretsTest.topology("web"), company, List.of());
        Secrets secrets = Secrets.load(folder, "a");
        try (ApiServer server = serve(secrets);
                SecretsWatch watch = new SecretsWatch(folder, secrets, server);
                HttpClient early = SecretsTest.client(folder);
                HttpClient browser = SecretsTest.client(company)) {
            String url = "https://127.0.0.1:" + server.port() + "/livez";
            Files.copy(company.resolve("web.pem"), folder.resolve("https.pem"));
            Files.copy(folder.resolve("a.key"), folder.resolve("https.key"));
            watch.look();
            assertThat(SecretsTest.status(early, url)).isEqualTo(200);
            assertThatThrownBy(() -> Secrets.load(folder, "a")).hasMessageContaining("is not the key of");

            Files.copy(company.resolve("web.key"), folder.resolve("https.key"), StandardCopyOption.REPLACE_EXISTING);
            watch.look();
            assertThat(SecretsTest.status(browser, url)).isEqualTo(200);
        }
    }

    @Test
    void twoTokenKeysOverlapAndTheOldOnesTokensEndWithIt() throws Exception {
        Path keys = folder.resolve(Tokens.PUBLIC_KEY_FILE);
        String old = TokenIssuer.loadOrCreate(folder).issue("old", Role.ANALYST).token();
        String fresh = TokenIssuer.loadOrCreate(folder.resolve("new"))
                .issue("new", Role.ANALYST)
                .token();
        String newKey = Files.readString(folder.resolve("new").resolve(Tokens.PUBLIC_KEY_FILE));
        Secrets secrets = Secrets.load(folder, "a");
        Tokens tokens = secrets.tokens();
        try (ApiServer server = serve(secrets);
                SecretsWatch watch = new SecretsWatch(folder, secrets, server)) {
            assertThatThrownBy(() -> tokens.verify(fresh)).hasMessageContaining("not one of this cluster's");
            for (String text : List.of(Files.readString(keys) + newKey, "")) {
                Files.writeString(keys, text);
                watch.look();
                assertThat(List.of(
                                tokens.verify(old).name(), tokens.verify(fresh).name()))
                        .containsExactly("old", "new");
            }
            Files.writeString(keys, newKey);
            watch.look();
            assertThat(tokens.verify(fresh).name()).isEqualTo("new");
            assertThatThrownBy(() -> tokens.verify(old)).hasMessageContaining("not one of this cluster's");
        }
    }

    private ApiServer serve(Secrets secrets) throws IOException {
        return ApiServer.start(
                new ApiServer.Options(
                        "127.0.0.1", 0, secrets.tls(), secrets.tokens(), folder.resolve("audit"), Limits.forHeap(0)),
                new Bridge(UnaryOperator.identity()).outside());
    }
}
