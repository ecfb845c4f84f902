package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scrubber;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ScrubRecordTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private record Process(Scrubber scrubber, Scrubber.Item item, ScrubRecord record) {}

    private final World world = new World(1, Topologies.of(2, 1));
    private final Machine machine = world.machine("a-1");

    @BeforeEach
    void finishACheck() {
        Process first = restart();
        machine.run(() ->
                first.record.save(first.item, machine.platform().scheduler().wallMillis()));
    }

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void aCheckOutlastsARestartAndKeepsItsAge() {
        world.runFor(HOUR_MILLIS);
        assertThat(recall(restart())).isEqualTo(new Scrubber.Result("data", 3_600, 0, null));
    }

    @Test
    void anOverdueCheckDoesNotCount() {
        world.runFor(73 * HOUR_MILLIS);
        assertThat(recall(restart()).problem()).isNotNull();
    }

    @Test
    void aRestartDoesNotHideDamage() {
        Process second = restart();
        second.item.damaged("a page fails its checksum");
        assertThat(recall(second).problem()).contains("checksum");
        machine.run(() -> second.record.deleteIfInDoubt(second.item));
        assertThat(recall(restart()).problem()).isNotNull();
    }

    @Test
    void aDamagedRecordDoesNotCount() {
        machine.disk().flipBit("data/" + ScrubRecord.NAME, 7);
        assertThat(recall(restart()).problem()).isNotNull();
    }

    private Scrubber.Result recall(Process process) {
        machine.run(() -> process.record.recall(process.item));
        return process.scrubber.results().getFirst();
    }

    private Process restart() {
        Platform platform = machine.boot();
        Scrubber scrubber = new Scrubber(platform);
        Scrubber.Item item = scrubber.register(
                platform.scope(), "data", _ -> platform.scheduler().sleep(100 * HOUR_MILLIS));
        return new Process(scrubber, item, machine.call(() -> new ScrubRecord(platform, "data")));
    }
}
