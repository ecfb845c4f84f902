package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * AWS's settings are those of a process, so each case writes a file from one of its own. It knows no other host than a
 * stand-in for S3 and STS, whose bucket has Object Lock.
 */
@Tag("slow")
@Timeout(600)
class S3SettingsTest {
    private static final String MD5_OF_ABC = "kAFQmDzST7DWlj99KOF/cg==";
    private static final int NO_REPLY = 0;
    private static final String KEYS = "aws_access_key_id = OWNKEY\naws_secret_access_key = secret\n";
    private static final String ROLE = "arn:aws:iam::123456789012:role/backup";

    private record Put(String path, Headers headers) {}

    @TempDir
    Path folder;

    private final List<Put> stored = new CopyOnWriteArrayList<>();
    private final List<String> askedOfSts = new CopyOnWriteArrayList<>();
    private final Queue<Integer> errors = new ConcurrentLinkedQueue<>();
    private final Map<String, String> variables = new HashMap<>();
    private HttpServer server;
    private String endpoint;

    static void main(String[] arguments) {
        try (Location location = Location.of("s3://bucket/prefix")) {
            location.write("file", "abc".getBytes(StandardCharsets.UTF_8));
        }
    }

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::serve);
        server.start();
        // The SDK never puts a bucket's name before an address, so the endpoint must have a name.
        endpoint = "http://localhost:" + server.getAddress().getPort();
        variables.put("AWS_ENDPOINT_URL_S3", endpoint);
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void aBucketWithObjectLockGetsExactlyOneChecksum() throws Exception {
        assertThat(write(KEYS).headers).containsEntry("Content-md5", List.of(MD5_OF_ABC));
        assertThat(stored.getLast().headers).doesNotContainKey("X-amz-sdk-checksum-algorithm");

        variables.put("AWS_REQUEST_CHECKSUM_CALCULATION", "WHEN_SUPPORTED");
        assertThat(write(KEYS).headers)
                .containsKey("X-amz-sdk-checksum-algorithm")
                .doesNotContainKey("Content-md5");
    }

    @Test
    void throttlingAndShortOutagesAreWaitedOutUnlessTheSettingsSayOtherwise() throws Exception {
        errors.addAll(List.of(503, 503, 500, NO_REPLY, 503));
        write(KEYS);
        assertThat(errors).isEmpty();

        errors.addAll(List.of(503, 503));
        assertThat(run(KEYS + "max_attempts = 2")).contains("s3://bucket/prefix/file", "503");
    }

    @Test
    void aWebIdentityIsUsedBeforeOtherCredentials() throws Exception {
        variables.put("AWS_ROLE_ARN", ROLE);
        variables.put(
                "AWS_WEB_IDENTITY_TOKEN_FILE",
                Files.writeString(folder.resolve("token"), "pod-token").toString());
        assertThat(write(KEYS).headers.getFirst("Authorization")).contains("Credential=ROLEKEY/");
        assertThat(askedOfSts).singleElement().asString().contains("WebIdentityToken=pod-token");
    }

    @Test
    void aProfileMayAssumeARole() throws Exception {
        Put put = write("role_arn = " + ROLE + "\nsource_profile = own\n[profile own]\n" + KEYS);
        assertThat(put.headers.getFirst("Authorization")).contains("Credential=ROLEKEY/");
    }

    @Test
    void aProfilesEndpointGetsTheBucketInThePathUnlessTheProfileSaysOtherwise() throws Exception {
        variables.clear();
        String direct = KEYS + "endpoint_url = " + endpoint + "\n";
        String forS3 = KEYS + "services = own\n[services own]\ns3 =\n  endpoint_url = " + endpoint + "\n";
        assertThat(write(direct).path).isEqualTo("/bucket/prefix/file");
        assertThat(write(forS3).path).isEqualTo("/bucket/prefix/file");
        assertThat(write(direct + "s3 =\n  addressing_style = virtual\n").path).isEqualTo("/prefix/file");
    }

    private Put write(String profile) throws IOException, InterruptedException {
        stored.clear();
        String output = run(profile);
        assertThat(stored).as(output).hasSize(1);
        return stored.getFirst();
    }

    private String run(String profile) throws IOException, InterruptedException {
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost bucket.localhost\n");
        Path config = Files.writeString(folder.resolve("config"), "[profile backup]\nregion = eu-north-1\n" + profile);
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-Djdk.net.hosts.file=" + hosts,
                        "-Duser.home=" + folder,
                        "-cp",
                        System.getProperty("java.class.path"),
                        S3SettingsTest.class.getName())
                .redirectErrorStream(true);
        Map<String, String> environment = builder.environment();
        environment.clear();
        environment.putAll(variables);
        environment.putAll(Map.of(
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "AWS_ENDPOINT_URL_STS",
                endpoint,
                "AWS_CONFIG_FILE",
                config.toString(),
                "AWS_PROFILE",
                "backup"));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        process.waitFor();
        return output;
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            Headers headers = exchange.getRequestHeaders();
            Integer error = errors.poll();
            if (error != null) {
                if (error != NO_REPLY) {
                    reply(
                            exchange,
                            error,
                            "<Error><Code>%s</Code></Error>".formatted(error == 503 ? "SlowDown" : "InternalError"));
                }
            } else if (exchange.getRequestMethod().equals("POST")) {
                askedOfSts.add(body);
                reply(exchange, 200, """
                        <%1$sResponse><%1$sResult><Credentials>
                        <AccessKeyId>ROLEKEY</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                        <SessionToken>session</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
                        </Credentials></%1$sResult></%1$sResponse>
                        """.formatted(body.replaceFirst(".*Action=(\\w+).*", "$1")));
            } else if (headers.containsKey("Content-MD5") || headers.containsKey("x-amz-sdk-checksum-algorithm")) {
                stored.add(new Put(exchange.getRequestURI().getPath(), headers));
                exchange.sendResponseHeaders(200, -1);
            } else {
                reply(exchange, 400, "<Error><Code>InvalidRequest</Code><Message>Object Lock</Message></Error>");
            }
        }
    }

    private static void reply(HttpExchange exchange, int status, String xml) throws IOException {
        byte[] bytes = xml.getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
    }
}
