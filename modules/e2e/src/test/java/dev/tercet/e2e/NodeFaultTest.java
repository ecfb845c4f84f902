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
        Drill.run("node-loss", Topology.halvard(), Drill.TWO_NODES_A_SITE.withIsolation(), drill -> {
            LocalCluster cluster = drill.cluster;
            lose(drill, "killed-leader", drill.leader(), cluster::kill, cluster::start);
            lose(drill, "paused-leader", drill.leader(), cluster::pause, cluster::resume);
            lose(drill, "isolated-leader", drill.leader(), cluster::isolate, _ -> cluster.heal());
            lose(drill, "killed", "singapore-2", cluster::kill, cluster::start);
            lose(drill, "paused", "oslo-1", cluster::pause, cluster::resume);
            lose(drill, "isolated", "madrid-2", cluster::isolate, _ -> cluster.heal());
        });
    }

    private static void lose(Drill drill, String how, String node, Consumer<String> harm, Consumer<String> undo)
            throws Exception {
        harm.accept(node);
        drill.during(Kind.NODE, how + ":" + node, drill::outlast);
        assertThat(drill.status("oregon")
                        .or(() -> drill.status("virginia"))
                        .orElseThrow()
                        .redundant())
                .as("status claims redundancy without %s, whose twin is now alone", node)
                .isFalse();
        undo.accept(node);
        drill.awaitWhole();
    }

    @Test
    void aNodeMayReturnWithAnEmptyOldOrCorruptDisk() throws Exception {
        Drill.run("bad-disks", drill -> {
            String leader = drill.leader();
            Path backup = backUp(drill, leader);
            Path otherBackup = backUp(drill, "oregon-2");
            returnWith(drill, "empty", "madrid-2", Disks::delete);
            returnWith(drill, "old", leader, data -> Disks.copy(backup, data));
            returnWith(drill, "old", "oregon-2", data -> Disks.copy(otherBackup, data));
            returnWith(drill, "empty", drill.leader(), Disks::delete);
            returnWith(drill, "corrupt", "oslo-2", data -> Disks.corrupt(data, 1));
            returnWith(drill, "corrupt", "oslo-1", data -> Disks.corrupt(data, 2));

            // Oslo's answers now come only from what the last node rebuilt from the one before.
            drill.cluster.kill("oslo-2");
            drill.during(Kind.NODE, "killed:oslo-2", drill::outlast);
            Disks.delete(backup);
            Disks.delete(otherBackup);
        });
    }

    /** As a snapshot of a running machine's disk would be, with its ledgers open. */
    static Path backUp(Drill drill, String node) throws Exception {
        Path backup = drill.cluster.directory().resolveSibling(node + ".old");
        drill.cluster.pause(node);
        Thread.sleep(100);
        Disks.copy(drill.data(node), backup);
        drill.cluster.resume(node);
        drill.awaitWhole();
        return backup;
    }

    private interface Damage {
        void to(Path data) throws IOException;
    }

    private static void returnWith(Drill drill, String disk, String node, Damage damage) throws Exception {
        drill.cluster.kill(node);
        drill.during(Kind.NODE, disk + ":" + node, () -> {
            damage.to(drill.data(node));
            drill.cluster.start(node);
            drill.awaitWhole();
        });
    }
}
