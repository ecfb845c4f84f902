package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.platform.Scheduler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A real clock moves within a task's turn, as when the process is paused. */
class BookiesTest {
    private long readingsBeforePause = Long.MAX_VALUE;

    @Test
    void aPauseAtAnyMomentOfTheChoiceGivesBookiesOrNone() {
        assertThat(choicesBesideAPauseOf("monotonicMillis", "turnMillis"))
                .startsWith(false)
                .endsWith(true);
    }

    @Test
    void peersStayAliveUntilTheTurnEnds() {
        assertThat(choicesBesideAPauseOf("monotonicMillis")).containsOnly(true);
    }

    private List<Boolean> choicesBesideAPauseOf(String... clocks) {
        try (Writers writers = new Writers(1, Topologies.of(3, 2))) {
            Machine machine = writers.world.machines().getFirst();
            writers.interceptBoot = platform -> platform.withScheduler(pausing(platform.scheduler(), List.of(clocks)));
            machine.kill();
            writers.boot(machine);
            writers.world.runFor(3_000);
            Bookies bookies = writers.bookiesOf(machine);

            return LongStream.range(0, 1_000)
                    .mapToObj(readings -> {
                        readingsBeforePause = readings;
                        return bookies.best(List.of()).isPresent();
                    })
                    .toList();
        }
    }

    private Scheduler pausing(Scheduler scheduler, List<String> clocks) {
        return (Scheduler) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Scheduler.class}, (_, method, arguments) -> {
                    if (clocks.contains(method.getName()) && readingsBeforePause-- <= 0) {
                        return scheduler.monotonicMillis() + 60_000;
                    }
                    try {
                        return method.invoke(scheduler, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
