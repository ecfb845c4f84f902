package dev.tercet.engine;

import dev.tercet.api.Privacy;
import dev.tercet.cluster.Document;
import dev.tercet.cluster.Membership;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warns, in the log and in a metric, for as long as an erasure is not known to have left the disks in time. */
record OverdueErasures(Platform platform, Membership membership, ErasureList list, Purges purges) {
    private static final Logger LOG = LoggerFactory.getLogger(OverdueErasures.class);
    private static final String KEY = "purged";

    /** What has left the disks stays gone, although a node that restarts no longer knows it. */
    record Purged(long through) {}

    void run() {
        while (true) {
            long erasureS = membership.state().record().settings().erasureS();
            platform.scheduler().sleep(platform.tuning().forgetting().purgeMillis(erasureS));
            try {
                if (membership.peers().isSiteLeader()) {
                    check(membership.clock().nowMillis() - 1_000 * erasureS);
                }
            } catch (TercetException e) {
                LOG.debug("Could not look for overdue erasures: {}", e.getMessage());
            }
        }
    }

    private void check(long dueThrough) {
        Document<Purged> document = new Document<>(platform, KEY, Purged.class, new Purged(0));
        long known = document.read().value().through;
        List<Privacy.Order> orders = list.doneAfter(known);
        if (orders.isEmpty()) {
            return;
        }
        Privacy.Purge purge = purges.purge();
        document.change(old -> new Purged(Math.max(old.through, purge.purgedThrough())));
        if (orders.stream().anyMatch(order -> order.done() > purge.purgedThrough() && order.done() <= dueThrough)) {
            Privacy.Holder last = purge.holders().getFirst();
            LOG.warn("An erasure is overdue. Furthest behind is {}: {}", last.node(), last.what());
            platform.counters().increment(Counter.OVERDUE_ERASURE_CHECKS);
        }
    }
}
