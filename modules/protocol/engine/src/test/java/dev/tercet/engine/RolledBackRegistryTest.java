package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Settings;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Most voters are put back from copies that are a few seconds old. */
@Tag("slow")
class RolledBackRegistryTest {
    private static final String REASON = "the registry has been rolled back";

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2, Settings.DEFAULT.withParts(1, 1))).startAll();
    private final World world = cluster.world;
    private Map<String, Registry.Document> copy;

    @BeforeEach
    void copyTheRegistryAndGoOn() {
        cluster.grow(3);
        copy = world.documents();
        cluster.grow(3);
        world.runFor(3_000);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void noNodeStartsUntilTheNewestDisksAreBack() {
        world.machines().forEach(Machine::losePower);
        Map<String, Registry.Document> newest = world.documents();
        putBack(copy);
        for (Machine machine : world.machines()) {
            world.bootAll();
            assertThat(cluster.refusalOf(machine)).contains(REASON, "Empty storage/voter and storage/voter.old");
        }
        assertThat(world.documents()).containsAllEntriesOf(copy);

        world.bootAll();
        Platform platform = world.machine("a-2").platform();
        var forStorage = Witness.checkFor(
                world.topology().node("a-2").orElseThrow(),
                platform.disk(),
                platform.scheduler(),
                _ -> new CompletableFuture<>());
        assertThatThrownBy(() -> world.await(forStorage.apply(platform.registry())))
                .hasMessageContaining(REASON);

        putBack(newest);
        world.await(forStorage.apply(platform.registry()));
        cluster.startAll().assertGraphsHoldEveryEdge();
    }

    @Test
    void oneNodeWithProofStopsThoseWhoseDisksWentBackToo() {
        // Its proof is from a later start than any that the copy knows.
        Machine witness = world.machine("c-2");
        cluster.start(witness);
        world.runFor(3_000);
        world.machines().forEach(Machine::kill);
        putBack(copy);
        List<Machine> misled = world.machines().stream()
                .filter(machine -> !machine.equals(witness))
                .toList();
        misled.forEach(Machine::wipe);
        misled.forEach(cluster::start);
        world.runFor(5_000);

        assertThat(cluster.refusalOf(witness)).contains(REASON).doesNotContain("empty folder");
        world.runFor(3_000);
        assertThat(misled)
                .allMatch(machine -> machine.haltReason().orElse("").contains("c-2 has found that " + REASON));
        misled.forEach(cluster::start);
        world.runFor(5_000);
        assertThat(cluster.statusIfUp()).isEmpty();

        // The last resort.
        witness.disk().delete(Witness.PATH);
        cluster.start(witness);
        world.runFor(5_000);
        assertThat(cluster.statusIfUp()).isPresent();
    }

    @Test
    void soDoesOneThatWasDownWhenTheCopyWasTaken() {
        Machine witness = world.machine("c-2");
        witness.kill();
        world.runFor(1_000);
        assertThatItStopsTheOthers(witness, world.documents());
    }

    /** Such is a copy from before the node was added, or from before the upgrade to format 6. */
    @Test
    void soDoesOneOfWhichTheCopyKnowsNoStart() {
        Map<String, Registry.Document> old = new HashMap<>(copy);
        old.remove(Witness.key("c-2"));
        assertThatItStopsTheOthers(world.machine("c-2"), old);
    }

    private void assertThatItStopsTheOthers(Machine witness, Map<String, Registry.Document> old) {
        cluster.start(witness);
        world.runFor(3_000);
        world.machines().forEach(Machine::kill);
        putBack(old);
        for (Machine machine : world.machines()) {
            if (!machine.equals(witness)) {
                machine.disk().delete(Witness.PATH);
                cluster.start(machine);
            }
        }
        world.runFor(5_000);

        String refusal = cluster.refusalOf(witness);
        world.runFor(3_000);
        assertThat(cluster.statusIfUp()).isEmpty();
        assertThat(refusal).contains(REASON).doesNotContain("empty folder");
    }

    @Test
    void theAlarmOfANodeThatHasRunOnlyOnTheOlderRegistryEndsWhenItIsEmptied() {
        Machine misled = world.machine("c-2");
        misled.kill();
        world.runFor(1_000);
        Map<String, Registry.Document> old = world.documents();
        cluster.grow(3);
        world.machines().forEach(Machine::kill);
        Map<String, Registry.Document> newest = world.documents();
        putBack(old);
        world.bootAll();
        byte[] note = misled.disk().read(Witness.PATH);
        cluster.start(misled);
        world.runUntil(() -> !Arrays.equals(misled.disk().read(Witness.PATH), note), 10_000);
        misled.kill();

        putBack(newest);
        assertThat(cluster.refusalOf(misled)).contains(REASON);
        misled.wipe();
        cluster.startAll().awaitWhole();
        cluster.assertGraphsHoldEveryEdge();
    }

    @Test
    @KnownBug(page = "rollback-that-no-running-node-has-seen", failsWith = "the watermark after the rollback")
    void noOlderWatermarkIsShownBeforeANodeWithProofHasStarted() {
        Map<String, Registry.Document> old = world.documents();
        List<Machine> voters =
                cluster.topology.voters().stream().map(world::machine).toList();
        List<Machine.Backup> disks = voters.stream().map(Machine::backUp).toList();
        world.runFor(10_000);
        long seen = cluster.status().watermark();
        world.machines().forEach(Machine::kill);
        putBack(old);
        for (int voter = 0; voter < voters.size(); voter++) {
            voters.get(voter).rollBack(disks.get(voter));
            cluster.start(voters.get(voter));
        }
        world.runUntil(() -> cluster.statusIfUp().isPresent(), 10_000);
        cluster.statusIfUp()
                .ifPresent(status -> assertThat(status.watermark())
                        .as("the watermark after the rollback")
                        .isGreaterThanOrEqualTo(seen));
    }

    @Test
    void runningNodesHalt() {
        putBack(copy);
        world.runFor(3_000);
        // The last of them may have lost the quorum before they could look.
        assertThat(world.machines())
                .filteredOn(machine -> machine.haltReason().orElse("").contains(REASON))
                .hasSizeGreaterThanOrEqualTo(2);
    }

    @Test
    void aNodeThatHasRunOnTheOlderRegistryIsKeptOutOfTheNewest() {
        world.machines().forEach(Machine::kill);
        Map<String, Registry.Document> newest = world.documents();
        putBack(copy);
        world.bootAll();
        Machine misled = world.machine("c-2");
        misled.disk().delete(Witness.PATH);
        cluster.start(misled);
        assertThat(world.runUntil(() -> misled.disk().files().contains(Witness.PATH), 10_000))
                .as("it has joined")
                .isTrue();
        misled.kill();

        putBack(newest);
        assertThat(cluster.refusalOf(misled)).contains("start it on an empty folder");
        misled.wipe();
        cluster.startAll().awaitWhole();
        cluster.assertGraphsHoldEveryEdge();
    }

    @Test
    void anOldDiskPassesHoweverOftenItsNodeHasStartedSince() {
        Machine machine = world.machine("c-2");
        Machine.Backup old = machine.backUp();
        for (int start = 0; start < 20; start++) {
            machine.rollBack(old);
            cluster.start(machine);
            world.runFor(1_000);
        }
        cluster.awaitWhole();
        cluster.assertExact();
    }

    private void putBack(Map<String, Registry.Document> documents) {
        Registry.Document absent = new Registry.Document(Registry.ABSENT, new byte[0]);
        world.documents().keySet().forEach(key -> world.putDocument(key, absent));
        documents.forEach(world::putDocument);
    }
}
