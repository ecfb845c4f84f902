package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.tercet.bookkeeper.ColdStart.State;
import dev.tercet.platform.Registry;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 moves to another machine. Its first machine keeps its disk and its memory, which agree with each other. */
@Tag("slow")
class MovedVoterTest {
    private TestCluster cluster;
    private byte[] firstMachine;

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** Nodes 0 and 2 miss the move, and would be a quorum with the old disk. */
    @Test
    void oneLaggingVoterOfFiveDoesNotLetItVoteOnItsOldDisk(@TempDir Path root) throws Exception {
        found(5, root);
        Voter.Reply beforeTheMove = cluster.replyOf(0, 1);
        cluster.stop(0);
        leaveTheFirstMachine();
        cluster.start(1);
        awaitRemembered(3, 1);
        cluster.stop(1, 2, 3, 4);

        cluster.reboot(2);
        cluster.launch(2);
        cluster.awaitVoter(2);
        cluster.standIn(
                0,
                new Voter.Reply(
                        beforeTheMove.report().in(State.LEADERLESS),
                        beforeTheMove.usedWords(),
                        beforeTheMove.memory(),
                        0));
        returnToTheFirstMachine();
        cluster.launch(1);
        cluster.awaitVoter(1);
        Thread.sleep(1000);
        assertThat(cluster.runningVoters())
                .as("the voters that run on two replies")
                .isEmpty();
        assertThat(List.of(1, 2)).noneMatch(cluster::hasStarted);

        // With a third reply, it gives up hope of a second witness.
        launchEmpty(3);
        assertItKeepsWaiting();
    }

    /** Otherwise the voters that let it join could fall behind without having heard of the move. */
    @Test
    void theOthersCommitTheMoveBeforeItJoins(@TempDir Path root) throws Exception {
        found(3, root);
        leaveTheFirstMachine();
        int port = cluster.topology.node(TestCluster.name(1)).orElseThrow().registryPort();
        // With its port taken, the voter gets as far as its permission to join.
        try (ServerSocket _ = new ServerSocket(port)) {
            cluster.start(1);
            Outcomes.await(
                    "it has set its state aside",
                    () -> Files.exists(cluster.data(1).resolve("voter.old")));
            Registry registry = cluster.node(0).registry();
            assertThat(Longs.fromByteArray(
                            answer(() -> registry.read(VoterMemory.key(2))).bytes()))
                    .isNotEqualTo(Longs.fromByteArray(firstMachine));
        }
    }

    /** On its word, the voter may have started cold on the second machine. */
    @Test
    void aVoterThatTheSecondMachineHasAskedDoesNotSpeakForTheFirst(@TempDir Path root) throws Exception {
        found(3, root);
        cluster.stop(2);
        leaveTheFirstMachine();
        assertItWaits();
        Outcomes.await("node 0 has been asked", () -> cluster.memoryKnownTo(0, 1) == VoterMemory.NO_TOKEN);
        cluster.stop(1);
        assertItWaitsOnTheFirstMachine();
    }

    /** Node 0 catches up with the first machine's token, and misses what the second machine commits with node 2. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatWasAskedWhileItWaited(boolean restartsSince, @TempDir Path root) throws Exception {
        found(3, root);
        Voter.Reply behind = new Voter.Reply(cluster.reportOf(1).in(State.WAITING), Map.of(), VoterMemory.NO_TOKEN, 0);
        leaveTheFirstMachine();
        Registry registry = cluster.node(0).registry();
        answer(() -> registry.write("key", new byte[1], Registry.ABSENT));
        cluster.stop(0, 2);
        cluster.reboot(0);
        cluster.reboot(2);
        cluster.launch(0, 2);
        askFromTheSecondMachine(0);
        askFromTheSecondMachine(2);
        if (restartsSince) {
            cluster.stop(0);
            cluster.reboot(0);
            cluster.launch(0);
        }
        cluster.standIn(1, behind);
        cluster.node(0);
        cluster.node(2);
        awaitRemembered(0, 2);

        cluster.stop(2);
        assertItWaitsOnTheFirstMachine();
    }

    @Test
    void aVoterSpeaksForTheFirstMachineAgainOnceItHasRunThere(@TempDir Path root) throws Exception {
        found(3, root);
        cluster.stop(1);
        askFromTheSecondMachine(0);
        cluster.start(1);
        awaitRemembered(0, 1);
        awaitRemembered(1, 0);

        cluster.stop(1, 2);
        cluster.start(1);
    }

    @Test
    void twoOfFiveThatHaveKeptRunningLetItVoteIfItHasNotMoved(@TempDir Path root) throws Exception {
        found(5, root);
        cluster.stop(1, 3, 4);
        cluster.start(1);
    }

    @Test
    void itKeepsItsMemoryUntilTheSecondOfTwoAnswers(@TempDir Path root) throws Exception {
        found(5, root);
        cluster.stop(1, 3, 4);
        Outcomes.await("node 0 has no leader", () -> cluster.stateOf(0) == State.LEADERLESS);
        launchEmpty(3);
        Runnable heal = cluster.silence(2);
        cluster.launch(1);
        cluster.awaitVoter(1);
        Thread.sleep(1000);
        heal.run();
        cluster.node(1);
    }

    private void launchEmpty(int node) throws Exception {
        Folders.delete(cluster.data(node));
        cluster.launch(node);
        cluster.awaitVoter(node);
    }

    private void found(int voters, Path root) throws Exception {
        cluster = new TestCluster(voters, root, null);
        cluster.start(IntStream.range(0, voters).toArray());
        for (int node = 0; node < voters; node++) {
            awaitRemembered(node, node == 1 ? 0 : 1);
        }
    }

    private void leaveTheFirstMachine() throws Exception {
        cluster.stop(1);
        Folders.delete(cluster.data(1).resolve("voter.old"));
        cluster.backUp(1);
        firstMachine = Files.readAllBytes(cluster.memory(1));
        cluster.reboot(1);
    }

    private void returnToTheFirstMachine() throws Exception {
        cluster.rollBack(1);
        Files.write(cluster.memory(1), firstMachine);
    }

    private void assertItWaitsOnTheFirstMachine() throws Exception {
        returnToTheFirstMachine();
        assertItWaits();
    }

    private void assertItWaits() throws InterruptedException {
        Outcomes.await("node 0 has no leader", () -> cluster.stateOf(0) == State.LEADERLESS);
        cluster.launch(1);
        cluster.awaitVoter(1);
        assertItKeepsWaiting();
    }

    private void assertItKeepsWaiting() throws InterruptedException {
        Outcomes.await("it waits", () -> cluster.stateOf(1) == State.WAITING);
        Thread.sleep(1000);
        assertThat(cluster.stateOf(1)).isEqualTo(State.WAITING);
    }

    private void askFromTheSecondMachine(int witness) {
        cluster.askUntilAnswered(witness, new Voter.Question(TestCluster.name(1), 2, 1, 42L));
    }

    /** The witness has then caught up, and its own memory agrees with its disk. */
    private void awaitRemembered(int witness, int voter) throws Exception {
        Outcomes.await("the witness knows the memory of node " + voter, () -> {
            if (!cluster.hasCopy(witness) || !cluster.hasCopy(voter)) {
                return false;
            }
            try (VoterMemory memory = VoterMemory.open(cluster.data(voter).resolve("voter"))) {
                return cluster.memoryKnownTo(witness, voter) == memory.token();
            }
        });
    }
}
