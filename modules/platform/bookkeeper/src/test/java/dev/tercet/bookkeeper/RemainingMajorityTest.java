package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Voter 3 of five starts from nothing. Voters 1 and 2 are retired. */
class RemainingMajorityTest {
    private static final Lineage BEFORE = Lineage.NONE.next(11);
    private static final Lineage AT_JOIN = BEFORE.next(11);
    private static final Lineage AFTER = AT_JOIN.next(11);

    private ZKDatabase empty;
    private RemainingMajority majority;

    @BeforeEach
    void create(@TempDir Path folder) throws Exception {
        VoterFiles.createEmpty(folder);
        QuorumPeer peer = new QuorumPeer();
        peer.setMyid(3);
        empty = new ZKDatabase(new FileTxnSnapLog(folder.toFile(), folder.toFile()));
        majority = new RemainingMajority(VoterServer.members(new Voters(TestCluster.topology(5)).all()), peer, empty);
    }

    @AfterEach
    void close() throws Exception {
        empty.close();
    }

    /** They have not heard of their retirement. */
    @Test
    void aJoiningVoterMakesNoQuorumWithTheRetiredOnes() {
        List<Long> retired = List.of(1L, 2L);
        majority.join(new RetiredVoters(retired, retired, retired), AT_JOIN);

        assertThat(List.of(Set.of(1L, 2L, 3L), Set.of(1L, 2L, 4L), Set.of(1L, 2L, 5L)))
                .noneMatch(majority::containsQuorum);
        assertThat(List.of(Set.of(4L, 5L), Set.of(3L, 4L, 5L))).allMatch(majority::containsQuorum);
    }

    /** Voter 5 led, and has died before voter 3 could catch up. */
    @Test
    void aJoiningVoterMakesAQuorumOfTheSeatsThatAreLeft() {
        majority.join(RetiredVoters.gone(List.of(1L, 2L)), AT_JOIN);
        assertThat(majority.containsQuorum(Set.of(3L, 4L))).isTrue();
    }

    @Test
    void aJoiningVoterCountsASeatThatIsNotGoneYet() {
        majority.join(new RetiredVoters(List.of(1L, 2L), List.of(1L), List.of(1L)), AT_JOIN);
        assertThat(List.of(Set.of(3L, 4L), Set.of(1L, 3L, 4L), Set.of(2L, 3L, 4L)))
                .noneMatch(majority::containsQuorum);
    }

    /** Voter 2 is being restored. */
    @Test
    void aJoiningVoterReportsWhoWasRetiredAsItJoined() {
        majority.join(new RetiredVoters(List.of(1L), List.of(1L, 2L), List.of(1L)), AT_JOIN);
        assertThat(majority.retired()).containsExactly(1L);
    }

    @Test
    void aJoiningVoterCountsOneThatHasBeenRestoredSince() {
        majority.join(RetiredVoters.gone(List.of(1L)), AT_JOIN);
        majority.catchUpWith(List.of(report(4, AFTER), report(1, AFTER)));
        assertThat(majority.containsQuorum(Set.of(1L, 3L, 4L)))
                .as("three of five voters, one of them restored")
                .isTrue();
    }

    /** They would win against it, and lead without knowing that they had been retired. */
    @Test
    void aJoiningVoterCountsNoneWhoseOwnStateMayBeFromBeforeTheRetirement() {
        majority.join(RetiredVoters.gone(List.of(1L, 2L)), AT_JOIN);
        for (Lineage theirs : List.of(BEFORE, AT_JOIN, BEFORE.next(22).next(22))) {
            majority.catchUpWith(List.of(report(4, AFTER), report(1, theirs), report(2, theirs)));
            assertThat(majority.containsQuorum(Set.of(1L, 2L, 3L))).isFalse();
        }
    }

    @Test
    void aJoiningVoterDoesNotCountOnesThatOnlyFollowWhileTheyAreRetired() {
        majority.join(RetiredVoters.gone(List.of(1L, 2L)), AT_JOIN);
        majority.catchUpWith(List.of(report(1, AFTER, 1L, 2L), report(2, AFTER, 1L, 2L)));
        assertThat(majority.containsQuorum(Set.of(1L, 2L, 3L))).isFalse();
    }

    private static ColdStart.Report report(long voter, Lineage past, Long... retired) {
        return new ColdStart.Report(
                voter, ColdStart.State.LEADERLESS, 9, (9L << 32) + past.lastBeat(), 9, 7, List.of(retired), past);
    }

    /** Its disk may be old. */
    @Test
    void aVoterThatStartsColdNeedsAMajorityOfAllTheSeats() {
        majority.ignoreUntilCaughtUp(List.of(1L, 2L));
        assertThat(List.of(Set.of(3L, 4L), Set.of(1L, 3L, 4L))).noneMatch(majority::containsQuorum);
    }
}
