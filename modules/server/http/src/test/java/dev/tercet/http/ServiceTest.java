package dev.tercet.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Moment;
import dev.tercet.api.Role;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ServiceTest extends Served {
    private static final Moment LOCAL = new Moment(true, 0, null, 1_000);

    @Test
    void aServiceHasNoQuotaAndItsLookUpsAreOnlyCounted() throws IOException {
        restartWith(new Limits(200, 64 << 20, 16, 12, 8, 1, 60_000, 200));
        String service = issuer.issue("screening", Role.SERVICE).token();
        try (Wiretap wire = connect()) {
            for (long number = 4_791_000_000L; number < 4_791_000_050L; number++) {
                Wiretap.Reply reply = wire.send(
                                Wiretap.head("GET /v1/subscribers/" + number + "?consistency=local", service))
                        .reply();
                assertThat(reply.json().get("triangles").asLong()).isEqualTo(FakeCluster.START + number);
            }
        }
        restartWith(LIMITS);
        List<String> lines = new ArrayList<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file :
                    files.filter(path -> path.endsWith("screening.log")).toList()) {
                lines.addAll(Files.readAllLines(file));
            }
        }
        assertThat(lines).hasSizeLessThan(10).noneMatch(line -> line.contains("4791000"));
        assertThat(lines.stream()
                        .mapToLong(line -> Json.read(line.getBytes(UTF_8), JsonNode.class)
                                .at("/about/records")
                                .asLong())
                        .sum())
                .isEqualTo(50);
    }

    @Test
    void aServiceReadsNothingWhileTheAuditLogCannotBeWritten() throws IOException {
        String service = issuer.issue("screening", Role.SERVICE).token();
        assertThat(call("GET /v1/subscribers/5", service).status()).isEqualTo(200);
        Path audit = folder.resolve("audit");
        Files.move(audit, folder.resolve("away"));
        for (String path : List.of("export/edges", "export/edges", "subscribers/5/contacts", "subscribers/5")) {
            assertThat(call("GET /v1/" + path, service).verdict()).as(path).isEqualTo("503 not_ready");
        }
        Files.move(folder.resolve("away"), audit);
        assertThat(call("GET /v1/subscribers/5", service).status()).isEqualTo(200);
    }

    @Test
    void lookUpsShareAQuestionOnlyWithThoseOfTheirOwnPlace() throws InterruptedException {
        CompletableFuture<Void> allHaveArrived = new CompletableFuture<>();
        SharedLookUps shared = new SharedLookUps(
                number -> (int) (number % 2),
                (numbers, moment) -> {
                    if (numbers.contains(1L)) {
                        throw new TercetException(ErrorCode.SITE_UNREACHABLE, "the odd ones are away");
                    }
                    return cluster.subscribers(numbers, moment);
                },
                allHaveArrived::join);
        Map<Long, Object> outcomes = new ConcurrentHashMap<>();
        List<Thread> callers = LongStream.rangeClosed(1, 6)
                .mapToObj(number -> new Thread(() -> {
                    try {
                        outcomes.put(
                                number,
                                shared.lookUp(number, LOCAL)
                                        .orElseThrow()
                                        .subscribers()
                                        .getFirst()
                                        .subscriber());
                    } catch (TercetException e) {
                        outcomes.put(number, e.code());
                    }
                }))
                .toList();
        for (Thread caller : callers) {
            caller.start();
            while (caller.isAlive() && caller.getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }
        }
        allHaveArrived.complete(null);
        for (Thread caller : callers) {
            caller.join();
        }
        assertThat(outcomes)
                .hasSize(6)
                .allSatisfy((number, outcome) ->
                        assertThat(outcome).isEqualTo(number % 2 == 0 ? number : ErrorCode.SITE_UNREACHABLE));
        assertThat(cluster.moments).containsExactly(LOCAL);
    }

    @Test
    void aSharedAnswerIsNeverOlderThanWhatWasAskedFor() throws IOException {
        assertThat(call(
                                "GET /v1/subscribers/5?timeout_ms=1&min_watermark=" + (FakeCluster.START + 1),
                                token(Role.SERVICE))
                        .verdict())
                .isEqualTo("503 watermark_behind");
    }
}
