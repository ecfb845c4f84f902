package dev.tercet.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Offsets;
import dev.tercet.fakes.KnownBug;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source has saved three messages, and the number 7 of the second has been erased. Its later call is in the topic. */
class ReplayTest extends Rig {
    private OffsetAndMetadata firstCommit;
    private Map<FakeCluster.Key, Offsets.Entry> firstOffsets;

    @BeforeEach
    void saveAndErase() {
        publish("1,2");
        startAndRunTo(1);
        firstCommit = commit();
        firstOffsets = Map.copyOf(cluster.offsets);
        publish("7,3", "4,5");
        runTo(3);
        cluster.erase(7);
        publish("7,9");
    }

    private void assertNothingIsRepeated() {
        cluster.mayReadErasures = false;
        startAndRunTo(4);
        assertThat(cluster.saved).containsExactly("1,2", "4,5", "7,9");
        assertThat(letters).isEmpty();
    }

    private void assertOnlyTheErasedCallIsSetAside() {
        startAndRunTo(4);
        assertThat(cluster.saved).contains("1,2", "4,5", "7,9").doesNotContain("7,3");
        assertThat(letters).containsExactly("7,3");
    }

    @Test
    void aRestartRepeatsNothing() {
        assertNothingIsRepeated();
    }

    @Test
    void norDoCommitsThatTheBrokersLoseWhileTheSourceIsDown() {
        setCommit(firstCommit);
        assertNothingIsRepeated();
    }

    @Test
    void norDoesAGroupThatTheBrokersHaveForgotten() {
        brokers.commits.clear();
        brokers.start = 2;
        assertNothingIsRepeated();
    }

    @Test
    void norDoOtherOptions() {
        setCommit(firstCommit);
        format = (message, sink) -> TEXT.read(message, (first, second) -> sink.add(first, second + 100));
        startAndRunTo(4);
        assertThat(cluster.saved).containsExactly("1,2", "4,5", "7,109");
    }

    @Test
    void norDoesAMoveToAnotherSiteOrBack() {
        setCommit(firstCommit);
        site = "madrid";
        assertNothingIsRepeated();
        site = "oslo";
        publish("5,6");
        startAndRunTo(5);
        assertThat(cluster.saved).containsExactly("1,2", "4,5", "7,9", "5,6");
    }

    @Test
    void aSourceWaitsOnlyForASiteThatItsGroupMayHaveFed() {
        site = "madrid";
        cluster.unheard = List.of("oslo");
        start();
        stepUntil(KafkaSource.Progress::paused);
        assertThat(committed()).isEqualTo(3);

        cluster.unheard = List.of("lima");
        runTo(4);
        assertThat(cluster.saved).containsExactly("1,2", "4,5", "7,9");
    }

    @Test
    void theLateBatchOfASourceThatHasLostItsPartitionIsRefused() {
        CompletableFuture<Void> held = new CompletableFuture<>();
        cluster.gate = held;
        stepUntil(KafkaSource.Progress::paused);
        PollLoop first = loop;
        cluster.gate = CompletableFuture.completedFuture(null);
        startAndRunTo(4);
        cluster.erase(7);

        held.complete(null);
        loop = first;
        publish("5,6");
        runTo(5);
        assertThat(cluster.saved).containsExactly("1,2", "4,5", "5,6");
    }

    @Test
    void anOffsetThatIsSetBackByHandReplaysAllButErasedNumbers() {
        setCommit(new OffsetAndMetadata(0));
        assertOnlyTheErasedCallIsSetAside();
        assertThat(cluster.saved).filteredOn("1,2"::equals).hasSize(2);
    }

    @Test
    void soDoesANewGroup() {
        group = "another";
        assertOnlyTheErasedCallIsSetAside();
    }

    /** As when files, or a source of format 10, had brought the calls. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterWithoutAnOffsetChecksTheWholeBacklogEvenIfAnotherPartitionHasOne(boolean hasAnother) {
        cluster.offsets.clear();
        brokers.commits.clear();
        if (hasAnother) {
            brokers.partitions = 2;
            brokers.publish(1, List.of("5,6"));
            start();
            member.assign(List.of(FakeBrokers.partition(1)));
            stepUntil(progress -> progress.records() == 1);
        }
        startAndRunTo(4);
        assertThat(letters).containsExactly("7,3", "7,9");
        assertThat(cluster.saved).doesNotContain("7,3");
    }

    @Test
    void aPartitionThatIsAddedHoldsNoRepeats() {
        brokers.partitions = 2;
        brokers.publish(1, List.of("7,10"));
        cluster.mayReadErasures = false;
        start();
        stepUntil(progress -> progress.records() == 2);
        assertThat(cluster.saved).contains("7,9", "7,10");
    }

    /** A backup has the list of erasures, but no offsets. */
    @Test
    void aRestoredClusterChecksAllThatFollowsTheReset() {
        cluster.offsets.clear();
        clusterName = "restored";
        setCommit(new OffsetAndMetadata(1));
        startAndRunTo(4);
        assertThat(cluster.saved).containsOnlyOnce("1,2").doesNotContain("7,3");
        assertThat(letters).containsExactly("7,3", "7,9");
    }

    @Test
    void suchAReplayIsStillCheckedAfterACrash() {
        setCommit(new OffsetAndMetadata(0));
        brokers.mostInAPoll = 1;
        cluster.mostRecords = 1;
        cluster.batchesLeft = 1;
        start();
        assertEndsWith(ErrorCode.FORBIDDEN, "revoked");
        setCommit(firstCommit);
        cluster.batchesLeft = Integer.MAX_VALUE;
        letters.clear();
        assertOnlyTheErasedCallIsSetAside();
    }

    @Test
    void andNeedsATokenThatMayReadTheList() {
        setCommit(new OffsetAndMetadata(0));
        cluster.mayReadErasures = false;
        start();
        assertEndsWith(ErrorCode.FORBIDDEN, "--checks-erasures");
        assertThat(cluster.saved).containsExactly("1,2", "4,5");
    }

    @Test
    void batchesThatTheSiteHasLostAreSavedAgainEvenByAnIdleSource() {
        runTo(4);
        cluster.offsets.putAll(firstOffsets);
        cluster.saved.retainAll(List.of("1,2"));
        stepUntil(_ -> cluster.saved.size() == 2);
        assertThat(cluster.saved).containsExactly("1,2", "4,5");
        assertThat(letters).containsExactly("7,3", "7,9");
    }

    @Test
    void aClusterThatHasLostTheOffsetGetsEverythingButErasedNumbers() {
        cluster.offsets.clear();
        cluster.saved.clear();
        assertOnlyTheErasedCallIsSetAside();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sending kafka-1:5:2:1800000000000,#1:a:b,=1800000000250,1:1:2,#1:c:d; to oslo; ",
                "repeats before 3 since 0; check below 2; "
            })
    void whatASourceOfFormat10MayHaveSentIsChecked(String metadata) {
        cluster.offsets.clear();
        setCommit(new OffsetAndMetadata(1, metadata + "tercet cluster production"));
        assertOnlyTheErasedCallIsSetAside();
    }

    @Test
    void oneThatHasStoppedCleanlyIsSimplyFollowed() {
        cluster.offsets.clear();
        setCommit(new OffsetAndMetadata(3, "tercet cluster production"));
        assertNothingIsRepeated();
    }

    @Test
    void aRestoredClusterRefusesTheGroupUntilItIsResetAndThenChecksTheBacklog() {
        cluster.offsets.clear();
        clusterName = "restored";
        start();
        assertEndsWith(ErrorCode.CONFLICT, "another cluster (production)");
        setCommit(new OffsetAndMetadata(0));
        startAndRunTo(4);
        assertThat(letters).containsExactly("7,3", "7,9");
    }

    @Test
    void soIsAMirrorsBacklog() {
        setCommit(firstCommit);
        brokers.becomeAMirror();
        startAndRunTo(4);
        assertThat(letters).containsExactly("7,3", "7,9");
    }

    @Test
    void aTopicThatIsCreatedAgainEndsTheSourceAndIsThenReadFromItsStart() {
        brokers.createTopicAgain();
        publish("8,10", "8,11", "8,12", "8,13", "8,14");
        assertEndsWith(ErrorCode.HISTORY_GONE, "created again");
        assertThat(commit()).isNull();
        startAndRunTo(5);
        assertThat(cluster.saved).containsExactly("1,2", "4,5", "8,10", "8,11", "8,12", "8,13", "8,14");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newMessagesAtTheOffsetsOfLostOnesAreSaved(boolean isRestarted) {
        brokers.loseFrom(2);
        publish("7,10", "7,11", "7,12");
        cluster.mayReadErasures = false;
        if (isRestarted) {
            start();
        }
        runTo(5);
        assertThat(cluster.saved).containsExactly("1,2", "4,5", "7,10", "7,11", "7,12");
    }

    /** The commit comes back with the mirror's metadata, is set by hand, or has stayed as it was. */
    @ParameterizedTest
    @ValueSource(strings = {"copied", "by hand", "old"})
    void whatWasReadAtAMirrorIsCheckedBackAtTheFirstTopic(String way) {
        runTo(4);
        OffsetAndMetadata old = commit();
        Optional<Uuid> first = brokers.topicId;
        brokers.becomeAMirror();
        publish("8,1");
        startAndRunTo(5);
        cluster.erase(8);

        brokers.topicId = first;
        brokers.clusterId = "first";
        setCommit(Map.of("copied", commit(), "by hand", new OffsetAndMetadata(4), "old", old)
                .get(way));
        publish("5,6");
        startAndRunTo(6);
        assertThat(cluster.saved).contains("5,6").doesNotContain("8,1");

        publish("8,2");
        cluster.mayReadErasures = false;
        startAndRunTo(7);
        assertThat(cluster.saved).contains("8,2");
    }

    @Test
    void soIsWhatAnotherGroupHasReadButOnlyAgainstLaterErasures() {
        runTo(4);
        publish("8,1", "7,10");
        group = "replay";
        token = "operator";
        startAndRunTo(6);
        cluster.erase(8);
        publish("8,2");
        letters.clear();

        group = "tercet";
        token = "source";
        startAndRunTo(7);
        assertThat(letters).containsExactly("8,1");
        assertThat(cluster.saved)
                .contains("8,2")
                .doesNotContain("8,1")
                .filteredOn("7,10"::equals)
                .hasSize(2);
    }

    @Test
    void alsoIfItHasOvertakenThisSourceWhileThatRan() {
        runTo(4);
        PollLoop overtaken = loop;
        publish("8,1");
        group = "replay";
        startAndRunTo(5);
        cluster.erase(8);

        loop = overtaken;
        group = "tercet";
        brokers.stableEnd = 4;
        runFor(35);
        brokers.stableEnd = Long.MAX_VALUE;
        runTo(5);
        assertThat(cluster.saved).doesNotContain("8,1");
    }

    @Test
    void aFirstStartAlsoChecksWhatFollowsAnOpenTransaction() {
        cluster.offsets.clear();
        brokers.commits.clear();
        brokers.stableEnd = 1;
        startAndRunTo(1);
        brokers.stableEnd = Long.MAX_VALUE;
        runTo(4);
        assertThat(cluster.saved).doesNotContain("7,3");
    }

    @Test
    void aNumberThatIsErasedWhileAReplayIsBeingRefusedStaysErased() {
        setCommit(new OffsetAndMetadata(0));
        brokers.mostInAPoll = 1;
        brokers.stableEnd = 1;
        startAndRunTo(1);
        cluster.gate = new CompletableFuture<>();
        brokers.mostInAPoll = 3;
        brokers.stableEnd = Long.MAX_VALUE;
        stepUntil(KafkaSource.Progress::paused);
        cluster.erase(4);
        cluster.gate.complete(null);
        runTo(4);
        assertThat(cluster.saved).doesNotContain("4,5", "7,3").contains("7,9");
        assertThat(letters).containsExactly("7,3", "4,5");
    }

    @Test
    void aListThatLacksItsOldestErasuresStopsAReplayUntilTheOperatorAgrees() {
        cluster.erase(4);
        cluster.droppedErasures = 1;
        setCommit(new OffsetAndMetadata(0));
        start();
        assertEndsWith(ErrorCode.HISTORY_GONE, "--allow-unlisted-erasures");
        assertThat(cluster.saved).containsExactly("1,2");

        allowsUnlistedErasures = true;
        startAndRunTo(4);
        assertThat(letters).containsExactly("4,5");
    }

    @Test
    void eachFullPageOfTheListIsFetchedOnce() {
        LongStream.range(100, 200).forEach(cluster::erase);
        publish(copies(3_000, "5,6"));
        cluster.offsets.clear();
        brokers.commits.clear();
        cluster.heads.clear();
        cluster.pagesRead.set(0);
        startAndRunTo(3_004);
        assertThat(cluster.pagesRead).hasValueLessThanOrEqualTo(100 + cluster.heads.size());
    }

    /** It has moved the group's offset far ahead, and keeps one that no source can read. */
    @Test
    void anotherTokenNeitherMovesNorSpoilsTheGroupsOffset() {
        String topic = brokers.topicId.orElseThrow().toString();
        publish("5,6");
        for (Offsets.Advance advance : List.of(
                new Offsets.Advance(topic, "tercet", List.of(new Offsets.Move(0, null, "5:1:0:5:0:1"))),
                new Offsets.Advance(topic, "billing", List.of(new Offsets.Move(0, null, "42"))))) {
            cluster.at("oslo", "other", false)
                    .save(new Offsets.Head(advance, List.of()), new Edges(0), () -> Long.MAX_VALUE, _ -> {});
        }
        startAndRunTo(5);
        assertThat(Stream.concat(cluster.saved.stream(), letters.stream())).containsOnly("1,2", "4,5", "7,9", "5,6");
    }

    @Test
    void aSourceWithAnotherTokenGoesOnWhereTheGroupsCommitSaysAndBack() {
        token = "another";
        assertNothingIsRepeated();
        token = "source";
        publish("5,6");
        startAndRunTo(5);
        assertThat(cluster.saved).containsExactly("1,2", "4,5", "7,9", "5,6");
    }

    @Test
    void anOffsetOfFormat11IsFollowed() {
        String topic = brokers.topicId.orElseThrow().toString();
        cluster.offsets.clear();
        cluster.offsets.put(
                new FakeCluster.Key(topic, group, 0, site, null),
                new Offsets.Entry(site, group, 0, "3:1:0:3:0:1", 1, null));
        setCommit(new OffsetAndMetadata(1, "tercet cluster production; site oslo; topic " + topic));
        assertNothingIsRepeated();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void brokersThatArePutBackFromACopyStopTheSourceUntilItIsReset(boolean isRestarted) {
        runTo(4);
        runFor(5);
        brokers.putBack(2, 1);
        publish("8,10", "8,11", "8,12");
        if (isRestarted) {
            start();
        }
        assertEndsWith(ErrorCode.HISTORY_GONE, "restored from a copy");
        setCommit(new OffsetAndMetadata(1));
        startAndRunTo(5);
        assertThat(cluster.saved).contains("8,10", "8,11", "8,12").doesNotContain("7,3");
    }

    @Test
    void soDoThoseWhoseEpochHasFallen() {
        brokers.electLeader();
        publish("5,6");
        runTo(5);
        brokers.putBack(2, 1);
        start();
        assertEndsWith(ErrorCode.HISTORY_GONE, "fallen from 2 to 1");
    }

    @Test
    void theLastMessageMayBeMissingOnlyFromACompactedTopic() {
        brokers.hidden.add(2L);
        start();
        assertEndsWith(ErrorCode.HISTORY_GONE, "restored from a copy");
        brokers.isCompacted = true;
        assertNothingIsRepeated();
    }

    @Test
    void ifTheCopyWasMadeBetweenTwoEpochsTheSourceGoesBackToThere() {
        runTo(4);
        brokers.electLeader();
        publish("5,6", "5,7");
        runTo(6);
        brokers.putBack(4, 2);
        publish("8,10", "8,11", "8,12");
        startAndRunTo(7);
        assertThat(cluster.saved).endsWith("5,7", "8,10", "8,11", "8,12");
    }

    /** The brokers then report a cut, but only at the end of what they took under the epoch that they gave out again. */
    @Test
    void alsoIfTheyHaveHadAnotherLeaderSince() {
        runTo(4);
        brokers.electLeader();
        publish("5,6", "5,7", "5,8");
        runTo(7);
        brokers.putBack(4, 2);
        publish("8,10", "8,11");
        brokers.electLeader();
        publish("8,12", "8,13");
        startAndRunTo(8);
        assertThat(cluster.saved).endsWith("5,8", "8,10", "8,11", "8,12", "8,13");
    }

    /** The first replica has two calls that the second lacks, and a number in them is erased. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aReplicaThatReturnsWithItsLostEndLosesNothingAndUndoesNoErasure(int meanwhile) {
        runTo(4);
        var behind = brokers.replica();
        publish("8,1", "5,6");
        runTo(6);
        cluster.erase(8);
        var ahead = brokers.replica();
        brokers.electUncleanly(behind);
        publish(copies(meanwhile, "9,1"));
        runTo(4 + meanwhile);

        brokers.electUncleanly(ahead);
        publish("8,2", "8,3");
        runTo(8);
        assertThat(cluster.saved).contains("8,2", "8,3").doesNotContain("8,1");
        assertThat(letters).containsExactly("8,1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostEndIsAlsoNoticedStraightAfterAnotherOrAReset(boolean isReset) {
        publish("5,6");
        runTo(5);
        if (isReset) {
            setCommit(new OffsetAndMetadata(4));
            brokers.stableEnd = 4;
            start();
        } else {
            brokers.loseFrom(4);
        }
        runTo(4);
        runFor(1);
        brokers.stableEnd = Long.MAX_VALUE;
        brokers.loseFrom(2);
        publish("8,10", "8,11", "8,12", "8,13");
        startAndRunTo(6);
        assertThat(cluster.saved).contains("8,10", "8,11", "8,12", "8,13");
    }

    @Test
    void aCommitThatOutlivesItsTopicIsNoMirrors() {
        OffsetAndMetadata stale = commit();
        brokers.createTopicAgain();
        setCommit(stale);
        publish("8,10", "8,11", "8,12", "8,13");
        startAndRunTo(4);
        assertThat(cluster.saved).contains("8,10", "8,11", "8,12", "8,13");
    }

    /** The old source ran on after the finalizing, and was killed before it had committed its last batch. */
    @Test
    void theOffsetThatASourceOfFormat11HasMovedUnderAnotherNameIsFollowedToo() {
        String topic = brokers.topicId.orElseThrow().toString();
        cluster.offsets.clear();
        for (Offsets.Entry entry : List.of(
                new Offsets.Entry(site, group, 0, "1:1:0:1:0:1", 1, null),
                new Offsets.Entry(site, group, 0, "3:1:0:3:0:1", 2, "old"))) {
            cluster.offsets.put(new FakeCluster.Key(topic, group, 0, site, entry.owner()), entry);
        }
        setCommit(new OffsetAndMetadata(2, "tercet cluster production; site oslo; topic " + topic));
        assertNothingIsRepeated();
    }

    @Test
    void aDeposedLeaderThatStillAnswersForTheOffsetsStopsNothing() {
        brokers.staleEpoch = 0;
        assertNothingIsRepeated();
        runFor(100);
        publish("5,6");
        runTo(5);
    }

    @Test
    void aTopicBesideThisOneIsNoMirrorWhateverItsName() {
        Offsets.Advance opening = new Openings(
                        cluster.at(site, token, false).offsetsIn(Openings.TOPIC), brokers.clusterId)
                .next("another id", "calls.sms");
        cluster.at(site, token, false)
                .save(new Offsets.Head(opening, List.of()), new Edges(0), () -> Long.MAX_VALUE, _ -> {});
        assertNothingIsRepeated();
    }

    @Test
    @KnownBug(page = "mirrors-are-known-by-their-names", failsWith = "the later call")
    void norIsAnotherSitesOwnTopicOfTheSameName() {
        Destination madrid = cluster.at("madrid", token, false);
        Offsets.Advance opening =
                new Openings(madrid.offsetsIn(Openings.TOPIC), "madrid's").next("another id", "calls");
        madrid.save(new Offsets.Head(opening, List.of()), new Edges(0), () -> Long.MAX_VALUE, _ -> {});
        startAndRunTo(4);
        assertThat(cluster.saved).as("the later call").contains("7,9");
    }

    @Test
    @KnownBug(page = "mirrors-are-known-by-their-names", failsWith = "the erased call")
    void aMirrorUnderAnUnrelatedNameUndoesNoErasure() {
        runTo(4);
        publish("8,1");
        Destination atMirror = cluster.at(site, token, false);
        Offsets.Advance opening =
                new Openings(atMirror.offsetsIn(Openings.TOPIC), "mirror").next("another id", "spare");
        atMirror.save(new Offsets.Head(opening, List.of()), Edges.wrap(8, 1), () -> Long.MAX_VALUE, _ -> {});
        cluster.erase(8);
        startAndRunTo(5);
        assertThat(cluster.saved).as("the erased call").doesNotContain("8,1");
    }
}
