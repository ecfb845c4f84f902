package dev.tercet.e2e;

import dev.tercet.checker.Fault.Kind;
import dev.tercet.model.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A node loses only some of its peers, so it is neither dead nor is a link. None of this excuses anything. */
@Execution(ExecutionMode.CONCURRENT)
class PartialPartitionTest {
    @Test
    void aNodeMayLoseSomeOfItsPeers() throws Exception {
        Drill.run("partial-partitions", Topology.halvard(), Drill.TWO_NODES_A_SITE.withIsolation(), drill -> {
            lose(drill, "oslo-2", "madrid", "virginia", "singapore");
            lose(drill, "oregon-2", "oslo", "madrid", "virginia", "singapore");
            lose(drill, "singapore-1", "singapore-2");
            String leader = drill.leader();
            lose(drill, leader, drill.cluster.otherSites(drill.siteOf(leader)).toArray(String[]::new));
        });
    }

    private static void lose(Drill drill, String node, String... peers) throws Exception {
        drill.cluster.isolate(node, peers);
        drill.during(Kind.NODE, node + "-loses:" + String.join("+", peers), drill::outlast);
        drill.cluster.heal();
        drill.awaitWhole();
    }
}
