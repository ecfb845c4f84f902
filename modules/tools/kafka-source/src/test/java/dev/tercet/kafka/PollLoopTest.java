package dev.tercet.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Offsets;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PollLoopTest extends Rig {
    /** It reads what {@link #TEXT} does, and lines with a semicolon too. */
    private static final MessageFormat BETTER = (message, sink) -> {
        String[] ends = new String(message.value(), UTF_8).split("[,;]", -1);
        sink.add(Long.parseLong(ends[0]), Long.parseLong(ends[1]));
        return true;
    };

    @Test
    void aRefusalPausesThePartitionsAndNothingIsCommittedUntilTheBatchIsAcknowledged() {
        cluster.gate = new CompletableFuture<>();
        publish("1,2");
        start();
        stepUntil(KafkaSource.Progress::paused);
        publish("3,4");
        runFor(1);
        assertThat(member.paused()).containsExactly(CALLS);
        assertThat(commit()).isNull();

        cluster.gate.complete(null);
        runTo(2);
        assertThat(step()).isEqualTo(new KafkaSource.Progress(2, 0, 0, Map.of(), false));
    }

    @Test
    void aBatchWaitsForItsDeadLetters() {
        CompletableFuture<RecordMetadata> written = new CompletableFuture<>();
        deadTopic = _ -> written;
        publish("1,2", "3,4\nfive,six");
        start();
        runFor(2);
        assertThat(cluster.offsets).isEmpty();

        written.complete(null);
        runTo(2);
        assertThat(cluster.saved).containsExactly("1,2");
        assertThat(step().deadLetters()).isOne();
    }

    @Test
    void theFirstDeadLetterThatFailsEndsTheSourceWithNothingSaved() {
        AtomicInteger tried = new AtomicInteger();
        deadTopic = _ -> CompletableFuture.failedFuture(new KafkaException("try " + tried.incrementAndGet()));
        publish("1,2", "a", "b");
        start();
        assertEndsWith(ErrorCode.NO_REPLY, "calls.dead");
        assertThat(tried).hasValue(1);
        assertThat(cluster.offsets).isEmpty();
    }

    @Test
    void aDeadLetterThatIsTooLargeForItsTopicIsKeptInPieces() {
        var accepting = deadTopic;
        deadTopic = letter -> letter.value().length > 3
                ? CompletableFuture.failedFuture(new RecordTooLargeException())
                : accepting.apply(letter);
        publish("1,2", "abcdefghij");
        startAndRunTo(2);
        assertThat(letters).containsExactly("ab", "cde", "fg", "hij");
    }

    @Test
    void aPartitionThatHasGoneToAnotherConsumerIsNotCommitted() {
        cluster.gate = new CompletableFuture<>();
        publish("1,2");
        start();
        stepUntil(KafkaSource.Progress::paused);
        loop.onPartitionsRevoked(List.of(CALLS));
        member.assign(List.of());
        cluster.gate.complete(null);
        runFor(1);
        assertThat(commit()).isNull();
    }

    @Test
    void aStraySourceIsRefusedEvenIfTheGroupHasHadNoMessageYet() {
        startAndRunTo(0);
        clusterName = "test";
        start();
        assertEndsWith(ErrorCode.CONFLICT, "another cluster (production)");
    }

    @Test
    void messagesThatTheTopicDroppedUnreadEndTheSourceUntilItsOffsetIsSetByHand() {
        publish("1,2");
        startAndRunTo(1);
        publish("3,4", "5,6");
        brokers.start = 2;
        start();
        assertEndsWith(ErrorCode.HISTORY_GONE, "--topic calls:0");
        setCommit(new OffsetAndMetadata(2));
        startAndRunTo(3);
        assertThat(cluster.saved).containsExactly("1,2", "5,6");
    }

    @Test
    void aGroupWithoutOffsetsBeginsAfterDroppedMessagesOnlyIfItIsToldTo() {
        publish("1,2", "3,4");
        brokers.start = 1;
        start();
        assertEndsWith(ErrorCode.HISTORY_GONE, "has no offset");
        mayBeginLate = true;
        startAndRunTo(2);
        assertThat(cluster.saved).containsExactly("3,4");
    }

    @Test
    void noSettingLetsKafkaSkipMessagesByItself() {
        assertThat(source(Map.of("auto.offset.reset", "earliest")).settings())
                .containsEntry("auto.offset.reset", "none")
                .containsEntry("allow.auto.create.topics", "false");
        assertThatThrownBy(() -> source(Map.of("auto.offset.reset", "latest"))).hasMessageContaining("would skip");
    }

    @Test
    void settingsThatAConsumerTakesDoNotStopTheAdminClient() {
        Map<String, String> given = Map.of("default.api.timeout.ms", "1000", "bootstrap.controllers", "127.0.0.1:2");
        assertThatCode(() -> Admin.create(source(given).adminSettings()).close(Duration.ZERO))
                .doesNotThrowAnyException();
    }

    @Test
    void theFeedsTransactionalIdDoesNotMakeTheDeadLettersTransactional() {
        assertThat(DeadLetters.settings(Map.of("transactional.id", "feed"))).doesNotContainKey("transactional.id");
    }

    private static KafkaSource source(Map<String, String> given) {
        Map<String, String> kafka = new HashMap<>(given);
        kafka.put("bootstrap.servers", "127.0.0.1:1");
        return new KafkaSource(
                TercetClient.of(List.of(URI.create("http://127.0.0.1:1")), null, null),
                new KafkaSource.Options(List.of("calls"), TEXT, false, false, "dead", kafka));
    }

    @Test
    void recordsAreSavedWhileCommitsFailAndAreCommittedLaterWithoutANewMessage() {
        brokers.failsCommits = true;
        publish("1,2");
        start();
        stepUntil(progress -> progress.records() == 1);
        brokers.failsCommits = false;
        runTo(1);
    }

    @Test
    void aSourceThatItsGroupHasForgottenWaitsUntilItHasJoinedAgain() {
        brokers.fetchFailure = new UnknownMemberIdException();
        publish("1,2");
        start();
        runFor(2);
        assertThat(cluster.saved).isEmpty();
        brokers.fetchFailure = null;
        runTo(1);
    }

    @Test
    void aSourceThatMayNotReadItsGroupsOffsetsEnds() {
        brokers.fetchFailure = new GroupAuthorizationException("no");
        start();
        assertThatThrownBy(this::step).isSameAs(brokers.fetchFailure);
    }

    @Test
    void nothingIsSentWhileTheBrokersDoNotDescribeTheTopic() {
        startAndRunTo(0);
        Optional<Uuid> id = brokers.topicId;
        brokers.topicId = Optional.empty();
        publish("1,2");
        runFor(1);
        assertThat(cluster.saved).isEmpty();
        brokers.topicId = id;
        runTo(1);
    }

    @Test
    void aTopicThatIsMistypedOrDeletedOrHasNoIdEndsTheSource() {
        startAndRunTo(0);
        brokers.isTopicMissing = true;
        assertEndsWith(ErrorCode.HISTORY_GONE, "has been deleted");
        start();
        assertEndsWith(ErrorCode.NOT_FOUND, "no topic calls");
        brokers.isTopicMissing = false;
        brokers.topicId = Optional.of(Uuid.ZERO_UUID);
        start();
        assertEndsWith(ErrorCode.BAD_REQUEST, "no ids");
    }

    @Test
    void aSourceThatIsStoppedCommitsWhatWasInFlight() {
        cluster.gate = new CompletableFuture<>();
        publish("1,2");
        start();
        stepUntil(KafkaSource.Progress::paused);
        cluster.gate.complete(null);
        assertThat(loop.finish().records()).isOne();
        assertThat(committed()).isOne();
    }

    @Test
    void aCostlyMessageGoesInPiecesAndACrashBetweenThemRepeatsNone() {
        publish("1,2", "3,4\n3,5\n3,6\n3,7\n3,8", "9,10");
        cluster.mostRecords = 2;
        cluster.batchesLeft = 2;
        start();
        assertEndsWith(ErrorCode.FORBIDDEN, "revoked");
        assertThat(cluster.saved).containsExactly("1,2", "3,4", "3,5");

        cluster.batchesLeft = Integer.MAX_VALUE;
        startAndRunTo(3);
        assertThat(cluster.saved).containsExactly("1,2", "3,4", "3,5", "3,6", "3,7", "3,8", "9,10");
    }

    @Test
    void aThousandQuietPartitionsNeedOneBatchInEachLane() {
        brokers.partitions = 1_000;
        IntStream.range(0, 1_000).forEach(partition -> brokers.publish(partition, List.of("1," + (2 + partition))));
        start();
        stepUntil(progress -> progress.records() == 1_000);
        assertThat(cluster.heads).hasSize(2);
    }

    @Test
    void callsOfSeveralMinutesShareABatchAndOldOnesTheirDay() {
        long minute = System.currentTimeMillis() / 60_000 * 60_000;
        long day = 86_400_000;
        long old = minute / day * day - 10 * day;
        long[] times = {minute, minute - 59_000, minute + 1, old + 60_000, old + 120_000};
        format = (message, sink) -> TEXT.read(message, sink.at(times[(int) message.offset()]));
        publish("1,2", "1,3", "1,4", "1,5", "1,6");
        startAndRunTo(5);
        assertThat(cluster.saved).containsExactly("1,5", "1,6", "1,3", "1,2", "1,4");
        assertThat(cluster.heads.getFirst().runs())
                .containsExactly(
                        new Offsets.Run(2, old), new Offsets.Run(1, minute - 60_000), new Offsets.Run(2, minute));
    }

    @Test
    void aTopicWhoseMessagesAreAllBadEndsTheSourceWithNothingCommitted() {
        publish(copies(10, "1;2"));
        start();
        assertEndsWith(ErrorCode.BAD_RECORD, "most of the latest messages");
        assertThat(letters).isEmpty();
        assertThat(cluster.offsets).isEmpty();
        assertThat(commit()).isNull();
    }

    @Test
    void unlessItIsAllowedToBeMostlyBad() {
        allowsMostlyBad = true;
        publish(copies(3_000, "1;2"));
        startAndRunTo(3_000);
        assertThat(letters).hasSize(3_000);
    }

    @Test
    void aFewBadMessagesAtTheStartWaitForAGoodOne() {
        publish("a", "b");
        start();
        runFor(12);
        assertThat(commit()).isNull();
        publish("1,2");
        runTo(3);
        assertThat(letters).containsExactly("a", "b");
    }

    @Test
    void goodMessagesThatComeAMomentAfterManyBadOnesEndTheDoubt() {
        publish(copies(50, "a"));
        start();
        runFor(2);
        publish(copies(60, "1,2"));
        runTo(110);
    }

    /** Most messages of the first partition are bad, and it is fetched first, last, or by itself. */
    @ParameterizedTest
    @ValueSource(strings = {"first", "last", "alone"})
    void aKeyThatGathersTheFewBadMessagesInOnePartitionDoesNotStopTheSource(String order) {
        brokers.partitions = 12;
        brokers.mostInAPoll = 6_000;
        List<String> keyed = IntStream.range(0, 6_000)
                .mapToObj(i -> i % 4 == 0 ? "1,2" : "anonymous,2")
                .toList();
        brokers.publish(0, keyed);
        IntStream.range(1, 12).forEach(partition -> brokers.publish(partition, List.of(copies(1_500, "3,4"))));
        start();
        List<TopicPartition> all = List.copyOf(member.assignment());
        boolean isLast = order.equals("last");
        member.assign(all.stream().filter(name -> name.equals(CALLS) != isLast).toList());
        stepUntil(progress -> progress.records() == (isLast ? 16_500 : 1_500));
        if (!order.equals("alone")) {
            member.assign(all);
            loop.onPartitionsAssigned(all);
            stepUntil(progress -> progress.records() == 18_000);
        }
        assertThat(letters).hasSize(4_500);
    }

    @Test
    void aTopicThatIsMostlyBadInEveryPartitionDoes() {
        brokers.partitions = 12;
        List<String> national = IntStream.range(0, 900)
                .mapToObj(i -> i % 3 == 0 ? "1,2" : "a,2")
                .toList();
        IntStream.range(0, 12).forEach(partition -> brokers.publish(partition, national));
        start();
        assertEndsWith(ErrorCode.BAD_RECORD, "most of the latest messages");
        assertThat(letters).isEmpty();
    }

    @Test
    void aReplayThatEndsWhereTheGroupHadGotIsSent() {
        publish("1,2", "3;4", "5,6");
        startAndRunTo(3);
        for (int replay = 1; replay <= 2; replay++) {
            setCommit(new OffsetAndMetadata(0));
            format = BETTER;
            startAndRunTo(3);
            assertThat(cluster.saved).filteredOn("3,4"::equals).hasSize(replay);
        }
    }

    @Test
    void theFirstMessagesOfANewFormatAreSavedOnceTheOptionsArePutRight() {
        readGoodMessagesAndThenBadOnes(900);
        publish(copies(2_000, "3;4"));
        assertEndsWith(ErrorCode.BAD_RECORD, "most of the latest messages");
        start();
        assertEndsWith(ErrorCode.BAD_RECORD, "most of the latest messages");

        format = BETTER;
        startAndRunTo(3_900);
        assertThat(cluster.saved).hasSize(3_900);
    }

    @Test
    void butNotThoseOfANumberThatWasErasedMeanwhile() {
        readGoodMessagesAndThenBadOnes(3);
        cluster.erase(3);
        format = BETTER;
        publish("3;5");
        startAndRunTo(1_004);
        assertThat(cluster.saved).contains("3,5").doesNotContain("3,4");
    }

    @Test
    void aRestartNeitherStopsAtARunOfDeadLettersNorRepeatsThem() {
        readGoodMessagesAndThenBadOnes(900);
        start();
        runFor(7);
        publish("5,6");
        runTo(1_901);
        assertThat(letters).hasSize(900);
    }

    @Test
    void norAtOneThatTheTopicHasDroppedSince() {
        readGoodMessagesAndThenBadOnes(900);
        brokers.start = 1_900;
        publish("5,6");
        startAndRunTo(1_901);
        assertThat(cluster.saved).endsWith("5,6");
    }

    @Test
    void messagesThatTakeTheOffsetsOfLostDeadLettersAreNew() {
        readGoodMessagesAndThenBadOnes(3);
        cluster.erase(7);
        brokers.loseFrom(1_001);
        publish("new", "7,8", "5,6");
        startAndRunTo(1_004);
        assertThat(letters).containsExactly("3;4", "3;4", "3;4", "new");
        assertThat(cluster.saved).endsWith("7,8", "5,6");
    }

    @Test
    void anOffsetThatIsSetPastTheEndEndsTheSource() {
        publish("1,2");
        setCommit(new OffsetAndMetadata(3));
        start();
        assertEndsWith(ErrorCode.HISTORY_GONE, "before the group's offset");
    }

    private void readGoodMessagesAndThenBadOnes(int bad) {
        publish(copies(1_000, "1,2"));
        publish(copies(bad, "3;4"));
        startAndRunTo(1_000 + bad);
    }

    @Test
    void tombstonesAndDeletesAreNoDeadLettersAndNoSignOfAWrongFormat() {
        format = (message, sink) -> message.value().length > 1 && TEXT.read(message, sink);
        publish(copies(2_500, null));
        publish(copies(2_500, "d"));
        publish("1,2");
        startAndRunTo(5_001);
        assertThat(step()).isEqualTo(new KafkaSource.Progress(1, 0, 5_000, Map.of(), false));
    }

    @Test
    void messagesWhoseSchemaIsOutOfReachAreReadAgainAtTheNextStart() {
        format = (_, _) -> {
            throw new TercetException(ErrorCode.NO_REPLY, "the registry is down");
        };
        publish("1,2");
        start();
        assertEndsWith(ErrorCode.NO_REPLY, "registry");
        format = TEXT;
        startAndRunTo(1);
        assertThat(cluster.saved).containsExactly("1,2");
    }
}
