package dev.tercet.fakes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    private Duration used = Duration.ofHours(1);
    private final Watchdog watchdog = new Watchdog(_ -> used);

    @Test
    void aTaskThatNeverWaitsIsNamedWithItsSeedAndStack() {
        assertThat(reportsWhileATaskRepeats(_ -> compute()))
                .first()
                .asString()
                .contains("Seed 4711", "task 'busy'", "WatchdogTest.repeat");
    }

    @Test
    void aTaskThatWaitsMayComputeForAsLongAsItLikes() {
        assertThat(reportsWhileATaskRepeats(world -> {
                    compute();
                    world.scheduler().sleep(0);
                }))
                .isEmpty();
    }

    @Test
    void aTaskThatGetsNoProcessorTimeIsNotStuck() {
        assertThat(reportsWhileATaskRepeats(_ -> {})).isEmpty();
    }

    private void compute() {
        used = used.plus(Watchdog.LONGEST_TURN.dividedBy(2));
    }

    private List<String> reportsWhileATaskRepeats(Consumer<World> step) {
        try (World world = new World(4711, Topologies.of(2, 1))) {
            watchdog.watch(world.loop);
            List<String> reports = new ArrayList<>();
            world.scope().spawn("busy", () -> repeat(() -> step.accept(world), reports));
            world.runFor(1_000);
            return reports;
        }
    }

    private void repeat(Runnable step, List<String> reports) {
        for (int round = 0; round < 10; round++) {
            step.run();
            reports.addAll(watchdog.look());
        }
    }
}
