package dev.tercet.experiments.core;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/** A queue from every thread to every thread. */
final class Shuffle<T> {
    private final int threads;
    private final List<BlockingQueue<T>> queues;

    Shuffle(int threads) {
        this.threads = threads;
        queues = IntStream.range(0, threads * threads)
                .<BlockingQueue<T>>mapToObj(_ -> new LinkedBlockingQueue<>())
                .toList();
    }

    void send(int sender, List<T> byReceiver) {
        for (int receiver = 0; receiver < threads; receiver++) {
            queues.get(sender * threads + receiver).add(byReceiver.get(receiver));
        }
    }

    boolean hasAllFor(int receiver) {
        return IntStream.range(0, threads).noneMatch(sender -> queues.get(sender * threads + receiver).isEmpty());
    }

    /** Waits for the next item from each sender. */
    List<T> receive(int receiver) {
        return IntStream.range(0, threads)
                .mapToObj(sender -> take(queues.get(sender * threads + receiver)))
                .toList();
    }

    private T take(BlockingQueue<T> queue) {
        try {
            return queue.take();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
