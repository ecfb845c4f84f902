package dev.tercet.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.CsvRecords;
import dev.tercet.client.TercetClient;
import dev.tercet.fakes.KnownBug;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PollLoopTest {
    private static final TopicPartition CALLS = new TopicPartition("calls", 0);
    /** Batches that begin with these numbers are held until {@link #release}. The second is also reported as refused. */
    private static final long SLOW = 100;

    private static final long REFUSED = 200;
    private static final long STAMP = 1_800_000_000_000L;

    private static final MessageFormat TEXT = (message, sink) -> CsvRecords.read(message.value(), sink);

    private final MockConsumer<byte[], byte[]> consumer =
            new MockConsumer<>(
                    consumerSettings(Map.of()).get("auto.offset.reset").toString()) {
                @Override
                public synchronized void commitAsync(
                        Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
                    if (commitsFail) {
                        callback.onComplete(offsets, new KafkaException("the coordinator is moving"));
                    } else {
                        super.commitAsync(offsets, callback);
                    }
                }

                @Override
                public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
                        Set<TopicPartition> partitions, Duration timeout) {
                    if (fetchFailure != null) {
                        throw fetchFailure;
                    }
                    var offsets = new HashMap<>(super.committed(partitions, timeout));
                    offsets.keySet().removeAll(deletedOffsets);
                    return offsets;
                }

                @Override
                public synchronized Map<TopicPartition, Long> endOffsets(
                        Collection<TopicPartition> partitions, Duration timeout) {
                    return partitions.stream().collect(Collectors.toMap(one -> one, _ -> backlog));
                }
            };
    private LongSupplier nanos = System::nanoTime;
    private volatile LongSupplier clusterMillis = System::currentTimeMillis;
    private long timestamp = ConsumerRecord.NO_TIMESTAMP;
    /** Where each partition ends when a source asks. */
    private long backlog;

    private final Set<TopicPartition> deletedOffsets = new HashSet<>();
    private boolean commitsFail;
    private KafkaException fetchFailure;
    private Optional<Uuid> topicId = Optional.of(new Uuid(1, 1));
    private final MockProducer<byte[], byte[]> dead =
            new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
                @Override
                public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> letter) {
                    Future<RecordMetadata> outcome = deadTopic.apply(letter);
                    return outcome == null ? super.send(letter) : outcome;
                }
            };
    /** What becomes of a dead letter at once, or null if it is to wait in {@link #dead}. */
    private volatile Function<ProducerRecord<byte[], byte[]>, Future<RecordMetadata>> deadTopic = _ -> null;

    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final List<String> saved = new CopyOnWriteArrayList<>();
    private final List<String> letters = new CopyOnWriteArrayList<>();
    private final List<String> bundles = new CopyOnWriteArrayList<>();
    private final List<Slice> sent = new CopyOnWriteArrayList<>();
    private volatile CompletableFuture<Void> confirmed = CompletableFuture.completedFuture(null);
    private final Set<String> receipts = new HashSet<>();
    private final List<Destination.Batch> datedBatches = new CopyOnWriteArrayList<>();
    private MessageFormat format = TEXT;
    private final Map<Long, Long> erased = new ConcurrentHashMap<>();
    private String site = "oslo";
    private boolean allowsMostlyBad;
    private boolean topicIsMissing;
    private PollLoop loop = loop("production");
    private long nextOffset;

    @BeforeEach
    void assign() {
        consumer.assign(List.of(CALLS));
        consumer.updateBeginningOffsets(Map.of(CALLS, 0L));
        loop.step();
    }

    @AfterEach
    void stop() {
        release.complete(null);
        loop.close();
    }

    @Test
    void anOffsetIsCommittedOnlyWhenAllBeforeItAreAcknowledged() throws InterruptedException {
        poll(SLOW + ",1");
        poll("1,2");
        stepUntil(_ -> saved.contains("1,2"));
        assertThat(loop.step().records()).isZero();
        assertThat(committed()).isZero();
        release.complete(null);
        stepUntil(progress -> progress.records() == 2);
        assertThat(committed()).isEqualTo(2);
    }

    @Test
    void aRefusalPausesThePartitionsUntilTheBatchIsAcknowledged() throws InterruptedException {
        poll(REFUSED + ",1");
        stepUntil(KafkaSource.Progress::paused);
        assertThat(consumer.paused()).containsExactly(CALLS);
        release.complete(null);
        stepUntil(progress -> progress.records() == 1);
        assertThat(consumer.paused()).isEmpty();
    }

    @Test
    void aMessageThatCouldBeMisreadGoesWholeToTheDeadLettersBeforeItIsCommitted() throws InterruptedException {
        List<String> malformed = List.of("1,2\n07911123456,07911123457", "47 91234567", "");
        poll(malformed.get(0), "3,4", malformed.get(1), malformed.get(2));
        stepUntil(_ -> dead.history().size() == 3 && !saved.isEmpty());
        assertThat(saved).containsExactly("3,4");
        assertThat(dead.history()).map(letter -> text(letter.value())).isEqualTo(malformed);
        assertThat(text(dead.history()
                        .getFirst()
                        .headers()
                        .lastHeader("tercet.problem")
                        .value()))
                .contains("line 2", "country code");
        assertThat(committed()).isZero();
        dead.flush();
        stepUntil(progress -> progress.deadLetters() == 3);
        assertThat(loop.step().reasons()).hasSize(3).containsEntry("the message holds no record", 1L);
        assertThat(committed()).isEqualTo(4);
    }

    @Test
    void aDeadLetterThatCannotBeWrittenEndsTheSourceUncommitted() throws InterruptedException {
        poll("three,four", "1,2");
        stepUntil(_ -> !dead.history().isEmpty());
        dead.errorNext(new KafkaException("no such topic"));
        assertThatThrownBy(() -> stepUntil(_ -> false)).hasMessageContaining("dead-letter topic");
        assertThat(committed()).isZero();
    }

    /** For a topic that does not exist, each send of a real producer blocks for a minute, and then has failed. */
    @Test
    void theFirstDeadLetterThatFailsEndsTheSource() {
        AtomicInteger sends = new AtomicInteger();
        deadTopic = _ -> {
            sends.incrementAndGet();
            return CompletableFuture.failedFuture(new KafkaException("no such topic"));
        };
        assertThatThrownBy(() -> {
                    poll("x", "y", "z", "1,2");
                    stepUntil(_ -> false);
                })
                .hasMessageContaining("dead-letter topic");
        assertThat(sends).hasValue(1);
    }

    @Test
    void aDeadLetterThatIsTooLargeForItsTopicIsKeptInPieces() throws InterruptedException {
        List<String> pieces = new CopyOnWriteArrayList<>();
        deadTopic = letter -> {
            if (letter.value().length > 4) {
                return CompletableFuture.failedFuture(new RecordTooLargeException("at most 4 bytes"));
            }
            pieces.add(text(letter.headers().lastHeader("tercet.piece").value()) + " " + text(letter.value()));
            return CompletableFuture.completedFuture(null);
        };
        poll("anonymous", "1,2");
        stepUntil(progress -> progress.deadLetters() == 1);
        assertThat(pieces).containsExactly("0-4/9 anon", "4-6/9 ym", "6-9/9 ous");
        assertThat(saved).containsExactly("1,2");
        assertThat(committed()).isEqualTo(2);
    }

    @Test
    void nothingIsCommittedForAPartitionThatHasGoneToAnotherConsumer() throws InterruptedException {
        poll(SLOW + ",1");
        loop.onPartitionsRevoked(List.of(CALLS));
        release.complete(null);
        stepUntil(progress -> progress.records() == 1);
        assertThat(committed()).isZero();
    }

    @Test
    void aGroupThatHasFedAnotherClusterIsRefusedUntilItsOffsetsAreSetByHand() throws InterruptedException {
        poll("1,2");
        stepUntil(progress -> progress.records() == 1);
        loop = loop("production");
        loop.step();

        loop = loop("staging");
        assertThatThrownBy(loop::step).hasMessageContaining("to another cluster");
        consumer.commitSync(Map.of(CALLS, new OffsetAndMetadata(0)));
        poll("3,4");
        stepUntil(progress -> progress.records() == 1);
    }

    @Test
    void aStraySourceIsRefusedEvenIfTheGroupHasHadNoMessageYet() throws InterruptedException {
        nanos = () -> System.nanoTime() + Duration.ofSeconds(10).toNanos();
        loop.step();
        assertThatThrownBy(loop("staging")::step).hasMessageContaining("to another cluster");
        poll("1,2");
        stepUntil(_ -> committed() == 1);
    }

    @Test
    void anOffsetThatWasSetByHandAndNamedBeforeItsBacklogIsReadUndoesNoErasure() throws InterruptedException {
        eraseAndGoBackTo(new OffsetAndMetadata(0));
        loop.step();
        nanos = () -> System.nanoTime() + Duration.ofSeconds(10).toNanos();
        loop.step();
        assertThat(consumer.committed(Set.of(CALLS)).get(CALLS).metadata()).endsWith("production");
        loop = loop("production");
        replaySetsTheErasedNumberAside();
    }

    @Test
    void aPartitionThatComesFromAnotherClustersSourceIsNotCommitted() {
        loop.step();
        consumer.commitSync(Map.of(CALLS, new OffsetAndMetadata(7, "tercet cluster staging")));
        loop.onPartitionsAssigned(List.of(CALLS));
        assertThatThrownBy(() -> poll("1,2")).hasMessageContaining("to another cluster");
        assertThat(committed()).isEqualTo(7);
    }

    @Test
    void messagesThatTheTopicDroppedUnreadEndTheSourceUntilItsOffsetIsSetByHand() throws InterruptedException {
        poll("1,2");
        stepUntil(progress -> progress.records() == 1);
        nextOffset = 50;
        consumer.updateBeginningOffsets(Map.of(CALLS, nextOffset));
        assertThatThrownBy(() -> poll("3,4"))
                .hasMessageContainingAll("no longer has", "calls-0=1", "--reset-offsets", "--topic calls:0 ");
        assertThat(committed()).isEqualTo(1);

        consumer.seek(CALLS, 50);
        stepUntil(progress -> progress.records() == 2);
    }

    @Test
    void aGroupWithoutOffsetsBeginsAfterDroppedMessagesOnlyIfItIsToldTo() {
        TopicPartition old = new TopicPartition("old", 0);
        consumer.assign(List.of(old));
        consumer.updateBeginningOffsets(Map.of(old, 50L));
        assertThatThrownBy(loop::step).hasMessageContaining("dropped its messages before 50");

        new GroupOffsets(consumer, topicIds(), "production", site, true, System::nanoTime).begin(Set.of(old));
        assertThat(consumer.position(old)).isEqualTo(50);
    }

    @Test
    void noSettingLetsKafkaSkipMessagesByItself() {
        assertThat(consumerSettings(Map.of("auto.offset.reset", "earliest")))
                .containsEntry("auto.offset.reset", "none");
        assertThatThrownBy(() -> consumerSettings(Map.of("auto.offset.reset", "latest")))
                .hasMessageContaining("would skip");
    }

    @Test
    void settingsThatAConsumerTakesDoNotStopTheAdminClient() {
        Map.of("default.api.timeout.ms", "15000", "bootstrap.controllers", "127.0.0.1:2")
                .forEach((name, value) -> {
                    KafkaSource source = sourceWith(Map.of("bootstrap.servers", "127.0.0.1:1", name, value));
                    assertThatCode(() -> Admin.create(source.adminSettings()).close(Duration.ZERO))
                            .as(name)
                            .doesNotThrowAnyException();
                });
    }

    private static Map<String, Object> consumerSettings(Map<String, String> given) {
        return sourceWith(given).settings();
    }

    private static KafkaSource sourceWith(Map<String, String> given) {
        TercetClient client = TercetClient.of(List.of(URI.create("http://127.0.0.1:1")), null, null);
        return new KafkaSource(client, new KafkaSource.Options(List.of("calls"), TEXT, false, "calls.dead", given));
    }

    @Test
    void aCommitThatFailedIsTriedAgainWithoutANewMessage() throws InterruptedException {
        poll(SLOW + ",1");
        commitsFail = true;
        release.complete(null);
        stepUntil(progress -> progress.records() == 1);
        commitsFail = false;
        loop.onPartitionsAssigned(List.of());
        loop.step();
        assertThat(committed()).isEqualTo(1);
    }

    @Test
    void aSourceThatItsGroupHasForgottenSendsNothingUntilItHasJoinedAgain() throws InterruptedException {
        for (KafkaException failure : List.of(new UnknownMemberIdException(), new StaleMemberEpochException("old"))) {
            long before = committed();
            fetchFailure = failure;
            // It asks for the slices of a partition that is new to it, and then for the cluster's name.
            loop.onPartitionsRevoked(List.of(CALLS));
            poll("1,2");
            loop.onPartitionsAssigned(List.of(CALLS));
            loop.step();
            consumer.setPollException(failure);
            assertThat(loop.step().records()).isEqualTo(before);

            fetchFailure = null;
            stepUntil(_ -> committed() == before + 1);
        }
        assertThat(saved).containsExactly("1,2", "1,2");
    }

    @Test
    void nothingMoreIsReadWhileTheBrokersCannotSayWhatMayBeSent() throws InterruptedException {
        fetchFailure = new TimeoutException();
        poll("1,2");
        assertThat(consumer.paused()).as("without the earlier slices").containsExactly(CALLS);
        fetchFailure = null;
        stepUntil(_ -> committed() == 1);

        topicId = Optional.empty();
        loop.onPartitionsAssigned(List.of());
        poll("3,4");
        assertThat(consumer.paused()).as("without the topic's id").containsExactly(CALLS);
        topicId = Optional.of(new Uuid(1, 1));
        poll("5,6");
        stepUntil(_ -> committed() == 3);
        assertThat(saved).containsExactlyInAnyOrder("1,2", "3,4", "5,6");
    }

    @Test
    void aSourceThatMayNotReadItsGroupsOffsetsEnds() {
        fetchFailure = GroupAuthorizationException.forGroupId("tercet");
        assertThatThrownBy(() -> poll("1,2")).isSameAs(fetchFailure);
    }

    @Test
    void nothingIsSentUntilItsNameIsCommitted() throws InterruptedException {
        commitsFail = true;
        poll("1,2");
        AtomicInteger steps = new AtomicInteger();
        stepUntil(_ -> steps.incrementAndGet() == 50);
        assertThat(saved).isEmpty();
        commitsFail = false;
        loop.onPartitionsAssigned(List.of());
        stepUntil(progress -> progress.records() == 1);
    }

    @Test
    void noOldPositionIsCommittedToATopicThatWasCreatedAgain() throws InterruptedException {
        // The time stands still, so that it is the commit that asks for the id, and not the regular check.
        nanos = () -> 0;
        loop = loop("production");
        poll(REFUSED + ",1");
        stepUntil(KafkaSource.Progress::paused);
        topicId = Optional.empty();
        release.complete(null);
        stepUntil(progress -> progress.records() == 1);
        assertThat(committed()).isZero();

        topicId = Optional.of(new Uuid(2, 2));
        nanos = () -> Duration.ofSeconds(2).toNanos();
        assertThatThrownBy(loop::finish)
                .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE)
                .hasMessageContainingAll("created again", "--to-earliest");
        assertThat(committed()).isZero();
    }

    @Test
    void theSourceGoesOnOnceTheBrokersDescribeTheSameTopicAgain() throws InterruptedException {
        poll("1,2");
        stepUntil(_ -> committed() == 1);
        topicId = Optional.empty();
        poll("3,4");
        topicId = Optional.of(new Uuid(1, 1));
        stepUntil(_ -> committed() == 2);
    }

    @Test
    void aReplayAfterACrashIsCutAndNamedAsTheFirstSendingWas() throws InterruptedException {
        poll(SLOW + ",1");
        poll("1,2", "3,4");
        stepUntil(_ -> saved.size() == 2);
        release.complete(null);
        loop.close();

        for (List<String> firstPoll : List.of(List.of(SLOW + ",1", "1,2"), List.of(SLOW + ",1"))) {
            loop = loop("production");
            nextOffset = committed();
            consumer.seek(CALLS, nextOffset);
            // This source is gone too before it has read all that the first one sent.
            poll(firstPoll.toArray(String[]::new));
        }
        poll("1,2", "3,4", "5,6");
        stepUntil(progress -> progress.records() == 4);
        assertThat(saved).containsExactlyInAnyOrder(SLOW + ",1", "1,2", "3,4", "5,6");
        assertThat(consumer.committed(Set.of(CALLS)).get(CALLS))
                .isEqualTo(new OffsetAndMetadata(4, "tercet cluster production"));
    }

    @Test
    void newMessagesAtTheOffsetsOfLostOnesAreSentUnderNewNames() throws InterruptedException {
        deadTopic = _ -> CompletableFuture.completedFuture(null);
        crashAfterSending("1,2", "3,4", "5,6");
        poll("1,2", "7,8", "x", "9,10");
        stepUntil(_ -> committed() == 4);
        assertThat(saved).containsExactlyInAnyOrder("1,2", "3,4", "5,6", "7,8", "9,10");
        assertThat(loop.step().deadLetters()).isOne();
    }

    @Test
    void theyDoNotWaitForTheLogToGrowAsLongAsItWas() throws InterruptedException {
        nextOffset = 50;
        crashAfterSending("1,2");
        poll("7,8");
        nanos = () -> System.nanoTime() + Duration.ofSeconds(5).toNanos();
        stepUntil(_ -> committed() == 1);
        assertThat(saved).containsExactly("1,2", "7,8");
    }

    @Test
    void aMirrorsMessagesDoNotPileUpBeforeTheOffsetsOfTheOriginal() throws InterruptedException {
        nanos = () -> 0;
        loop = loop("production");
        nextOffset = 1_000_000;
        crashAfterSending("1,2");
        poll("7,8", "9,10");
        stepUntil(_ -> committed() == 2);
        assertThat(saved).containsExactly("1,2", "7,8", "9,10");
    }

    @Test
    void anOffsetKeepsItsLeadersEpochWhenTheNextSourceCommitsItAgain() throws InterruptedException {
        consumer.commitSync(Map.of(CALLS, new OffsetAndMetadata(7, Optional.of(3), "")));
        nextOffset = 7;
        poll(REFUSED + ",1");
        stepUntil(KafkaSource.Progress::paused);
        assertThat(consumer.committed(Set.of(CALLS)).get(CALLS).leaderEpoch()).hasValue(3);
    }

    @Test
    void slicesThatShareAChecksumKeepTheirNamesThroughTwoCrashes() throws InterruptedException {
        String[] messages = IntStream.range(2, 42).mapToObj(i -> "1," + i).toArray(String[]::new);
        crashAfterSending(messages);
        confirmed = new CompletableFuture<>();
        poll(Arrays.copyOf(messages, 20));
        stepUntil(_ -> sent.size() > messages.length);
        crashAfterSending();
        poll(messages);
        stepUntil(_ -> committed() == messages.length);
        assertThat(saved).containsExactly(messages);
    }

    @Test
    void acknowledgedMessagesAreNotSentAgainIfTheyNowGiveOtherRecords() throws InterruptedException {
        crashAfterSending("1,2", "3,4");
        format = (message, sink) -> TEXT.read(message, sink.at(61_000));
        loop = loop("production");
        poll("1,2", "3,4", "5,6");
        stepUntil(_ -> committed() == 3);
        assertThat(datedBatches).map(batch -> batch.records().first(0)).containsExactly(1L, 3L, 5L);
    }

    @Test
    void whatACompactionHasLeftBringsNoErasedNumberBackEvenAfterASecondCrash() throws InterruptedException {
        clusterMillis = () -> STAMP + 1;
        deadTopic = this::keep;
        crashAfterSending("1,2", "8,9", "3,4", "5,6");
        erased.put(5L, STAMP);
        consumer.updateEndOffsets(Map.of(CALLS, 5L));
        confirmed = new CompletableFuture<>();
        poll("1,2");
        nextOffset = 2;
        crashAfterSending("3,4");
        saved.clear();

        poll("1,2");
        nextOffset = 2;
        poll("3,4", "5,6", "5,7", "5,8");
        stepUntil(_ -> committed() == 6);
        assertThat(saved).as("written since the compaction was noticed").containsExactly("5,8");
        assertThat(letters).containsExactlyInAnyOrder("5,6", "5,7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"read differently", "forgotten", "at another site"})
    void norDoesASliceThatWasInFlightAndIsNow(String fate) throws InterruptedException {
        clusterMillis = () -> STAMP;
        deadTopic = this::keep;
        crashAfterSending("1,2\n5,6");
        String inFlight =
                consumer.committed(Set.of(CALLS)).get(CALLS).metadata().replace(",=" + STAMP, "");
        switch (fate) {
            case "read differently" -> format = (message, sink) -> TEXT.read(message, sink.at(61_000));
            case "forgotten" -> inFlight = inFlight.replaceFirst(":\\d{13}", ":1");
            default -> site = "lima";
        }
        consumer.commitSync(Map.of(CALLS, new OffsetAndMetadata(0, inFlight)));
        erased.put(6L, STAMP);
        receipts.clear();
        saved.clear();

        loop = loop("production");
        poll("1,2\n5,6");
        stepUntil(_ -> committed() == 1);
        assertThat(saved).containsExactly("1,2");
        assertThat(letters).containsExactly("1,2\n5,6");
    }

    @Test
    void anErasureFromBeforeASliceWasFirstSentKeepsNothingOutAtAnotherSite() throws InterruptedException {
        clusterMillis = () -> STAMP;
        erased.put(6L, STAMP - 120_000);
        crashAfterSending("5,6");
        receipts.clear();
        site = "lima";
        loop = loop("production");
        poll("5,6");
        stepUntil(_ -> committed() == 1);
        assertThat(saved).containsExactly("5,6", "5,6");
    }

    @ParameterizedTest
    @ValueSource(strings = {"at another site", "compacted"})
    void aProducersFastClockUndoesNoErasure(String fate) throws InterruptedException {
        long lead = 120_000;
        deadTopic = this::keep;
        clusterMillis = () -> STAMP;
        timestamp = STAMP + lead;
        confirmed = new CompletableFuture<>();
        poll("3,4", "1,2\n5,6");
        stepUntil(progress -> progress.records() == 3);
        crashAfterSending();
        erased.put(6L, STAMP + 1_000);
        receipts.clear();
        saved.clear();

        clusterMillis = () -> STAMP + 3_000;
        if (fate.equals("compacted")) {
            consumer.updateEndOffsets(Map.of(CALLS, 2L));
            nextOffset = 1;
            poll("1,2\n5,6");
        } else {
            site = "lima";
            loop = loop("production");
            poll("3,4", "1,2\n5,6");
        }
        timestamp = STAMP + 2_000 + lead;
        poll("6,7");
        stepUntil(_ -> committed() == 3);
        assertThat(saved).as("what the replay saved").contains("1,2", "6,7").doesNotContain("5,6");
        assertThat(consumer.committed(Set.of(CALLS)).get(CALLS).metadata()).isEqualTo("tercet cluster production");
    }

    @ParameterizedTest
    @ValueSource(longs = {-120_000, 120_000})
    void anOffsetThatWasResetByHandUndoesNoErasureWhateverTheProducersClock(long error) throws InterruptedException {
        clusterMillis = () -> erased.isEmpty() ? STAMP - 1_000 : STAMP + 1_000;
        timestamp = STAMP + error;
        eraseAndGoBackTo(new OffsetAndMetadata(0));
        replaySetsTheErasedNumberAside();
    }

    @Test
    void norDoesOneThatIsResetWhileASourceIsJoining() throws InterruptedException {
        eraseAndGoBackTo(new OffsetAndMetadata(2, "tercet cluster production"));
        loop.step();
        consumer.commitSync(Map.of(CALLS, new OffsetAndMetadata(0)));
        replaySetsTheErasedNumberAside();
    }

    @Test
    void norDoesANewGroup() throws InterruptedException {
        deadTopic = this::keep;
        erased.put(6L, STAMP);
        backlog = 2;
        loop = loop("production");
        replaySetsTheErasedNumberAside();
    }

    @Test
    void norDoCommitsThatTheBrokersLoseWhileTheSourceRuns() throws InterruptedException {
        PollLoop running = loop;
        eraseAndGoBackTo(new OffsetAndMetadata(0, "tercet cluster production"));
        loop = running;
        loop.onPartitionsRevoked(List.of(CALLS));
        replaySetsTheErasedNumberAside();
    }

    @Test
    @KnownBug(page = "offsets-that-went-back-undid-an-erasure", failsWith = "what was saved again")
    void norDoThoseThatTheyLoseWhileItIsDown() throws InterruptedException {
        eraseAndGoBackTo(new OffsetAndMetadata(0, "tercet cluster production"));
        replaySetsTheErasedNumberAside();
    }

    @Test
    void aResetLosesNoCallThatWasMadeAfterAnErasureAndHasASlowTimestamp() throws InterruptedException {
        timestamp = STAMP - 120_000;
        eraseAndGoBackTo(new OffsetAndMetadata(0));
        backlog = 3;
        poll("1,2", "5,6", "6,7", "6,8");
        stepUntil(_ -> committed() == 4);
        assertThat(letters).as("from the backlog").containsExactly("5,6", "6,7");
        assertThat(saved).containsExactly("1,2", "6,8");
        assertThat(consumer.committed(Set.of(CALLS)).get(CALLS).metadata()).isEqualTo("tercet cluster production");
    }

    @Test
    void aPlainRestartSavesSuchACall() throws InterruptedException {
        poll("5,6");
        stepUntil(_ -> committed() == 1);
        restartAndSaveASlowCallOfAnErasedNumber();
    }

    @Test
    void evenInAPartitionThatHadNoMessageBefore() throws InterruptedException {
        TopicPartition busy = new TopicPartition("calls", 1);
        consumer.assign(List.of(CALLS, busy));
        consumer.seek(busy, 0);
        addMessage(busy);
        stepUntil(progress -> progress.records() == 1);
        nanos = () -> System.nanoTime() + Duration.ofSeconds(10).toNanos();
        loop.step();
        restartAndSaveASlowCallOfAnErasedNumber();
    }

    @Test
    void orThatHasNoOffsetYetBesideOneThatHas() throws InterruptedException {
        TopicPartition other = new TopicPartition("calls", 1);
        consumer.assign(List.of(CALLS, other));
        consumer.seek(other, 5);
        consumer.commitSync(Map.of(other, new OffsetAndMetadata(5, "tercet cluster production")));
        restartAndSaveASlowCallOfAnErasedNumber();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aNewGroupsUnfetchedPartitionIsStillCheckedAfterRestarts(int restarts) throws InterruptedException {
        deadTopic = this::keep;
        erased.put(6L, STAMP);
        backlog = 2;
        nanos = () -> 0;
        TopicPartition other = new TopicPartition("calls", 1);
        consumer.assign(List.of(CALLS, other));
        consumer.seek(other, 0);
        for (int run = 1; run <= restarts; run++) {
            loop = loop("production");
            long end = 2L * run;
            consumer.addRecord(new ConsumerRecord<>("calls", 1, end - 1, null, "3,4".getBytes(StandardCharsets.UTF_8)));
            stepUntil(progress -> progress.records() == 1);
            loop.finish();
            assertThat(consumer.committed(Set.of(other)).get(other).offset()).isEqualTo(end);
        }
        saved.clear();
        loop = loop("production");
        replaySetsTheErasedNumberAside();
    }

    @Test
    void soIsOneWhoseOffsetWasDeleted() throws InterruptedException {
        deadTopic = this::keep;
        oneMessageInEachOf(2);
        stepUntil(progress -> progress.records() == 2);
        loop.finish();
        deletedOffsets.add(CALLS);
        erased.put(6L, STAMP);
        saved.clear();
        backlog = 2;
        consumer.seek(CALLS, 0);
        loop = loop("production");
        poll("1,2", "5,6");
        deletedOffsets.clear();
        stepUntil(_ -> committed() == 2);
        assertThat(saved).containsExactly("1,2");
        assertThat(letters).containsExactly("5,6");
    }

    @Test
    void aReplayOfTheSliceInWhichABacklogEndsUndoesNoErasure() throws InterruptedException {
        clusterMillis = () -> STAMP;
        deadTopic = this::keep;
        backlog = 1;
        loop = loop("production");
        confirmed = new CompletableFuture<>();
        poll("6,7", "6,8", "1,2");
        stepUntil(progress -> progress.records() == 3);
        crashAfterSending();
        erased.put(6L, STAMP + 1_000);
        // A batch that has lost a record no longer matches its receipt.
        receipts.clear();
        saved.clear();

        poll("6,7", "6,8", "1,2");
        stepUntil(_ -> committed() == 3);
        assertThat(saved).containsExactly("1,2");
    }

    @Test
    void aPartitionThatIsAddedHoldsNoRepeats() throws InterruptedException {
        erased.put(3L, STAMP);
        backlog = 1;
        TopicPartition added = new TopicPartition("calls", 1);
        consumer.assign(List.of(CALLS, added));
        consumer.seek(added, 0);
        loop.onPartitionsAssigned(List.of(added));
        addMessage(added);
        stepUntil(_ -> saved.contains("1,3"));
    }

    private void restartAndSaveASlowCallOfAnErasedNumber() throws InterruptedException {
        deadTopic = this::keep;
        loop.finish();
        erased.put(6L, STAMP);
        timestamp = STAMP - 120_000;
        backlog = nextOffset + 1;
        consumer.updateEndOffsets(Map.of(CALLS, backlog));
        loop = loop("production");
        poll("6,7");
        stepUntil(_ -> committed() == backlog);
        assertThat(saved).contains("6,7");
        assertThat(letters).isEmpty();
    }

    private void eraseAndGoBackTo(OffsetAndMetadata offset) throws InterruptedException {
        deadTopic = this::keep;
        poll("1,2", "5,6");
        stepUntil(_ -> committed() == 2);
        erased.put(6L, STAMP);
        saved.clear();
        crashAfterSending();
        consumer.commitSync(Map.of(CALLS, offset));
        backlog = 2;
        consumer.updateEndOffsets(Map.of(CALLS, backlog));
    }

    private void replaySetsTheErasedNumberAside() throws InterruptedException {
        poll("1,2");
        poll("5,6");
        stepUntil(_ -> committed() == 2);
        assertThat(saved).as("what was saved again").containsExactly("1,2");
        assertThat(letters).containsExactly("5,6");
        assertThat(loop.step().reasons().keySet()).singleElement().asString().contains("erased");
    }

    private Future<RecordMetadata> keep(ProducerRecord<byte[], byte[]> letter) {
        letters.add(text(letter.value()));
        return CompletableFuture.completedFuture(null);
    }

    @Test
    void theSlicesOfTenSecondsFitBesideAnOffsetWithTheirChecksums() {
        List<Slice> slices = IntStream.range(0, 520)
                .mapToObj(i -> new Slice("kafka-a", i, 300L * i, 5).holding(new Content(300, 1L << 40, 1L << 35)))
                .toList();
        assertThat(Slice.encode(slices)).hasSizeLessThan(3_700);
    }

    /** Each message goes in a slice of its own, which is not confirmed. The next source finds the log empty. */
    private void crashAfterSending(String... messages) throws InterruptedException {
        confirmed = new CompletableFuture<>();
        for (String message : messages) {
            long before = loop.step().records();
            poll(message);
            stepUntil(progress -> progress.records() > before);
        }
        loop.close();
        confirmed = CompletableFuture.completedFuture(null);
        String slices = consumer.committed(Set.of(CALLS)).get(CALLS).metadata();
        consumer.commitSync(Map.of(CALLS, new OffsetAndMetadata(0, slices)));
        loop = loop("production");
        nextOffset = 0;
        consumer.seek(CALLS, 0);
    }

    @Test
    void aSourceThatIsStoppedLeavesNothingToSendAgain() {
        poll("1,2");
        loop.finish();
        assertThat(committed()).isEqualTo(1);
    }

    @Test
    void aTopicWhoseMessagesAreAllBadEndsTheSourceWithNothingCommitted() {
        nanos = () -> 0;
        loop = loop("production");
        for (int i = 0; i < 8; i++) {
            poll("+4791234567;+4791234568");
        }
        nanos = () -> Duration.ofSeconds(5).toNanos();
        assertThatThrownBy(loop::step)
                .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_RECORD)
                .hasMessageContainingAll("in calls", "expected two numbers", "--allow-mostly-bad");
        assertThat(consumer.committed(Set.of(CALLS))).isEmpty();
        assertThat(dead.history()).isEmpty();
    }

    @Test
    void aFewBadMessagesAtTheStartWaitForAGoodOne() throws InterruptedException {
        deadTopic = _ -> CompletableFuture.completedFuture(null);
        nanos = () -> 0;
        loop = loop("production");
        poll("a test", "another");
        nanos = () -> Duration.ofDays(1).toNanos();
        loop.step();
        assertThat(consumer.committed(Set.of(CALLS))).isEmpty();
        poll("1,2");
        stepUntil(progress -> progress.records() == 1 && progress.deadLetters() == 2);
        assertThat(committed()).isEqualTo(3);
    }

    @Test
    void goodMessagesThatComeAMomentAfterManyBadOnesEndTheDoubt() throws InterruptedException {
        deadTopic = _ -> CompletableFuture.completedFuture(null);
        nanos = () -> 0;
        loop = loop("production");
        poll(copies(100, "x"));
        poll(copies(101, "1,2"));
        nanos = () -> Duration.ofDays(1).toNanos();
        stepUntil(_ -> committed() == 201);
    }

    @Test
    void aChangeOfFormatEndsTheSourceOnceWhatIsInFlightIsCommitted() throws InterruptedException {
        poll(copies(5_000, REFUSED + ",1"));
        stepUntil(KafkaSource.Progress::paused);
        consumer.resume(List.of(CALLS));
        release.complete(null);
        assertThatThrownBy(() -> poll(copies(2_100, "{}"))).hasMessageContaining("most of the latest messages");
        assertThat(consumer.committed(Set.of(CALLS)).get(CALLS))
                .isEqualTo(new OffsetAndMetadata(5_000, "tercet cluster production"));
        assertThat(dead.history()).isEmpty();
    }

    @Test
    void theFirstMessagesOfANewFormatAreSavedOnceTheOptionsArePutRight() throws InterruptedException {
        readGoodMessagesAndThenARunOfBadOnes();
        nanos = () -> System.nanoTime() + Duration.ofSeconds(5).toNanos();
        loop.step();
        assertThat(committed()).isEqualTo(1_000);
        assertThatThrownBy(() -> poll(copies(2_000, "{}")))
                .hasMessageContaining("Earlier ones may already be among the dead letters");
        assertThat(committed()).isEqualTo(1_000);

        format = (_, sink) -> sink.add(7, 8);
        loop = loop("production");
        nextOffset = 1_000;
        consumer.seek(CALLS, nextOffset);
        poll(copies(600, "{}"));
        stepUntil(_ -> committed() == 1_600);
        assertThat(saved).filteredOn("7,8"::equals).hasSize(600);
    }

    @Test
    void aShortRunOfBadMessagesIsCommittedOnceNoMoreFollow() throws InterruptedException {
        deadTopic = _ -> CompletableFuture.completedFuture(null);
        poll(IntStream.range(0, 16).mapToObj(i -> i < 10 ? "1,2" : "x").toArray(String[]::new));
        stepUntil(progress -> progress.deadLetters() == 6);
        nanos = () -> System.nanoTime() + Duration.ofSeconds(5).toNanos();
        stepUntil(_ -> committed() == 16);
    }

    @Test
    void aLongOneIsCommittedOnceAGoodMessageFollows() throws InterruptedException {
        readGoodMessagesAndThenARunOfBadOnes();
        poll("3,4");
        stepUntil(_ -> committed() == 1_601);
        assertThat(loop.step().deadLetters()).isEqualTo(600);
    }

    @Test
    void aRestartDoesNotStopAtSuchARun() throws InterruptedException {
        readGoodMessagesAndThenARunOfBadOnes();
        loop = loop("production");
        nextOffset = 1_000;
        consumer.seek(CALLS, nextOffset);
        poll(copies(600, "{}"));
        nanos = () -> System.nanoTime() + Duration.ofSeconds(5).toNanos();
        poll("3,4");
        stepUntil(_ -> committed() == 1_601);
    }

    @Test
    void norAtALongerOneThatAHealthyPartitionHadOutweighed() throws InterruptedException {
        nanos = () -> 0;
        loop = loop("production");
        readBadMessagesBesideAHealthyPartition(11, 100);
        assertThat(committed()).isZero();

        loop.close();
        loop = loop("production");
        nextOffset = 0;
        consumer.seek(CALLS, 0);
        poll(IntStream.range(0, 2_200).mapToObj(i -> i < 1_100 ? "{}" : "3,4").toArray(String[]::new));
        nanos = () -> Duration.ofSeconds(5).toNanos();
        stepUntil(_ -> committed() == 2_200);
        assertThat(saved).filteredOn("3,4"::equals).hasSize(1_100);
    }

    @Test
    void aRestartWithWrongOptionsStillStops() throws InterruptedException {
        poll(copies(1_500, REFUSED + ",1"));
        stepUntil(KafkaSource.Progress::paused);
        loop.close();

        format = (_, _) -> {};
        nanos = () -> 0;
        loop = loop("production");
        nextOffset = 0;
        consumer.seek(CALLS, 0);
        consumer.resume(List.of(CALLS));
        assertThatThrownBy(() -> {
                    poll(copies(1_500, REFUSED + ",1"));
                    nanos = () -> Duration.ofSeconds(5).toNanos();
                    loop.step();
                })
                .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_RECORD);
        assertThat(committed()).isZero();
        assertThat(dead.history()).isEmpty();
    }

    @Test
    void aRunThatHasEndedIsCommittedIfTheRestOfTheTopicIsHealthy() throws InterruptedException {
        readBadMessagesBesideAHealthyPartition(1, 150);
        nanos = () -> System.nanoTime() + Duration.ofSeconds(5).toNanos();
        stepUntil(_ -> committed() == 150);
    }

    @Test
    void aRunInMoreSlicesThanFitBesideAnOffsetDoesNotStallItsPartition() throws InterruptedException {
        deadTopic = this::keep;
        nanos = () -> 0;
        loop = loop("production");
        poll(copies(1_000, "1,2"));
        for (int bad = 1; bad <= 150; bad++) {
            // A slice of a new minute is written out in full.
            long now = STAMP + 60_000L * bad;
            clusterMillis = () -> now;
            poll("{}");
            long expected = bad;
            stepUntil(progress -> progress.deadLetters() == expected);
        }
    }

    private void readBadMessagesBesideAHealthyPartition(int rounds, int each) throws InterruptedException {
        deadTopic = this::keep;
        TopicPartition healthy = new TopicPartition("calls", 1);
        consumer.assign(List.of(CALLS, healthy));
        consumer.seek(healthy, 0);
        for (int round = 0; round <= rounds; round++) {
            poll(copies(round == 0 ? 0 : each, "{}"));
            for (int i = 0; i < 1_000; i++) {
                consumer.addRecord(new ConsumerRecord<>(
                        "calls", 1, 1_000L * round + i, null, "1,2".getBytes(StandardCharsets.UTF_8)));
            }
            long good = 1_000L * (round + 1);
            long bad = (long) each * round;
            stepUntil(progress -> progress.records() == good && progress.deadLetters() == bad);
        }
    }

    @Test
    @KnownBug(page = "kafka-threw-good-topics-away", failsWith = "the start after the topic has dropped them")
    void norAtOneThatTheTopicHasDroppedSince() throws InterruptedException {
        readGoodMessagesAndThenARunOfBadOnes();
        nanos = () -> System.nanoTime() + Duration.ofDays(7).toNanos();
        loop.step();
        loop.close();

        loop = loop("production");
        if (committed() < 1_600) {
            fetchFailure = new OffsetOutOfRangeException(Map.of(CALLS, committed()));
        }

        assertThatCode(loop::step)
                .as("the start after the topic has dropped them")
                .doesNotThrowAnyException();
    }

    private void readGoodMessagesAndThenARunOfBadOnes() throws InterruptedException {
        deadTopic = _ -> CompletableFuture.completedFuture(null);
        poll(IntStream.range(0, 1_600).mapToObj(i -> i < 1_000 ? "1,2" : "{}").toArray(String[]::new));
        stepUntil(progress -> progress.records() == 1_000 && progress.deadLetters() == 600);
    }

    @Test
    void aTopicMayBeAllowedToBeMostlyBad() throws InterruptedException {
        deadTopic = _ -> CompletableFuture.completedFuture(null);
        allowsMostlyBad = true;
        loop = loop("production");
        poll(copies(2_000, "x"));
        stepUntil(_ -> committed() == 2_000);
    }

    @Test
    void tombstonesAreNoSignOfAWrongFormat() throws InterruptedException {
        deadTopic = _ -> CompletableFuture.completedFuture(null);
        while (nextOffset < 2_000) {
            consumer.addRecord(new ConsumerRecord<>("calls", 0, nextOffset++, null, null));
        }
        stepUntil(_ -> committed() == 2_000);
    }

    @Test
    void messagesWhoseSchemaIsOutOfReachAreNotNamedAsSent() {
        format = (_, _) -> {
            throw new TercetException(ErrorCode.NO_REPLY, "the registry is down");
        };
        loop = loop("production");
        assertThatThrownBy(() -> poll("1,2", "3,4")).hasMessage("the registry is down");
        assertThat(consumer.committed(Set.of(CALLS))).isEmpty();
    }

    @Test
    void aMistypedTopicIsNotCreatedAndEndsTheSource() {
        assertThat(consumerSettings(Map.of("allow.auto.create.topics", "true")))
                .containsEntry("allow.auto.create.topics", "false");
        consumer.unsubscribe();
        consumer.subscribe(List.of("cals"));
        topicIsMissing = true;
        nanos = () -> 0;
        loop = loop("production");
        loop.step();
        nanos = () -> Duration.ofSeconds(3).toNanos();
        assertThatThrownBy(loop::step)
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND)
                .hasMessageContaining("no topic cals");
    }

    @Test
    void aTopicThatIsDeletedEndsTheSource() {
        nanos = () -> 0;
        loop = loop("production");
        loop.step();
        topicIsMissing = true;
        nanos = () -> Duration.ofSeconds(10).toNanos();
        loop.step();
        nanos = () -> Duration.ofSeconds(13).toNanos();
        assertThatThrownBy(loop::step).hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
    }

    @Test
    void anOffsetWaitsForItsBatchesToBeConfirmedSoThatTheyOutliveTheSourceAndTheSitesDisks()
            throws InterruptedException {
        deadTopic = _ -> CompletableFuture.completedFuture(null);
        confirmed = new CompletableFuture<>();
        poll("1,2", "x");
        stepUntil(progress -> progress.records() == 1);
        poll("3,4");
        stepUntil(progress -> progress.records() == 2);
        assertThat(committed()).isZero();

        loop.close();
        receipts.clear();
        saved.clear();
        loop = loop("production");
        nextOffset = 0;
        consumer.seek(CALLS, 0);
        poll("1,2", "x", "3,4");
        stepUntil(_ -> sent.size() == 4);
        assertThat(saved).containsExactlyInAnyOrder("1,2", "3,4");
        assertThat(sent.subList(2, 4)).map(Slice::savedBy).containsOnly(STAMP);

        assertThat(loop.finish().deadLetters()).as("written again").isZero();
        assertThat(consumer.committed(Set.of(CALLS)).get(CALLS))
                .isEqualTo(new OffsetAndMetadata(3, "tercet cluster production"));
    }

    @Test
    void aLostBatchThatCannotBeSavedAgainEndsTheSourceUncommitted() throws InterruptedException {
        confirmed = new CompletableFuture<>();
        poll("1,2");
        stepUntil(progress -> progress.records() == 1);
        confirmed.completeExceptionally(new TercetException(ErrorCode.FORBIDDEN, "revoked"));
        assertThatThrownBy(loop::step).hasMessage("revoked");
        assertThat(committed()).isZero();
    }

    @Test
    void aPartitionWaitsWhileItsUnconfirmedSlicesFillWhatKafkaAllows() throws InterruptedException {
        confirmed = new CompletableFuture<>();
        String large = "1,2" + " ".repeat(1 << 20);
        format = (_, sink) -> sink.add(1, 2);
        loop = loop("production");
        byte[] value = large.getBytes(StandardCharsets.UTF_8);
        while (consumer.paused().isEmpty()) {
            nextOffset += 1_000_000_000;
            consumer.addRecord(new ConsumerRecord<>("calls", 0, nextOffset, null, value));
            long records = loop.step().records();
            stepUntil(progress ->
                    progress.records() > records || !consumer.paused().isEmpty());
        }
        assertThat(consumer.committed(Set.of(CALLS)).get(CALLS).metadata()).hasSizeBetween(3_500, 4_096);
        confirmed.complete(null);
        stepUntil(_ -> committed() == nextOffset + 1);
        assertThat(consumer.paused()).isEmpty();
    }

    @Test
    void slicesAreReadBackAsTheyWereWrittenAndAsFormat8WroteThem() {
        List<Slice> slices = List.of(
                new Slice("kafka-a", 7, 100, 5, 0, STAMP),
                new Slice("kafka-a", 9, 130, 5, 1, STAMP),
                new Slice("kafka-a", 10, 131, 3_600_000),
                new Slice("kafka-b", 2, 140, 3_600_000, 2, 0));
        String text = "kafka-a:7:100:5,2:30:1,=" + STAMP + ",kafka-a:10:131:3600000,kafka-b:2:140:3600000:2";
        assertThat(Slice.encode(slices)).isEqualTo(text);
        assertThat(Slice.decode(text)).isEqualTo(slices);
        assertThat(Slice.decode("kafka-a:7:100:5,kafka-a:9:130:6"))
                .containsExactly(new Slice("kafka-a", 7, 100, 5), new Slice("kafka-a", 9, 130, 6));
    }

    @Test
    void aThousandQuietPartitionsShareOneBatchWhichAnotherConsumerReplaysInPart() throws InterruptedException {
        confirmed = new CompletableFuture<>();
        List<TopicPartition> all = oneMessageInEachOf(1_000);
        loop.step();
        assertThat(bundles).as("before the last of its slices is committed").isEmpty();
        stepUntil(progress -> progress.records() == 1_000);
        assertThat(bundles).containsExactly("1000 whole");
        stepUntil(_ -> consumer.committed(Set.copyOf(all)).values().stream()
                .allMatch(offset -> offset.metadata().contains("=")));

        loop = loop("production");
        for (TopicPartition partition : all.subList(0, 10)) {
            consumer.seek(partition, 0);
            addMessage(partition);
        }
        confirmed.complete(null);
        stepUntil(_ -> committed() == 1);
        assertThat(bundles).containsExactly("1000 whole", "10 in part");
        assertThat(saved).hasSize(1_000);
    }

    @Test
    void aBundleThatLosesAPartitionBeforeItIsSentIsNeverSavedWhole() throws InterruptedException {
        commitsFail = true;
        List<TopicPartition> all = oneMessageInEachOf(3);
        loop.step();
        loop.onPartitionsRevoked(all.subList(0, 1));
        commitsFail = false;
        loop.onPartitionsAssigned(List.of());
        stepUntil(progress -> progress.records() == 2);
        assertThat(bundles).containsExactly("2 in part");
    }

    @Test
    void callsOfSeveralMinutesGoInABatchForEachAndTheEarliestGoesFirst() throws InterruptedException {
        long minute = System.currentTimeMillis() / 60_000 * 60_000;
        format = (message, sink) ->
                TEXT.read(message, sink.at(minute + (message.offset() == 1 ? 61_000 : 125_000 + message.offset())));
        loop = loop("production");
        oneMessageInEachOf(2);
        nextOffset = 1;
        poll("7,8", "7,9");
        stepUntil(progress -> progress.records() == 4);

        assertThat(bundles).containsExactly("2 whole");
        assertThat(datedBatches)
                .map(batch -> batch.first() + "+" + batch.records().size() + " at " + (batch.calledAt() - minute))
                .containsExactlyInAnyOrder("0+1 at 60000", "1+2 at 120000", "0+1 at 120000");
    }

    @Test
    void oldCallsOfOnePartitionGoInABundleWithABatchForEachDay() throws InterruptedException {
        long day = (System.currentTimeMillis() / 86_400_000 - 20) * 86_400_000;
        format = (message, sink) -> TEXT.read(message, sink.at(day + message.offset() * 3_600_000));
        loop = loop("production");
        poll(copies(48, "1,2"));
        stepUntil(progress -> progress.records() == 48);

        assertThat(bundles).containsExactly("1 whole");
        assertThat(datedBatches).map(Destination.Batch::calledAt).containsExactly(day, day + 86_400_000);
    }

    @Test
    void aBundleWaitsForItsDeadLetters() throws InterruptedException {
        oneMessageInEachOf(2);
        nextOffset = 1;
        poll("x");
        stepUntil(_ -> !dead.history().isEmpty());
        dead.errorNext(new KafkaException("no such topic"));
        assertThatThrownBy(() -> stepUntil(_ -> false)).hasMessageContaining("dead-letter topic");
        assertThat(bundles).isEmpty();
    }

    private List<TopicPartition> oneMessageInEachOf(int count) {
        List<TopicPartition> all = IntStream.range(0, count)
                .mapToObj(i -> new TopicPartition("calls", i))
                .toList();
        consumer.assign(all);
        for (TopicPartition partition : all) {
            consumer.seek(partition, 0);
            addMessage(partition);
        }
        return all;
    }

    private void addMessage(TopicPartition partition) {
        byte[] value = ("1," + (2 + partition.partition())).getBytes(StandardCharsets.UTF_8);
        consumer.addRecord(new ConsumerRecord<>("calls", partition.partition(), 0, null, value));
    }

    private static String[] copies(int count, String message) {
        return Collections.nCopies(count, message).toArray(String[]::new);
    }

    private PollLoop loop(String cluster) {
        return new PollLoop(
                consumer,
                new GroupOffsets(consumer, topicIds(), cluster, site, false, () -> nanos.getAsLong()),
                new MessageReader(format, allowsMostlyBad, () -> nanos.getAsLong()),
                new Destination() {
                    @Override
                    public Saved save(Slice slice, Batch batch, Consumer<String> onRetry) {
                        datedBatches.add(batch);
                        return PollLoopTest.this.save(slice, batch.first(), batch.records(), onRetry);
                    }

                    @Override
                    public Saved saveBundle(List<Share> shares, boolean isWhole, Consumer<String> onRetry) {
                        bundles.add(shares.size() + (isWhole ? " whole" : " in part"));
                        return Saved.all(shares.stream()
                                .flatMap(share ->
                                        share.batches().stream().map(batch -> save(share.slice(), batch, onRetry)))
                                .toList());
                    }

                    @Override
                    public Map<Long, Long> erasedAmong(Supplier<List<Long>> numbers, long sinceMillis) {
                        return erased.entrySet().stream()
                                .filter(one -> numbers.get().contains(one.getKey()) && one.getValue() >= sinceMillis)
                                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
                    }

                    @Override
                    public long now() {
                        return clusterMillis.getAsLong();
                    }

                    @Override
                    public void confirmNow() {
                        confirmed.complete(null);
                    }
                },
                new DeadLetters(dead, "calls.dead"));
    }

    private TopicIds topicIds() {
        return new TopicIds(
                _ -> {
                    if (topicIsMissing) {
                        throw new UnknownTopicOrPartitionException();
                    }
                    return topicId;
                },
                () -> nanos.getAsLong());
    }

    private Destination.Saved save(Slice slice, long first, Edges batch, Consumer<String> onRetry) {
        if (batch.first(0) == REFUSED) {
            onRetry.accept("the buffers are full");
        }
        if (batch.first(0) >= SLOW) {
            release.join();
        }
        synchronized (receipts) {
            if (receipts.add(slice.producer() + "/" + slice.sequence() + "/" + first)) {
                for (int i = 0; i < batch.size(); i++) {
                    saved.add(batch.first(i) + "," + batch.second(i));
                }
            }
        }
        sent.add(slice);
        return new Destination.Saved(STAMP, confirmed);
    }

    private void poll(String... messages) {
        for (String message : messages) {
            byte[] value = message.getBytes(StandardCharsets.UTF_8);
            consumer.addRecord(new ConsumerRecord<>(
                    "calls",
                    0,
                    nextOffset++,
                    timestamp,
                    TimestampType.CREATE_TIME,
                    0,
                    value.length,
                    null,
                    value,
                    new RecordHeaders(),
                    Optional.empty()));
        }
        loop.step();
    }

    private void stepUntil(Predicate<KafkaSource.Progress> condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
        while (!condition.test(loop.step())) {
            assertThat(Instant.now()).isBefore(deadline);
            Thread.sleep(1);
        }
    }

    private long committed() {
        OffsetAndMetadata committed = consumer.committed(Set.of(CALLS)).get(CALLS);
        return committed == null ? 0 : committed.offset();
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
