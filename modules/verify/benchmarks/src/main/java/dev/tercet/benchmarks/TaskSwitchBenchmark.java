package dev.tercet.benchmarks;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;

/** What one switch between two protocol tasks costs, in the simulation and in production. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(TaskSwitchBenchmark.SWITCHES)
public class TaskSwitchBenchmark {
    static final int SWITCHES = 100_000;

    @Benchmark
    public void continuations() {
        try (World world = new World(0, Topologies.of(2, 1))) {
            world.await(pingPong(world.scheduler(), world.scope()));
        }
    }

    @Benchmark
    public void virtualThreads() {
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            pingPong(scheduler, scheduler.scope()).join();
        }
    }

    private static CompletableFuture<Void> pingPong(Scheduler scheduler, Scope scope) {
        Signal moved = new Signal(scheduler);
        int[] turn = {0};
        return CompletableFuture.allOf(IntStream.range(0, 2)
                .mapToObj(player -> scope.async(() -> {
                    for (int i = 0; i < SWITCHES / 2; i++) {
                        moved.await(() -> turn[0] % 2 == player);
                        turn[0]++;
                        moved.fire();
                    }
                    return player;
                }))
                .toArray(CompletableFuture<?>[]::new));
    }
}
