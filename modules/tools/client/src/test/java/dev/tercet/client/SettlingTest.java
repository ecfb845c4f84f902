package dev.tercet.client;

import static dev.tercet.client.ScriptedNode.Reply.ok;
import static dev.tercet.client.ScriptedNode.Reply.problem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tercet.client.ScriptedNode.Reply;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SettlingTest {
    private static final Edges BATCH = Edges.wrap(1, 2);
    private static final Reply SAVED = ok("{\"stamp\": 700, \"records\": 1}");
    private static final Reply OSLO = ok("{\"site\": \"oslo\", \"now\": 9000000000000}");

    @Test
    void aDenialIsNotFinalWhileADelayedAttemptCanStillBeSaved() throws IOException {
        try (ScriptedNode node = new ScriptedNode(problem(ErrorCode.IN_DOUBT, "unknown"), OSLO, denied(600), SAVED)) {
            TercetClient client = new TercetClient(List.of(node.at("oslo"))).withPatience(Duration.ZERO);
            assertThatThrownBy(() -> client.save("p", 1, BATCH))
                    .hasMessageContaining("producer p, sequence 1, not after " + notAfter(node, 0));
            assertThat(client.settle("p", 1)).hasValue(700);
        }
    }

    @Test
    void norIsItAfterAnInterruptedSave() throws IOException {
        try (ScriptedNode node = new ScriptedNode(SAVED, OSLO, denied(600), SAVED)) {
            TercetClient client = new TercetClient(List.of(node.at("oslo")));
            assertInDoubtIfInterrupted(node, () -> client.save("p", 1, BATCH));
            assertThat(client.settle("p", 1)).hasValue(700);
        }
    }

    @Test
    void norWhileAnotherThreadStillWaitsForItsAttempt() {
        AttemptLimits limits = new AttemptLimits();
        limits.attempt(notAfter -> {
            assertThat(limits.doubtfulThrough()).isEqualTo(notAfter);
            return new Attempt.Acknowledged(700, 1);
        });
        assertThat(limits.doubtfulThrough()).isZero();
    }

    @Test
    void aClusterFromABackupWithoutAListDeniesOnlyLaterBatches() throws IOException {
        Reply doubt =
                new Reply(410, "{\"code\": \"history_gone\", \"through\": 9000000000000, \"unlisted_through\": 500}");
        try (ScriptedNode node = new ScriptedNode(problem(ErrorCode.IN_DOUBT, "unknown"), OSLO, doubt)) {
            TercetClient client = new TercetClient(List.of(node.at("oslo"))).withPatience(Duration.ZERO);
            assertThatThrownBy(() -> client.save("p", 1, BATCH))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.IN_DOUBT);

            assertThat(client.settle("p", 1)).isEmpty();
            assertThatThrownBy(() -> client.lookUp("oslo", "p", 0, 500))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
        }
    }

    /** The status shows that hours have passed since the first attempt. */
    @Test
    void aBatchIsNotSentAgainOnceItsSiteMayHaveForgottenIt() throws IOException {
        try (ScriptedNode node = new ScriptedNode(
                problem(ErrorCode.IN_DOUBT, "unknown"),
                problem(ErrorCode.TOO_LATE, "refused"),
                OSLO,
                problem(ErrorCode.NOT_READY, "refused"),
                problem(ErrorCode.HISTORY_GONE, "refused"))) {
            TercetClient client = new TercetClient(List.of(node.at("oslo")));
            assertThatThrownBy(() -> client.save("p", 1, BATCH))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.IN_DOUBT);
            assertThat(node.targets()).endsWith("/v1/status", "/v1/batches/oslo/p/1", "/v1/batches/oslo/p/1");
        }
    }

    @Test
    void anInterruptedChangeIsInDoubtToo() throws IOException {
        try (ScriptedNode node = new ScriptedNode(SAVED)) {
            TercetClient client = new TercetClient(List.of(node.at("oslo")));
            assertInDoubtIfInterrupted(node, () -> client.change("DELETE", "/v1/subscribers/47", new byte[0]));
        }
    }

    private static void assertInDoubtIfInterrupted(ScriptedNode node, Runnable call) {
        Thread caller = Thread.currentThread();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        node.onRequest = () -> {
            node.onRequest = () -> {};
            caller.interrupt();
            ended.join();
        };
        Throwable failure = catchThrowable(call::run);
        ended.complete(null);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(failure).hasFieldOrPropertyWithValue("code", ErrorCode.IN_DOUBT);
    }

    @Test
    void aProducerNamesEveryBatchThatItLeavesInDoubt() throws IOException {
        try (ScriptedNode node = new ScriptedNode(problem(ErrorCode.IN_DOUBT, "unknown"))) {
            CompletableFuture<Void> added = new CompletableFuture<>();
            node.onRequest = added::join;
            TercetClient client = new TercetClient(List.of(node.at("oslo"))).withPatience(Duration.ZERO);
            Producer producer = new Producer(client, new Producer.Options(1, 2, Duration.ZERO));
            producer.add(1, 2);
            producer.add(3, 4);
            added.complete(null);
            assertThatThrownBy(producer::close).hasMessageContainingAll("sequence 0", "sequence 1");
        }
    }

    @Test
    void howeverShortThePatienceEachNodeOfASiteIsTried() throws IOException {
        try (ScriptedNode failing = new ScriptedNode(problem(ErrorCode.IN_DOUBT, "unknown"));
                ScriptedNode healthy =
                        new ScriptedNode(SAVED, OSLO, ok("event: advance\ndata: {\"watermark\": 5}\n\n"))) {
            TercetClient both = new TercetClient(List.of(failing.at("oslo"), healthy.at("oslo")));
            assertThat(both.withPatience(Duration.ZERO).save("p", 1, BATCH).stamp())
                    .isEqualTo(700);
            assertThat(both.withPatience(Duration.ZERO).status().site()).isEqualTo("oslo");
            try (Watch watch = both.withPatience(Duration.ZERO).watch(List.of(), 0)) {
                assertThat(watch.next().watermark()).isEqualTo(5);
            }
        }
    }

    @Test
    void aProducerSendsNoCallWhoseTimeIsInAnotherUnit() throws IOException {
        try (ScriptedNode node = new ScriptedNode(SAVED);
                Producer producer =
                        new Producer(new TercetClient(List.of(node.at("oslo"))), Producer.Options.DEFAULT)) {
            for (long time : List.of(1_772_636_767L, 1_772_636_767_000_000L)) {
                assertThatThrownBy(() -> producer.add(1, 2, time))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_RECORD);
            }
            assertThat(producer.flush().records()).isZero();
        }
    }

    @Test
    void itIsOnceItHasReachedNotAfter() throws IOException {
        try (ScriptedNode node = new ScriptedNode(denied(599), denied(600), SAVED)) {
            assertThat(new TercetClient(List.of(node.at("oslo"))).settle("oslo", "p", 1, 600))
                    .isEmpty();
            assertThat(node.requests).hasSize(2);
        }
    }

    @Test
    void aMistypedSiteDeniesNothing() throws IOException {
        try (ScriptedNode node = new ScriptedNode(problem(ErrorCode.NOT_FOUND, null))) {
            assertThatThrownBy(() -> node.at("oslo").stampOf("olso", "p", 1))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
        }
    }

    @Test
    void aClientWhoseClockIsBehindGoesByTheClustersTime() throws IOException {
        try (ScriptedNode node = new ScriptedNode(problem(ErrorCode.TOO_LATE, "refused"), OSLO, SAVED)) {
            new TercetClient(List.of(node.at("oslo"))).save("p", 1, BATCH);
            assertThat(notAfter(node, 2)).isGreaterThan(9_000_000_000_000L);
        }
    }

    @Test
    void soDoesOneWhoseClockIsAhead() throws IOException {
        try (ScriptedNode node = new ScriptedNode(SAVED)) {
            TercetClient client = new TercetClient(List.of(node.at("oslo")));
            client.save("p", 1, BATCH);
            client.save("p", 2, BATCH);
            assertThat(notAfter(node, 1)).isBetween(700L, Duration.ofDays(1).toMillis());
        }
    }

    @Test
    void aStatusGivesTheClustersTimeUnlessTheClocksAreInDoubt() throws IOException {
        Reply unsure = ok("{\"site\": \"oslo\", \"now\": 9900000000000, \"held_back_by\": [{\"kind\": \"clock\"}]}");
        try (ScriptedNode node = new ScriptedNode(unsure, OSLO)) {
            TercetClient client = new TercetClient(List.of(node.at("oslo")));
            assertThat(List.of(client.homeSite(), client.homeSite())).containsOnly("oslo");
            assertThat(client.now()).isBetween(9_000_000_000_000L, 9_100_000_000_000L);
        }
    }

    private static Reply denied(long through) {
        return new Reply(404, "{\"code\": \"not_found\", \"through\": " + through + "}");
    }

    private static long notAfter(ScriptedNode node, int request) {
        return Long.parseLong(node.targets().get(request).replaceFirst(".*not_after=", ""));
    }
}
