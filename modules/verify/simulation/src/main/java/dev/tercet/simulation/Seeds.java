package dev.tercet.simulation;

import ch.qos.logback.classic.Level;
import dev.tercet.platform.Counter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;

/** Runs many seeds side by side, or replays one with the nodes' logs. */
public final class Seeds {
    private Seeds() {}

    /** With one argument, replays that seed; with three, runs FIRST COUNT THREADS and prints the failures. */
    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        List<Simulation.Outcome> outcomes = arguments.length == 1
                ? List.of(replay(first))
                : run(LongStream.range(first, first + Long.parseLong(arguments[1])), Integer.parseInt(arguments[2]));

        System.out.println(summary(outcomes));
    }

    static Simulation.Outcome replay(long seed) {
        VirtualLog.setLevel(Level.DEBUG);
        try {
            return reported(Simulation.run(seed));
        } finally {
            VirtualLog.setLevel(Level.OFF);
        }
    }

    /** The last seeds start first, since the later families run longest and would leave most cores idle at the end. */
    static List<Simulation.Outcome> run(LongStream seeds, int threads) {
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            return seeds.boxed().toList().reversed().stream()
                    .map(seed -> CompletableFuture.supplyAsync(() -> reported(Simulation.run(seed)), pool))
                    .toList()
                    .reversed()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        }
    }

    /** A failure is printed at once, since the other seeds may take long. */
    private static Simulation.Outcome reported(Simulation.Outcome outcome) {
        if (!outcome.violations().isEmpty()) {
            System.out.println(outcome);
        }
        return outcome;
    }

    static long reaching(Counter counter, List<Simulation.Outcome> outcomes) {
        return outcomes.stream()
                .filter(outcome -> outcome.correctiveActs().contains(counter))
                .count();
    }

    static String summary(List<Simulation.Outcome> outcomes) {
        Simulation.Outcome stalest =
                Collections.max(outcomes, Comparator.comparingLong(Simulation.Outcome::worstAgeMillis));
        return "%d seeds, %d failed: %d acts, %d virtual seconds, %d batches, %d answers; through one fault T grew %d ms old (seed %d)"
                .formatted(
                        outcomes.size(),
                        outcomes.stream()
                                .filter(outcome -> !outcome.violations().isEmpty())
                                .count(),
                        outcomes.stream()
                                .mapToLong(outcome -> outcome.scenario().acts().size())
                                .sum(),
                        outcomes.stream()
                                        .mapToLong(Simulation.Outcome::virtualMillis)
                                        .sum()
                                / 1000,
                        outcomes.stream().mapToLong(Simulation.Outcome::batches).sum(),
                        outcomes.stream().mapToLong(Simulation.Outcome::answers).sum(),
                        stalest.worstAgeMillis(),
                        stalest.scenario().seed());
    }
}
