package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.platform.Counter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved layers spare a replay, and are never needed. */
class SavedLayerTest {
    @Test
    void aRestartBeginsAtTheSavedLayers() {
        try (Rig rig = new Rig(1, false).start()) {
            rig.world.runFor(30_000);
            long looseBytes = rig.store("a-2").deltaBytes();
            saveLayers(rig, "a-2");
            rig.world.runFor(1_000);
            rig.machine("a-2").losePower();
            rig.boot("a-2");
            rig.assertAllExact();

            assertThat(rig.count("a-2", Counter.LAYER_LOADS)).isEqualTo(4);
            assertThat(replica(rig, "a-2").shards.all().stream()
                            .mapToLong(loaded -> loaded.looseBytes)
                            .sum())
                    .isLessThan(looseBytes / 3);
            assertThat(changedEntries(rig, "a-2")).isEqualTo(changedEntries(rig, "a-1"));
        }
    }

    @Test
    void theChangesThatARestartWouldReplayAreBounded() {
        try (Rig rig = new Rig(2, false).start()) {
            rig.world.runFor(1_000);
            Replica replica = replica(rig, "a-2");
            Debt debt = new Debt(2_000, () -> List.of(replica));
            for (int epoch = 0; epoch < 400; epoch++) {
                rig.world.runFor(100);
                debt.limit();
                long unsaved = replica.shards.all().stream()
                        .mapToLong(loaded -> loaded.changedEntries
                                - replica.layers
                                        .saved(loaded.number)
                                        .map(LayerFolder.Saved::changes)
                                        .orElse(0L))
                        .sum();
                assertThat(unsaved).isLessThan(2_300);
            }
            assertThat(rig.count("a-2", Counter.SHARD_PACKINGS)).isBetween(4L, 30L);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "damaged", "swapped", "old"})
    void noLayerIsNeeded(String fault) {
        try (Rig rig = new Rig(3, false).start()) {
            rig.world.runFor(10_000);
            Map<String, byte[]> old = new TreeMap<>();
            for (String name : Rig.REPLICAS) {
                saveLayers(rig, name);
                layers(rig, name)
                        .forEach(path ->
                                old.put(name + path, rig.machine(name).disk().read(path)));
            }
            rig.world.runFor(10_000);
            Rig.REPLICAS.forEach(name -> saveLayers(rig, name));
            rig.world.runFor(10_000);
            for (String name : Rig.REPLICAS) {
                Machine machine = rig.machine(name);
                machine.losePower();
                byte[] first = machine.disk().read(layers(rig, name).getFirst());
                for (String path : layers(rig, name)) {
                    switch (fault) {
                        case "deleted" -> machine.disk().delete(path);
                        case "damaged" -> machine.disk().flipBit(path, 5_000);
                        case "swapped" -> machine.disk().write(path, first);
                        default -> machine.disk().write(path, Objects.requireNonNull(old.get(name + path)));
                    }
                }
            }
            Rig.REPLICAS.forEach(rig::boot);
            rig.assertAllExact();
            Rig.REPLICAS.forEach(
                    name -> assertThat(rig.count(name, Counter.SHARD_COPIES)).isZero());
        }
    }

    @Test
    void packingMovesNoRewriteAndALayerGoesWithItsFile() {
        try (Rig rig = new Rig(1, true).start()) {
            for (int step = 0; step < 100; step++) {
                rig.world.runFor(330);
                replica(rig, "a-2").renewLayers();
            }
            rig.setFlowing(false);
            rig.world.runFor(5_000);
            assertThat(rig.count("a-2", Counter.SHARD_PACKINGS)).isGreaterThan(200);
            assertThat(rig.shardFiles("a-2")).isEqualTo(rig.shardFiles("b-1"));
            assertThat(layers(rig, "a-2"))
                    .isNotEmpty()
                    .map(path -> path.replace("/layers/", "/shards/"))
                    .isSubsetOf(rig.shardFiles("a-2"));
            rig.assertAllExact();
        }
    }

    private static void saveLayers(Rig rig, String name) {
        replica(rig, name).renewLayers();
        rig.world.runFor(1_000);
        assertThat(layers(rig, name)).hasSize(4);
    }

    private static List<Long> changedEntries(Rig rig, String name) {
        return replica(rig, name).shards.all().stream()
                .map(loaded -> loaded.changedEntries)
                .toList();
    }

    private static List<String> layers(Rig rig, String name) {
        return rig.machine(name).disk().files().stream()
                .filter(path -> path.matches(".*/layers/\\d+-\\d+"))
                .toList();
    }

    private static Replica replica(Rig rig, String name) {
        return Objects.requireNonNull(rig.store(name).opened());
    }
}
