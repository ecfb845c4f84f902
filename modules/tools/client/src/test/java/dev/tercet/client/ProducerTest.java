package dev.tercet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tercet.api.Ingest;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerTest {
    private static final Producer.Options ONE_BY_ONE = new Producer.Options(1, 2, Duration.ofDays(1));

    @Test
    void aBatchWhoseThreadDiedOfAnErrorFailsTheFlush() {
        Producer producer = new Producer(
                (_, sequence, _, _, _) -> {
                    if (sequence == 1) {
                        throw new OutOfMemoryError("planted by the test");
                    }
                    return new Ingest.Receipt(700, 1);
                },
                nothingLost(),
                ONE_BY_ONE);
        producer.add(1, 2);
        producer.add(3, 4);

        assertThat(failureOf(producer::flush)).isEqualTo(ErrorCode.IN_DOUBT);
        assertThat(failureOf(() -> producer.add(5, 6))).isEqualTo(ErrorCode.IN_DOUBT);
        assertThat(producer.progress().records()).isEqualTo(1);
    }

    @Test
    void aBatchThatIsTooCostlyIsSentInPieces() {
        Map<String, Edges> saved = new ConcurrentHashMap<>();
        Producer producer = new Producer(
                (name, sequence, records, _, _) -> {
                    if (records.size() > 3) {
                        throw new TercetException(ErrorCode.TOO_LARGE, "too costly");
                    }
                    assertThat(saved.put(name + sequence, records)).isNull();
                    return new Ingest.Receipt(700, records.size());
                },
                nothingLost(),
                new Producer.Options(11, 2, Duration.ofDays(1)));
        LongStream.rangeClosed(1, 25).forEach(number -> producer.add(number, 100));

        assertThat(producer.flush().records()).isEqualTo(25);
        assertThat(saved.values().stream()
                        .flatMapToLong(piece -> IntStream.range(0, piece.size()).mapToLong(piece::first)))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(1, 25).boxed().toList());
    }

    @Test
    void aLaterRefusalOfOneBatchDoesNotSettleTheDoubtAboutAnother() {
        CompletableFuture<Thread> first = new CompletableFuture<>();
        CompletableFuture<Void> bothSent = new CompletableFuture<>();
        Producer producer = new Producer(
                (_, sequence, _, _, _) -> {
                    if (sequence == 0) {
                        first.complete(Thread.currentThread());
                        bothSent.join();
                        throw new TercetException(ErrorCode.IN_DOUBT, "no reply");
                    }
                    bothSent.complete(null);
                    while (first.join().isAlive()) {
                        Thread.yield();
                    }
                    throw new TercetException(ErrorCode.FORBIDDEN, "revoked");
                },
                nothingLost(),
                ONE_BY_ONE);
        producer.add(1, 2);
        producer.add(3, 4);

        assertThat(failureOf(producer::flush)).isEqualTo(ErrorCode.IN_DOUBT);
    }

    /** No batch is acknowledged until all sixteen are on their way. */
    @Test
    void theSmallBatchesOfManyMinutesShareTheSlots() {
        AtomicInteger sent = new AtomicInteger();
        CompletableFuture<Void> allSent = new CompletableFuture<Void>().orTimeout(1, TimeUnit.MINUTES);
        Producer producer = new Producer(
                (_, _, records, _, _) -> {
                    if (sent.incrementAndGet() == 16) {
                        allSent.complete(null);
                    }
                    allSent.join();
                    return new Ingest.Receipt(700, records.size());
                },
                nothingLost(),
                new Producer.Options(1_000, 2, Duration.ofDays(1)));
        LongStream.rangeClosed(0, 16).forEach(minute -> producer.add(1, 2, 1_700_000_000_000L + 60_000 * minute));

        assertThat(producer.flush().batches()).isEqualTo(17);
    }

    private static HeldBatches nothingLost() {
        return new HeldBatches(
                (_, _, _) -> new Ingest.Saved(700), () -> 700, Duration.ofDays(1), Duration.ZERO, 0, _ -> {});
    }

    private static ErrorCode failureOf(Runnable call) {
        TercetException failure = catchThrowableOfType(TercetException.class, call::run);
        assertThat(failure).as("the call's failure").isNotNull();
        return failure.code();
    }
}
