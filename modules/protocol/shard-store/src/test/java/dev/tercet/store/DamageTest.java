package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.cluster.Digest;
import dev.tercet.fakes.DiskFaults;
import dev.tercet.graph.FileIdentity;
import dev.tercet.graph.ShardWriter;
import dev.tercet.platform.Counter;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damaged, lost and wrong files. */
@Tag("slow")
class DamageTest {
    private static final int PAGE = 4_096;
    /** Further into a file than its label reaches. A shard file's label is padded to a page. */
    private static final int PAST_LABEL = 500;

    @Test
    void threeFilesThatAreDamagedInDifferentPagesMendEachOther() {
        try (Rig rig = quietAfter(100_000)) {
            String file = rig.shardFiles("a-1").getFirst();
            for (int i = 0; i < 3; i++) {
                rig.machine(Rig.REPLICAS.get(i)).disk().flipBitBehindCache(file, PAST_LABEL + (1 + i) * PAGE);
            }
            rig.await(
                    "each has found and mended its page",
                    () -> Rig.REPLICAS.stream().allMatch(name -> rig.count(name, Counter.PAGE_REPAIRS) == 1));
            rig.assertAllExact();
            assertThat(rig.count("a-1", Counter.SHARD_COPIES)).isZero();
        }
    }

    /** Each pair of places: early and late data, the fences and the trailer. */
    @ParameterizedTest
    @CsvSource({"0, 2", "2, 0", "-2, 1", "1, -2", "-1, 0", "0, -1", "-2, -2"})
    void filesOfDifferentEpochsMendEachOther(int pageOnFirst, int pageOnSecond) {
        try (Rig rig = new Rig(1, true).start()) {
            rig.world.runFor(100_000);
            rig.setArchiving(false);
            rig.machine("a-2").kill();
            rig.world.runFor(20_000);
            rig.setFlowing(false);
            rig.machine("b-1").losePower();
            rig.machine("a-1").kill();
            assertThat(rig.shardFiles("a-1").getFirst())
                    .isNotEqualTo(rig.shardFiles("a-2").getFirst());
            damagePage(rig, "a-1", pageOnFirst);
            damagePage(rig, "a-2", pageOnSecond);
            rig.boot("a-1");
            rig.boot("a-2");
            for (String name : List.of("a-1", "a-2")) {
                rig.await(name + " is mended", () -> rig.isVerified(name));
                rig.assertExact(name);
            }
            assertThat(rig.count("a-1", Counter.SHARD_SALVAGES) + rig.count("a-2", Counter.SHARD_SALVAGES))
                    .isPositive();
        }
    }

    @Test
    void damageIsNeitherVerifiedNorDurableNorDeletedWhileNobodyCanRepairIt() {
        try (Rig rig = quietAfter(60_000)) {
            String file = rig.shardFiles("a-1").getFirst();
            rig.machine("a-1").isolate();
            rig.machine("a-1").disk().flipBit(file, PAST_LABEL + PAGE);
            byte[] damaged = rig.machine("a-1").disk().read(file);
            rig.await("the scrubber finds it", () -> !rig.isVerified("a-1"));
            rig.world.runFor(60_000);
            assertThat(rig.isVerified("a-1")).isFalse();
            assertThat(rig.store("a-1").durable()).isZero();
            assertThat(rig.machine("a-1").disk().read(file)).isEqualTo(damaged);
            rig.machine("a-1").reconnect();
            rig.assertAllExact();
        }
    }

    @Test
    void aReplicaWhoseLogStartsAfterTheOthersFilesAsksForANewerOne() {
        try (Rig rig = new Rig(2, false)) {
            rig.machine("a-2").setMemoryBytes(64_000);
            rig.start().world.runFor(60_000);
            rig.machine("a-2").kill();
            // Without its first records, this log is of no use for building a shard from the origin.
            rig.machine("a-2").disk().flipBit(rig.logFiles("a-2").getFirst(), PAST_LABEL);
            rig.machine("a-2").disk().delete(rig.shardFiles("a-2").getFirst());
            rig.boot("a-2");
            rig.assertAllExact();
        }
    }

    @Test
    void aMissingFileIsNotTakenForAnEmptyShard() {
        restartAfter((rig, disk) -> disk.delete(rig.shardFiles("a-2").getFirst()));
    }

    @Test
    void aFileOfAnotherShardIsNotUsed() {
        restartAfter((rig, disk) -> {
            List<String> files = rig.shardFiles("a-2");
            disk.write(files.get(0), withLabelOf(disk.read(files.get(0)), content(disk.read(files.get(1)))));
        });
    }

    @Test
    void aLostLogIsCopiedAgain() {
        restartAfter((rig, disk) -> rig.logFiles("a-2").forEach(disk::delete));
    }

    @Test
    void aLogThatLostItsEndDoesNotExplainItsFiles() {
        restartAfter((rig, disk) -> rig.logFiles("a-2").stream().skip(2).forEach(disk::delete));
    }

    @Test
    void anOldFileBesideANewerLogIsReplaced() {
        try (Rig rig = new Rig(3, true).start()) {
            rig.world.runFor(25_000);
            DiskFaults disk = rig.machine("a-2").disk();
            String old = rig.shardFiles("a-2").getFirst();
            byte[] bytes = disk.read(old);
            rig.world.runFor(60_000);
            rig.machine("a-2").kill();
            disk.delete(rig.shardFiles("a-2").getFirst());
            disk.write(old, bytes);
            rig.boot("a-2");
            rig.assertAllExact();
            assertThat(rig.count("a-2", Counter.SHARD_COPIES)).isEqualTo(1);
        }
    }

    @Test
    void aWellFormedFileWithOtherEntriesIsCaughtByTheLog() {
        restartAfter((rig, disk) -> {
            String path = rig.shardFiles("a-2").stream()
                    .min((a, b) -> Long.compare(epochOf(a), epochOf(b)))
                    .orElseThrow();
            int shard = Integer.parseInt(path.replaceAll(".*/|-\\d+$", ""));
            ByteArrayOutputStream empty = new ByteArrayOutputStream();
            FileIdentity identity = rig.shape().identity(shard, epochOf(path));
            new ShardWriter(identity, empty::writeBytes).finish();
            disk.write(path, withLabelOf(disk.read(path), empty.toByteArray()));
        });
    }

    @Test
    void anEpochThatEveryLogHasLostIsComputedAgainFromTheLanes() {
        try (Rig rig = new Rig(4, false).start()) {
            rig.world.runFor(10_000);
            rig.setArchiving(false);
            rig.world.runFor(10_000);
            rig.world.machines().forEach(machine -> machine.kill());
            for (String name : Rig.REPLICAS) {
                String log = rig.logFiles(name).getLast();
                byte[] bytes = rig.machine(name).disk().read(log);
                Arrays.fill(bytes, bytes.length * 7 / 10, bytes.length * 9 / 10, (byte) 0);
                rig.machine(name).disk().write(log, bytes);
            }
            rig.setArchiving(true);
            rig.start().assertAllExact();
            rig.await(
                    "the damaged files have gone",
                    () -> rig.machine("a-1").disk().files().stream().noneMatch(path -> path.contains(".")));
        }
    }

    @Test
    void replicasWhoseDatesDifferGiveNoAnswersUntilOneHasBeenReplaced() {
        try (Rig rig = new Rig(5, true).start()) {
            rig.misdating = "b-1";
            rig.await(
                    "both sites notice",
                    () -> rig.store("a-1").disagrees() && rig.store("b-1").disagrees());
            rig.misdating = "";
            rig.setFlowing(false);
            rig.world.runFor(60_000);
            assertThatThrownBy(() -> rig.machine("a-1").run(() -> Rig.readRows(rig.store("a-1"))))
                    .hasMessageContaining("dispute");

            rig.leaders.remove("b-1");
            rig.machine("b-1").wipe();
            rig.boot("b-1");
            rig.assertAllExact();
        }
    }

    @Test
    void aDifferenceOfDatesOutlastsARestart() {
        try (Rig rig = new Rig(5, true).start()) {
            rig.misdating = "b-1";
            rig.await(
                    "both sites notice",
                    () -> rig.store("a-1").disagrees() && rig.store("b-1").disagrees());
            rig.misdating = "";
            rig.isDisputed = true;
            rig.setFlowing(false);
            rig.world.runFor(5_000);

            Rig.REPLICAS.forEach(rig::boot);
            rig.world.runFor(1_000);
            rig.await(
                    "all have loaded",
                    () -> Rig.REPLICAS.stream().allMatch(name -> rig.store(name).isSound()));

            assertThat(digestAt(rig, "a-1").hasOtherDatesThan(digestAt(rig, "b-1")))
                    .isTrue();
            assertThat(rig.world.runUntil(
                            () -> Rig.REPLICAS.stream()
                                    .anyMatch(name -> rig.store(name).disagrees()),
                            20_000))
                    .isTrue();
        }
    }

    private static Digest digestAt(Rig rig, String name) {
        return rig.machine(name).call(() -> rig.store(name).opened().digests.at(Long.MAX_VALUE));
    }

    @Test
    void replicasWhoseContentDiffersGiveNoAnswersAndNoCopies() {
        try (Rig rig = new Rig(5, true).start()) {
            rig.world.runFor(40_000);
            rig.miscounting = "b-1";
            rig.await(
                    "all notice",
                    () -> Rig.REPLICAS.stream().allMatch(name -> rig.store(name).disagrees()));
            for (String name : Rig.REPLICAS) {
                assertThatThrownBy(() -> rig.machine(name).run(() -> Rig.readRows(rig.store(name))))
                        .hasMessageContaining("dispute");
                assertThat(rig.store(name).durable()).isZero();
            }
            rig.machine("a-2").wipe();
            rig.boot("a-2");
            rig.world.runFor(60_000);
            assertThat(rig.store("a-2").logged()).isEqualTo(Rig.ORIGIN);

            rig.miscounting = "";
            rig.machine("b-1").wipe();
            rig.boot("b-1");
            rig.assertAllExact();
        }
    }

    private static void restartAfter(BiConsumer<Rig, DiskFaults> harm) {
        try (Rig rig = new Rig(6, true).start()) {
            rig.world.runFor(60_000);
            rig.machine("a-2").kill();
            harm.accept(rig, rig.machine("a-2").disk());
            rig.boot("a-2");
            rig.await("it is whole", rig.store("a-2")::isWhole);
            rig.assertExact("a-2");
            rig.assertAllExact();
        }
    }

    private static Rig quietAfter(long millis) {
        Rig rig = new Rig(1, true).start();
        rig.world.runFor(millis);
        rig.setFlowing(false);
        rig.world.runFor(10_000);
        return rig;
    }

    /** @param page counted from the end if it is negative */
    private static void damagePage(Rig rig, String name, int page) {
        DiskFaults disk = rig.machine(name).disk();
        String file = rig.shardFiles(name).getFirst();
        disk.flipBit(file, (page < 0 ? disk.read(file).length : PAGE) + page * PAGE + 100);
    }

    private static long epochOf(String path) {
        return Long.parseLong(path.substring(path.lastIndexOf('-') + 1));
    }

    private static byte[] content(byte[] file) {
        return Arrays.copyOfRange(file, PAGE, file.length);
    }

    private static byte[] withLabelOf(byte[] file, byte[] content) {
        byte[] joined = Arrays.copyOf(file, PAGE + content.length);
        System.arraycopy(content, 0, joined, PAGE, content.length);
        return joined;
    }
}
