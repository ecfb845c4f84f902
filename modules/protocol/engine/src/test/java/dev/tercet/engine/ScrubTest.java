package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.DiskFaults;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Part;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScrubTest {
    /** The page cache keeps good copies of files that the device has damaged, until the next power cut. */
    @ParameterizedTest
    @EnumSource(names = {"SHARD_FILE", "CHANGE_LOG"})
    void theLogAndTheShardFilesAreScrubbedFromTheDevice(PermanentRecord.Kind kind) {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS))
                .withLittleMemory()
                .startAll()) {
            cluster.grow(100);
            cluster.world.runFor(30_000);
            PermanentRecord record = new PermanentRecord(cluster.world.machine("b-2"), new Part(1, 0), kind);
            DiskFaults disk = record.machine().disk();
            disk.flipBitBehindCache(record.mainFile(), disk.read(record.mainFile()).length / 2);

            cluster.world.runFor(40_000);

            assertThat(cluster.node("b-2").scrubs())
                    .filteredOn(scrub -> scrub.timesDamaged() > 0)
                    .hasSize(1);
        }
    }

    @Test
    void aRestartDoesNotHideDamage() {
        assertARestartHidesNoDamage(Tuning.SHIPPED, 600);
    }

    @Test
    void norDoesItOnANodeThatTakesLongToReadBack() {
        Tuning slow = Tuning.from(new Draw() {
            @Override
            public long within(long shipped, long least, long most) {
                return shipped;
            }

            @Override
            public boolean cramped() {
                return false;
            }

            @Override
            public long readBackRate(long shipped) {
                return 40;
            }
        });
        assertARestartHidesNoDamage(slow, 1_500);
    }

    private static void assertARestartHidesNoDamage(Tuning tuning, int ticks) {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS))
                .with(tuning)
                .withLittleMemory()
                .startAll()) {
            cluster.grow(100);
            cluster.world.runFor(30_000);
            cluster.awaitWhole();
            PermanentRecord record =
                    new PermanentRecord(cluster.world.machine("b-2"), new Part(1, 0), PermanentRecord.Kind.SHARD_FILE);
            record.machine().kill();
            DiskFaults disk = record.machine().disk();
            // A replica may take its twin's newer file of a shard without reading its own, so each shard is damaged.
            Map<String, byte[]> damaged = new TreeMap<>();
            PermanentRecord.allFiles(record.machine(), record.part()).stream()
                    .filter(path -> path.matches("graphs/.*/shards/\\d+-\\d+"))
                    .forEach(path -> {
                        disk.flipBit(path, disk.read(path).length / 2);
                        damaged.put(path, disk.read(path));
                    });
            assertThat(damaged).hasSizeGreaterThan(1);
            cluster.world.runFor(5_000);

            cluster.start(record.machine());
            List<Status.Scrub> verified = new ArrayList<>();
            for (int tick = 0; tick < ticks; tick++) {
                cluster.world.runFor(100);
                Status.Node node = cluster.node("b-2");
                node.scrubs().stream()
                        .filter(scrub -> node.up() && scrub.name().equals("graphs/1-0"))
                        .filter(scrub -> scrub.problem() == null)
                        .forEach(verified::add);
                if (!verified.isEmpty()) {
                    assertThat(disk.files())
                            .as("the damaged files of a replica that is shown as verified")
                            .noneMatch(path -> Arrays.equals(damaged.get(path), disk.read(path)));
                }
            }

            assertThat(verified).isNotEmpty().allMatch(scrub -> scrub.timesDamaged() > 0);
        }
    }
}
