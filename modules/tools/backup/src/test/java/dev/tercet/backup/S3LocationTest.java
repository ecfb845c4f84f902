package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Against S3Proxy, which checks signatures and keeps its objects as files. */
@Timeout(600)
class S3LocationTest {
    private static final Pattern LISTENING = Pattern.compile("Started .*127\\.0\\.0\\.1:(\\d+)");

    @TempDir
    Path folder;

    private Process server;
    private URI endpoint;

    @BeforeEach
    void startServer() throws IOException, URISyntaxException {
        Files.createDirectories(folder.resolve("objects/bucket"));
        Path settings = Files.writeString(folder.resolve("settings"), """
                s3proxy.endpoint=http://127.0.0.1:0
                s3proxy.authorization=aws-v2-or-v4
                s3proxy.identity=tester
                s3proxy.credential=right
                jclouds.provider=filesystem-nio2
                jclouds.identity=unused
                jclouds.credential=unused
                jclouds.filesystem.basedir=%s
                """.formatted(folder.resolve("objects")));
        server = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-jar",
                        Path.of(getClass().getResource("/s3proxy.jar").toURI()).toString(),
                        "--properties",
                        settings.toString())
                .redirectErrorStream(true)
                .start();
        BufferedReader log = server.inputReader();
        StringBuilder said = new StringBuilder();
        for (String line; endpoint == null && (line = log.readLine()) != null; said.append(line)) {
            Matcher port = LISTENING.matcher(line);
            endpoint = port.find() ? URI.create("http://127.0.0.1:" + port.group(1)) : null;
        }
        assertThat(endpoint).as(said.toString()).isNotNull();
        Thread.startVirtualThread(() -> drain(log));
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.destroyForcibly().waitFor();
    }

    @Test
    void backupsAreStoredReadAndChecked() throws IOException {
        Model graph = new Model();
        try (Location location = open("s3://bucket/some/prefix/", "right")) {
            graph.grow(5_000);
            graph.backUp(location, 100, folder);
            graph.grow(50);
            assertThat(graph.backUp(location, 200, folder).previous()).isEqualTo(100);
            assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());

            Files.delete(Model.file(folder, "objects/bucket/some/prefix/100/edges-0"));
            assertThatThrownBy(() -> Backup.open(location, null).verify(new Progress()))
                    .hasMessageContainingAll("s3://bucket/some/prefix/100/edges-0", " is missing");

            graph.backUp(location, 300, folder, true);
            graph.grow(50);
            Runnable full = () -> graph.backUp(location, 400, folder, true);
            graph.backUp(new Intercepted(location, "manifest", full), 400, folder);
            assertThat(Backup.open(location, null).chain()).hasSize(1);
            assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());

            new Pruning(location, Backup.open(location, null).manifest(), 50).run();
            assertThat(Backup.watermarks(location)).containsExactly(300L, 400L);
        }
        try (Location location = open("s3://bucket/some/prefix", "wrong")) {
            assertThatThrownBy(location::folders).hasMessageContaining("403");
        }
    }

    private Location open(String url, String secret) {
        return new S3Location(
                url,
                S3Client.builder()
                        .endpointOverride(endpoint)
                        .forcePathStyle(true)
                        .region(Region.EU_NORTH_1)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("tester", secret))));
    }

    private static void drain(BufferedReader log) {
        try {
            log.transferTo(Writer.nullWriter());
        } catch (IOException stopped) {
            // The test is over.
        }
    }
}
