package dev.tercet.tally;

import dev.tercet.cluster.From;
import dev.tercet.cluster.TallyReport;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.TallyTuning;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The first replica of a tally at this site, as the second sees it. All replicas make the same entries, so the second takes
 * them from its twin instead of working them out. Its table stays current, so it can go on by itself at any epoch.
 *
 * <p>It takes an entry only once the other site is known to have made the same. So a machine that miscounts still stands
 * alone against three.
 *
 * <p>Where the graph races, both replicas work for themselves, so that T waits for neither.
 */
final class Twin {
    private final Scheduler scheduler;
    private final TallyTuning tuning;
    private final long pollMillis;
    private final OtherTallies others;
    private final Store store;
    private final long patienceMillis;
    private long leftMillis;

    Twin(Platform platform, OtherTallies others, Store store) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().tally();
        this.pollMillis = platform.tuning().deadlines().pollMillis;
        this.others = others;
        this.store = store;
        this.patienceMillis = store.identity().settings().epochMs() + tuning.creditsLateMillis;
        this.leftMillis = scheduler.monotonicMillis();
    }

    /** Not soon after the last time, so that a twin which cannot help costs little. */
    boolean isWorthFollowing() {
        if (others.races()) {
            leftMillis = scheduler.monotonicMillis();
        }
        return scheduler.monotonicMillis() - leftMillis >= tuning.aloneMillis
                && keepingUp()
                        .filter(twin -> others.confirmedThrough(twin.report()) >= store.applied() - slackEpochs())
                        .isPresent();
    }

    /**
     * Whether only the twin can answer at T. If no credits come, the site may have been cut off just after the twin got
     * them. Its entries are then taken unconfirmed, since answers have been given from them anyway.
     */
    boolean isAloneAtWatermark() {
        return store.applied() < others.progress().watermark()
                && others.twin()
                        .filter(twin -> twin.report().applied() > store.applied())
                        .isPresent();
    }

    /** Passes on the twin's entries, until it or the other site is late, the two differ, or the graph races. */
    void follow(Predicate<ReplicaCopy.Tail> receiver) {
        boolean isStranded = !isWorthFollowing();
        others.twin()
                .map(From::node)
                .ifPresent(node -> others.follow(
                        node,
                        store.log().span().entryAt(store.applied()),
                        store.applied(),
                        patienceMillis,
                        () -> !isStranded && others.races(),
                        tail -> {
                            boolean isTaken =
                                    isStranded ? isAloneAtWatermark() : awaitConfirmation(node, tail.through());
                            return isTaken && receiver.test(tail);
                        }));
        leftMillis = scheduler.monotonicMillis();
    }

    private boolean awaitConfirmation(String node, long epoch) {
        for (long untilMillis = scheduler.monotonicMillis() + patienceMillis;
                scheduler.monotonicMillis() < untilMillis;
                scheduler.sleep(pollMillis)) {
            Optional<TallyReport> twin =
                    keepingUp().filter(first -> first.node().equals(node)).map(From::report);
            if (twin.isEmpty()) {
                return false;
            }
            long confirmed = others.confirmedThrough(twin.get());
            if (confirmed >= epoch) {
                return true;
            }
            if (confirmed < twin.get().applied() - slackEpochs()) {
                return false;
            }
        }
        return false;
    }

    private Optional<From<TallyReport>> keepingUp() {
        return others.twin()
                .filter(twin -> !others.races() && twin.report().applied() >= others.furthest() - slackEpochs());
    }

    private long slackEpochs() {
        return store.identity().epochs(patienceMillis);
    }
}
