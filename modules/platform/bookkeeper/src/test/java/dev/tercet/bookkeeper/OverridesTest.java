package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Registry;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The system properties by which an operator takes the voters into their own hands. */
@Tag("slow")
class OverridesTest {
    @AfterEach
    void forget() {
        System.clearProperty("tercet.trustVoterDisk");
        System.clearProperty("tercet.zookeeper");
    }

    @Test
    void aTrustedDiskVotesAlthoughTooFewVotersAreLeftToCheckIt(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(3, root, null)) {
            cluster.start(0, 1, 2);
            assertThat(cluster.node(0)
                            .registry()
                            .write("key", new byte[] {7}, Registry.ABSENT)
                            .join())
                    .isTrue();
            cluster.stop(1, 2);
            cluster.reboot(1);
            cluster.launch(1);
            cluster.awaitVoter(1);
            Thread.sleep(2000);
            assertThat(cluster.hasStarted(1)).isFalse();
            cluster.stop(1);

            System.setProperty("tercet.trustVoterDisk", "true");
            cluster.start(1);

            Registry registry = cluster.node(1).registry();
            assertThat(Outcomes.answer(() -> registry.read("key")).bytes()).containsExactly(7);
        }
    }

    @Test
    void eachWordIsTakenOnceEvenIfTheDiskForgetsThat(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(3, root, null)) {
            cluster.start(0, 1, 2);
            Outcomes.await("the voters have caught up", () -> cluster.hasCopy(0) && cluster.hasCopy(1));
            cluster.stop(1, 2);
            cluster.backUp(1);
            System.setProperty("tercet.trustVoterDisk", "true");
            cluster.start(1);
            Registry registry = cluster.node(0).registry();
            Outcomes.await(
                    "the use is noted",
                    () -> registry.read("trusted-host-1")
                            .handle((found, _) -> found != null && found.bytes().length > 0)
                            .join());

            cluster.stop(1);
            assertWaits(cluster);
            cluster.rollBack(1);
            assertWaits(cluster);

            System.setProperty("tercet.trustVoterDisk", "again");
            cluster.start(1);
        }
    }

    private static void assertWaits(TestCluster cluster) throws Exception {
        cluster.reboot(1);
        cluster.launch(1);
        cluster.awaitVoter(1);
        Thread.sleep(4000);
        assertThat(cluster.hasStarted(1)).isFalse();
        cluster.stop(1);
    }

    @Test
    void anotherEnsembleTakesTheVotersPlace(@TempDir Path root) throws Exception {
        try (TestCluster ensemble = new TestCluster(3, root.resolve("ensemble"), null);
                TestCluster cluster = new TestCluster(2, root.resolve("cluster"), null)) {
            ensemble.start(0, 1, 2);
            System.setProperty(
                    "tercet.zookeeper",
                    ensemble.topology.sites().stream()
                            .map(site -> "localhost:" + site.nodes().getFirst().registryPort())
                            .collect(Collectors.joining(",")));
            cluster.start(0, 1);
            ensemble.stop(0);

            Ledgers ledgers = cluster.node(0).ledgers();
            Ledgers.Writer writer =
                    Outcomes.answer(() -> ledgers.create(new Ledgers.Author("log", 1), "host-0", "host-1"));
            writer.append(new byte[] {7}).join();

            assertThat(ledgers.read("host-1", writer.id(), 0).join().bytes()).containsExactly(7);
            assertThat(cluster.data(0).resolve("voter")).doesNotExist();
        }
    }
}
