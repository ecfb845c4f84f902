package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static dev.tercet.bookkeeper.Outcomes.failure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Registry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RegistryTest {
    private static final String KEY = "logs/oslo/0";

    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        cluster = new TestCluster(5, root, null);
        cluster.start(0, 1, 2, 3, 4);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void writesAreConditionalAndSurviveAColdStartWithOneVoterGone() throws Exception {
        Registry registry = cluster.node(0).registry();
        assertThat(read(0).version()).isEqualTo(Registry.ABSENT);
        assertThat(registry.write(KEY, new byte[] {9}, 0).join()).isFalse();
        for (int version = 0; version < 50; version++) {
            write(version % 5, version);
            assertThat(read((version + 1) % 5).version()).isEqualTo(version);
        }
        assertThat(registry.write(KEY, new byte[] {9}, Registry.ABSENT).join()).isFalse();
        assertThat(registry.write(KEY, new byte[] {9}, 48).join()).isFalse();

        awaitCopies(0, 1, 2, 3);
        cluster.stop(0, 1, 2, 3, 4);
        cluster.start(0, 1, 2, 3);
        assertThat(read(3).bytes()).containsExactly(49);
    }

    @Test
    void requestsGoOnWhenTheNearestVotersAreWronglyAvoided() throws Exception {
        Registry registry = cluster.node(0).registry();
        write(0, 0);
        for (String node : List.of(TestCluster.name(0), TestCluster.name(1), "no voter")) {
            CompletableFuture<Registry.Document> read = registry.read(KEY);
            registry.avoid(node);
            assertThat(read.join().version()).isZero();
        }
        write(0, 1);
    }

    @Test
    void anOldDiskAndAnEmptyOneWaitForTheOnlyVoterWithTheWrite() throws Exception {
        write(0, 0);
        awaitCopies(0, 1, 2, 3, 4);
        cluster.backUp(2);
        cluster.stop(0, 1);
        read(2);
        write(2, 1);
        cluster.stop(2, 3, 4);

        cluster.rollBack(2);
        Folders.delete(cluster.data(3));
        cluster.launch(0, 1, 2, 3);
        for (int node = 0; node < 4; node++) {
            cluster.awaitVoter(node);
        }
        Thread.sleep(5000);
        assertThat(IntStream.of(0, 1, 2, 3).filter(cluster::hasStarted)).isEmpty();

        cluster.start(4);
        assertThat(read(3).bytes()).containsExactly(1);
    }

    @Test
    void anOldDiskCannotOutvoteACommittedWrite() throws Exception {
        write(0, 0);
        cluster.backUp(2);
        cluster.stop(0, 1);
        read(2);
        write(2, 1);
        Ledgers.Writer writer = cluster.node(3)
                .ledgers()
                .create(new Ledgers.Author("log", 1), "host-3", "host-4")
                .join();
        writer.append(new byte[] {7}).join();

        cluster.stop(2);
        CompletableFuture<?> withoutQuorum = cluster.node(3).registry().read(KEY);
        assertThat(cluster.node(3)
                        .ledgers()
                        .read("host-4", writer.id(), 0)
                        .join()
                        .bytes())
                .containsExactly(7);
        assertThat(failure(withoutQuorum)).isEqualTo(ErrorCode.NO_QUORUM);
        cluster.stop(3, 4);

        // These three are a majority, and none of them has the second write.
        cluster.rollBack(2);
        cluster.launch(0, 1, 2);
        Thread.sleep(3000);
        assertThat(IntStream.of(0, 1, 2).filter(cluster::hasStarted)).isEmpty();

        cluster.start(3);
        assertThat(read(2).version()).isEqualTo(1);
    }

    @Test
    void eachLeaderNotesWhereThePastBeforeItEnded() throws Exception {
        awaitCopies(0, 1, 2, 3, 4);
        Outcomes.await("there is a beat", () -> cluster.reportOf(1).lineage().lastBeat() > 0);
        write(1, 0);
        long written = cluster.reportOf(1).zxid();
        cluster.stop(0, 1, 2, 3, 4);
        cluster.start(0, 1, 2, 3, 4);

        Registry registry = cluster.node(1).registry();
        Lineage lineage = Lineage.of(Outcomes.answer(() -> registry.read(Lineage.KEY)));
        assertThat(lineage.skips(written)).isFalse();
        assertThat(lineage.skips(written + 1_000_000)).isTrue();
    }

    /** A node can serve before its own voter has joined, and until then that voter is empty. */
    private void awaitCopies(int... nodes) throws Exception {
        for (int node : nodes) {
            Storage storage = cluster.node(node);
            Outcomes.await("the voter has caught up", () -> {
                try {
                    return storage.scrub(_ -> {}) > 0;
                } catch (TercetException notYet) {
                    return false;
                }
            });
        }
    }

    private void write(int node, int version) throws Exception {
        assertThat(cluster.node(node)
                        .registry()
                        .write(KEY, new byte[] {(byte) version}, version - 1)
                        .join())
                .isTrue();
    }

    private Registry.Document read(int node) throws Exception {
        Registry registry = cluster.node(node).registry();
        return answer(() -> registry.read(KEY));
    }
}
