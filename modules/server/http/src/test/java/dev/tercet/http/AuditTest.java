package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.api.TriangleCursor;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuditTest extends Served {
    private static final Token OLA = new Token("1", "ola", Role.ANALYST, 0, null, null);

    private double freeShareOfDisk = 1;
    private Instant now = Instant.parse("2026-03-01T00:00:00Z");

    @Test
    void recordsWhoLookedAtWhom() throws IOException {
        for (String path : List.of(
                "count",
                "history",
                "subscribers/5",
                "subscribers?numbers=6,7",
                "subscribers/8/triangles",
                "subscribers/20/contacts",
                "history?number=9",
                "surges",
                "rings")) {
            get("/v1/" + path);
        }
        try (Wiretap watch = connect()) {
            watch.send(Wiretap.head("GET /v1/watch?numbers=10", operator)).replyHead();
        }
        call("POST /v1/sites/oslo/retire", operator);
        assertThat(entries("kari"))
                .allMatch(entry -> entry.get("name").asText().equals("kari")
                        && entry.get("client").asText().equals("127.0.0.1"))
                .map(AuditTest::act)
                .containsExactly(
                        "subscribers[5]",
                        "subscribers[6,7]",
                        "triangles[8]",
                        "shown triangles[1,2,8]",
                        "contacts[20]",
                        "shown contacts[21]",
                        "history[9]",
                        "surges[71]",
                        "rings[71,72,73]",
                        "watch[10]",
                        "retire\"oslo\"");
    }

    @Test
    void recordsAContactThatOnlyACursorShows() throws IOException {
        cluster.nextTriangles = new TriangleCursor(1_000, 5, Long.MAX_VALUE, 7).text();
        call(
                "GET /v1/subscribers/8/triangles",
                issuer.issue("anna", Role.ANALYST).token());
        assertThat(entries("anna")).map(AuditTest::act).contains("shown triangles[1,2,8,5]");
    }

    /** Opening a named pipe for writing blocks until somebody reads it. */
    @Test
    void aDiskThatHangsRefusesLookUpsAndHoldsNoBatch() throws Exception {
        AuditLog log = log(1_000);
        Token token = issuer.issue("anna", Role.ANALYST).claims();
        Path file = Files.createDirectories(folder.resolve("audit/" + LocalDate.ofInstant(now, ZoneOffset.UTC)))
                .resolve("anna.log");
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();
        assertTimeoutPreemptively(Duration.ofSeconds(60), () -> {
            new AuditCounts(log).ingested(token, "here", 3);
            assertThatThrownBy(() -> log.lookUp(token, "here", "contacts", List.of(5L)))
                    .hasMessageContaining("cannot write its audit log");
            try (InputStream diskIsBack = new FileInputStream(file.toFile())) {
                assertThat(new BufferedReader(new InputStreamReader(diskIsBack, StandardCharsets.UTF_8)).readLine())
                        .contains("ingest");
            }
        });
    }

    @Test
    void aChangeThatUsesUpTheQuotaIsNotRefusedOnceItIsMade() throws IOException {
        restartWith(new Limits(200, 64 << 20, 16, 12, 8, 1, 60_000, 200));
        String anna = issuer.issue("anna", Role.ANALYST).token();
        assertThat(call("PATCH /v1/alerts/7", anna).status()).isEqualTo(200);
        assertThat(entries("anna")).map(AuditTest::act).anyMatch(act -> act.startsWith("alerts["));
        assertThat(call("PATCH /v1/alerts/7", anna).field("code")).isEqualTo("quota_exceeded");
        assertThat(cluster.alerts.asked).hasSize(1);
    }

    @Test
    void norIsOneAfterWhichTheLogFails() throws IOException {
        cluster.alerts.whileEditing = () -> assertThat(folder.resolve("audit")
                        .toFile()
                        .renameTo(folder.resolve("away").toFile()))
                .isTrue();
        assertThat(call("PATCH /v1/alerts/7", operator).field("code")).isEqualTo("in_doubt");
    }

    @Test
    void recordsEveryChangeInItsOrder() throws IOException {
        String anna = issuer.issue("anna", Role.ANALYST).token();
        for (String change : List.of(
                "PUT /v1/lists/allow/5",
                "DELETE /v1/lists/allow/5",
                "PUT /v1/lists/allow/5",
                "PATCH /v1/alerts/7",
                "PATCH /v1/alerts/7")) {
            call(change, anna);
        }
        String edit = "edit alert{\"alert\":\"7\",\"note\":false}";
        assertThat(entries("anna"))
                .map(AuditTest::act)
                .containsSubsequence("add to allow[5]", "remove from allow[5]", "add to allow[5]", edit, edit);
    }

    @Test
    void recordsEveryErasureAndChangeOfRetentionWhateverItsOutcome() throws IOException {
        assertThat(call("DELETE /v1/subscribers/47", operator).text()).isEqualTo("{\"stamp\":700}");
        assertThat(call("DELETE /v1/subscribers/48", token(Role.ANALYST)).field("outcome"))
                .isEqualTo("refused");
        cluster.privacy.failure = new TercetException(ErrorCode.IN_DOUBT, "not confirmed");
        assertThat(call("POST /v1/erasures?numbers=5,6", operator).field("outcome"))
                .isEqualTo("unknown");
        call("PUT /v1/retention?retention_s=60&confirm=true", operator);

        assertThat(cluster.privacy.erased).containsExactly(47L);
        assertThat(entries("kari"))
                .map(AuditTest::act)
                .contains("erase[47]", "erase[5,6]", "confirm-retention{\"retention_s\":60}");
    }

    @Test
    void anAnalystWhoFloodsTheLogIsRefusedAndDisplacesNothing() throws IOException {
        String eve = issuer.issue("eve", Role.ANALYST).token();
        call("GET /v1/subscribers/47", eve);
        Wiretap.Reply reply = null;
        // Enough for several days' quotas, in case the test runs across midnight.
        for (long first = 1_000_000; first < 1_100_000 && (reply == null || reply.status() == 200); first += 1_000) {
            reply = call("GET /v1/subscribers?numbers=" + thousandFrom(first), eve);
        }
        assertThat(reply.verdict()).isEqualTo("429 quota_exceeded");
        assertThat(act(entries("eve").getFirst())).isEqualTo("subscribers[47]");
        assertThat(act(entries("eve").getLast())).startsWith("quota_exceeded");
        assertThat(call("GET /v1/subscribers/47", token(Role.ANALYST)).status()).isEqualTo(200);
    }

    @Test
    void singleLookUpsGetAsManyNumbersAsBulkOnesAlsoAcrossARestart() throws IOException {
        long number = 4_791_000_000L;
        for (int starts = 0; starts < 2; starts++) {
            AuditLog log = log(13 * 1_000);
            for (int i = 0; i < 500; i++) {
                log.lookUp(OLA, "here", "subscribers", List.of(number++));
            }
        }
        assertThat(entries("ola")).hasSize(1_000);
        assertThatThrownBy(() -> log(13 * 1_000).lookUp(OLA, "here", "subscribers", List.of(5L)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUOTA_EXCEEDED);
    }

    @Test
    void onANearlyFullDiskAFileGrowsNoLargerThanTheQuota() throws IOException {
        freeShareOfDisk = 0.1;
        AuditLog log = log(100);
        log.lookUp(OLA, "here", "subscribers", List.of(5L));
        assertThatThrownBy(() -> log.lookUp(OLA, "here", "subscribers", List.of(6L)))
                .hasMessageContaining("nearly full");
        freeShareOfDisk = 0.5;
        log.lookUp(OLA, "here", "subscribers", List.of(6L));
        assertThat(entries("ola")).hasSize(2);
    }

    @Test
    void theQuotaSurvivesARestartAndANewTokenButNotMidnight() throws IOException {
        log(1).lookUp(OLA, "here", "subscribers", List.of(5L));
        Token another = new Token("2", "ola", Role.ANALYST, 0, null, null);
        assertThatThrownBy(() -> log(1).lookUp(another, "here", "subscribers", List.of(6L)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUOTA_EXCEEDED);
        now = now.plus(Duration.ofDays(1));
        log(1).lookUp(OLA, "here", "subscribers", List.of(7L));
        assertThat(entries("ola")).map(AuditTest::act).containsExactly("subscribers[5]", "subscribers[7]");
    }

    @Test
    void aRepeatedLookUpIsRecordedOnceInEachPeriodForEachAddress() throws IOException {
        AuditLog log = log(1 << 20);
        log.lookUp(OLA, "here", "subscribers", List.of(5L, 5L));
        log.lookUp(OLA, "here", "subscribers", List.of(5L));
        log.lookUp(OLA, "here", "subscribers", List.of(5L, 6L));
        log.lookUp(OLA, "there", "subscribers", List.of(5L));
        now = now.plusMillis(RecentLookUps.PERIOD_MS);
        log.lookUp(OLA, "here", "subscribers", List.of(6L));
        assertThat(entries("ola"))
                .map(entry -> entry.get("about").toString())
                .containsExactly("[5]", "[6]", "[5]", "[6]");
    }

    @Test
    void batchesAndDenialsLeaveATrace() throws IOException {
        String feed = issuer.issue("feed", Role.INGEST).token();
        String expired = issuer.issue("nils", Role.ANALYST, Instant.now().minusSeconds(5), null)
                .token();
        try (Wiretap wire = connect()) {
            for (int batch = 0; batch < 3; batch++) {
                wire.post("/v1/edges", feed, BINARY, binary(10));
            }
        }
        call("GET /v1/subscribers/5", feed);
        call("GET /v1/count", expired);
        call("GET /v1/count", "forged");
        server.close();
        assertThat(entries("feed").stream()
                        .mapToLong(entry -> entry.at("/about/records").asLong())
                        .sum())
                .isEqualTo(30);
        assertThat(entries("feed"))
                .map(AuditTest::act)
                .contains("forbidden{\"route\":\"/v1/subscribers/{number}\",\"requests\":1}");
        for (String name : List.of("nils", "_anonymous")) {
            assertThat(entries(name))
                    .map(AuditTest::act)
                    .containsExactly("unauthenticated{\"route\":\"/v1/count\",\"requests\":1}");
        }
    }

    @Test
    void anAnonymousFloodIsCountedInAFewLinesAndHidesNoToken() throws IOException {
        AuditCounts counts = new AuditCounts(log(1));
        for (int address = 0; address < 100_000; address++) {
            counts.denied(null, "address " + address, "unauthenticated", "/v1/count");
        }
        counts.denied(OLA, "here", "forbidden", "/v1/replan");
        counts.flush();
        assertThat(entries("_anonymous")).hasSize(AuditCounts.KINDS_PER_TOKEN + 2);
        assertThat(entries("_anonymous").stream()
                        .mapToLong(entry -> entry.at("/about/requests").asLong())
                        .sum())
                .isEqualTo(100_000);
        assertThat(entries("ola")).map(entry -> entry.get("client").asText()).containsExactly("here");
    }

    @Test
    void aLookUpThatCannotBeRecordedIsRefused() throws IOException {
        Files.delete(folder.resolve("audit"));
        assertThat(get("/v1/subscribers/5").verdict()).isEqualTo("503 not_ready");
        Files.createDirectory(folder.resolve("audit"));
        assertThat(get("/v1/subscribers/5").status()).isEqualTo(200);
        assertThat(entries("kari")).hasSize(1);
    }

    @Test
    void onlyAgeRemovesLinesAndAClockThatJumpsRemovesOneDay() throws IOException {
        AuditLog log = log(1);
        for (int day = 0; day < 100; day++) {
            now = now.plus(Duration.ofDays(day == 99 ? 5_000 : 1));
            log.record(OLA, "here", "day", day);
        }
        assertThat(entries("ola")).hasSize(AuditLog.DAYS_KEPT + 1);
        assertThat(act(entries("ola").getFirst())).isEqualTo("day9");
    }

    @Test
    void recordsWhomAnInvestigationAsksAboutAndFinds() throws IOException {
        for (String path : List.of("subscribers/5/days", "group?numbers=6,7", "near?alert=7")) {
            get("/v1/" + path);
        }
        post("/v1/alerts", Exchange.JSON, "{\"members\": [8, 9], \"note\": \"private\"}");
        post("/v1/lists/watch", Exchange.JSON, "{\"numbers\": [10, 11]}");

        assertThat(entries("kari"))
                .map(AuditTest::act)
                .containsSubsequence(
                        "days[5]",
                        "group[6,7]",
                        "near[71,72,73]",
                        "shown near[99]",
                        "open case[8,9]",
                        "add to watch[10,11]");
    }

    private AuditLog log(long bytesPerDay) throws IOException {
        return new AuditLog(folder.resolve("audit"), new AuditQuota(bytesPerDay, () -> freeShareOfDisk), () -> now);
    }

    private List<JsonNode> entries(String name) throws IOException {
        List<JsonNode> entries = new ArrayList<>();
        try (Stream<Path> files = Files.walk(folder.resolve("audit"))) {
            for (Path file :
                    files.filter(path -> path.endsWith(name + ".log")).sorted().toList()) {
                Files.readAllLines(file)
                        .forEach(line -> entries.add(Json.read(line.getBytes(StandardCharsets.UTF_8), JsonNode.class)));
            }
        }
        return entries;
    }

    private static String act(JsonNode entry) {
        return entry.get("action").asText() + entry.get("about");
    }

    private static String thousandFrom(long first) {
        return LongStream.range(first, first + 1_000).mapToObj(Long::toString).collect(Collectors.joining(","));
    }
}
