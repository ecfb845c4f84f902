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
        Scenario.run("partial-partitions", Topology.halvard(), Scenario.TWO_NODES_A_SITE.withIsolation(), scenario -> {
            lose(scenario, "oslo-2", "madrid", "virginia", "singapore");
            lose(scenario, "oregon-2", "oslo", "madrid", "virginia", "singapore");
            lose(scenario, "singapore-1", "singapore-2");
            String leader = scenario.leader();
            lose(
                    scenario,
                    leader,
                    scenario.cluster.otherSites(scenario.siteOf(leader)).toArray(String[]::new));
        });
    }

    private static void lose(Scenario scenario, String node, String... peers) throws Exception {
        scenario.cluster.isolate(node, peers);
        scenario.during(Kind.NODE, node + "-loses:" + String.join("+", peers), scenario::outlast);
        scenario.cluster.heal();
        scenario.awaitWhole();
    }
}
