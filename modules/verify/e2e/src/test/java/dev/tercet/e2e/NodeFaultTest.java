package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.checker.Fault.Kind;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** One node at a time. None of this excuses a stale T, or a pause in ingest or answers. */
@Execution(ExecutionMode.CONCURRENT)
class NodeFaultTest {
    @Test
    void anyNodeMayBeKilledPausedOrIsolated() throws Exception {
        Scenario.run("node-loss", Topology.halvard(), Scenario.TWO_NODES_A_SITE.withIsolation(), scenario -> {
            LocalCluster cluster = scenario.cluster;
            assertThat(Stranger.askVoter(cluster, scenario.leader())).isEqualTo(Stranger.UNAUTHENTICATED);
            lose(scenario, "killed-leader", scenario.leader(), cluster::kill, cluster::start);
            lose(scenario, "paused-leader", scenario.leader(), cluster::pause, cluster::resume);
            lose(scenario, "isolated-leader", scenario.leader(), cluster::isolate, _ -> cluster.heal());
            lose(scenario, "killed", "singapore-2", cluster::kill, cluster::start);
            lose(scenario, "paused", "oslo-1", cluster::pause, cluster::resume);
            lose(scenario, "isolated", "madrid-2", cluster::isolate, _ -> cluster.heal());
        });
    }

    private static void lose(Scenario scenario, String how, String node, Consumer<String> harm, Consumer<String> undo)
            throws Exception {
        harm.accept(node);
        scenario.during(Kind.NODE, how + ":" + node, scenario::outlast);
        assertThat(scenario.status("oregon")
                        .or(() -> scenario.status("virginia"))
                        .orElseThrow()
                        .redundant())
                .as("status claims redundancy without %s, whose peer replica is now alone", node)
                .isFalse();
        undo.accept(node);
        scenario.awaitWhole();
    }

    @Test
    void aNodeMayReturnWithAnEmptyOldOrCorruptDisk() throws Exception {
        Scenario.run("bad-disks", scenario -> {
            String leader = scenario.leader();
            Path backup = backUp(scenario, leader);
            Path otherBackup = backUp(scenario, "oregon-2");
            returnWith(scenario, "empty", "madrid-2", Disks::delete);
            returnWith(scenario, "old", leader, data -> Disks.copy(backup, data));
            returnWith(scenario, "old", "oregon-2", data -> Disks.copy(otherBackup, data));
            returnWith(scenario, "empty", scenario.leader(), Disks::delete);
            returnWith(scenario, "corrupt", "oslo-2", data -> Disks.corrupt(data, 1));
            returnWith(scenario, "corrupt", "oslo-1", data -> Disks.corrupt(data, 2));

            // Oslo's answers now come only from what the last node rebuilt from the one before.
            scenario.cluster.kill("oslo-2");
            scenario.during(Kind.NODE, "killed:oslo-2", scenario::outlast);
            Disks.delete(backup);
            Disks.delete(otherBackup);
        });
    }

    /** As a snapshot of a running machine's disk would be, with its ledgers open. */
    static Path backUp(Scenario scenario, String node) throws Exception {
        Path backup = scenario.cluster.directory().resolveSibling(node + ".old");
        scenario.cluster.pause(node);
        scenario.during(Kind.NODE, "paused:" + node, () -> {
            Thread.sleep(100);
            Disks.copy(scenario.data(node), backup);
        });
        scenario.cluster.resume(node);
        scenario.awaitWhole();
        return backup;
    }

    private interface Damage {
        void to(Path data) throws IOException;
    }

    private static void returnWith(Scenario scenario, String disk, String node, Damage damage) throws Exception {
        scenario.cluster.kill(node);
        scenario.during(Kind.NODE, disk + ":" + node, () -> {
            damage.to(scenario.data(node));
            scenario.cluster.start(node);
            scenario.awaitWhole();
        });
    }
}
