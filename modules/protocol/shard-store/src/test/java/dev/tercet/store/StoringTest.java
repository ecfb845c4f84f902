package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.tuning.Tuning;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The replica on a-2 only stores, and its twin on a-1 leads. */
class StoringTest {
    @Test
    void itTakesFilesTrimsItsLogAndWakesAlone() {
        try (Rig rig = start(true)) {
            PartStore store = rig.store("a-2");
            rig.await("its log is trimmed", () -> store.start() > Rig.ORIGIN + 100);

            assertThat(store.deltaBytes()).isZero();
            assertThat(store.durable()).isGreaterThan(store.start());
            assertThat(rig.count("a-2", Counter.SHARD_TAKES)).isPositive();
            assertThat(rig.count("a-2", Counter.SHARD_REWRITES)).isZero();
            assertThatThrownBy(() -> rig.machine("a-2").call(() -> Rig.readRows(store)))
                    .isInstanceOfSatisfying(
                            TercetException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_READY));
            assertWakesAlone(rig);
        }
    }

    @Test
    void itWakesFromItsTwinsLayersAfterARestartToo() {
        try (Rig rig = start(false)) {
            rig.world.runFor(10_000);
            renewLayers(rig);
            rig.await("it has a layer of each shard", () -> rig.count("a-2", Counter.LAYER_TAKES) == 4);
            rig.boot("a-2");
            rig.await("it counts as a copy again", () -> rig.store("a-2").durable() > 0);

            assertWakesAlone(rig);
            assertThat(rig.count("a-2", Counter.LAYER_LOADS)).isEqualTo(4);
        }
    }

    @Test
    void aTwinWhoseLayersDoNotFitIsAskedForANewFile() {
        try (Rig rig = new Rig(1, false).start()) {
            rig.world.runFor(10_000);
            Replica second = replica(rig, "a-2");
            rig.machine("a-2").run(() -> second.shards.all().forEach(second.shards::want));
            rig.await("it has newer files", () -> rig.count("a-2", Counter.SHARD_REWRITES) >= 4);
            rig.storing.add("a-2");
            rig.world.runFor(5_000);
            long layered = rig.store("a-1").logged();
            renewLayers(rig);

            rig.await("it has no more to replay than its twin", () -> second.files.oldestEpoch() >= layered);
            assertWakesAlone(rig);
        }
    }

    @Test
    void itNeedsItsShardsOnceNoFileCanBeTaken() {
        try (Rig rig = start(true)) {
            rig.world.runFor(60_000);
            assertThat(rig.store("a-2").needsItsShards()).isFalse();

            rig.machine("a-1").kill();
            rig.await("it asks to wake", () -> rig.store("a-2").needsItsShards());
        }
    }

    @Test
    void itIsComparedWithTheOtherSite() {
        try (Rig rig = start(false)) {
            rig.world.runFor(25_000);
            assertThat(rig.store("a-2").disagrees()).isFalse();

            rig.miscounting = "b-1";
            rig.await("it finds the difference", () -> rig.store("a-2").disagrees());
        }
    }

    @Test
    void aCallerThatIsNoReplicaStartsNoDispute() {
        try (Rig rig = start(false)) {
            rig.world.runFor(25_000 + Tuning.SHIPPED.store().dateSampleMillis);
            PartStore store = rig.store("a-1");
            Calls.Checksum foreign = new Calls.Checksum(Rig.PART, store.logged() - 1, 7);

            assertThat(rig.machine("a-1").call(() -> store.opened().comparer.differsFrom(foreign)))
                    .isTrue();

            assertThat(rig.machine("a-1")
                            .call(() -> LongStream.range(Rig.ORIGIN, store.logged())
                                    .anyMatch(epoch ->
                                            store.opened().dates.differsFrom(new Calls.Checksum(Rig.PART, epoch, 7)))))
                    .isTrue();

            assertThat(rig.world.runUntil(store::disagrees, 30_000)).isFalse();
        }
    }

    /** The other site has one edge more, and becomes the only source before anybody has compared. */
    @Test
    void itLogsNoChangesThatDoNotContinueItsShards() {
        try (Rig rig = start(false)) {
            rig.world.runFor(2_500);
            rig.miscounting = "b-1";
            rig.world.runFor(1_000);
            rig.machine("a-1").kill();
            long last = rig.sealed();
            rig.world.runFor(5_500);

            assertThat(rig.store("a-2").logged()).isLessThanOrEqualTo(last + 1);
            assertThat(rig.store("a-2").disagrees()).isTrue();
        }
    }

    private static Rig start(boolean cramped) {
        Rig rig = new Rig(1, cramped);
        rig.storing.add("a-2");
        return rig.start();
    }

    private static void renewLayers(Rig rig) {
        rig.machine("a-1").run(replica(rig, "a-1")::renewLayers);
    }

    private static Replica replica(Rig rig, String name) {
        return Objects.requireNonNull(rig.store(name).opened());
    }

    private static void assertWakesAlone(Rig rig) {
        long logged = rig.store("a-2").logged();
        rig.machine("a-1").kill();
        rig.machine("b-1").kill();
        rig.storing.clear();
        rig.await("it is whole", () -> rig.store("a-2").isWhole());
        assertThat(rig.store("a-2").position()).isGreaterThanOrEqualTo(logged);
        rig.assertExact("a-2");
    }
}
