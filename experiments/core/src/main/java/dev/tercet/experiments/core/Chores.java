package dev.tercet.experiments.core;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;

/**
 * Work beside the parts' passes, which any part does while it waits for the others. In a node and in the Flink job such
 * work has threads of its own, and so fills those gaps too.
 */
final class Chores {
    private final BlockingQueue<Runnable> waiting = new LinkedBlockingQueue<>();

    void add(Runnable chore) {
        waiting.add(chore);
    }

    /** Returns once the condition holds, or there are no more. */
    void doUntil(BooleanSupplier condition) {
        for (Runnable next; !condition.getAsBoolean() && (next = waiting.poll()) != null; ) {
            next.run();
        }
    }

    void doAllBut(int left) {
        doUntil(() -> waiting.size() <= left);
    }
}
