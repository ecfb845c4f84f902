package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.http.ApiServer;
import dev.tercet.http.Limits;
import dev.tercet.http.TokenIssuer;
import dev.tercet.http.Tokens;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
    private static final String ELSEWHERE = "192.0.2.1";

    @TempDir
    Path folder;

    @Test
    void addsNodesAndKeepsWhatThereIs() throws Exception {
        assertThat(Certificates.make(topology("a"), folder, List.of("tercet.example", ELSEWHERE)))
                .containsExactly("a");
        List<String> kept = List.of("ca.pem", "ca.key", "token.key", "token.pub", "a.pem", "a.key");
        List<String> before = contents(kept);
        assertThat(Certificates.make(topology("a", "b"), folder, List.of("tercet.example", ELSEWHERE)))
                .containsExactly("b");
        assertThat(contents(kept)).isEqualTo(before);

        var added = Pem.certificates(folder, "b").getFirst();
        added.verify(Pem.certificates(folder, "ca").getFirst().getPublicKey());
        assertThat(added.getSubjectAlternativeNames())
                .map(name -> (String) name.get(1))
                .contains("b.example", "tercet.example", ELSEWHERE);
        for (String key : List.of("ca.key", "token.key", "b.key")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(key))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void anAliasCanBeAddedLaterAndOutlivesARenewal() throws Exception {
        Topology topology = topology("a", "b");
        Certificates.make(topology, folder, List.of());
        assertThat(Certificates.make(topology, folder, List.of("tercet.example")))
                .containsExactly("a", "b");

        Files.delete(folder.resolve("a.pem"));
        assertThat(Certificates.make(topology, folder, List.of())).containsExactly("a");
        assertThat(Pem.certificates(folder, "a").getFirst().getSubjectAlternativeNames())
                .map(name -> (String) name.get(1))
                .contains("tercet.example");
    }

    @Test
    void aNodeWithANewHostGetsANewCertificateThatKeepsItsAliases() throws Exception {
        Topology before = topology("a", "b");
        Certificates.make(before, folder, List.of("tercet.example"));
        Topology.Site site = before.sites().getFirst();
        Topology after = new Topology(
                List.of(site.withNodes(List.of(
                        new Topology.Node("a", ELSEWHERE, 7000, 7100),
                        site.nodes().getLast()))),
                before.links(),
                null);

        assertThat(Certificates.make(after, folder, List.of())).containsExactly("a");
        assertThat(Pem.certificates(folder, "a").getFirst().getSubjectAlternativeNames())
                .map(name -> (String) name.get(1))
                .contains(ELSEWHERE, "tercet.example");
        assertThat(Certificates.make(after, folder, List.of())).isEmpty();
    }

    @Test
    void servesHttpsThatOnlyItsOwnAuthorityVouchesFor() throws Exception {
        Certificates.make(topology("a"), folder, List.of());
        Certificates.make(topology("a"), folder.resolve("other"), List.of());
        Secrets secrets = Secrets.load(folder, "a");
        ApiServer.Options options = new ApiServer.Options(
                "127.0.0.1", 0, secrets.tls(), secrets.tokens(), folder.resolve("audit"), Limits.forHeap(0));
        try (ApiServer server = ApiServer.start(options, new Bridge(UnaryOperator.identity()).outside());
                HttpClient trusting = client(folder);
                HttpClient stranger = client(folder.resolve("other"))) {
            String address = "://127.0.0.1:" + server.port();
            assertThat(status(trusting, "https" + address + "/livez")).isEqualTo(200);
            assertThat(status(trusting, "https" + address + "/metrics")).isEqualTo(200);
            assertThat(status(trusting, "https" + address + "/readyz")).isEqualTo(503);
            assertThat(status(trusting, "https" + address + "/v1/count")).isEqualTo(401);
            assertThatThrownBy(() -> status(stranger, "https" + address + "/livez"))
                    .isInstanceOf(SSLHandshakeException.class);
            assertThatThrownBy(() -> status(trusting, "http" + address + "/livez"))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void listensBeyondLoopbackOnlyWithCertificates() throws IOException {
        Secrets.load(null, "a").requireSafeToListenAt("127.3.2.1");
        assertThatThrownBy(() -> Secrets.load(null, "a").requireSafeToListenAt("0.0.0.0"))
                .hasMessageContaining("--insecure");
        TokenIssuer.loadOrCreate(folder);
        assertThatThrownBy(() -> Secrets.load(folder, "a").requireSafeToListenAt(ELSEWHERE))
                .hasMessageContaining("without certificates");
        Certificates.make(topology("a"), folder, List.of());
        Secrets.load(folder, "a").requireSafeToListenAt(ELSEWHERE);
    }

    @Test
    void certificatesWithoutTheTokenKeyNeverLetEverybodyIn() throws IOException {
        Certificates.make(topology("a"), folder, List.of());
        Files.delete(folder.resolve(Tokens.PUBLIC_KEY_FILE));
        assertThatThrownBy(() -> Secrets.load(folder, "a")).hasMessageContaining("lacks token.pub");
    }

    @Test
    void secretsMayNotLieInTheDataFolder() throws IOException {
        Path inside = Files.createDirectories(folder.resolve("data/secrets"));
        Path link = Files.createSymbolicLink(folder.resolve("link"), inside);
        assertThatThrownBy(() -> Secrets.requireOutside(link, folder.resolve("data")))
                .hasMessageContaining("must not lie in the data folder");
        Secrets.requireOutside(folder, folder.resolve("data"));
    }

    @Test
    void anIncompleteFolderIsAMistake() throws IOException {
        assertThatThrownBy(() -> Secrets.load(folder, "a")).hasMessageContaining("token.pub");
        Certificates.make(topology("a"), folder, List.of());
        assertThatThrownBy(() -> Secrets.load(folder, "b")).hasMessageContaining("b.pem");
        Files.writeString(folder.resolve("a.key"), "");
        assertThatThrownBy(() -> Secrets.load(folder, "a")).hasMessageContaining("PKCS#8");
    }

    private List<String> contents(List<String> files) throws IOException {
        List<String> contents = new ArrayList<>();
        for (String file : files) {
            contents.add(Files.readString(folder.resolve(file)));
        }
        return contents;
    }

    static Topology topology(String... names) {
        List<Topology.Node> nodes = Stream.of(names)
                .map(name -> new Topology.Node(name, name + ".example", 7000, 7100))
                .toList();
        return new Topology(List.of(Topology.halvard().sites().getFirst().withNodes(nodes)), List.of(), null);
    }

    static HttpClient client(Path secrets) throws Exception {
        KeyStore trusted = KeyStore.getInstance("PKCS12");
        trusted.load(null, null);
        trusted.setCertificateEntry("ca", Pem.certificates(secrets, "ca").getFirst());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return HttpClient.newBuilder().sslContext(context).build();
    }

    static int status(HttpClient client, String url) throws Exception {
        return client.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }
}
