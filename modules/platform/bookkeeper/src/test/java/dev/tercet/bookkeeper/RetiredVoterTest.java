package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static dev.tercet.bookkeeper.Outcomes.failure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.opentest4j.TestAbortedException;

/** The last site is retired. */
@Tag("slow")
class RetiredVoterTest {
    private static final int MOST_SCENES = 5;

    private TestCluster cluster;

    @AfterEach
    void stop() {
        System.clearProperty(Vouching.PROPERTY);
        cluster.close();
    }

    @Test
    void theOthersRestartWithoutItEvenOnAnOldOrEmptyDisk(@TempDir Path root) throws Exception {
        cluster = new TestCluster(3, root, null);
        cluster.start(0, 1, 2);
        awaitCopy(1);
        cluster.stop(1);
        cluster.backUp(1);
        cluster.start(1);
        awaitCopy(1);
        cluster.stop(2);
        retire(List.of(2));
        put("key", new byte[] {7});

        cluster.stop(0, 1);
        cluster.rollBack(1);
        cluster.start(0, 1);
        assertThat(read(1, "key").bytes()).containsExactly(7);

        awaitCopy(1);
        cluster.stop(0);
        Folders.delete(cluster.data(0));
        cluster.start(0);
        assertThat(read(0, "key").bytes()).containsExactly(7);
    }

    /** Otherwise a write could lie only on it and on a disk that then comes back old. */
    @Test
    void itsVoteCountsForNothingUntilItIsRestored(@TempDir Path root) throws Exception {
        cluster = new TestCluster(3, root, null);
        cluster.start(0, 1, 2);
        awaitCopy(2);
        retire(List.of(2));
        cluster.stop(1);
        assertThat(failure(cluster.node(0).registry().read("key"))).isEqualTo(ErrorCode.NO_QUORUM);
        // A leader that it had helped to elect could commit nothing, and would keep a starting voter waiting.
        Outcomes.await("the leader has given up", () -> cluster.stateOf(0) == ColdStart.State.LEADERLESS);
        for (int look = 0; look < 40; look++) {
            Thread.sleep(50);
            assertThat(cluster.stateOf(0)).isEqualTo(ColdStart.State.LEADERLESS);
        }

        cluster.start(1);
        retire(List.of());
        awaitCopy(2);
        cluster.stop(1);
        put("key", new byte[] {7});
    }

    /** Starting on the operator's word puts the stale voter into the election as the end of a cut would. */
    @Test
    void aVoterThatMissedARestoreJoinsABareMajority(@TempDir Path root) throws Exception {
        cluster = new TestCluster(5, root, null);
        cluster.start(0, 1, 2, 3, 4);
        for (int node = 0; node < 5; node++) {
            awaitCopy(node);
        }
        retire(List.of(4));
        Outcomes.await(
                "it knows of the retirement",
                () -> !cluster.reportOf(3).retired().isEmpty());
        cluster.stop(3);
        retire(List.of());
        put("key", new byte[] {7});
        Outcomes.await(
                "it knows of the restore", () -> cluster.reportOf(4).retired().isEmpty());
        cluster.stop(1, 2);

        System.setProperty(Vouching.PROPERTY, "true");
        cluster.start(3);
        assertThat(read(3, "key").bytes()).containsExactly(7);
    }

    @Test
    void aMajorityOfTheRemainingVotersIsAQuorum(@TempDir Path root) throws Exception {
        cluster = new TestCluster(4, root, null);
        cluster.start(0, 1, 2, 3);
        awaitCopy(0);
        awaitCopy(1);
        awaitCopy(2);
        cluster.stop(3);
        retire(List.of(3));
        cluster.stop(2);
        assertThat(failure(cluster.node(0).registry().read("key")))
                .as("the failure of a read with two of the three remaining voters")
                .isNull();
    }

    @Test
    void itStaysUntilTheOthersHaveAQuorumWithoutIt(@TempDir Path root) throws Exception {
        cluster = new TestCluster(4, root, null);
        cluster.start(0, 1, 2, 3);
        for (int node = 0; node < 4; node++) {
            awaitCopy(node);
        }
        cluster.stop(2);
        cluster.awaitMissed(2);
        put(Registry.CLUSTER_RECORD, Json.write(Map.of("retired", List.of(3), "topology", cluster.topology)));
        FutureTask<Boolean> leaving = leaving(cluster.node(3));
        Thread.sleep(2000);
        assertThat(leaving).isNotDone();
        put("key", new byte[] {7});

        cluster.start(2);
        leaving.get(60, TimeUnit.SECONDS);
        cluster.stop(3);
        assertThat(read(2, "key").bytes()).containsExactly(7);
    }

    /** An election can spoil the scene, which is then set again. A failure is never tried again. */
    @Test
    void itAlsoStaysIfTheLeaderHasNotYetMissedAVoter(@TempDir Path root) throws Exception {
        for (int scene = 1; ; scene++) {
            try {
                retireBesideASilentVoter(Files.createDirectory(root.resolve("scene-" + scene)));
                return;
            } catch (TestAbortedException missed) {
                if (scene == MOST_SCENES) {
                    throw new AssertionError("No scene had a retirement beside a silent voter", missed);
                }
                cluster.close();
            }
        }
    }

    private void retireBesideASilentVoter(Path root) throws Exception {
        cluster = new TestCluster(4, root, null);
        cluster.start(0, 1, 2, 3);
        Voters voters = new Voters(cluster.topology);
        SilentFollower follower = new SilentFollower(cluster, voters.idsAt(List.of(1, 2)));
        Registry registry = cluster.node(0).registry();
        byte[] record = Json.write(Map.of("retired", List.of(3)));
        follower.staySilentDuring(() -> {
            Outcomes.await("the leader ignores the retired voter, or misses the silent one", () -> {
                // Only the first write takes effect. Its reply may be lost with the quorum.
                failure(registry.write(Registry.CLUSTER_RECORD, record, Registry.ABSENT));
                return !follower.retiredAtLeader().ignored().isEmpty() || follower.isMissed();
            });
            follower.assumeNotMissedEarly();
            assumeFalse(follower.retiredAtLeader().ignored().isEmpty(), "the leader has missed the silent voter first");
            follower.assumeNoElection();
            ErrorCode failure = failure(registry.read("key"));
            if (failure == null) {
                follower.assumeNoElection();
            }
            assertThat(failure)
                    .as("the failure of a read beside the silent voter")
                    .isNull();
        });
    }

    @Test
    void aRestoreDoesNotMakeItLeaveWhileItIsNeeded(@TempDir Path root) throws Exception {
        cluster = new TestCluster(4, root, null);
        cluster.start(0, 1, 2, 3);
        for (int node = 0; node < 4; node++) {
            awaitCopy(node);
        }
        cluster.stop(2);
        cluster.awaitMissed(2);
        put(Registry.CLUSTER_RECORD, Json.write(Map.of("retired", List.of(3))));
        FutureTask<Boolean> leaving = leaving(cluster.node(3));
        put(
                Registry.CLUSTER_RECORD,
                Json.write(Map.of("retired", List.of(), "pending", Map.of("invited", List.of(3)))));
        Thread.sleep(2000);
        assertThat(leaving).isNotDone();
        assertThat(cluster.node(3).awaitRestore()).as("it is to work again").isTrue();

        cluster.start(2);
        leaving.get(60, TimeUnit.SECONDS);
    }

    @Test
    void norDoesTheJoiningOfAnotherNodeOfItsSite(@TempDir Path root) throws Exception {
        cluster = new TestCluster(4, root, null);
        cluster.start(0, 1, 2, 3);
        for (int node = 0; node < 4; node++) {
            awaitCopy(node);
        }
        cluster.stop(2);
        cluster.awaitMissed(2);
        put(Registry.CLUSTER_RECORD, Json.write(Map.of("retired", List.of(3))));
        FutureTask<Boolean> leaving = leaving(cluster.node(3));
        put(Registry.CLUSTER_RECORD, Json.write(Map.of("retired", List.of())));
        assertThat(catchThrowable(() -> leaving.get(60, TimeUnit.SECONDS)))
                .as("the needed voter stays")
                .isInstanceOf(TimeoutException.class);
        leaving.cancel(true);
    }

    @Test
    void itsSeatReturnsOnlyWhenItDoes(@TempDir Path root) throws Exception {
        cluster = new TestCluster(4, root, null);
        cluster.start(0, 1, 2, 3);
        for (int node = 0; node < 4; node++) {
            awaitCopy(node);
        }
        cluster.stop(3);
        retire(List.of(3));
        put(Registry.CLUSTER_RECORD, Json.write(Map.of("retired", List.of())));
        Thread.sleep(1000);
        cluster.stop(2);
        put("key", new byte[] {7});

        Folders.delete(cluster.data(3));
        cluster.start(3);
        retire(List.of());
        assertThat(RetiredVoters.of(read(3, RetiredVoters.KEY))).isEqualTo(RetiredVoters.NONE);
        assertThat(read(3, "key").bytes()).containsExactly(7);
    }

    @Test
    void twoOfThreeRemainingVotersStartOnTheOperatorsWordThoughOneIsEmpty(@TempDir Path root) throws Exception {
        cluster = new TestCluster(4, root, null);
        cluster.start(0, 1, 2, 3);
        awaitCopy(0);
        awaitCopy(1);
        awaitCopy(2);
        cluster.stop(3);
        retire(List.of(3));
        cluster.stop(2);
        put("key", new byte[] {7});
        cluster.stop(0, 1);
        Folders.delete(cluster.data(1).resolve("voter"));

        System.setProperty(Vouching.PROPERTY, "true");
        cluster.start(0, 1);
        assertThat(read(1, "key").bytes()).containsExactly(7);
    }

    /** Two of five are retired. Node 1 holds a write with node 0 alone, and then comes back old. */
    @Test
    void theSmallerQuorumLosesNoWriteToAnOldDiskAndEndsWithARestore(@TempDir Path root) throws Exception {
        cluster = new TestCluster(5, root, null);
        cluster.start(0, 1, 2, 3, 4);
        for (int node = 0; node < 5; node++) {
            awaitCopy(node);
        }
        retire(List.of(3, 4));
        awaitVacant(2);
        cluster.stop(3, 4);
        cluster.backUp(1);
        cluster.stop(2);
        put("key", new byte[] {7});

        cluster.stop(0, 1);
        cluster.rollBack(1);
        cluster.launch(1, 2, 3, 4);
        cluster.awaitVoter(1);
        cluster.awaitVoter(2);
        Thread.sleep(1000);
        assertThat(List.of(1, 2, 3, 4)).noneMatch(cluster::hasStarted);
        cluster.start(0);
        assertThat(read(0, "key").bytes()).containsExactly(7);

        // The sites return while one of the three is away.
        for (int node = 0; node < 5; node++) {
            cluster.node(node);
            awaitCopy(node);
        }
        cluster.stop(2);
        retire(List.of());
        cluster.stop(1);
        assertThat(read(0, "key").bytes()).containsExactly(7);
    }

    /** Done once the retired node would exit. A restored one stays. */
    private static FutureTask<Boolean> leaving(Storage retired) {
        FutureTask<Boolean> leaving = new FutureTask<>(() -> {
            while (retired.awaitRestore()) {
                Thread.sleep(250);
            }
            return true;
        });
        Thread.ofPlatform().daemon().start(leaving);
        return leaving;
    }

    private void awaitVacant(int seats) throws Exception {
        Registry registry = cluster.node(0).registry();
        Outcomes.await(
                "the seats are gone",
                () -> registry.read(RetiredVoters.KEY)
                        .handle((found, _) -> found != null
                                && RetiredVoters.of(found).vacant().size() == seats)
                        .join());
    }

    private void retire(List<Integer> sites) throws Exception {
        put(Registry.CLUSTER_RECORD, Json.write(Map.of("retired", sites)));
        Registry registry = cluster.node(0).registry();
        Outcomes.await(
                "the voters have settled it",
                () -> registry.read(RetiredVoters.KEY)
                        .handle((found, _) -> found != null
                                && RetiredVoters.of(found).settled().size() == sites.size()
                                && RetiredVoters.of(found).ignored().size() == sites.size())
                        .join());
    }

    private void put(String key, byte[] bytes) throws Exception {
        Registry registry = cluster.node(0).registry();
        int version = read(0, key).version();
        answer(() -> registry.write(key, bytes, version));
    }

    private Registry.Document read(int node, String key) throws Exception {
        Registry registry = cluster.node(node).registry();
        return answer(() -> registry.read(key));
    }

    private void awaitCopy(int node) throws Exception {
        Outcomes.await("the voter has caught up", () -> cluster.hasCopy(node));
    }
}
