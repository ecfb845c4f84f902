package dev.tercet.ingest;

import dev.tercet.log.ReplicatedLog;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.List;

/**
 * The nodes whose copies a lane's log has been waiting for, for refusals and status to name. They are remembered for as
 * long as a batch can have waited, since by the time of its refusal the log may have moved on to sound ones.
 */
final class Laggards {
    private final Scheduler scheduler;
    private final ReplicatedLog log;
    private final long slowMillis;
    private final long memoryMillis;
    private final long noticedMillis;
    private List<String> last = List.of();
    private List<String> noticed = List.of();
    private long noticedUntilMillis = Long.MIN_VALUE;
    private long untilMillis = Long.MIN_VALUE;

    Laggards(Platform platform, ReplicatedLog log) {
        this.scheduler = platform.scheduler();
        this.log = log;
        // By then a sound node at any distance has replied.
        this.slowMillis = platform.tuning().log().slowMillis / 2;
        this.memoryMillis = platform.tuning().ingest().replyMillis;
        this.noticedMillis = platform.tuning().ingest().slowBatchMillis * 2 / 3;
    }

    /** To be called several times a second. */
    void observe() {
        List<String> nodes = log.laggards(slowMillis);
        if (!nodes.isEmpty()) {
            last = nodes;
            untilMillis = scheduler.monotonicMillis() + memoryMillis;
        }
        List<String> awaited = log.laggards(noticedMillis);
        if (!awaited.isEmpty()) {
            noticed = awaited;
            noticedUntilMillis = scheduler.monotonicMillis() + slowMillis;
        }
    }

    /** The wait of a batch that has just been confirmed, in words. It also names nodes that were only a little slow. */
    String copies() {
        return scheduler.monotonicMillis() < noticedUntilMillis
                ? "for the copy at " + String.join(" and ", noticed)
                : "for its copies";
    }

    /** Empty if no copy has been slow lately. */
    List<String> recent() {
        return scheduler.monotonicMillis() < untilMillis ? last : List.of();
    }

    /** In words. If none has been slow, they are those that the log waits for just now. */
    String names() {
        List<String> nodes = recent().isEmpty() ? log.laggards(0) : recent();
        return nodes.isEmpty() ? "the lane's log" : String.join(" and ", nodes);
    }
}
