package dev.tercet.cluster;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.ClusterTuning;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows which neighbours have <i>stalled</i>: they owe this node a reply that is long overdue. That takes a tenth of the
 * time after which a node counts as dead. It is only this node's opinion, so it steers only what two may do at once.
 */
final class Promptness {
    /** The first and the last question since the node's last reply. */
    private record Unanswered(long firstMillis, long lastMillis) {}

    /** The weight of the past in the usual time of a reply, against 1 for the newest. */
    private static final int MEMORY = 15;

    private final Scheduler scheduler;
    private final ClusterTuning tuning;
    private final Signal answered;
    private final Map<String, Unanswered> unanswered = new HashMap<>();
    private double usualMillis;

    Promptness(Platform platform) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().cluster();
        this.answered = new Signal(scheduler);
    }

    /** It grows where all replies are slow, since going elsewhere would then only add to the load. */
    long patienceMillis() {
        return tuning.stallMillis + (long) (tuning.stallFactor * usualMillis);
    }

    void asked(String node) {
        long now = scheduler.monotonicMillis();
        Unanswered owed = owedBy(node);
        unanswered.put(node, new Unanswered(owed == null ? now : owed.firstMillis, now));
    }

    /** One long stall says little about the usual time, so it counts only as far as it was waited for. */
    void answered(String node, long afterMillis) {
        usualMillis = (MEMORY * usualMillis + Math.min(afterMillis, patienceMillis())) / (MEMORY + 1);
        unanswered.remove(node);
        answered.fire();
    }

    boolean isAsked(String node) {
        return owedBy(node) != null;
    }

    boolean hasStalled(String node) {
        return remainingMillis(node) <= 0;
    }

    /** Returns when the node has answered, or has stalled. */
    void awaitVerdict(String node) {
        if (isAsked(node)) {
            answered.await(() -> !isAsked(node), remainingMillis(node));
        }
    }

    private long remainingMillis(String node) {
        Unanswered owed = owedBy(node);
        return owed == null ? Long.MAX_VALUE : owed.firstMillis + patienceMillis() - scheduler.turnMillis();
    }

    /** A node that nobody asks any more gets another chance. */
    private @Nullable Unanswered owedBy(String node) {
        Unanswered owed = unanswered.get(node);
        return owed != null && scheduler.turnMillis() - owed.lastMillis < tuning.gossipTimeoutMillis ? owed : null;
    }
}
