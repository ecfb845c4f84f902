package dev.tercet.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private static final long MINUTE = 60_000;
    private static final Job SEEDS = job("verify/simulation", "seeds", 900, 0, false);
    private static final Job ENGINE = job("protocol/engine", "engine", 300, 4, false);
    private static final Job OVERLOAD = job("verify/e2e", "overload", 999, 5, true);
    private static final Job LONG = job("verify/e2e", "long", 400, 10, false);
    private static final Job MIDDLE = job("verify/e2e", "middle", 300, 10, false);
    private static final Job SHORT = job("server/http", "short", 10, 2, false);

    private long now;

    @Test
    void theLongestStartsFirstAndNoneStartsWithoutItsCores() {
        Schedule schedule = new Schedule(List.of(SHORT, MIDDLE, LONG), new Machine(16, 128));
        assertThat(startAll(schedule)).containsExactly(LONG);
        schedule.ended(LONG);
        assertThat(startAll(schedule)).containsExactly(MIDDLE, SHORT);
        schedule.ended(MIDDLE);
        assertThat(schedule.isOver()).isFalse();
        schedule.ended(SHORT);
        assertThat(schedule.isOver()).isTrue();
    }

    @Test
    void twoClustersDoNotStartAtOnce() {
        Schedule schedule = new Schedule(List.of(MIDDLE, LONG), new Machine(32, 128));
        assertThat(schedule.start(0)).contains(LONG);
        assertThat(schedule.start(1_000)).isEmpty();
        assertThat(schedule.start(MINUTE)).contains(MIDDLE);
    }

    @Test
    void onlyTheBackgroundRunsBesideAnIsolatedJob() {
        Schedule schedule = new Schedule(List.of(OVERLOAD, SHORT, SEEDS, ENGINE), new Machine(32, 128));
        assertThat(startAll(schedule)).containsExactly(SEEDS, ENGINE, SHORT);
        schedule.ended(SHORT);
        assertThat(startAll(schedule)).containsExactly(OVERLOAD);
    }

    @Test
    void jobsWaitForMemory() {
        assertThat(startAll(new Schedule(List.of(MIDDLE, LONG), new Machine(32, 16))))
                .containsExactly(LONG);
    }

    @Test
    void aSmallMachineRunsEveryJobInTurn() {
        Schedule schedule = new Schedule(List.of(OVERLOAD, SHORT, MIDDLE, SEEDS, ENGINE, LONG), new Machine(2, 24));
        for (Job job : List.of(SEEDS, LONG, ENGINE, MIDDLE, SHORT, OVERLOAD)) {
            assertThat(startAll(schedule)).containsExactly(job);
            schedule.ended(job);
        }
        assertThat(schedule.isOver()).isTrue();
    }

    private List<Job> startAll(Schedule schedule) {
        return Stream.generate(() -> schedule.start(now += MINUTE))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
    }

    private static Job job(String module, String name, int seconds, int cores, boolean isolated) {
        return new Job(name, new MavenModule(Path.of(module)), List.of(), new Cost(seconds, cores), isolated);
    }
}
