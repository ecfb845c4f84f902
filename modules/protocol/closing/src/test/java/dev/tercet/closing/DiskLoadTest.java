package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.ClosingTuning;
import dev.tercet.platform.tuning.Tuning;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DiskLoadTest {
    private final World world = new World(1, Topologies.of(3, 1, Settings.DEFAULT));
    private final ClosingTuning tuning = Tuning.SHIPPED.closing();
    private final DiskLoad load = new DiskLoad(world.scheduler(), tuning);
    private long reads;
    private long records;

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void aLeaderThatHasNeverReadMuchIsNotDiskBound() {
        assertThat(secondsBound(100, 0, 30_000, true)).isZero();
    }

    @Test
    void itStaysSoWhileItIsBusyAlthoughItsReadsHaveEnded() {
        assertThat(secondsBound(10, 30_000, 30_000, true)).isPositive();

        assertThat(secondsBound(1_000, 0, 30_000, true)).isEqualTo(1_000);
        assertThat(secondsBound(1_000, 0, 100, true)).isLessThan(700);
    }

    @Test
    void butNotOnceAllFilesWouldFit() {
        assertThat(secondsBound(10, 30_000, 30_000, true)).isPositive();

        assertThat(secondsBound(100, 0, 30_000, false)).isLessThan(60);
    }

    private int secondsBound(int seconds, long readsPerS, long recordsPerS, boolean lacksCache) {
        int bound = 0;
        for (int second = 0; second < seconds; second++) {
            world.runFor(1_000);
            bound += load.isDiskBound() ? 1 : 0;
            reads += readsPerS;
            records += recordsPerS;
            load.observe(reads, records, lacksCache);
        }
        return bound;
    }
}
