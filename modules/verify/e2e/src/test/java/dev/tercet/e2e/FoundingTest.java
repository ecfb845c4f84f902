package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose file does not describe the cluster as it is. Each test begins with three nodes that hold a clique. */
class FoundingTest {
    private static final Clique CLIQUE = new Clique(20);

    @TempDir
    private Path folder;

    private Machines machines;

    @BeforeEach
    void found() throws Exception {
        machines = new Machines(folder);
        machines.start(machines.file(11, 21, 31), 11, 21, 31);
        machines.found(11);
        settle(11);
        ingest(11, CLIQUE);
    }

    @AfterEach
    void stop() {
        machines.close();
    }

    @Test
    void allMachinesAreReplacedInOneChange() throws Exception {
        Path next = machines.file(12, 22, 32);
        machines.start(next, 12, 22, 32);
        machines.found(12);
        settle(12);

        machines.tercet(11, "replan", "--config", next).exitsWith(0);

        settle(12);
        assertThat(edgesAt(12)).isEqualTo(CLIQUE.edges());
    }

    @Test
    void newMachinesThatHaveAcknowledgedABatchAreNotTakenOver() throws Exception {
        Path next = machines.file(12, 22, 32);
        machines.start(next, 12, 22, 32);
        machines.found(12);
        settle(12);
        ingest(12, new Clique(3));

        assertThat(machines.tercet(11, "replan", "--config", next).exitsWith(2).err())
                .contains("another cluster", "it has 3 edges");
        assertThat(edgesAt(12)).isEqualTo(3);
    }

    @Test
    void nodesWhoseVolumesAreAllMissingFoundAClusterOnlyOnAnOrder() throws Exception {
        assertThat(machines.tercet(11, "found", "--data", machines.data(11))
                        .exitsWith(2)
                        .err())
                .contains("belongs to a cluster already");
        machines.kill(11, 21, 31);
        for (int node : new int[] {11, 21, 31}) {
            Files.move(machines.data(node), folder.resolve("unmounted-" + node));
        }
        machines.reboot();

        machines.start(machines.file(11, 21, 31), 11, 21, 31);

        for (int node : new int[] {11, 21, 31}) {
            machines.process(node).awaitLog("is empty, and has heard of no cluster");
        }
        machines.found(21);
        settle(11);
        assertThat(edgesAt(11)).isZero();
    }

    @Test
    void aReplanWaitsForNewMachinesThatAreFounding() throws Exception {
        Path next = machines.file(12, 22, 32);
        machines.start(next, 12, 22, 32);
        Program order = machines.tercet(12, "found", "--data", machines.data(12));
        Instant deadline = Instant.now().plusSeconds(300);
        while (!(machines.process(12).err() + machines.process(22).err()).contains("starts without a leader")) {
            assertThat(Instant.now()).as("the wait for a new voter").isBefore(deadline);
            Thread.sleep(100);
        }

        machines.tercet(11, "replan", "--config", next, "--timeout", "300s").exitsWith(0);

        order.exitsWith(0);
        settle(12);
        assertThat(edgesAt(12)).isEqualTo(CLIQUE.edges());
    }

    @Test
    void newMachinesThatHaveAcknowledgedAnErasureAreNotTakenOver() throws Exception {
        Path next = machines.file(12, 22, 32);
        machines.start(next, 12, 22, 32);
        machines.found(12);
        settle(12);
        machines.tercet(12, "erase", "4790000001").exitsWith(0);

        assertThat(machines.tercet(11, "replan", "--config", next).exitsWith(2).err())
                .contains("another cluster", "it has erasures");
    }

    @Test
    void aReplanDoesNotAskWhoHasTheAddressesThatTheMachinesHaveLeft(@TempDir Path elsewhere) throws Exception {
        machines.kill(11, 21, 31);
        machines.move();
        Path next = machines.file(11, 21, 31);
        try (Machines strangers = new Machines(elsewhere)) {
            strangers.start(strangers.file(11, 21, 31), 11, 21, 31);
            strangers.found(11);
            strangers.awaitJoined(11, 21, 31);
            machines.start(next, 11, 21, 31);
            machines.awaitJoined(11, 21, 31);

            machines.tercet(11, "replan", "--config", next).exitsWith(0);
        }

        settle(11);
        assertThat(edgesAt(11)).isEqualTo(CLIQUE.edges());
    }

    @Test
    void aVoterRestartsWithAFileThatNamesNoOtherRunningNode() throws Exception {
        Path next = machines.file(12, 22, 31);
        machines.kill(31);
        machines.start(next, 12, 22, 31);

        machines.tercet(11, "replan", "--config", next).exitsWith(0);

        settle(12);
        assertThat(edgesAt(12)).isEqualTo(CLIQUE.edges());
    }

    @Test
    void votersThatAreStartedBeforeTheyAreRestoredFoundNothing() throws Exception {
        Path backups = folder.resolve("backups");
        machines.tercet(11, "backup", "--to", backups).exitsWith(0);
        machines.kill(11, 21, 31);
        Path next = machines.file(12, 13, 22, 32);
        Path seed = Files.writeString(folder.resolve("seed"), "0123456789abcdef");

        machines.start(next, 12, 22, 32);
        Program order = machines.tercet(12, "found", "--data", machines.data(12));
        machines.process(12).awaitLog("It has not heard from [node-13]");
        machines.kill(22, 32);
        for (int node : new int[] {13, 22, 32}) {
            machines.tercet(
                            node,
                            "restore",
                            "--from",
                            backups,
                            "--config",
                            next,
                            "--seed-file",
                            seed,
                            "--name",
                            Machines.name(node),
                            "--data",
                            machines.data(node))
                    .exitsWith(0);
        }
        machines.start(next, 13, 22, 32);
        order.exitsWith(0);

        settle(12);
        assertThat(edgesAt(12)).isEqualTo(CLIQUE.edges());
    }

    private void settle(int node) throws Exception {
        machines.process(node).awaitLog("has joined the cluster");
        machines.tercet(node, "status", "--wait", "--timeout", "300s").exitsWith(0);
    }

    private void ingest(int node, Clique clique) throws Exception {
        machines.tercet(node, "ingest", Files.write(folder.resolve(clique.size() + ".csv"), clique.lines()))
                .exitsWith(0);
    }

    private long edgesAt(int node) throws Exception {
        return machines.tercet(node, "count", "--json")
                .json(JsonNode.class)
                .get("edges")
                .asLong();
    }
}
