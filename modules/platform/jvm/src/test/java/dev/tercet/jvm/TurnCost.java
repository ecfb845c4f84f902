package dev.tercet.jvm;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A benchmark, not a test: what one hand-over between two tasks costs, in each runtime. */
final class TurnCost {
    private static final int TURNS = 1_000_000;

    private TurnCost() {}

    public static void main(String[] arguments) {
        for (int round = 0; round < 3; round++) {
            try (World world = new World(round, Topologies.of(2, 1))) {
                time("continuations", () -> world.await(pingPong(world.scheduler(), world.scope())));
            }
            try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
                time(
                        "virtual threads",
                        () -> pingPong(scheduler, scheduler.scope()).join());
            }
        }
    }

    private static CompletableFuture<Void> pingPong(Scheduler scheduler, Scope scope) {
        Signal moved = new Signal(scheduler);
        int[] turn = {0};
        return CompletableFuture.allOf(IntStream.range(0, 2)
                .mapToObj(player -> scope.async(() -> {
                    for (int i = 0; i < TURNS / 2; i++) {
                        moved.await(() -> turn[0] % 2 == player);
                        turn[0]++;
                        moved.fire();
                    }
                    return player;
                }))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static void time(String name, Runnable run) {
        Duration before = cpuTime();
        run.run();
        System.out.println(name + ": " + cpuTime().minus(before).toNanos() / TURNS + " ns of CPU a turn");
    }

    private static Duration cpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
