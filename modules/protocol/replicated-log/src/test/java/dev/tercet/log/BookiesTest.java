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

/** A real clock moves within a task's turn, so a site that was alive a line ago may now count as silent. */
class BookiesTest {
    private long readingsBeforePause = Long.MAX_VALUE;

    @Test
    void aPauseAtAnyMomentOfTheChoiceGivesBookiesOrNone() {
        try (Writers writers = new Writers(1, Topologies.of(3, 2))) {
            Machine machine = writers.world.machines().getFirst();
            writers.interceptBoot = platform -> platform.withScheduler(pausing(platform.scheduler()));
            machine.kill();
            writers.boot(machine);
            writers.world.runFor(3_000);
            Bookies bookies = writers.bookiesOf(machine);

            List<Boolean> found = LongStream.range(0, 1_000)
                    .mapToObj(readings -> {
                        readingsBeforePause = readings;
                        return bookies.best(List.of()).isPresent();
                    })
                    .toList();

            assertThat(found).startsWith(false).endsWith(true);
        }
    }

    private Scheduler pausing(Scheduler scheduler) {
        return (Scheduler) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Scheduler.class}, (_, method, arguments) -> {
                    if (method.getName().equals("monotonicMillis") && readingsBeforePause-- <= 0) {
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
