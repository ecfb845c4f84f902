package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Role;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IngestQuotaTest extends Served {
    @Test
    void aBatchBeyondTheQuotaIsRefusedButASavedOneStillGetsItsStamp() throws IOException {
        String feed = issuer.issue("feed", Role.INGEST, null, 1_000L).token();
        assertThat(send(feed, 1, 1_001).verdict()).isEqualTo("413 too_large refused");
        assertThat(send(feed, 1, 600).status()).isEqualTo(200);
        assertThat(send(feed, 2, 400).status()).isEqualTo(200);
        Wiretap.Reply refusal = send(feed, 3, 1);
        assertThat(refusal.verdict()).isEqualTo("429 quota_exceeded refused");
        assertThat(refusal.headers()).containsKey("Retry-After");
        assertThat(cluster.saved).hasSize(2);
        assertThat(send(feed, 1, 600).status()).isEqualTo(200);
        assertThat(send(token(Role.INGEST), 3, 1).status()).isEqualTo(200);
    }

    @Test
    void aRefusedBatchCostsNoQuotaAndOneInDoubtDoes() throws IOException {
        String feed = issuer.issue("feed", Role.INGEST, null, 1_000L).token();
        for (ErrorCode code : List.of(ErrorCode.BUFFERS_FULL, ErrorCode.BUFFERS_FULL, ErrorCode.IN_DOUBT)) {
            cluster.onSave = () -> {
                throw new TercetException(code, "planted");
            };
            assertThat(send(feed, 1, 600).field("code")).isEqualTo(code.id());
        }
        assertThat(send(feed, 1, 600).field("code")).isEqualTo("quota_exceeded");
    }

    @Test
    void aRefusedBatchCanBeSentToAnotherNode() {
        var token = issuer.issue("feed", Role.INGEST, null, 1_000L).claims();
        IngestQuota first = new IngestQuota(cluster, Runnable::run);
        first.take(token, 600);
        first.giveBack(token, 600, 0);
        new IngestQuota(cluster, Runnable::run).take(token, 600);
        assertThat(cluster.reservedRecords).isBetween(600L, 620L);
    }

    @Test
    void whatIsTooLittleForOneBatchIsLeftForSmallerOnesElsewhere() {
        var token = issuer.issue("feed", Role.INGEST, null, 1_000L).claims();
        IngestQuota first = new IngestQuota(cluster, Runnable::run);
        first.take(token, 600);
        assertThatThrownBy(() -> first.take(token, 600)).hasMessageContaining("nothing is reserved");
        new IngestQuota(cluster, Runnable::run).take(token, 200);
        first.take(token, 150);
        assertThat(cluster.reservedRecords).isBetween(950L, 970L);
    }

    @Test
    void whatWasReservedTooLateForItsBatchIsReturned() throws Exception {
        var token = issuer.issue("feed", Role.INGEST, null, 1_000L).claims();
        BlockingQueue<Runnable> background = new LinkedBlockingQueue<>();
        IngestQuota node = new IngestQuota(cluster, background::add);
        assertThatThrownBy(() -> node.take(token, 600)).hasMessageContaining("in time");
        background.remove().run();
        assertThat(cluster.reservedRecords).isEqualTo(600);

        assertThat(background.poll(1, TimeUnit.MINUTES)).isNotNull().satisfies(Runnable::run);
        assertThat(cluster.reservedRecords).isEqualTo(5);
    }

    @Test
    void withoutAQuorumARefusedBatchCanBeSentToTheSameNode() {
        var token = issuer.issue("feed", Role.INGEST, null, 1_000L).claims();
        IngestQuota node = new IngestQuota(cluster, Runnable::run);
        node.take(token, 600);
        cluster.quorum = false;
        node.giveBack(token, 600, 0);
        node.take(token, 600);
        assertThat(cluster.reservedRecords).isBetween(600L, 620L);
    }

    @Test
    void withoutAQuorumANodeSpendsWhatItHasReservedAndNoMore() throws IOException {
        String feed = issuer.issue("feed", Role.INGEST, null, 200_000L).token();
        assertThat(send(feed, 1, 100).status()).isEqualTo(200);
        cluster.quorum = false;
        assertThat(send(feed, 2, 900).status()).isEqualTo(200);
        assertThat(send(feed, 3, 1).verdict()).isEqualTo("503 no_quorum refused");
    }

    @Test
    void aSavedBatchWithOffsetsGetsItsStampWithoutQuota() throws IOException {
        String feed = issuer.issue("feed", Role.INGEST, null, 2L).token();
        List<Integer> statuses = new ArrayList<>();
        for (String offset : List.of("a", "a", "b")) {
            try (Wiretap wire = connect()) {
                byte[] body =
                        "{'advance': {'topic': 't', 'group': 'g', 'moves': [{'partition': 0, 'to': '%s'}]}}\n1,2\n3,4\n"
                                .formatted(offset)
                                .replace('\'', '"')
                                .getBytes(StandardCharsets.UTF_8);
                statuses.add(wire.post("/v1/edges?offsets=true", feed, "text/csv", body)
                        .status());
            }
        }
        assertThat(statuses).containsExactly(200, 200, 429);
    }

    @Test
    void aSilentRegistryCostsABatchOnlyPartOfItsTime() throws IOException {
        String feed = issuer.issue("feed", Role.INGEST, null, 200_000L).token();
        cluster.registryAnswers = new CompletableFuture<>();
        try {
            assertThat(send(feed, 1, 100).verdict()).isEqualTo("503 no_quorum refused");
            assertThat(cluster.spentBeforeLookUpMillis).isGreaterThan(2_000);
        } finally {
            cluster.registryAnswers.complete(null);
        }
    }

    @Test
    void nodesTogetherNeverAcceptMoreThanTheQuota() {
        var token = issuer.issue("feed", Role.INGEST, null, 100_000L).claims();
        List<IngestQuota> nodes = Stream.generate(() -> new IngestQuota(cluster, Thread::startVirtualThread))
                .limit(5)
                .toList();
        AtomicLong accepted = new AtomicLong();
        IntStream.range(0, 5_000).parallel().forEach(batch -> {
            try {
                nodes.get(batch % nodes.size()).take(token, 70);
                accepted.addAndGet(70);
            } catch (TercetException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
            }
        });
        assertThat(accepted.get()).isBetween(95_000L, 100_000L);
    }

    private Wiretap.Reply send(String token, long sequence, int records) throws IOException {
        try (Wiretap wire = connect()) {
            return wire.post("/v1/edges?producer=p&sequence=" + sequence, token, BINARY, binary(records));
        }
    }
}
