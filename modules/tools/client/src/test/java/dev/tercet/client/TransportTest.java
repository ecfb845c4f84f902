package dev.tercet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.tercet.model.TercetException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportTest {
    private static final char[] PASSWORD = "secret".toCharArray();

    @Test
    void aNewAuthorityIsTrustedOnceItIsInTheFile(@TempDir Path folder) throws Exception {
        replaceTheAuthority(folder, false);
    }

    @Test
    void alsoIfTheFileCouldNotBeReadAtFirst(@TempDir Path folder) throws Exception {
        replaceTheAuthority(folder, true);
    }

    private static void replaceTheAuthority(Path folder, boolean failsOnce) throws Exception {
        KeyStore old = selfSigned(folder.resolve("old"));
        KeyStore next = selfSigned(folder.resolve("next"));
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(next, PASSWORD);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
        HttpsServer server = HttpsServer.create(
                new InetSocketAddress("127.0.0.1", 0),
                0,
                "/",
                HttpHandlers.of(200, new Headers(), "{\"name\": \"live\"}"));
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.start();
        try {
            Path ca =
                    Files.write(folder.resolve("ca"), old.getCertificate("node").getEncoded());
            URI url = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
            TercetClient client = TercetClient.of(List.of(url), null, ca);
            assertThatThrownBy(client.nodes().getFirst()::identity).isInstanceOf(TercetException.class);
            Files.write(ca, next.getCertificate("node").getEncoded(), StandardOpenOption.APPEND);
            if (failsOnce) {
                // No permission keeps root out, so other bytes stand in for that, at the same length and time.
                byte[] whole = Files.readAllBytes(ca);
                var written = Files.getLastModifiedTime(ca);
                Files.setLastModifiedTime(Files.write(ca, new byte[whole.length]), written);
                assertThatThrownBy(client.nodes().getFirst()::identity).isInstanceOf(TercetException.class);
                Files.setLastModifiedTime(Files.write(ca, whole), written);
            }
            assertThatCode(client.nodes().getFirst()::identity)
                    .as("a request under the new authority")
                    .doesNotThrowAnyException();
            assertThat(client.identity().name()).isEqualTo("live");
        } finally {
            server.stop(0);
        }
    }

    private static KeyStore selfSigned(Path file) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/keytool", "-genkeypair", "-keystore", file.toString()));
        command.addAll(List.of(
                ("-storepass secret -alias node -keyalg EC -ext san=ip:127.0.0.1 -dname CN=" + file.getFileName())
                        .split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        return KeyStore.getInstance(file.toFile(), PASSWORD);
    }
}
