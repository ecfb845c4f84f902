package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.bookkeeper.ColdStart.State;
import dev.tercet.model.Topology;
import dev.tercet.platform.Registry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Of three voters, the first keeps running, the second restarts, and the third is away. */
@Tag("slow")
class RestartedVoterTest {
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        Topology three = TestCluster.topology(3);
        Topology.Node successor = new Topology.Node(TestCluster.name(3), "localhost", TestCluster.freePorts(), 0);
        List<Topology.Site> sites = new ArrayList<>(three.sites());
        sites.set(1, sites.get(1).withNodes(List.of(sites.get(1).nodes().getFirst(), successor)));
        cluster = new TestCluster(new Topology(sites, three.links(), three.settings()), root, null);
        cluster.start(0, 1, 2);
        awaitRemembered();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void itVotesAtOnceOnItsOwnDiskButNotOnAnOldOne() throws Exception {
        cluster.stop(2);
        write("first");
        cluster.stop(1);
        cluster.backUp(1);
        cluster.start(1);
        write("second");
        cluster.stop(1);
        cluster.start(1);
        assertThat(read("second").version()).isZero();

        cluster.stop(1);
        cluster.rollBack(1);
        assertItWaits();
    }

    @Test
    void itWaitsIfItHasRunOnAnotherMachineSince() throws Exception {
        cluster.stop(1);
        cluster.backUp(1);
        byte[] firstMachine = Files.readAllBytes(cluster.memory(1));
        cluster.reboot(1);
        cluster.start(1);
        awaitRemembered();

        cluster.stop(1, 2);
        cluster.rollBack(1);
        Files.write(cluster.memory(1), firstMachine);
        assertItWaits();
    }

    @Test
    void itWaitsIfAnotherNodeHasHadItsSeatSince() throws Exception {
        Topology before = cluster.topology;
        cluster.start(3);
        cluster.stop(1);
        for (int node : List.of(0, 2, 3)) {
            cluster.node(node).learn(before.withoutNode(TestCluster.name(1)));
        }
        Outcomes.await("the successor has caught up", () -> cluster.hasCopy(3));
        Thread.sleep(2000);

        cluster.stop(2, 3);
        cluster.node(0).learn(before);
        assertItWaits();
    }

    private void assertItWaits() throws InterruptedException {
        Outcomes.await("the first voter has no leader", () -> cluster.stateOf(0) == State.LEADERLESS);
        cluster.launch(1);
        cluster.awaitVoter(1);
        Outcomes.await("it waits", () -> cluster.stateOf(1) == State.WAITING);
        Thread.sleep(1000);
        assertThat(cluster.stateOf(1)).isEqualTo(State.WAITING);
    }

    private void awaitRemembered() throws Exception {
        Outcomes.await("the first voter knows the second one's memory", () -> {
            try (VoterMemory memory = VoterMemory.open(cluster.data(1).resolve("voter"))) {
                return cluster.hasCopy(0) && cluster.hasCopy(1) && cluster.memoryKnownTo(0, 1) == memory.token();
            }
        });
    }

    private void write(String key) throws Exception {
        Registry registry = cluster.node(0).registry();
        answer(() -> registry.write(key, new byte[1], Registry.ABSENT));
    }

    private Registry.Document read(String key) throws Exception {
        Registry registry = cluster.node(1).registry();
        return answer(() -> registry.read(key));
    }
}
