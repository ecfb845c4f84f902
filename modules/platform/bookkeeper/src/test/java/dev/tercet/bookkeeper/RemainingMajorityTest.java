package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemainingMajorityTest {
    /** Voter 3 starts from nothing. Voters 1 and 2 are retired, and have not heard of it. */
    @Test
    void aJoiningVoterMakesNoQuorumWithTheRetiredOnes(@TempDir Path folder) throws Exception {
        VoterFiles.createEmpty(folder);
        QuorumPeer peer = new QuorumPeer();
        peer.setMyid(3);
        ZKDatabase empty = new ZKDatabase(new FileTxnSnapLog(folder.toFile(), folder.toFile()));
        RemainingMajority majority =
                new RemainingMajority(VoterServer.members(new Voters(TestCluster.topology(5)).all()), peer, empty);
        List<Long> retired = List.of(1L, 2L);
        majority.join(new RetiredVoters(retired, retired, retired));

        assertThat(List.of(Set.of(1L, 2L, 3L), Set.of(1L, 2L, 4L), Set.of(1L, 3L, 4L)))
                .noneMatch(majority::containsQuorum);
        assertThat(List.of(Set.of(4L, 5L), Set.of(3L, 4L, 5L))).allMatch(majority::containsQuorum);
        empty.close();
    }
}
