package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.DiskFaults;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Part;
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
}
