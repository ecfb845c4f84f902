package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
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
        majority.join(new RetiredVoters(retired, retired, retired));

        assertThat(List.of(Set.of(1L, 2L, 3L), Set.of(1L, 2L, 4L), Set.of(1L, 2L, 5L)))
                .noneMatch(majority::containsQuorum);
        assertThat(List.of(Set.of(4L, 5L), Set.of(3L, 4L, 5L))).allMatch(majority::containsQuorum);
    }

    /** Voter 5 led, and has died before voter 3 could catch up. */
    @Test
    void aJoiningVoterMakesAQuorumOfTheSeatsThatAreLeft() {
        majority.join(RetiredVoters.gone(List.of(1L, 2L)));
        assertThat(majority.containsQuorum(Set.of(3L, 4L))).isTrue();
    }

    @Test
    void aJoiningVoterCountsASeatThatIsNotGoneYet() {
        majority.join(new RetiredVoters(List.of(1L, 2L), List.of(1L), List.of(1L)));
        assertThat(List.of(Set.of(3L, 4L), Set.of(1L, 3L, 4L), Set.of(2L, 3L, 4L)))
                .noneMatch(majority::containsQuorum);
    }

    /** Voter 2 is being restored. */
    @Test
    void aJoiningVoterReportsWhoWasRetiredAsItJoined() {
        majority.join(new RetiredVoters(List.of(1L), List.of(1L, 2L), List.of(1L)));
        assertThat(majority.retired()).containsExactly(1L);
    }

    @Test
    @KnownBug(page = "joiner-missed-a-restore", failsWith = "three of five voters, one of them restored")
    void aJoiningVoterCountsOneThatHasBeenRestoredSince() {
        majority.join(RetiredVoters.gone(List.of(1L)));
        majority.catchUpWith(List.of(
                new ColdStart.Report(4, ColdStart.State.LEADERLESS, 9, 9L << 32, 9, 7),
                new ColdStart.Report(1, ColdStart.State.LEADERLESS, 9, 9L << 32, 9, 7)));
        assertThat(majority.containsQuorum(Set.of(1L, 3L, 4L)))
                .as("three of five voters, one of them restored")
                .isTrue();
    }

    /** Its disk may be old. */
    @Test
    void aVoterThatStartsColdNeedsAMajorityOfAllTheSeats() {
        majority.ignoreUntilCaughtUp(List.of(1L, 2L));
        assertThat(List.of(Set.of(3L, 4L), Set.of(1L, 3L, 4L))).noneMatch(majority::containsQuorum);
    }
}
