package dev.tercet.cluster;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClusterTuning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;

/**
 * Gives a neighbour up for dead before its silence alone would: when it has missed a report, and has either refused a
 * call or left one unanswered for several times the {@linkplain Promptness#patienceMillis patience}. A ping through
 * a third node must fail too, as in SWIM, since only the path may be broken. A neighbour that has lately been slow to answer gets the whole time, so a machine that keeps pausing is given up wrongly only once.
 */
final class Lookout {
    private record Verdict(long atMillis, boolean hasRefused) {}

    private final Scheduler scheduler;
    private final Registry registry;
    private final ClusterTuning tuning;
    private final Promptness promptness;
    private final Map<String, Verdict> givenUp = new HashMap<>();
    private final Map<String, Long> excusedUntilMillis = new HashMap<>();
    private int verdicts;

    Lookout(Platform platform, Promptness promptness) {
        this.scheduler = platform.scheduler();
        this.registry = platform.registry();
        this.tuning = platform.tuning().cluster();
        this.promptness = promptness;
    }

    /**
     * Waits for a live neighbour's reply, and returns whether it has given the neighbour up instead.
     *
     * @param heardMillis when the neighbour's last report came, by any way
     */
    boolean givesUp(String node, CompletableFuture<?> reply, LongSupplier heardMillis, Paths paths) {
        long heard = heardMillis.getAsLong();
        awaitOnce(reply);
        if (succeeded(reply) || (!reply.isDone() && isExcused(node))) {
            return false;
        }
        Paths.Probe probe = paths.probeThroughRelay(node);
        // A pause of this node's own uses up only one of the waits.
        long waits = Math.max(tuning.waitsUntilDead - 1, 1 + Math.ceilDiv(probe.millis(), tuning.stallMillis));
        for (; waits > 0 && !succeeded(reply) && !succeeded(probe.reply()); waits--) {
            awaitOnce(reply.isDone() ? probe.reply() : reply);
        }
        if (succeeded(reply) || succeeded(probe.reply())) {
            return false;
        }
        scheduler.sleep(Math.max(0, heard + tuning.missedReportMillis - scheduler.monotonicMillis()));
        return heardMillis.getAsLong() == heard && giveUp(node, reply.isCompletedExceptionally());
    }

    private void awaitOnce(CompletableFuture<?> reply) {
        if (!reply.isDone()) {
            scheduler.awaitWaking(reply.handle((_, _) -> true), promptness.patienceMillis());
        }
    }

    private static boolean succeeded(CompletableFuture<?> reply) {
        return reply.state() == Future.State.SUCCESS;
    }

    void answered(String node, long afterMillis) {
        if (2 * afterMillis > tuning.waitsUntilDead * promptness.patienceMillis()) {
            excusedUntilMillis.put(node, scheduler.monotonicMillis() + tuning.excuseMillis);
        }
    }

    /**
     * Takes the word of the site's speaker, since most nodes of a large site do not call each other. A speaker that
     * loses several nodes at once is more likely to be at fault itself.
     */
    void hearOfDeaths(List<String> before, List<String> now, String self) {
        List<String> news = now.stream().filter(node -> !before.contains(node)).toList();
        if (news.size() == 1 && !now.contains(self)) {
            giveUp(news.getFirst(), false);
        }
    }

    /** A report that comes soon after the verdict may have been forwarded, and be older than the node's death. */
    void hearFrom(String node) {
        Verdict verdict = givenUp.get(node);
        if (verdict != null && scheduler.monotonicMillis() - verdict.atMillis >= tuning.verdictMillis) {
            givenUp.remove(node);
        }
    }

    boolean hasGivenUp(String node) {
        return givenUp.containsKey(node);
    }

    /** Whether it has been given up, but is not known to have refused a call. */
    boolean mayHaveStalled(String node) {
        Verdict verdict = givenUp.get(node);
        return verdict != null && !verdict.hasRefused;
    }

    /** It grows with each, which the other nodes should hear of at once. */
    int verdicts() {
        return verdicts;
    }

    private boolean giveUp(String node, boolean hasRefused) {
        boolean isNews = givenUp.putIfAbsent(node, new Verdict(scheduler.monotonicMillis(), hasRefused)) == null;
        if (isNews) {
            verdicts++;
            registry.avoid(node);
        }
        return isNews;
    }

    private boolean isExcused(String node) {
        return scheduler.monotonicMillis() < excusedUntilMillis.getOrDefault(node, Long.MIN_VALUE);
    }
}
