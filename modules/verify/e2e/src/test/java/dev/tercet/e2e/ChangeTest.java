package dev.tercet.e2e;

import dev.tercet.checker.Fault.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Growing, shrinking and replanning under load, here with TLS on every connection. */
@Execution(ExecutionMode.CONCURRENT)
class ChangeTest {
    @Test
    void theClusterMayGrowAndReplanWhileANodeFails() throws Exception {
        Scenario.run("change-with-tls", Clique.threeSites(), Scenario.TWO_NODES_A_SITE.withTls(), scenario -> {
            scenario.during(Kind.CHANGE, "add", () -> {
                String added = scenario.cluster.add("madrid");
                scenario.awaitWhole();
                scenario.awaitStatus(
                        "the new node has work",
                        status -> status.nodes().stream()
                                .anyMatch(node -> node.name().equals(added) && node.work() > 0));
            });
            scenario.during(Kind.CHANGE, "add-and-kill:madrid-2", () -> {
                scenario.cluster.add("madrid");
                scenario.cluster.kill("madrid-2");
                scenario.outlast();
                scenario.cluster.start("madrid-2");
                scenario.cluster.client().replan(null);
                scenario.awaitWhole();
            });
            scenario.during(Kind.CHANGE, "remove-a-voter", () -> {
                scenario.cluster.remove("madrid-1");
                scenario.awaitWhole();
            });
            // Of three voters, only oslo's and the new one are left, so T goes on only if that one votes.
            scenario.during(Kind.CHANGE, "kill-another-voter", () -> {
                String voter = scenario.cluster.topology().nodeNames(2).getFirst();
                scenario.cluster.kill(voter);
                long killed = System.currentTimeMillis();
                scenario.awaitStatus("T goes on", status -> status.watermark() > killed);
                scenario.cluster.start(voter);
                scenario.awaitWhole();
            });
        });
    }
}
