package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Role;
import dev.tercet.model.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchTest extends Served {
    private static final long START = FakeCluster.START;

    @Test
    void stepsJoinUpAndRowsAreAtTheSameWatermark() throws Exception {
        try (Wiretap wire = watch(operator)) {
            long last = next(wire, "advance").get("watermark").asLong();
            Thread.ofVirtual()
                    .start(() -> IntStream.range(0, 2_000).forEach(_ -> {
                        cluster.advance(100);
                        LockSupport.parkNanos(100_000);
                    }));
            while (last < START + 200_000) {
                JsonNode event = next(wire, "advance");
                assertThat(event.get("since").asLong()).isEqualTo(last);
                assertThat(event.get("watermark").asLong()).isGreaterThan(last);
                last = event.get("watermark").asLong();
                assertThat(event.get("triangles").asLong()).isEqualTo(2 * last);
                assertThat(event.at("/subscribers/0/triangles").asLong()).isEqualTo(last + 5);
            }
        }
    }

    @Test
    void resumesFromTheLastEventAndNeverGoesBack() throws Exception {
        try (Wiretap behind = watch(operator, "Last-Event-ID: " + (START - 700));
                Wiretap ahead = watch(operator, "Last-Event-ID: " + (START + 100))) {
            assertThat(span(next(behind, "advance"))).containsExactly(START - 700, START);
            cluster.advance(100);
            assertThat(span(next(behind, "advance"))).containsExactly(START, START + 100);
            cluster.advance(100);
            assertThat(span(next(ahead, "advance"))).containsExactly(START + 100, START + 200);
        }
    }

    @Test
    void doesNotNameALastEventIdThatTHasNotReached() throws Exception {
        try (Wiretap wire = watch(operator, "Last-Event-ID: " + (START + 9_000))) {
            assertThat(next(wire, "frozen").get("watermark").asLong()).isEqualTo(START);
        }
    }

    @Test
    void saysWhatHoldsTBackAndGoesOnWithoutAQuorum() throws Exception {
        try (Wiretap wire = watch(operator)) {
            cluster.quorum = false;
            JsonNode frozen = next(wire, "frozen");
            assertThat(frozen.get("watermark").asLong()).isEqualTo(START);
            assertThat(frozen.at("/held_back_by/0/name").asText()).isEqualTo("lagos");
            // The ticker's first question may have begun while there was a quorum.
            cluster.advance(100);
            next(wire, "advance");
            cluster.advance(100);
            assertThat(next(wire, "advance").get("local").asBoolean()).isTrue();
        }
    }

    @Test
    void beginsWithoutAQuorumOnlyIfItAsksForLocalAnswers() throws Exception {
        cluster.quorum = false;
        try (Wiretap wire = connect().send(Wiretap.head("GET /v1/watch", operator))) {
            assertThat(wire.replyHead().status()).isEqualTo(503);
        }
        try (Wiretap wire = connect().send(Wiretap.head("GET /v1/watch?consistency=local", operator))) {
            wire.replyHead();
            assertThat(next(wire, "advance").get("local").asBoolean()).isTrue();
        }
    }

    @Test
    void aLocalWatchIsNeverAheadOfLocalAnswers() throws Exception {
        cluster.localLimit = START + 100;
        try (Wiretap wire = connect().send(Wiretap.head("GET /v1/watch?consistency=local", operator))) {
            wire.replyHead();
            next(wire, "advance");
            cluster.advance(20_000);
            JsonNode behind = next(wire, "advance");
            assertThat(span(behind)).containsExactly(START, START + 100);
            assertThat(behind.get("local").asBoolean()).isTrue();

            cluster.localLimit = Long.MAX_VALUE;
            JsonNode caughtUp = next(wire, "advance");
            assertThat(span(caughtUp)).containsExactly(START + 100, START + 20_000);
            assertThat(caughtUp.get("local").asBoolean()).isFalse();
        }
    }

    @Test
    void waitsForASubscribersSiteRatherThanLeaveARowOut() throws Exception {
        cluster.talliesReachable = false;
        try (Wiretap wire = watch(operator)) {
            assertThat(next(wire, "frozen").toString()).contains("site_unreachable");
            cluster.talliesReachable = true;
            assertThat(next(wire, "advance").get("subscribers")).hasSize(1);
        }
    }

    @Test
    void endsWhenItsTokenIsRevoked() throws Exception {
        TokenIssuer.Issued issued = issuer.issue("ola", Role.ANALYST);
        try (Wiretap wire = watch(issued.token())) {
            next(wire, "advance");
            cluster.revoke(issued.claims().id(), false);
            for (int events = 0; wire.chunk().length > 0; events++) {
                assertThat(events).isLessThan(20);
            }
        }
    }

    @Test
    void aWatchOfManySubscribersCountsAsSeveral() throws IOException {
        String numbers = String.join(",", Collections.nCopies(1_000, "47"));
        assertThat(get("/v1/watch?numbers=" + numbers).verdict()).isEqualTo("429 buffers_full");
    }

    @Test
    void watchersAreBoundedAndLeaveWhenTheirClientsDo() throws Exception {
        List<Wiretap> watching = new ArrayList<>();
        for (int i = 0; i < LIMITS.watchers() / 2; i++) {
            watching.add(watch(operator));
        }
        assertThat(get("/v1/watch").verdict()).isEqualTo("429 buffers_full");
        for (Wiretap wire : watching) {
            wire.close();
        }
        awaitQuota("watchers", 0, 0);
    }

    private Wiretap watch(String token, String... headers) throws IOException {
        Wiretap wire = connect().send(Wiretap.head("GET /v1/watch?numbers=5", token, headers));
        assertThat(wire.replyHead().headers()).containsEntry("Content-Type", "text/event-stream");
        return wire;
    }

    private static JsonNode next(Wiretap wire, String kind) throws IOException {
        for (int skipped = 0; skipped < 100; skipped++) {
            String event = new String(wire.chunk(), StandardCharsets.UTF_8);
            if (event.contains("event: " + kind + "\n")) {
                JsonNode data = Json.MAPPER.readTree(event.substring(event.indexOf("data: ") + 6));
                boolean advance = kind.equals("advance");
                assertThat(event)
                        .startsWith(advance ? "id: " + data.get("watermark") + "\n" : "event")
                        .endsWith("\n\n");
                assertThat(OpenApiTest.mistakes("/components/schemas/" + (advance ? "Advance" : "Frozen"), data))
                        .isEmpty();
                return data;
            }
        }
        throw new AssertionError("no " + kind + " event came");
    }

    private static List<Long> span(JsonNode advance) {
        return List.of(advance.get("since").asLong(), advance.get("watermark").asLong());
    }
}
