package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Privacy;
import dev.tercet.api.Role;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IngestTest extends Served {
    @Test
    void theFirstInternalErrorRaisesASeriesThatAlreadyExists() throws IOException {
        assertThat(metric("tercet_http_internal_errors_total")).isZero();
        cluster.onSave = () -> {
            throw new IllegalStateException("planted");
        };
        try (Wiretap wire = connect()) {
            assertThat(wire.post("/v1/edges", operator, BINARY, binary(1)).status())
                    .isEqualTo(500);
            // A request is counted just after its reply, and so before the next one on its connection is read.
            cluster.onSave = () -> {};
            assertThat(wire.post("/v1/edges", operator, BINARY, binary(1)).status())
                    .isEqualTo(200);
        }
        assertThat(metric("tercet_http_internal_errors_total")).isOne();
    }

    @Test
    void acknowledgesABatchAndFindsItAgain() throws IOException {
        assertThat(post("/v1/edges?producer=a%2Fb+%25%2Bc&sequence=9", "Text/CSV; charset=utf-8", "1,2\r\n3,4\r\n")
                        .text())
                .isEqualTo("{\"stamp\":1000000,\"records\":2}");
        assertThat(cluster.saved.getFirst().producer()).isEqualTo("a/b %+c");
        assertThat(get("/v1/batches/oslo/a%2Fb%20%25+c/9").text()).isEqualTo("{\"stamp\":1000000}");
        assertThat(get("/v1/batches/oslo/a/9").verdict()).isEqualTo("404 not_found");
        assertThat(post("/v1/edges", "text/csv", "").field("records")).isEqualTo("0");
        assertThat(metric("tercet_records_total")).isEqualTo(2);
    }

    @Test
    void aProducerLearnsWhenTheLastErasureWasButNotWhose() throws IOException {
        for (Role role : new Role[] {Role.INGEST, Role.BACKFILL}) {
            assertThat(call("GET /v1/erasures/among", token(role)).field("last"))
                    .isEqualTo("700");
            assertThat(call("GET /v1/erasures/among?numbers=7", token(role)).status())
                    .isEqualTo(403);
        }
        assertThat(get("/v1/erasures/among?numbers=7,8").text()).contains("\"erased\":{\"7\":700}");
    }

    @Test
    void oneThatIsGivenTheRightLearnsWhoseButCanNeitherEraseNorExport() throws IOException {
        String fingerprint = Privacy.fingerprint("5a17", 7);
        assertThat(call("GET /v1/erasures/check", token(Role.BACKFILL)).text())
                .contains("\"through\":7000", "\"last\":700")
                .doesNotContain(fingerprint, "5a17");
        String source =
                issuer.issue("source", Role.INGEST, null, null, null, true).token();
        assertThat(call("GET /v1/erasures/check", source).text()).contains(fingerprint, "5a17");
        assertThat(call("DELETE /v1/subscribers/7", source).status()).isEqualTo(403);
        assertThat(call("GET /v1/export/edges", source).status()).isEqualTo(403);
    }

    @Test
    void offsetsBelongToTheTokensNameWhateverTheBatchSays() throws IOException {
        String head =
                "{'advance': {'topic': 't', 'group': 'g', 'owner': 'ola', 'moves': [{'partition': 0, 'to': 'a'}]}}\n";
        try (Wiretap wire = connect()) {
            byte[] body = head.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
            assertThat(wire.post("/v1/edges?offsets=true", token(Role.INGEST), "text/csv", body)
                            .status())
                    .isEqualTo(200);
        }
        assertThat(cluster.saved).map(batch -> batch.advance().owner()).containsExactly("kari");
        assertThat(call("GET /v1/offsets/t", token(Role.INGEST)).field("asker")).isEqualTo("kari");
    }

    @Test
    void passesNotAfterOnAndSaysThroughWhichStampADenialIsFinal() throws IOException {
        post("/v1/edges?producer=p&sequence=1&not_after=1000250", "text/csv", "1,2");
        post("/v1/edges?producer=p&sequence=2", "text/csv", "1,2");
        assertThat(cluster.saved).map(batch -> batch.notAfter()).containsExactly(1_000_250L, Long.MAX_VALUE);
        assertThat(post("/v1/edges?not_after=soon", "text/csv", "1,2").field("outcome"))
                .isEqualTo("refused");
        assertThat(get("/v1/batches/oslo/p/3").field("through")).isEqualTo("999750");
    }

    @ParameterizedTest
    @CsvSource({"token:kari:p, 200", "token:ola:p, 403", "token:karin:p, 403", "token:kari, 403", "ola, 200"})
    void anotherTokenCannotUseUpTheSequencesOfANameThatHasAnOwner(String producer, int status) throws IOException {
        try (Wiretap wire = connect()) {
            assertThat(wire.post("/v1/edges?sequence=1&producer=" + producer, token(Role.INGEST), BINARY, binary(1))
                            .status())
                    .isEqualTo(status);
        }
        assertThat(cluster.saved).hasSize(status == 200 ? 1 : 0);
    }

    @Test
    void aClusterWhoseBackupListedNoBatchesDeniesNoneFromBeforeIt() throws IOException {
        cluster.unlistedThrough = OptionalLong.of(500);

        Wiretap.Reply reply = get("/v1/batches/oslo/p/3");

        assertThat(reply.status()).isEqualTo(410);
        assertThat(List.of(reply.field("unlisted_through"), reply.field("through")))
                .containsExactly("500", "999750");
    }

    @ParameterizedTest
    @CsvSource({
        "INGEST, '', 9223372036854775807",
        "INGEST, called_at=700000, 700000",
        "INGEST, called_at=660000, 660000",
        "INGEST, called_at=9000000, 9000000",
        "BACKFILL, called_at=5, 5",
        "OPERATOR, called_at=5&backfill=true, 5",
        "BACKFILL, backfill=true, 0"
    })
    void passesTheTimeOfTheCallsOn(Role role, String query, long calledAt) throws IOException {
        try (Wiretap wire = connect()) {
            assertThat(wire.post("/v1/edges?" + query, token(role), BINARY, binary(1))
                            .status())
                    .isEqualTo(200);
        }
        assertThat(cluster.saved).map(batch -> batch.calledAt()).containsExactly(calledAt);
    }

    @ParameterizedTest
    @CsvSource({
        "called_at=600000, 403 forbidden refused",
        "called_at=699999, 403 forbidden refused",
        "called_at=0&not_after=2000000, 403 forbidden refused",
        "called_at=900000&not_after=999999, 409 too_late refused",
        "called_at=2027-01-08, 400 bad_request refused",
        "called_at=1799425451, 400 bad_request refused",
        "called_at=-1, 400 bad_request refused"
    })
    void anOrdinaryProducerCannotDateItsCallsOverFiveMinutesBeforeTheirStamp(String query, String verdict)
            throws IOException {
        try (Wiretap wire = connect()) {
            assertThat(wire.post("/v1/edges?" + query, token(Role.INGEST), BINARY, binary(1))
                            .verdict())
                    .isEqualTo(verdict);
        }
        assertThat(cluster.saved).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    offsets=true | {'partition': 0, 'to': 'a'} | {'records': 1, 'called_at': 700000} | 200
                    offsets=true | {'partition': 0, 'to': 'a'} | {'records': 1, 'called_at': 600000} | 403
                    offsets=true | {'partition': 0, 'to': 'a'} | {'records': 3, 'called_at': 700000} | 400
                    offsets=true | {'partition': 0, 'to': 'a'} | {'records': -1, 'called_at': 700000} | 400
                    offsets=true | {'partition': 0, 'to': 'a'} | {'records': 1, 'called_at': 1799425451} | 400
                    offsets=true | {'partition': 0, 'to': 'a'} | null | 400
                    offsets=true | {'partition': 0, 'from': 'a', 'to': 'a'} | `` | 400
                    offsets=true | {'partition': 0, 'to': 'a'}, {'partition': 0, 'to': 'b'} | `` | 400
                    offsets=true | {'partition': -1, 'to': 'a'} | `` | 400
                    offsets=true | {'partition': 0} | `` | 400
                    offsets=true | {'partition': 0, 'to': 'a\\ud83d'} | `` | 400
                    offsets=true | `` | `` | 400
                    offsets=true | { | `` | 400
                    offsets=true&producer=p&sequence=1 | {'partition': 0, 'to': 'a'} | `` | 400
                    """)
    void theFirstLineOfABatchThatMovesOffsetsIsChecked(String query, String moves, String runs, int status)
            throws IOException {
        String body = "{'advance': {'topic': 't', 'group': 'g', 'moves': [%s]}, 'runs': [%s]}\n1,2\n3,4\n"
                .formatted(moves, runs)
                .replace('\'', '"');
        try (Wiretap wire = connect()) {
            byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
            assertThat(wire.post("/v1/edges?" + query, token(Role.INGEST), "text/csv", bytes)
                            .status())
                    .isEqualTo(status);
        }
        assertThat(cluster.saved)
                .hasSize(status == 200 ? 1 : 0)
                .allMatch(batch ->
                        batch.records().size() == 2 && batch.head().runs().size() == 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    {'runs': [{'records': 1, 'called_at': 700000}]} | 200
                    {'runs': [{'records': 1, 'called_at': 600000}]} | 403
                    {'runs': [{'records': 3, 'called_at': 700000}]} | 400
                    {'advance': {'topic': 't', 'group': 'g', 'moves': [{'partition': 0, 'to': 'a'}]}} | 400
                    1,2 | 400
                    {'runs': [{'records': 1, 'called_at': 700000}]}5,6 | 400
                    """)
    void aNamedBatchMayHaveRunsToo(String line, int status) throws IOException {
        try (Wiretap wire = connect()) {
            byte[] bytes = (line.replace('\'', '"') + "\n1,2\n3,4\n").getBytes(StandardCharsets.UTF_8);
            assertThat(wire.post("/v1/edges?runs=true&producer=p&sequence=1", token(Role.INGEST), "text/csv", bytes)
                            .status())
                    .isEqualTo(status);
        }
        assertThat(cluster.saved)
                .hasSize(status == 200 ? 1 : 0)
                .allMatch(batch -> "p".equals(batch.producer())
                        && batch.records().size() == 2
                        && batch.head().runs().size() == 1);
    }

    /** The check for room holds the request up, as a pause of the node would, until its sender has closed its end. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"text/csv|1,2", "application/json|{\"edges\": [[1, 2]]}"})
    void aNamedBatchIsNotSavedOnceItsProducerHasLeft(String type, String records) throws IOException {
        CompletableFuture<Void> left = new CompletableFuture<Void>().orTimeout(60, TimeUnit.SECONDS);
        cluster.onRoomCheck = left::join;
        String body = records + "\n".repeat(33 << 10);
        String head = Wiretap.head(
                "POST /v1/edges?producer=p&sequence=1",
                operator,
                "Content-Type: " + type,
                "Content-Length: " + body.length());
        try (Wiretap wire = connect()) {
            wire.send(head + body).stopSending();
            left.complete(null);
            assertThat(wire.reply().verdict()).isEqualTo("400 bad_request refused");
        }
        assertThat(cluster.saved).isEmpty();
    }

    @Test
    void theCheckForRoomCountsTowardsABatchsTime() throws IOException {
        cluster.onRoomCheck = () -> new CompletableFuture<>()
                .completeOnTimeout(true, 100, TimeUnit.MILLISECONDS)
                .join();
        assertThat(post("/v1/edges", "text/csv", "1,2\n".repeat(10_000)).status())
                .isEqualTo(200);
        assertThat(cluster.spentBeforeSaveMillis).isGreaterThanOrEqualTo(100);
    }

    /** The request behind the batch hides the end of the connection. */
    @Test
    void norIfItWasSentAheadAmongOtherRequests() throws IOException {
        CompletableFuture<Void> asked = new CompletableFuture<Void>().orTimeout(60, TimeUnit.SECONDS);
        CompletableFuture<Void> left = new CompletableFuture<Void>().orTimeout(60, TimeUnit.SECONDS);
        cluster.onQuestion = _ -> {
            asked.complete(null);
            left.join();
        };
        String batch = Wiretap.head(
                        "POST /v1/edges?producer=p&sequence=1", operator, "Content-Type: text/csv", "Content-Length: 3")
                + "1,2";
        try (Wiretap wire = connect()) {
            wire.send(Wiretap.head("GET /v1/count", operator) + batch);
            asked.join();
            wire.send(Wiretap.head("GET /v1/count", operator)).stopSending();
            left.complete(null);
            assertThat(wire.reply().status()).isEqualTo(200);
            assertThat(wire.reply().verdict()).isEqualTo("400 bad_request refused");
        }
        assertThat(cluster.saved).isEmpty();
    }

    @Test
    void anEmptyLineAfterANamedBatchIsIgnored() throws IOException {
        Wiretap.Reply reply = replyToANamedBatch(wire -> wire.send("\r\n"));
        assertThat(reply.status()).isEqualTo(200);
        assertThat(reply.headers()).containsEntry("Connection", "close");
        assertThat(cluster.saved).hasSize(1);
    }

    @Test
    void emptyLinesHideNeitherTheEndOfAConnectionNorARequest() throws IOException {
        for (Sequel sequel : List.<Sequel>of(
                wire -> wire.send("\r\n").stopSending(),
                wire -> wire.send("\r\n".repeat(1_000)).stopSending(),
                wire -> wire.send("\r\n" + Wiretap.head("GET /v1/count", operator)))) {
            assertThat(replyToANamedBatch(sequel).verdict()).isEqualTo("400 bad_request refused");
        }
        assertThat(cluster.saved).isEmpty();
    }

    private interface Sequel {
        void send(Wiretap wire) throws IOException;
    }

    /** A question holds the batch up, so that what follows the batch arrives after it has been read into a buffer. */
    private Wiretap.Reply replyToANamedBatch(Sequel sequel) throws IOException {
        CompletableFuture<Void> asked = new CompletableFuture<Void>().orTimeout(60, TimeUnit.SECONDS);
        CompletableFuture<Void> sent = new CompletableFuture<Void>().orTimeout(60, TimeUnit.SECONDS);
        cluster.onQuestion = _ -> {
            asked.complete(null);
            sent.join();
        };
        String head = Wiretap.head(
                "POST /v1/edges?producer=p&sequence=1", operator, "Content-Type: text/csv", "Content-Length: 3");
        try (Wiretap wire = connect()) {
            wire.send(Wiretap.head("GET /v1/count", operator) + head + "1,2");
            asked.join();
            sequel.send(wire);
            sent.complete(null);
            assertThat(wire.reply().status()).isEqualTo(200);
            return wire.reply();
        }
    }

    @Test
    void lookUpsOfBatchesHaveAGaugeOfTheirOwn() throws IOException {
        assertThat(get("/metrics").text()).contains("{of=\"batch look-ups\"}", "{of=\"look-ups\"}");
    }

    @Test
    void badInputSavesNothing() throws IOException {
        Wiretap.Reply reply = post("/v1/edges", "text/csv", "1,2\n\n3,x\n");
        assertThat(reply.verdict()).isEqualTo("400 bad_record refused");
        assertThat(reply.headers()).containsEntry("Content-Type", "application/problem+json");
        assertThat(List.of(reply.field("record"), reply.field("line"))).containsExactly("2", "3");
        for (String query : List.of(
                "producer=p",
                "producer=&sequence=1",
                "producer=p&sequence=-1",
                "producer=p%0A&sequence=1",
                "producer=p&sequence=1&sequence=2",
                "stamp=1000",
                "producer=%ff&sequence=1")) {
            assertThat(post("/v1/edges?" + query, "text/csv", "1,2").verdict())
                    .as(query)
                    .isEqualTo("400 bad_request refused");
        }
        assertThat(post("/v1/edges", "text/html", "1,2").verdict()).isEqualTo("400 bad_request refused");
        assertThat(cluster.saved).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "CONFLICT,409,refused,",
        "BUFFERS_FULL,429,refused,1",
        "NO_SECOND_SITE,503,refused,1",
        "IN_DOUBT,503,unknown,1",
        "NO_REPLY,503,unknown,1",
        "INTERNAL,500,unknown,"
    })
    void saysWhetherTheBatchMayBeSaved(ErrorCode code, int status, String outcome, String retryAfter)
            throws IOException {
        cluster.onSave = () -> {
            throw new TercetException(code, "planted");
        };
        Wiretap.Reply reply = post("/v1/edges", "text/csv", "1,2");
        assertThat(reply.verdict()).isEqualTo(status + " " + code.id() + " " + outcome);
        assertThat(reply.headers().get("Retry-After")).isEqualTo(retryAfter);
        assertThat(metric("tercet_ingest_failures_total{code=\"" + code.id() + "\",outcome=\"" + outcome + "\"}"))
                .isEqualTo(1);
    }

    @Test
    void aRequestTakesNoCarrierFromTheProtocolsVirtualThreads() throws IOException {
        CompletableFuture<Thread> serving = new CompletableFuture<>();
        cluster.onSave = () -> serving.complete(Thread.currentThread());
        assertThat(post("/v1/edges", "text/csv", "1,2").status()).isEqualTo(200);
        assertThat(serving.join().isVirtual()).isFalse();
    }

    @Test
    void aBugInSavingIsUnknownAndLeaksNothing() throws IOException {
        cluster.onSave = () -> {
            throw new IllegalStateException("secret");
        };
        Wiretap.Reply reply = post("/v1/edges", "text/csv", "1,2");
        assertThat(reply.verdict()).isEqualTo("500 internal unknown");
        assertThat(reply.text()).doesNotContain("secret");
    }

    @Test
    void refusalsReachAClientThatIsStillSendingAndKeepItsConnection() throws IOException {
        try (Wiretap wire = connect()) {
            assertThat(wire.post("/v1/edges", "forged", BINARY, binary(1_000_000))
                            .verdict())
                    .isEqualTo("401 unauthenticated refused");
            assertThat(wire.post("/v1/edges", operator, BINARY, new byte[16_000_000])
                            .verdict())
                    .isEqualTo("400 bad_record refused");
            assertThat(wire.post("/v1/edges", operator, BINARY, binary(1_000_001))
                            .verdict())
                    .isEqualTo("413 too_large refused");
            assertThat(wire.post("/v1/edges", operator, BINARY, binary(1_000_000))
                            .field("records"))
                    .isEqualTo("1000000");
        }
    }

    @Test
    void takesChunksAndAsksForTheBodyOnlyIfItWantsIt() throws IOException {
        String[] headers = {"Content-Type: text/csv", "Transfer-Encoding: chunked", "Expect: 100-continue"};
        try (Wiretap wire = connect()) {
            assertThat(wire.send(Wiretap.head("POST /v1/edges", operator, headers))
                            .replyHead()
                            .status())
                    .isEqualTo(100);
            assertThat(wire.send("2\r\n1,\r\n5\r\n2\n3,4\r\n0\r\n\r\n").reply().field("records"))
                    .isEqualTo("2");
            assertThat(wire.send(Wiretap.head("POST /v1/edges", null, headers))
                            .reply()
                            .status())
                    .isEqualTo(401);
        }
    }

    @Test
    void aLargeBatchThatWouldBeRefusedIsNotEvenRead() throws Exception {
        cluster.hasRoom = false;
        try (Wiretap wire = connect()) {
            byte[] unreadable = new byte[1 << 20];
            assertThat(wire.post("/v1/edges", operator, BINARY, unreadable).verdict())
                    .isEqualTo("429 falling_behind refused");
            cluster.hasRoom = true;
            assertThat(wire.post("/v1/edges", operator, BINARY, unreadable).status())
                    .isEqualTo(400);
        }
    }

    @Test
    void lookUpsAreAnsweredWhileBatchesFillTheMemory() throws Exception {
        Semaphore saving = new Semaphore(0);
        CompletableFuture<Void> release = new CompletableFuture<>();
        cluster.onSave = () -> {
            saving.release();
            release.join();
        };
        List<Wiretap> senders = new ArrayList<>();
        try (Wiretap wire = connectAndAsk()) {
            for (int records : List.of(1_000_000, 1_000_000, 65_536, 16_384, 4_096)) {
                String head = Wiretap.head(
                        "POST /v1/edges", operator, "Content-Type: " + BINARY, "Content-Length: " + 16 * records);
                senders.add(connect().send(head).send(binary(records)));
                saving.acquire();
            }
            assertThat(wire.post("/v1/edges", operator, BINARY, binary(0)).verdict())
                    .isEqualTo("429 buffers_full refused");
            assertThat(wire.send(Wiretap.head("GET /v1/batches/oslo/p/1", operator))
                            .reply()
                            .status())
                    .isEqualTo(404);
        } finally {
            release.complete(null);
            for (Wiretap sender : senders) {
                sender.close();
            }
        }
    }

    @Test
    void oneTokenCannotTakeAllTheMemoryAndGetsItBack() throws Exception {
        Semaphore saving = new Semaphore(0);
        CompletableFuture<Void> release = new CompletableFuture<>();
        cluster.onSave = () -> {
            saving.release();
            release.join();
        };
        String head = Wiretap.head("POST /v1/edges", operator, "Content-Type: " + BINARY, "Content-Length: 16000000");
        try (Wiretap third = connectAndAsk();
                Wiretap first = connect().send(head).send(binary(1_000_000));
                Wiretap second = connect().send(head).send(binary(1_000_000))) {
            saving.acquire(2);
            cluster.onSave = () -> {};
            assertThat(third.post("/v1/edges", operator, BINARY, binary(1_000_000))
                            .verdict())
                    .isEqualTo("429 buffers_full refused");
            assertThat(third.post("/v1/edges", token(Role.INGEST), BINARY, binary(1_000_000))
                            .status())
                    .isEqualTo(200);
            release.complete(null);
            assertThat(List.of(first.reply().status(), second.reply().status())).containsOnly(200);
        }
        awaitQuota("batches", 0, 0);
    }
}
