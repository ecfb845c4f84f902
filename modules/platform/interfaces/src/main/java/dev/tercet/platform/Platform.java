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
 * @param heap how large the heap can get, and what buffers hold of it. It is outside that budget.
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
        HeapBudget heap,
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
                HeapBudget.OF_THIS_PROCESS,
                bytesSent,
                Tuning.SHIPPED,
                new Counters());
    }

    public long heapBytes() {
        return heap.heapBytes();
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
                heap,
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
                heap,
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
                heap,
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
                heap,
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
                heap,
                bytesSent,
                tuning,
                counters);
    }

    /** For offloaded work that can be split. */
    public Workers workers() {
        return scheduler.workers(threads);
    }
}
