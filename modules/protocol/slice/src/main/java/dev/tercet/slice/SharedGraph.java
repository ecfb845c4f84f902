package dev.tercet.slice;

import dev.tercet.kernel.SliceGraph;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Function;

/** Lets the deduplicator, the closer and listings use the graph one at a time, in the order that they asked. */
final class SharedGraph {
    private static final int MAX_LOOKERS = 64;

    private final Scheduler scheduler;
    private final SliceGraph graph;
    private final Signal freed;
    private final Deque<Object> queue = new ArrayDeque<>();
    private final Signal rested;
    private int lookers;
    private boolean isLooking;
    private long restUntilMillis = Long.MIN_VALUE;
    private long bytes;
    private long work;

    SharedGraph(Scheduler scheduler, SliceGraph graph) {
        this.scheduler = scheduler;
        this.graph = graph;
        this.freed = new Signal(scheduler);
        this.rested = new Signal(scheduler);
    }

    <T> T use(Function<SliceGraph, T> action) {
        Object ticket = new Object();
        queue.add(ticket);
        try {
            freed.await(() -> queue.peek() == ticket);
            T result = scheduler.offload(() -> action.apply(graph));
            bytes = graph.bytes();
            work = graph.work();
            return result;
        } finally {
            queue.remove(ticket);
            freed.fire();
        }
    }

    void change(Consumer<SliceGraph> action) {
        use(graph -> {
            action.accept(graph);
            return null;
        });
    }

    /** Like {@link #use}, for questions. Together they get at most a third of the graph's time. */
    <T> T look(Function<SliceGraph, T> question) {
        if (lookers == MAX_LOOKERS) {
            throw new TercetException(ErrorCode.BUFFERS_FULL, "too many listings are under way");
        }
        lookers++;
        try {
            rested.await(() -> !isLooking);
            isLooking = true;
            scheduler.sleep(Math.max(restUntilMillis, scheduler.monotonicMillis()) - scheduler.monotonicMillis());
            return use(graph -> {
                long start = scheduler.monotonicMillis();
                T answer = question.apply(graph);
                long end = scheduler.monotonicMillis();
                restUntilMillis = end + 2 * (end - start);
                return answer;
            });
        } finally {
            lookers--;
            isLooking = false;
            rested.fire();
        }
    }

    long bytes() {
        return bytes;
    }

    long work() {
        return work;
    }

    /** Frees the memory, which takes a while. Nothing may use the graph afterwards. */
    void empty() {
        scheduler.offload(graph::close);
        bytes = 0;
    }

    void close() {
        graph.close();
    }
}
