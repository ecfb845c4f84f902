package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.services.s3.S3Client;

/** Against a stand-in on loopback, whose certificate no public authority has signed. */
class S3VariablesTest {
    private static final String PASSWORD = "password";
    private static final String NO_METADATA = SdkSystemSetting.AWS_EC2_METADATA_DISABLED.property();
    private static final String REGION = SdkSystemSetting.AWS_REGION.property();
    private static final String ATTEMPTS = SdkSystemSetting.AWS_MAX_ATTEMPTS.property();

    @TempDir
    Path folder;

    private final List<String> signatures = new CopyOnWriteArrayList<>();
    private HttpsServer server;
    private String bundle;

    @BeforeEach
    void startStore() throws Exception {
        System.setProperty(NO_METADATA, "true");
        System.setProperty(ATTEMPTS, "1");
        KeyStore keys = newKeys();
        String certificate = Base64.getMimeEncoder()
                .encodeToString(keys.getCertificate("store").getEncoded());
        bundle = Files.writeString(
                        folder.resolve("ca.pem"),
                        "# The store\n-----BEGIN CERTIFICATE-----\n" + certificate + "\n-----END CERTIFICATE-----\n")
                .toString();
        KeyManagerFactory managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(keys, PASSWORD.toCharArray());
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(managers.getKeyManagers(), null, null);
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.createContext("/", exchange -> {
            try (exchange) {
                signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
                exchange.sendResponseHeaders(200, -1);
            }
        });
        server.start();
    }

    @AfterEach
    void stopStore() {
        server.stop(0);
        Stream.of(NO_METADATA, REGION, ATTEMPTS).forEach(System::clearProperty);
    }

    @Test
    void aPrivateStoreIsTrustedThroughItsBundleInTheDefaultRegion() {
        assertThatThrownBy(() -> ask(Map.of("AWS_DEFAULT_REGION", "eu-north-1")))
                .hasMessageContaining("PKIX");
        ask(Map.of("AWS_DEFAULT_REGION", "eu-north-1", "AWS_CA_BUNDLE", bundle));
        assertThat(signatures).singleElement().asString().contains("/eu-north-1/s3/");
    }

    @Test
    void theSdksOwnRegionComesFirst() {
        System.setProperty(REGION, "eu-south-2");
        ask(Map.of("AWS_DEFAULT_REGION", "eu-north-1", "AWS_CA_BUNDLE", bundle));
        assertThat(signatures).singleElement().asString().contains("/eu-south-2/s3/");
    }

    @Test
    void aBundleThatIsMissingOrEmptyIsNamed() throws IOException {
        for (Path bad : List.of(folder.resolve("missing"), Files.createFile(folder.resolve("empty")))) {
            assertThatThrownBy(() -> ask(Map.of("AWS_DEFAULT_REGION", "eu-north-1", "AWS_CA_BUNDLE", bad.toString())))
                    .hasMessageContaining(bad + " as AWS_CA_BUNDLE");
        }
    }

    private void ask(Map<String, String> environment) {
        try (S3Client client = new S3Settings(environment)
                .client(S3Client.builder()
                        .endpointOverride(URI.create(
                                "https://127.0.0.1:" + server.getAddress().getPort()))
                        .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("a", "b"))))) {
            client.headBucket(head -> head.bucket("bucket"));
        }
    }

    private KeyStore newKeys() throws Exception {
        Path file = folder.resolve("keys.p12");
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        Stream<String> options = Stream.of(
                "-genkeypair -alias store -keyalg EC -dname CN=store -ext san=ip:127.0.0.1 -storepass".split(" "));
        Process made = new ProcessBuilder(
                        Stream.of(Stream.of(keytool), options, Stream.of(PASSWORD, "-keystore", file.toString()))
                                .flatMap(words -> words)
                                .toList())
                .start();
        assertThat(made.waitFor()).isZero();
        return KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    }
}
