package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.platform.Counter;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An empty disk, an old disk and a long absence. */
@Tag("slow")
class CopyTest {
    @Test
    void anEmptyDiskFillsFromItsOwnSite() {
        try (Rig rig = new Rig(1, true).start()) {
            rig.world.runFor(120_000);
            rig.setFlowing(false);
            rig.world.runFor(5_000);
            long quietBytes = sentToA(rig, () -> rig.world.runFor(10_000));
            long copyingBytes = sentToA(rig, () -> {
                rig.machine("a-2").wipe();
                rig.boot("a-2");
                rig.world.runFor(10_000);
            });
            assertThat(rig.count("a-2", Counter.SHARD_COPIES)).isEqualTo(4);
            assertThat(copyingBytes - quietBytes).isLessThan(rig.store("a-2").diskBytes() / 20);
            rig.assertAllExact();
        }
    }

    @Test
    void anOldDiskKeepsEachFileUntilItsSuccessorIsThere() {
        try (Rig rig = new Rig(2, true).start()) {
            rig.world.runFor(25_000);
            Machine.Backup old = rig.machine("b-1").backUp();
            rig.world.runFor(60_000);
            rig.machine("b-1").rollBack(old);
            List<String> oldLog = rig.logFiles("b-1");
            rig.world.onDeletion((machine, path) -> {
                if (machine.name().equals("b-1")) {
                    assertThat(rig.shardFiles("b-1").stream()
                                    .map(file -> file.replaceAll("-\\d+$", ""))
                                    .distinct())
                            .hasSize(4);
                }
            });
            rig.boot("b-1");
            rig.world.runFor(15_000);
            rig.assertAllExact();
            assertThat(rig.count("b-1", Counter.SHARD_COPIES)).isEqualTo(4);
            assertThat(rig.logFiles("b-1")).doesNotContainAnyElementsOf(oldLog);
        }
    }

    @Test
    void aFollowerThatWasCutOffForTooLongTakesFiles() {
        try (Rig rig = new Rig(3, true).start()) {
            rig.world.runFor(10_000);
            rig.machine("a-2").isolate();
            rig.world.runFor(60_000);
            rig.machine("a-2").reconnect();
            rig.assertAllExact();
            assertThat(rig.count("a-2", Counter.SHARD_COPIES)).isEqualTo(4);
        }
    }

    @Test
    void aCopyOverANarrowLinkOutlastsRewritesAndTrimsAtItsSource() {
        try (Rig rig = new Rig(4, true).start()) {
            rig.world.runFor(200_000);
            rig.machine("b-1").wipe();
            rig.world.starveLink(0, 1, 0.3);
            rig.world.starveLink(2, 1, 0.3);
            rig.boot("b-1");
            rig.await("it knows what it lacks", () -> rig.store("b-1").missingBytes() > 0);
            assertThat(rig.store("b-1").durable()).isZero();
            assertThat(rig.isVerified("b-1")).isFalse();
            long rewrites = rig.count("a-1", Counter.SHARD_REWRITES);
            rig.await("it is whole", rig.store("b-1")::isWhole);
            assertThat(rig.count("a-1", Counter.SHARD_REWRITES)).isGreaterThan(rewrites);
            assertThat(rig.count("b-1", Counter.SHARD_COPIES)).isEqualTo(4);
            rig.assertAllExact();
        }
    }

    @Test
    void aCopySurvivesAPowerCutAtAnyWrite() {
        try (Rig rig = new Rig(5, true).start()) {
            rig.world.runFor(40_000);
            for (int writes = 1; writes < 400; writes += 13) {
                rig.machine("a-2").wipe();
                rig.boot("a-2");
                rig.machine("a-2").losePowerAtWrite(writes);
                rig.await("the power is cut", () -> !rig.machine("a-2").isUp());
                rig.boot("a-2");
                rig.assertAllExact();
            }
        }
    }

    @Test
    void aCopiedFileIsNeverOnDiskBeforeTheLogThatReachesIt() {
        try (Rig rig = new Rig(6, true).start()) {
            rig.world.runFor(40_000);
            rig.await("a file has the newest epoch", () -> hasFileAt(rig, "a-1", rig.sealed()));
            rig.setFlowing(false);
            Machine machine = rig.machine("a-2");
            for (int round = 0; round < 20; round++) {
                machine.wipe();
                rig.boot("a-2");
                rig.await("it has the log", () -> rig.store("a-2").logged() > rig.sealed() - 3);
                // The log's own sync now hangs for a while, and those of the files do not.
                machine.disk().slowFileSyncs(60_000);
                rig.world.runFor(round * 60L);
                machine.disk().heal();
                rig.await("it has that file", () -> hasFileAt(rig, "a-2", rig.sealed()));
                machine.losePower();
                machine.isolate();
                rig.boot("a-2");
                rig.world.runFor(1_000);
                assertThat(rig.store("a-2").logged()).isEqualTo(rig.sealed());
                machine.reconnect();
            }
        }
    }

    private static boolean hasFileAt(Rig rig, String name, long epoch) {
        return rig.shardFiles(name).stream().anyMatch(file -> file.endsWith("-" + epoch));
    }

    private static long sentToA(Rig rig, Runnable spell) {
        long before = rig.machine("b-1").platform().bytesSent().get().get("a");
        spell.run();
        return rig.machine("b-1").platform().bytesSent().get().get("a") - before;
    }
}
