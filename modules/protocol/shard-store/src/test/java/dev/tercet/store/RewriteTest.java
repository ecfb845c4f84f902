package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.graph.Changes;
import dev.tercet.graph.PageReader;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica's life without damage: rewrites, trims, rewinds and a shortage of memory or disk. */
class RewriteTest {
    @Test
    void replicasRewriteAtTheSameEpochsAndTrimTheirLogs() {
        try (Rig rig = new Rig(1, true).start()) {
            rig.world.runFor(60_000);
            rig.assertAllExact();
            rig.setFlowing(false);
            rig.world.runFor(5_000);
            assertThat(rig.shardFiles("a-1"))
                    .hasSize(4)
                    .isEqualTo(rig.shardFiles("a-2"))
                    .isEqualTo(rig.shardFiles("b-1"));
            for (String name : Rig.REPLICAS) {
                assertThat(rig.count(name, Counter.SHARD_REWRITES)).isGreaterThan(20);
                assertThat(rig.count(name, Counter.SHARD_COPIES)).isZero();
                assertThat(rig.store(name).start()).isBetween(rig.sealed() - 250, rig.archived());
            }
        }
    }

    @Test
    void theRewritesOfLargeShardsAreSpreadOut() {
        RewriteRule rule = new RewriteRule(Tuning.SHIPPED.store(), Long.MAX_VALUE, 7);
        int[] rewritesByMinute = new int[1_000];
        for (int shard = 0; shard < 1_280; shard++) {
            for (int minute = 0, last = 0; minute < rewritesByMinute.length; minute++) {
                if (rule.hasChangedEnough(shard, 213_000_000, 40_000L * (minute - last))) {
                    rewritesByMinute[minute]++;
                    last = minute;
                }
            }
        }
        for (int from = 220; from + 60 < rewritesByMinute.length; from += 60) {
            assertThat(IntStream.of(rewritesByMinute).skip(from).limit(60).sum())
                    .isBetween(130, 420);
        }
    }

    /** In each of the minutes, a shard gains a twentieth of the least that is worth a rewrite. */
    @Test
    void theFirstRewritesOfAYoungGraphAreSpreadOut() {
        RewriteRule rule = new RewriteRule(Tuning.SHIPPED.store(), Long.MAX_VALUE, 7);
        long gain = Tuning.SHIPPED.store().leastRewriteEntries / 20;
        int[] rewritesByMinute = new int[60];
        for (int shard = 0; shard < 1_280; shard++) {
            for (int minute = 0, last = 0; minute < rewritesByMinute.length; minute++) {
                if (rule.hasChangedEnough(shard, gain * last, gain * (minute - last))) {
                    rewritesByMinute[minute]++;
                    last = minute;
                }
            }
        }
        assertThat(IntStream.of(rewritesByMinute).sum()).isGreaterThan(1_280);
        assertThat(IntStream.of(rewritesByMinute).max().orElseThrow()).isLessThan(1_280 / 14);
    }

    @Test
    void aRestartNeedsNoOtherReplica() {
        try (Rig rig = new Rig(2, true).start()) {
            rig.world.runFor(30_000);
            long durable = rig.store("a-2").durable();
            rig.world.machines().forEach(machine -> machine.losePower());
            rig.boot("a-2");
            rig.await("a-2 is whole", rig.store("a-2")::isWhole);
            assertThat(rig.store("a-2").position()).isGreaterThanOrEqualTo(durable);
            rig.assertExact("a-2");
        }
    }

    @Test
    void aGraphThatOutgrowsItsMemorySpillsAndKeepsUp() {
        try (Rig rig = new Rig(3, false)) {
            rig.machine("a-1").setMemoryBytes(64_000);
            rig.start();
            for (int second = 0; second < 150; second++) {
                rig.world.runFor(1_000);
                assertThat(rig.store("a-1").position()).isGreaterThan(rig.sealed() - 10);
            }
            assertThat(rig.count("a-1", Counter.SHARD_REWRITES)).isPositive();
            assertThat(rig.count("a-2", Counter.SHARD_REWRITES)).isZero();
            assertThat(rig.store("a-2").memoryBytes()).isGreaterThan(5 * 64_000);
            rig.assertAllExact();
        }
    }

    @Test
    void aLongLogIsReplayedWithinASmallerMemory() {
        try (Rig rig = new Rig(4, false).start()) {
            rig.world.runFor(100_000);
            rig.machine("a-2").setMemoryBytes(64_000);
            rig.boot("a-2");
            rig.await("a-2 is whole", () -> {
                assertThat(rig.store("a-2").memoryBytes()).isLessThan(80_000);
                return rig.store("a-2").isWhole();
            });
            rig.assertAllExact();
        }
    }

    @Test
    void aRewindGoesBackPastTheFilesAndComputesTheSameAgain() {
        try (Rig rig = new Rig(5, true).start()) {
            rig.world.runFor(10_000);
            rig.setArchiving(false);
            rig.world.runFor(30_000);
            rig.setFlowing(false);
            rig.world.runFor(3_000);
            PartStore store = rig.store("a-1");
            long logged = store.logged();
            PartStore.Reading<Map<Long, Set<Long>>> then = rig.machine("a-1").call(() -> {
                rig.pause("a-1");
                store.seek(rig.archived());
                return Rig.readRows(store);
            });
            assertThat(then.position()).isEqualTo(rig.archived()).isLessThan(logged - 250);
            assertThat(then.value()).isEqualTo(Rig.rowsAt(rig.archived()));
            rig.resume("a-1");
            rig.assertAllExact();
            assertThat(rig.machine("a-1").haltReason()).isEmpty();
        }
    }

    /** With the least cache, nearly every row is read from disk, and these epochs take 14,000 reads. */
    @Test
    void aLongRewindLeavesRoomForTheCache() {
        try (Rig rig = new Rig(9, false)) {
            Machine machine = rig.machine("a-1");
            machine.setMemoryBytes(500_000);
            rig.setArchiving(false);
            rig.start();
            rig.world.runFor(100_000);
            rig.setFlowing(false);
            rig.world.runFor(3_000);
            PartStore store = rig.store("a-1");
            machine.run(() -> {
                rig.pause("a-1");
                store.seek(rig.archived());
            });
            long before = machine.disk().reads();
            rig.resume("a-1");
            rig.await("a-1 has computed 200 epochs again", () -> store.position() >= rig.archived() + 200);
            assertThat(machine.disk().reads() - before).isLessThan(5_000);
            rig.assertAllExact();
        }
    }

    @Test
    void aLongRewindStaysWithinTheBudget() {
        try (Rig rig = new Rig(9, false)) {
            Machine machine = rig.machine("a-1");
            machine.setMemoryBytes(200_000);
            rig.setArchiving(false);
            rig.start();
            rig.world.runFor(100_000);
            rig.setFlowing(false);
            rig.world.runFor(3_000);
            PartStore store = rig.store("a-1");
            assertThat(store.memoryBytes()).as("the memory before").isLessThan(200_000);
            rig.pause("a-1");
            var seeking = machine.start(() -> {
                store.seek(rig.archived());
                return true;
            });
            rig.await("the rewind has ended", () -> {
                assertThat(store.deltaBytes()).as("the deltas during a rewind").isLessThan(200_000);
                return seeking.isDone();
            });
            rig.world.runFor(3_000);
            assertThat(store.memoryBytes()).as("the memory after a rewind").isLessThan(200_000);
            assertThat(machine.call(() -> Rig.readRows(store)).value()).isEqualTo(Rig.rowsAt(rig.archived()));

            rig.resume("a-1");
            rig.await("a-1 has computed it all again", () -> {
                assertThat(store.memoryBytes()).as("the memory on the way back").isLessThan(200_000);
                return store.position() == rig.sealed();
            });
            rig.setFlowing(true);
            rig.world.runFor(10_000);
            rig.assertAllExact();
            assertThat(machine.haltReason()).isEmpty();
            assertThat(machine.disk().files()).noneMatch(path -> path.endsWith(ShardFolder.SPILL));
        }
    }

    @Test
    void aLongRewindStaysWithinTheBudgetOnADiskWithoutRoomToSpare() {
        try (Rig rig = new Rig(9, false)) {
            Machine machine = rig.machine("a-1");
            machine.setMemoryBytes(200_000);
            rig.setArchiving(false);
            rig.start();
            rig.world.runFor(100_000);
            rig.setFlowing(false);
            rig.world.runFor(3_000);
            PartStore store = rig.store("a-1");
            rig.pause("a-1");
            machine.fillDisk(PageReader.PAGE_BYTES);

            for (int attempt = 0; attempt < 100; attempt++) {
                assertThatThrownBy(() -> machine.run(() -> store.seek(rig.archived())))
                        .hasMessageContaining("no room for a rewind");
                assertThat(store.deltaBytes()).as("the deltas after a rewind").isLessThan(200_000);
            }

            // This is less than the usual reserve.
            machine.fillDisk(Tuning.SHIPPED.engine().spareDiskBytes * 3 / 4);
            machine.run(() -> store.seek(rig.archived()));

            assertThat(store.deltaBytes()).as("the deltas after a rewind").isLessThan(200_000);
            assertThat(machine.call(() -> Rig.readRows(store)).value()).isEqualTo(Rig.rowsAt(rig.archived()));
        }
    }

    /** Each fault comes while a rewound shard is being spilled. */
    @ParameterizedTest
    @ValueSource(strings = {"power", "spill", "file", "full"})
    void aSpillLeavesThePermanentRecordAlone(String fault) {
        try (Rig rig = new Rig(9, false)) {
            Machine machine = rig.machine("a-1");
            machine.setMemoryBytes(200_000);
            rig.setArchiving(false);
            rig.start();
            rig.world.runFor(100_000);
            rig.setFlowing(false);
            rig.world.runFor(3_000);
            PartStore store = rig.store("a-1");
            List<String> files = rig.shardFiles("a-1");
            rig.pause("a-1");
            machine.run(() -> store.seek(rig.archived()));
            rig.resume("a-1");
            Supplier<Optional<String>> spill = () -> machine.disk().files().stream()
                    .filter(path -> path.endsWith(ShardFolder.SPILL))
                    .filter(path -> machine.disk().read(path).length > 2 * PageReader.PAGE_BYTES)
                    .findFirst();
            rig.await("a spill is on the disk", () -> spill.get().isPresent());
            switch (fault) {
                case "power" -> {
                    machine.losePower();
                    assertThat(rig.shardFiles("a-1")).isEqualTo(files);
                    rig.boot("a-1");
                }
                case "spill" -> machine.disk().flipBit(spill.get().orElseThrow(), PageReader.PAGE_BYTES + 100);
                case "file" -> files.forEach(path -> machine.disk().flipBit(path, PageReader.PAGE_BYTES + 100));
                default -> machine.fillDisk(0);
            }
            rig.world.runFor(5_000);
            machine.freeDisk();
            rig.setFlowing(true);
            rig.world.runFor(10_000);
            rig.assertAllExact();
            assertThat(machine.haltReason()).isEmpty();
            assertThat(machine.disk().files()).noneMatch(path -> path.endsWith(ShardFolder.SPILL));
        }
    }

    /** A new cluster's first epoch is in 1970. */
    @Test
    void aRewindTakesNoTimeForEmptyEpochs() {
        try (Rig rig = new Rig(8, false).start()) {
            rig.world.runFor(3_000);
            rig.pause("a-1");
            rig.world.runFor(1_000);
            PartStore store = rig.store("a-1");
            CompletableFuture<Long> rewound = rig.machine("a-1").start(() -> {
                store.commit(18_000_000_000L);
                store.seek(Rig.ORIGIN + 3);
                return store.position();
            });
            assertThat(rig.world.runUntil(rewound::isDone, 1_000)).isTrue();
            assertThat(rewound.join()).isEqualTo(Rig.ORIGIN + 3);
            rig.assertExact("a-1");
        }
    }

    @Test
    void aReplicaThatComputesSomethingElseThanItLoggedDisagrees() {
        try (Rig rig = new Rig(6, true).start()) {
            rig.world.runFor(10_000);
            rig.setFlowing(false);
            rig.world.runFor(3_000);
            rig.miscounting = "a-1";
            rig.machine("a-1").run(() -> {
                rig.pause("a-1");
                rig.store("a-1").seek(rig.sealed() - 3);
            });
            rig.resume("a-1");
            rig.world.runFor(1_000);
            assertThat(rig.machine("a-1").haltReason()).isEmpty();
            assertThat(rig.store("a-1").disagrees()).isTrue();
            assertThatThrownBy(() -> rig.machine("a-1").run(() -> Rig.readRows(rig.store("a-1"))))
                    .isInstanceOf(TercetException.class);
        }
    }

    @Test
    void aScanGivesTheChangesOfSomeShardsUntilTheyAreTrimmed() {
        try (Rig rig = new Rig(7, true).start()) {
            rig.world.runFor(40_000);
            PartStore store = rig.store("a-2");
            long through = store.logged();
            List<Changes> seen = new ArrayList<>();
            Read read = rig.machine("a-2")
                    .call(() -> new ReadBudget(rig.machine("a-2").platform()).begin(3_600_000));
            rig.machine("a-2").run(() -> store.scan(through - 20, through, shard -> shard < 4, read, seen::add));
            assertThat(seen.stream()
                            .filter(changes -> !changes.isMove())
                            .mapToInt(Changes::size)
                            .sum())
                    .isEqualTo(entries(through) - entries(through - 20));
            seen.clear();
            rig.machine("a-2").run(() -> store.scan(through - 20, through, shard -> shard == 2, read, seen::add));
            assertThat(seen).isNotEmpty().allMatch(changes -> changes.shard() == 2);
            assertThatThrownBy(() ->
                            rig.machine("a-2").run(() -> store.scan(Rig.ORIGIN, through, _ -> true, read, seen::add)))
                    .isInstanceOfSatisfying(
                            TercetException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.HISTORY_GONE));
        }
    }

    @Test
    void aFullDiskOnlyDelaysAReplica() {
        for (int freeBytes = 0; freeBytes < 60_000; freeBytes += 9_000) {
            try (Rig rig = new Rig(freeBytes, true).start()) {
                rig.world.runFor(15_000);
                rig.machine("a-1").fillDisk(freeBytes);
                rig.machine("a-2").fillDisk(freeBytes / 2);
                rig.world.runFor(20_000);
                rig.machine("a-1").freeDisk();
                rig.machine("a-2").freeDisk();
                rig.assertAllExact();
            }
        }
    }

    @Test
    void aRewriteBeginsOnlyIfTheDiskHasRoomForIt() {
        try (Rig rig = new Rig(1, true).start()) {
            rig.world.runFor(30_000);
            rig.setFlowing(false);
            rig.world.runFor(3_000);
            Machine machine = rig.machine("a-1");
            List<String> opened = new ArrayList<>();
            rig.world.onOpen((some, path) -> opened.add(some.name() + " " + path));
            rig.setFlowing(true);
            for (int step = 0; step < 200; step++) {
                // There is always room for the log, and never for a file.
                machine.fillDisk(2 * PageReader.PAGE_BYTES);
                rig.world.runFor(100);
            }
            assertThat(opened).anyMatch(what -> what.startsWith("a-2") && what.endsWith(ShardFolder.REWRITE));
            assertThat(opened).noneMatch(what -> what.startsWith("a-1") && what.endsWith(ShardFolder.REWRITE));
            long rewrites = rig.count("a-1", Counter.SHARD_REWRITES);
            machine.freeDisk();
            rig.await("a-1 rewrites again", () -> rig.count("a-1", Counter.SHARD_REWRITES) > rewrites);
            rig.assertAllExact();
        }
    }

    @Test
    void aDiskThatFillsDuringARewriteOnlyDelaysIt() {
        try (Rig rig = new Rig(1, true).start()) {
            rig.world.runFor(15_000);
            Machine machine = rig.machine("a-1");
            List<String> drafts = new ArrayList<>();
            rig.world.onOpen((some, path) -> {
                if (some == machine && path.endsWith(ShardFolder.REWRITE) && drafts.isEmpty()) {
                    drafts.add(path);
                    machine.fillDisk(PageReader.PAGE_BYTES);
                }
            });
            rig.world.runFor(20_000);
            assertThat(drafts).hasSize(1);
            machine.freeDisk();
            rig.assertAllExact();
        }
    }

    private static int entries(long epoch) {
        return Rig.rowsAt(epoch).values().stream().mapToInt(Set::size).sum();
    }
}
