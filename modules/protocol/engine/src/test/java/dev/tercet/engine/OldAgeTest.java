package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Json;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Registry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With epochs of 100 ms, T is published some ten times a second, and the registry counts a document's versions in 32 bits. */
@Tag("slow")
class OldAgeTest {
    @ParameterizedTest
    @ValueSource(longs = {1L << 31, 1L << 32})
    void theWatermarkGoesOnWhenTheRegistrysVersionWraps(long writes) {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 2, Cluster.FEW_SHARDS.withEpochs(100, 2)))) {
            Progress old = new Progress(writes - 150, 0, 0, false, Schedule.FIRST);
            cluster.world.putDocument(Progress.KEY, new Registry.Document(old.registryVersion(), Json.write(old)));
            cluster.startAll().assertExact();
            assertThat(published(cluster)).isLessThan(writes - 2);

            cluster.world.runFor(30_000);
            cluster.grow(3);

            assertThat(published(cluster)).isGreaterThan(writes + 20);
            cluster.assertExact();
        }
    }

    private static long published(Cluster cluster) {
        return Json.read(cluster.world.document(Progress.KEY).bytes(), Progress.class)
                .version();
    }

    @Test
    void theGlobalCountIsThinnedToMinutesAfterADayAndIsStillCopiedToANewDisk() {
        try (Cluster cluster = new Cluster().startAll()) {
            cluster.grow(60);
            long edgesInTheFirstMinute = cluster.edges();
            cluster.world.runFor(60_000);
            cluster.grow(20);
            long old = cluster.lastStamp();

            cluster.world.machines().forEach(Machine::kill);
            cluster.world.machines().forEach(machine -> machine.setClockOffset(3 * 86_400_000));
            cluster.startAll();
            cluster.world.runFor(30_000);
            cluster.grow(5);
            cluster.world.runFor(40_000);
            Machine machine = cluster.world.machine("b-1");
            machine.wipe();
            cluster.start(machine);
            cluster.world.runFor(5_000);
            cluster.awaitWhole();

            assertThat(machine.platform().counters().get(Counter.TALLY_HISTORY_FETCHES))
                    .isPositive();
            assertThat(machine.disk().files())
                    .filteredOn(path -> path.contains("/history/"))
                    .isNotEmpty()
                    .allMatch(path -> machine.disk().read(path).length < 500, "holds a few records, not all 80");
            cluster.world.machines().stream()
                    .filter(other -> !other.equals(machine))
                    .forEach(Machine::kill);
            Answers.Count count = cluster.call("b-1", engine -> engine.answers().count(Moment.asOf(old)));
            assertThat(count.watermark()).isEqualTo(old - old % 60_000);
            assertThat(count.edges()).isEqualTo(edgesInTheFirstMinute);
        }
    }
}
