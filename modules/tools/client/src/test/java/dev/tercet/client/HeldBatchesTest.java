package dev.tercet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A producer, and a site that loses what it has acknowledged. */
@Timeout(120)
class HeldBatchesTest {
    private static final Duration LONG = Duration.ofDays(1);

    private final Map<String, Ingest.Receipt> saved = new ConcurrentHashMap<>();
    private final AtomicLong clock = new AtomicLong();
    private final AtomicInteger lookUps = new AtomicInteger();
    private final BlockingQueue<String> reports = new LinkedBlockingQueue<>();
    private volatile Runnable onLookUp = () -> {};
    private volatile Consumer<Edges> onSave = _ -> {};

    @Test
    void whatIsLostIsSentAgainAndReportedAndCountedOnce() {
        Producer producer = flushed(LONG, LONG, 3);
        saved.values().removeIf(receipt -> receipt.stamp() > 1);
        producer.close();

        assertThat(saved).hasSize(3);
        assertThat(reports).hasSize(2).allMatch(report -> report.contains("had lost 2 records"));
        assertThat(producer.resentRecords()).isEqualTo(4);
        assertThat(producer.progress()).isEqualTo(new Producer.Progress(6, 3, 5, 0, null));
    }

    @Test
    void anIdleProducerOutlastsAnOutageAndThenSendsAgainByItself() throws InterruptedException {
        CountDownLatch unanswered = new CountDownLatch(2);
        onLookUp = () -> {
            unanswered.countDown();
            throw new TercetException(ErrorCode.NO_REPLY, "it is down");
        };
        flushed(LONG, Duration.ZERO, 1);
        unanswered.await();
        saved.clear();
        onLookUp = () -> {};

        assertThat(reports.take()).contains("saved again");
        assertThat(saved).hasSize(1);
    }

    @Test
    void aLaneThatCannotDenyGetsAResendWhichIsReportedOnlyIfItWasNeeded() {
        Producer producer = flushed(LONG, LONG, 2);
        saved.values().removeIf(receipt -> receipt.stamp() == 2);
        onLookUp = failing(ErrorCode.NOT_READY);
        producer.close();

        assertThat(saved).hasSize(2);
        assertThat(reports).hasSize(1);
    }

    @Test
    void butNotOfABatchThatItMayHaveForgotten() {
        Producer producer = flushed(LONG, LONG, 1);
        saved.clear();
        clock.addAndGet(Duration.ofHours(3).toMillis());
        onLookUp = () -> failing(lookUps.get() == 1 ? ErrorCode.NOT_READY : ErrorCode.HISTORY_GONE)
                .run();
        producer.close();

        assertThat(saved).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"HISTORY_GONE", "FORBIDDEN"})
    void aBatchThatIsNotDeniedIsNotSentAgain(ErrorCode reply) {
        Producer producer = flushed(LONG, LONG, 1);
        saved.clear();
        onLookUp = failing(reply);
        producer.close();

        assertThat(saved).isEmpty();
    }

    @Test
    void aLostBatchThatHasBecomeTooCostlyGoesInPieces() {
        Producer producer = flushed(LONG, LONG, 1);
        saved.clear();
        onSave = records -> {
            if (records.size() > 1) {
                failing(ErrorCode.TOO_LARGE).run();
            }
        };
        producer.close();

        assertThat(saved.values()).map(Ingest.Receipt::records).containsExactly(1, 1);
    }

    @Test
    void oneThatCannotBeSentAgainFailsTheProducer() {
        Producer producer = flushed(LONG, LONG, 1);
        saved.clear();
        onSave = _ -> failing(ErrorCode.FORBIDDEN).run();

        assertThatThrownBy(producer::close).hasMessageContaining("had lost 2 records");
        assertThatThrownBy(() -> producer.add(1, 2)).hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
    }

    @Test
    void aSiteThatStaysAwayIsReportedButTakesNoAcknowledgementBack() {
        Producer producer = flushed(Duration.ZERO, LONG, 2);
        onLookUp = failing(ErrorCode.NO_REPLY);
        producer.close();

        assertThat(reports).singleElement().asString().contains("still has 4 acknowledged records");
    }

    @Test
    void whatDoesNotFitTheMemoryIsLookedUpEarly() {
        flushed(LONG, LONG, 100);

        assertThat(lookUps).hasValueGreaterThanOrEqualTo(90);
        assertThat(reports).isEmpty();
    }

    /** It has room for just under ten batches. */
    private Producer flushed(Duration patience, Duration hold, int batches) {
        Producer producer = new Producer(
                (name, sequence, records, _, _) -> {
                    onSave.accept(records);
                    return saved.computeIfAbsent(
                            name + sequence, _ -> new Ingest.Receipt(clock.incrementAndGet(), records.size()));
                },
                new HeldBatches(this::lookUp, clock::get, patience, hold, 10_000, reports::add),
                new Producer.Options(2, 1, LONG));
        LongStream.rangeClosed(1, 2L * batches).forEach(number -> producer.add(number, 1_000));
        producer.flush();
        return producer;
    }

    private Ingest.Fate lookUp(String producer, long sequence, long firstSent) {
        lookUps.incrementAndGet();
        onLookUp.run();
        Ingest.Receipt receipt = saved.get(producer + sequence);
        return receipt == null ? new Ingest.Unsaved(0) : new Ingest.Saved(receipt.stamp());
    }

    private static Runnable failing(ErrorCode code) {
        return () -> {
            throw new TercetException(code, "because of " + code);
        };
    }
}
