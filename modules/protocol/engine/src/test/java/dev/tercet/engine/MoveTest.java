package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Move;
import dev.tercet.fakes.DiskOperation;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Replicas move between the nodes of site b, long after the lanes have dropped their edges. */
@Tag("slow")
class MoveTest {
    private static final long GIVE_UP_MILLIS = Tuning.SHIPPED.engine().giveUpMillis;

    private static final long SPARE_BYTES = Tuning.SHIPPED.engine().spareDiskBytes;

    private final Cluster cluster = new Cluster(5, Topologies.of(List.of(2, 3, 2), Settings.DEFAULT.withParts(4, 1)));
    private final World world = cluster.world;

    @BeforeEach
    void fill() {
        cluster.startAll().fill(10);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aNewNodeFillsAFewReplicasAtATimeAndTheOldFoldersGo() {
        Layout before = cluster.record().layout();
        String added = cluster.addNodes(1, 1).getFirst().name();
        assertThat(cluster.status().moves())
                .filteredOn(move -> added.equals(move.to()))
                .hasSizeGreaterThan(2);
        cluster.await(
                status -> {
                    assertThat(status.moves().stream().filter(move -> move.started() && move.to() != null))
                            .hasSizeLessThanOrEqualTo(2);
                    assertThat(status.state()).isEqualTo(Status.State.FRESH);
                    assertThat(status.repairs()).noneMatch(repair -> repair.contains(added));
                    return status.moves().isEmpty();
                },
                120_000);
        world.runFor(5_000);

        ClusterRecord after = cluster.record();
        for (Part part : before.allParts()) {
            assertThat(after.replicas(part))
                    .hasSize(4)
                    .allMatch(
                            node -> node.equals(added) || before.replicas(part).contains(node));
            assertThat(world.machines().stream()
                            .filter(machine -> hasFiles(machine, part))
                            .map(Machine::name))
                    .containsExactlyInAnyOrderElementsOf(after.replicas(part));
        }
        assertNothingIsLost();
    }

    @Test
    void aDeadNodeIsReplacedAndTakesItsShareAgainWhenItReturns() {
        Machine dead = world.machine("b-1");
        dead.losePower();
        world.runFor(GIVE_UP_MILLIS - 5_000);
        assertThat(cluster.status().moves()).isEmpty();
        cluster.awaitWhole();
        assertThat(cluster.record().partsOf(dead.name())).isEmpty();
        assertThat(cluster.count(Counter.DEAD_NODE_REPLACEMENTS)).isOne();

        cluster.start(dead);
        world.runFor(5_000);
        cluster.awaitWhole();
        assertThat(cluster.record().partsOf(dead.name())).hasSizeGreaterThan(2);
        assertNothingIsLost();
    }

    @Test
    void aDeadNodeIsReplacedAlthoughItsNeighboursStandStillNowAndThen() {
        world.machine("b-1").losePower();
        for (int pause = 0; pause < 3; pause++) {
            world.runFor(GIVE_UP_MILLIS / 2);
            pauseTheOthers(1_000);
        }
        assertThat(cluster.record().pending().givenUp()).containsExactly("b-1");
    }

    @Test
    void aNodeThatReturnedWhileItsNeighboursStoodStillIsNotReplaced() {
        Machine away = world.machine("b-1");
        away.isolate();
        world.runFor(5_000);
        away.pause();
        away.reconnect();
        pauseTheOthers(GIVE_UP_MILLIS);
        away.resume();
        cluster.awaitWhole();
        assertThat(cluster.count(Counter.DEAD_NODE_REPLACEMENTS)).isZero();
    }

    private void pauseTheOthers(long millis) {
        List<Machine> others = List.of(world.machine("b-2"), world.machine("b-3"));
        others.forEach(Machine::pause);
        world.runFor(millis);
        others.forEach(Machine::resume);
    }

    @Test
    void theNodesOfASiteThatIsOutOfReachAreNotReplaced() {
        int version = cluster.record().version();
        world.cutSite(1);
        world.runFor(GIVE_UP_MILLIS + 15_000);
        world.heal();
        cluster.awaitWhole();
        assertThat(cluster.record().version()).isEqualTo(version);
    }

    /** It was away while its replicas moved, and comes back to find that their successors are down. */
    @Test
    void aNodeKeepsItsOldFoldersWhileTwoOtherSitesCannotVouchForThem() {
        Machine away = world.machine("b-3");
        List<Part> held = cluster.record().partsOf(away.name());
        away.losePower();
        cluster.await(_ -> cluster.record().partsOf(away.name()).isEmpty(), 120_000);
        world.machine("b-1").losePower();
        world.machine("b-2").losePower();
        cluster.start(away);
        world.runFor(20_000);
        assertThat(held).allMatch(part -> hasFiles(away, part));
    }

    @Test
    void theCopiesForADeadNodeStopAsSoonAsItReturns() {
        Machine away = world.machine("b-3");
        List<Part> held = cluster.record().partsOf(away.name());
        away.losePower();
        Move copy = awaitACopy();
        world.machine(copy.filling().getFirst()).pause();
        // None of its replicas catches up until the test lets it.
        AtomicBoolean isStuck = new AtomicBoolean(true);
        Platform platform = away.boot();
        Disk disk = new WatchedDisk(platform.disk(), (operation, path) -> {
            while (isStuck.get() && operation == DiskOperation.APPEND && path.startsWith(HostedParts.GRAPHS + "/")) {
                platform.scheduler().block(100);
            }
        });
        cluster.start(away.name(), platform.withDisk(disk), cluster.configurationOf(away));

        cluster.await(_ -> cluster.record().replicas(copy.part()).size() == 4, 10_000);
        assertThat(cluster.record().replicas(copy.part())).contains(away.name());
        isStuck.set(false);
        world.machine(copy.filling().getFirst()).resume();
        cluster.awaitWhole();
        assertThat(cluster.record().partsOf(away.name())).containsAll(held);
        assertNothingIsLost();
    }

    @Test
    void aCopyThatWouldFillItsDiskIsCalledOffUntilThereIsRoom() {
        world.machine("b-3").losePower();
        Move copy = awaitACopy();
        Machine tight = world.machine(copy.filling().getFirst());
        tight.fillDisk(SPARE_BYTES - 1);

        world.runFor(10_000);
        assertThat(cluster.record().replicas(copy.part())).doesNotContain(tight.name());
        assertThat(hasFiles(tight, copy.part())).isFalse();
        assertThat(cluster.status().moves())
                .anyMatch(move -> ("room on the disk of " + tight.name()).equals(move.waitsFor()));
        tight.freeDisk();
        cluster.awaitWhole();
        assertNothingIsLost();
    }

    @Test
    void aMoveLeavesAFifthOfWhatANodeHoldsFree() {
        Machine machine = world.machine("b-1");
        machine.fillDisk(SPARE_BYTES + (60L << 30));
        world.runFor(1_000);
        Disks disks = new Disks(cluster.call("a-1", Engine::membership).peers(), SPARE_BYTES);
        assertThat(disks.roomForMore("b-1")).isBetween((50L << 30) - machine.fileBytes(), 50L << 30);
    }

    private Move awaitACopy() {
        Supplier<Optional<Move>> copy = () -> cluster.record().pending().moves().stream()
                .filter(move -> !move.filling().isEmpty())
                .findFirst();
        cluster.await(_ -> copy.get().isPresent(), 120_000);
        return copy.get().orElseThrow();
    }

    @Test
    void aRemovalThatTheOtherDisksCannotHoldIsRefused() {
        world.machine("b-1").fillDisk(800 << 20);
        world.machine("b-3").fillDisk(800 << 20);
        world.runFor(3_000);
        assertThatThrownBy(() -> cluster.remove(world.machine("b-2"))).hasMessageContaining("has no room");
        assertThat(cluster.status().moves()).isEmpty();
    }

    @Test
    void aRemovalCanBeCalledOff() {
        Topology before = cluster.record().topology();
        cluster.remove(world.machine("b-2"));
        world.runFor(1_500);
        cluster.operate(operations -> operations.replan(before));
        cluster.awaitWhole();
        assertThat(cluster.record().partsOf("b-2")).hasSizeGreaterThan(2);
        assertNothingIsLost();
    }

    /** It is also its site's leader, through which its neighbours hear of every change. */
    @Test
    void theOthersLearnAtOnceThatAVoterHasLeft() {
        cluster.remove(world.machine("b-1"));
        cluster.await(_ -> cluster.record().topology().node("b-1").isEmpty(), 120_000);
        world.runFor(1_500);
        assertThat(cluster.call("b-2", engine -> engine.operations().status()).nodes())
                .noneMatch(node -> node.name().equals("b-1"));
    }

    /** With voter c-1 down, only a-1 would be left to vote while b-2 catches up. */
    @Test
    void aVoterStaysUntilTheOthersAreAQuorumWithoutIt() {
        world.machine("c-1").losePower();
        cluster.remove(world.machine("b-1"));
        world.runFor(GIVE_UP_MILLIS + 15_000);
        assertThat(cluster.status().moves()).anyMatch(move -> move.part().equals(Status.Move.LANES));

        cluster.start(world.machine("c-1"));
        long startMillis = world.elapsedMillis();
        cluster.await(_ -> cluster.record().topology().node("b-1").isEmpty(), 120_000);
        // Another site may have made the change, and the news may take as long as one round of gossip.
        world.runFor(250);
        assertThat(cluster.call("b-1", Engine::retired)).isDone();
        cluster.awaitWhole();
        assertThat(world.elapsedMillis() - startMillis).isLessThan(120_000);
        assertThat(cluster.record().topology().nodeNames(1)).containsExactly("b-2", "b-3");
        world.machine("b-1").wipe();
        assertNothingIsLost();
    }

    private void assertNothingIsLost() {
        cluster.grow(2);
        cluster.assertExact();
        cluster.assertGraphsHoldEveryEdge();
    }

    private static boolean hasFiles(Machine machine, Part part) {
        return machine.disk().files().stream()
                .anyMatch(path -> path.startsWith(HostedParts.folder(HostedParts.GRAPHS, part) + "/")
                        || path.startsWith(HostedParts.folder(HostedParts.TALLIES, part) + "/"));
    }
}
