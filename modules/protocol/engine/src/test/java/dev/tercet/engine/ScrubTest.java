package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.DiskFaults;
import dev.tercet.fakes.Topologies;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScrubTest {
    /** The page cache keeps good copies of files that the device has damaged, until the next power cut. */
    @Test
    void theLogAndTheSnapshotAreScrubbedFromTheDevice() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2)).startAll()) {
            cluster.grow(20);
            cluster.world.runFor(30_000);
            DiskFaults disk = cluster.world.machine("b-2").disk();
            for (String path : disk.files()) {
                if (disk.read(path).length > 500) {
                    disk.flipBitBehindCache(path, disk.read(path).length / 2);
                }
            }
            cluster.world.runFor(40_000);

            List<String> damaged = cluster.node("b-2").scrubs().stream()
                    .filter(scrub -> scrub.timesDamaged() > 0)
                    .map(scrub -> scrub.name())
                    .toList();
            assertThat(damaged).contains("slices/0-0", "slices/0-0/snapshots");
        }
    }
}
