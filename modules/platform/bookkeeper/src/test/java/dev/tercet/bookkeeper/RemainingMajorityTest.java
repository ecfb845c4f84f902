package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import dev.tercet.model.Json;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemainingMajorityTest {
    private static final long STALE = 1;
    private static final long RESTORED = 2;

    @Test
    @KnownBug(page = "voter-that-missed-a-restore", failsWith = "three of five voters are a quorum")
    void aVoterThatMissedARestoreJoinsABareMajority(@TempDir Path folder) throws Exception {
        Map<Long, QuorumPeer.QuorumServer> members = new HashMap<>();
        for (long id = 1; id <= 5; id++) {
            members.put(
                    id, new QuorumPeer.QuorumServer(id, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
        }
        QuorumPeer peer = new QuorumPeer();
        peer.setMyid(STALE);
        ZKDatabase database = new ZKDatabase(new FileTxnSnapLog(folder.toFile(), folder.toFile()));
        try {
            storeAsRetired(database.getDataTree(), RESTORED);
            RemainingMajority majority = new RemainingMajority(members, peer, database);

            assertThat(majority.containsQuorum(Set.of(STALE, 3L, 4L))).isTrue();
            assertThat(majority.containsQuorum(Set.of(STALE, RESTORED, 3L)))
                    .as("three of five voters are a quorum")
                    .isTrue();
        } finally {
            database.close();
        }
    }

    private static void storeAsRetired(DataTree tree, long voter) throws Exception {
        String path = ZooRegistry.path(RetiredVoters.KEY);
        for (int slash = path.indexOf('/', 1); slash > 0; slash = path.indexOf('/', slash + 1)) {
            tree.createNode(path.substring(0, slash), new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, 1, 0);
        }
        byte[] document = Json.write(new RetiredVoters(List.of(voter), List.of(voter)));
        tree.createNode(path, document, ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, 1, 0);
    }
}
