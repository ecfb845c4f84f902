package dev.tercet.platform;

import dev.tercet.model.Workers;
import dev.tercet.platform.tuning.Tuning;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Everything through which a node's protocol code reaches the outside world.
 *
 * @param threads how many threads one computation may fan out to, on the common pool, inside an offload
 * @param memoryBytes the budget for the graph and the tallies together
 * @param heapBytes how large the heap can get. It is outside that budget.
 * @param bytesSent all bytes that this node has sent so far, by the name of the receiving site
 */
public record Platform(
        Scheduler scheduler,
        Scope scope,
        Network network,
        Registry registry,
        Ledgers ledgers,
        Disk disk,
        int threads,
        long memoryBytes,
        long heapBytes,
        Supplier<Map<String, Long>> bytesSent,
        Tuning tuning,
        Counters counters) {
    /** With this JVM's heap, the shipped tuning, and counters of its own. */
    public Platform(
            Scheduler scheduler,
            Scope scope,
            Network network,
            Registry registry,
            Ledgers ledgers,
            Disk disk,
            int threads,
            long memoryBytes,
            Supplier<Map<String, Long>> bytesSent) {
        this(
                scheduler,
                scope,
                network,
                registry,
                ledgers,
                disk,
                threads,
                memoryBytes,
                Runtime.getRuntime().maxMemory(),
                bytesSent,
                Tuning.SHIPPED,
                new Counters());
    }

    public Platform withScheduler(Scheduler scheduler) {
        return new Platform(
                scheduler,
                scope,
                network,
                registry,
                ledgers,
                disk,
                threads,
                memoryBytes,
                heapBytes,
                bytesSent,
                tuning,
                counters);
    }

    public Platform withNetwork(Network network) {
        return new Platform(
                scheduler,
                scope,
                network,
                registry,
                ledgers,
                disk,
                threads,
                memoryBytes,
                heapBytes,
                bytesSent,
                tuning,
                counters);
    }

    public Platform withLedgers(Ledgers ledgers) {
        return new Platform(
                scheduler,
                scope,
                network,
                registry,
                ledgers,
                disk,
                threads,
                memoryBytes,
                heapBytes,
                bytesSent,
                tuning,
                counters);
    }

    public Platform withTuning(Tuning tuning) {
        return new Platform(
                scheduler,
                scope,
                network,
                registry,
                ledgers,
                disk,
                threads,
                memoryBytes,
                heapBytes,
                bytesSent,
                tuning,
                counters);
    }

    public Platform withDisk(Disk disk) {
        return new Platform(
                scheduler,
                scope,
                network,
                registry,
                ledgers,
                disk,
                threads,
                memoryBytes,
                heapBytes,
                bytesSent,
                tuning,
                counters);
    }

    /** For offloaded work that can be split. */
    public Workers workers() {
        return scheduler.workers(threads);
    }
}
