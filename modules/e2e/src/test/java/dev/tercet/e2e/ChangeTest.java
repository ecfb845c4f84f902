package dev.tercet.e2e;

import dev.tercet.checker.Fault.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Growing and replanning under load, here with TLS on every connection. */
@Execution(ExecutionMode.CONCURRENT)
class ChangeTest {
    @Test
    void theClusterMayGrowAndReplanWhileANodeFails() throws Exception {
        Drill.run("change-with-tls", Clique.threeSites(), Drill.TWO_NODES_A_SITE.withTls(), drill -> {
            drill.during(Kind.CHANGE, "add", () -> {
                int before = drill.status("oslo").orElseThrow().generation();
                String added = drill.cluster.add("madrid");
                drill.awaitStatus(
                        "the new node has work",
                        status -> status.generation() > before
                                && status.nodes().stream()
                                        .anyMatch(node -> node.name().equals(added) && node.work() > 0));
                drill.awaitWhole();
            });
            drill.during(Kind.CHANGE, "replan-and-kill:madrid-2", () -> {
                int next = drill.cluster.client().replan(null);
                drill.cluster.kill("madrid-2");
                drill.outlast();
                drill.cluster.start("madrid-2");
                drill.awaitStatus("the new plan answers", status -> status.generation() >= next);
                drill.awaitWhole();
            });
        });
    }
}
