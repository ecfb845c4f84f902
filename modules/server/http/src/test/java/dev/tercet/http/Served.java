package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Role;
import dev.tercet.platform.Counters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A real server in front of a {@link FakeCluster}, with limits small enough to reach. */
abstract class Served {
    static final String BINARY = "application/octet-stream";
    static final long TIMEOUT_MS = 1_000;
    static final Limits LIMITS = new Limits(200, 64 << 20, 16, 12, 8, 50_000, TIMEOUT_MS, 200);

    @TempDir
    Path folder;

    final FakeCluster cluster = new FakeCluster();
    final Counters counters = new Counters();
    TokenIssuer issuer;
    String operator;
    ApiServer server;

    /** A JVM's first request loads so many classes that it can use up the server's timeout. */
    @BeforeAll
    static void loadClasses(@TempDir Path scratch) throws IOException {
        FakeCluster cluster = new FakeCluster();
        TokenIssuer issuer = TokenIssuer.loadOrCreate(scratch);
        try (ApiServer server = ApiServer.start(
                        new ApiServer.Options("127.0.0.1", 0, null, Tokens.load(scratch), scratch, Limits.forHeap(0)),
                        new Backend(cluster, cluster, cluster, cluster.alerts, cluster.privacy));
                Wiretap wire = new Wiretap(server.port())) {
            wire.post(
                    "/v1/edges?producer=p&sequence=1",
                    issuer.issue("kari", Role.INGEST).token(),
                    BINARY,
                    binary(1));
        }
    }

    @BeforeEach
    void start() throws IOException {
        issuer = TokenIssuer.loadOrCreate(folder);
        operator = token(Role.OPERATOR);
        serve(LIMITS);
    }

    void restartWith(Limits limits) throws IOException {
        server.close();
        serve(limits);
    }

    private void serve(Limits limits) throws IOException {
        server = ApiServer.start(
                new ApiServer.Options("127.0.0.1", 0, null, Tokens.load(folder), folder.resolve("audit"), limits),
                new Backend(cluster, cluster, cluster, cluster.alerts, cluster.privacy));
        server.expose(counters);
        server.exposeExpiry("node", Instant.ofEpochSecond(5));
    }

    @AfterEach
    void stop() throws IOException {
        server.close();
    }

    String token(Role role) {
        return issuer.issue("kari", role).token();
    }

    Wiretap connect() throws IOException {
        return new Wiretap(server.port());
    }

    /** The server soon closes a connection that has said nothing, but keeps this one. */
    Wiretap connectAndAsk() throws IOException {
        Wiretap wire = connect();
        wire.send(Wiretap.head("GET /v1/count", operator)).reply();
        return wire;
    }

    Wiretap.Reply call(String methodAndPath, String token) throws IOException {
        try (Wiretap wire = connect()) {
            return wire.send(Wiretap.head(methodAndPath, token)).reply();
        }
    }

    Wiretap.Reply get(String path) throws IOException {
        return call("GET " + path, operator);
    }

    Wiretap.Reply post(String path, String type, String body) throws IOException {
        try (Wiretap wire = connect()) {
            return wire.post(path, operator, type, body.getBytes(StandardCharsets.UTF_8));
        }
    }

    double metric(String series) throws IOException {
        return get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findFirst()
                .orElseThrow();
    }

    void awaitQuota(String of, double atLeast, double atMost) throws Exception {
        for (int tries = 0; ; tries++) {
            double ratio = metric("tercet_http_quota_ratio{of=\"" + of + "\"}");
            if (ratio >= atLeast && ratio <= atMost) {
                return;
            }
            assertThat(tries).as("%s stays at %s", of, ratio).isLessThan(1_000);
            Thread.sleep(10);
        }
    }

    /** Records of one valid number. */
    static byte[] binary(int records) {
        ByteBuffer out = ByteBuffer.allocate(16 * records).order(ByteOrder.LITTLE_ENDIAN);
        while (out.hasRemaining()) {
            out.putLong(47);
        }
        return out.array();
    }
}
