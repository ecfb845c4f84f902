package dev.tercet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerTest {
    private static final Producer.Options ONE_BY_ONE = new Producer.Options(1, 2, Duration.ofDays(1));
    private static final Producer.Options LARGE = new Producer.Options(20_000, 2, Duration.ofDays(1));
    private static final long NOON = 1_700_000_040_000L;
    private static final long MINUTE = 60_000;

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

    @Test
    void aDayOfCallsGoesInOneBatchAndEachKeepsItsMinute() {
        RunTaker cluster = new RunTaker(Integer.MAX_VALUE, ErrorCode.TOO_LARGE);
        Producer producer = new Producer(cluster, nothingLost(), LARGE);
        Map<Long, Long> minutes = addCalls(producer, 1_441);

        assertThat(producer.flush().batches()).isEqualTo(2);
        assertThat(cluster.times).isEqualTo(minutes);
    }

    @Test
    void undatedRecordsShareNoBatchWithDatedOnes() {
        RunTaker cluster = new RunTaker(Integer.MAX_VALUE, ErrorCode.TOO_LARGE);
        Producer producer = new Producer(cluster, nothingLost(), LARGE);
        producer.add(1, 9);
        producer.add(2, 9, NOON);
        producer.add(3, 9, NOON - MINUTE);
        producer.add(4, 9);

        assertThat(producer.flush().batches()).isEqualTo(3);
        assertThat(cluster.times)
                .isEqualTo(Map.of(1L, Ingest.ANY_TIME, 2L, NOON, 3L, NOON - MINUTE, 4L, Ingest.ANY_TIME));
    }

    @Test
    void thePiecesOfARefusedBatchKeepTheirMinutes() {
        for (ErrorCode refusal : List.of(ErrorCode.TOO_LARGE, ErrorCode.BAD_REQUEST)) {
            RunTaker cluster = new RunTaker(1, refusal);
            Producer producer = new Producer(cluster, nothingLost(), LARGE);
            Map<Long, Long> minutes = addCalls(producer, 13);

            assertThat(producer.flush().records()).isEqualTo(minutes.size());
            assertThat(producer.progress().retries()).isPositive();
            assertThat(cluster.times).isEqualTo(minutes);
        }
    }

    @Test
    void aBatchThatIsBadForAnotherReasonThanItsRunsFailsTheProducer() {
        Producer producer = new Producer(new RunTaker(0, ErrorCode.BAD_REQUEST), nothingLost(), LARGE);
        addCalls(producer, 13);

        assertThat(failureOf(producer::flush)).isEqualTo(ErrorCode.BAD_REQUEST);
    }

    /** Adds three calls for each minute, and returns the minutes by the callers. */
    private static Map<Long, Long> addCalls(Producer producer, int minutes) {
        Map<Long, Long> added = new HashMap<>();
        for (long call = 0; call < 3L * minutes; call++) {
            producer.add(call + 1, 9_999, NOON + call * MINUTE / 3);
            added.put(call + 1, NOON + call / 3 * MINUTE);
        }
        return added;
    }

    /** Reads the runs as a node does, and refuses a batch that has too many. */
    private static final class RunTaker implements Producer.Sender {
        final Map<Long, Long> times = new ConcurrentHashMap<>();
        private final int mostRuns;
        private final ErrorCode refusal;

        RunTaker(int mostRuns, ErrorCode refusal) {
            this.mostRuns = mostRuns;
            this.refusal = refusal;
        }

        @Override
        public Ingest.Receipt save(
                String producer, long sequence, Edges records, List<Offsets.Run> runs, Consumer<String> onRetry) {
            if (runs.size() > mostRuns) {
                throw new TercetException(refusal, "too many runs");
            }
            new Offsets.Head(null, runs)
                    .byTime(records, 0)
                    .forEach((time, calls) -> IntStream.range(0, calls.size())
                            .forEach(i ->
                                    assertThat(times.put(calls.first(i), time)).isNull()));
            return new Ingest.Receipt(700, records.size());
        }

        @Override
        public boolean takesRuns() {
            return true;
        }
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
