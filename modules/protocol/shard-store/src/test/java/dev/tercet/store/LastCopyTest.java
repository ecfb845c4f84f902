package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.DiskFaults;
import dev.tercet.fakes.Machine;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a replica must not give up, and what it must not claim to have. */
class LastCopyTest {
    /** Site b ran on alone, and lost a piece of its log. Its files are newer than that piece, so it does without. */
    @Test
    void aReplicaKeepsItsOwnFilesWhileTheLanesHaveWhatFollowsThem() {
        try (Rig rig = new Rig(1, true).start()) {
            rig.world.runFor(30_000);
            rig.world.machines(0).forEach(Machine::kill);
            rig.world.runFor(40_000);
            List<String> log = rig.logFiles("b-1");
            String lost = log.get(log.size() / 2);
            rig.machine("b-1").disk().flipBit(lost, rig.machine("b-1").disk().read(lost).length - 1);
            rig.world.runFor(40_000);

            rig.leaders.remove("a-1");
            rig.world.machines(0).forEach(machine -> rig.boot(machine.name()));
            rig.await("b-1 gives the piece up", () -> rig.store("b-1").start() > rig.archived());
            rig.world.runUntil(() -> rig.count("a-1", Counter.SHARD_COPIES) > 0, 15_000);
            rig.machine("b-1").wipe();
            rig.boot("b-1");
            rig.leaders.add("a-1");

            rig.assertAllExact();
        }
    }

    /** Only a restart would read the label, or look for the name, and by then the other copies may be gone. */
    @Test
    void theScrubberFindsADamagedLabelAndALostName() {
        try (Rig rig = new Rig(2, false)) {
            rig.machine("a-2").setMemoryBytes(64_000);
            rig.start().world.runFor(60_000);
            rig.setFlowing(false);
            rig.world.runFor(10_000);
            DiskFaults disk = rig.machine("a-2").disk();
            List<String> files = rig.shardFiles("a-2");
            rig.machine("a-2").isolate();
            byte[] bytes = disk.read(files.getFirst());
            Arrays.fill(bytes, 0, 512, (byte) 0);
            disk.write(files.getFirst(), bytes);
            disk.delete(files.getLast());
            rig.world.runFor(60_000);

            assertThat(rig.count("a-2", Counter.PAGE_REPAIRS)).isEqualTo(2);
            rig.machine("a-2").losePower();
            rig.boot("a-2");
            rig.await("it is whole without help", rig.store("a-2")::isWhole);
            rig.assertExact("a-2");
            assertThat(rig.count("a-2", Counter.FILES_SET_ASIDE)).isZero();
        }
    }

    @Test
    void aDraftThatTheDiskHasDamagedDoesNotReplaceAGoodFile() {
        try (Rig rig = new Rig(4, true).start()) {
            rig.world.runFor(10_000);
            Machine follower = rig.machine("a-2");
            List<String> drafts = new ArrayList<>();
            rig.world.onOpen((machine, path) -> {
                if (machine.equals(follower) && path.matches(".*/0-\\d+\\.new") && drafts.size() < 2) {
                    drafts.add(path);
                    if (drafts.size() == 2) {
                        machine.disk().flipBitBehindCache(path, Disk.BLOCK_BYTES + 100);
                    }
                }
            });

            rig.await("the draft is read back", () -> drafts.size() == 2);
            follower.isolate();
            rig.setArchiving(false);
            rig.world.runFor(5_000);
            follower.losePower();
            rig.boot("a-2");

            // The scrubber would find the damage, and an isolated replica could not repair it.
            rig.await("it is verified without help", () -> rig.isVerified("a-2"));
            rig.assertExact("a-2");
        }
    }

    /** It is built again from its log. The damaged file may have pages that no other site has. */
    @Test
    void aDamagedFileStaysUntilAnotherSiteHasAVerifiedCopy() {
        try (Rig rig = new Rig(5, false)) {
            rig.machine("a-2").setMemoryBytes(64_000);
            rig.start().world.runFor(40_000);
            rig.machine("b-1").kill();
            rig.machine("a-2").kill();
            rig.machine("a-2").setMemoryBytes(64_000_000);
            String damaged = rig.shardFiles("a-2").getFirst();
            rig.machine("a-2").disk().flipBit(damaged, Disk.BLOCK_BYTES + 100);
            rig.setFlowing(false);
            rig.boot("a-2");

            rig.world.runFor(100_000);
            assertThat(rig.isVerified("a-2")).isTrue();
            assertThat(rig.shardFiles("a-2")).contains(damaged);

            rig.boot("b-1");
            rig.await("it has gone", () -> !rig.shardFiles("a-2").contains(damaged));
        }
    }

    /** The lanes no longer have the lost epoch, so what follows it in this log could not be computed again either. */
    @Test
    void aLogIsNotCutAtAGapThatTheLanesCannotFill() {
        try (Rig rig = new Rig(6, false).start()) {
            rig.world.runFor(20_000);
            rig.world.machines().forEach(Machine::kill);
            DiskFaults disk = rig.machine("a-2").disk();
            String log = rig.logFiles("a-2").getFirst();
            disk.flipBit(log, disk.read(log).length / 4);
            rig.boot("a-2");

            rig.world.runFor(30_000);

            assertThat(rig.store("a-2").isWhole()).isFalse();
            assertThat(rig.store("a-2").logged()).isGreaterThanOrEqualTo(rig.archived());
        }
    }

    /** Otherwise a replica that counts as durable could not load after a power cut. */
    @Test
    void aCopiedFileIsNeverAheadOfTheLogOnDisk() {
        try (Rig rig = new Rig(7, false)) {
            rig.machine("a-1").setMemoryBytes(64_000);
            rig.start().world.runFor(20_000);
            Replica replica = rig.store("a-2").opened();
            for (int round = 0; round < 5; round++) {
                long rewrites = rig.count("a-1", Counter.SHARD_REWRITES);
                rig.await("a-1 has a new file", () -> rig.count("a-1", Counter.SHARD_REWRITES) > rewrites);
                rig.await(
                        "a-2 has its epoch",
                        () -> replica.log.through() >= rig.store("a-1").logged());
                rig.machine("a-2").run(() -> replica.files.all().forEach(file -> replica.markWrong(file, "a test")));
                rig.await("it has copied them all", () -> {
                    assertThat(replica.files.all()).allMatch(file -> file.epoch <= replica.log.durable());
                    return replica.isCompleteOnDisk();
                });
            }
        }
    }

    /** Reading a large draft back takes seconds. A gap in the log, found and filled meanwhile, makes a shard load again. */
    @Test
    void aShardThatIsLoadedAgainDuringItsRewriteIsStillRewrittenAfterwards() {
        try (Rig rig = new Rig(3, true).start()) {
            rig.world.runFor(10_000);
            Machine follower = rig.machine("a-2");
            List<String> drafts = new ArrayList<>();
            rig.world.onOpen((machine, path) -> {
                if (machine.equals(follower) && path.matches(".*/0-\\d+\\.new") && drafts.size() < 2) {
                    drafts.add(path);
                    machine.platform().scheduler().block(drafts.size() == 2 ? 3_000 : 0);
                }
            });
            rig.await("a draft is read back", () -> drafts.size() == 2);
            follower.run(() -> rig.store("a-2").opened().unload(0));
            long then = rig.sealed();

            rig.world.runFor(40_000);

            assertThat(rig.store("a-2").start()).isGreaterThan(then + 100);
            rig.assertAllExact();
        }
    }
}
