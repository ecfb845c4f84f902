package dev.tercet.engine;

import dev.tercet.api.Status;
import dev.tercet.cluster.Membership;
import dev.tercet.platform.Scheduler;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a line to the log when a trouble that status shows begins, and another when it ends. */
final class Chronicle {
    private static final Logger LOG = LoggerFactory.getLogger(Chronicle.class);
    private static final long LOOK_MILLIS = 2_000;
    private static final long STALE_MILLIS = 5_000;

    private final Scheduler scheduler;
    private final Membership membership;
    private final StatusPage page;
    private Set<String> told = new TreeSet<>();
    private long worstLagMillis;

    Chronicle(Scheduler scheduler, Membership membership, StatusPage page) {
        this.scheduler = scheduler;
        this.membership = membership;
        this.page = page;
    }

    void run() {
        // While a cluster starts, everything is missing.
        membership
                .changed()
                .await(() ->
                        membership.progress().watermark() > membership.record().firstEpoch());
        while (true) {
            scheduler.sleep(LOOK_MILLIS);
            if (membership.isSettled()) {
                Status status = page.status();
                tell(troubles(status));
                tellLag(status);
            }
        }
    }

    private static Set<String> troubles(Status status) {
        Set<String> troubles = new TreeSet<>();
        status.sites().stream()
                .filter(site -> !site.reachable() && !site.retired())
                .forEach(site -> troubles.add("Site " + site.name() + " is out of reach"));
        status.nodes().stream()
                .filter(node -> !node.up() && node.site().equals(status.site()))
                .forEach(node -> troubles.add("Node " + node.name() + " is silent"));
        status.shortages().forEach(shortage -> troubles.add("Batches are refused: " + shortage));
        return troubles;
    }

    private void tell(Set<String> troubles) {
        troubles.stream().filter(trouble -> !told.contains(trouble)).forEach(LOG::warn);
        told.stream()
                .filter(trouble -> !troubles.contains(trouble))
                .forEach(over -> LOG.info("No longer true: {}", over));
        told = troubles;
    }

    private void tellLag(Status status) {
        long lagMillis = status.now() - status.watermark();
        if (lagMillis > STALE_MILLIS) {
            if (worstLagMillis == 0) {
                LOG.warn(
                        "T is {} ms old, held back by {}",
                        lagMillis,
                        status.heldBackBy().stream()
                                .map(cause -> cause.name() + " (" + cause.detail()
                                        + (cause.remedy() == null ? "" : "; to end the wait, " + cause.remedy()) + ")")
                                .collect(Collectors.joining(", ")));
            }
            worstLagMillis = Math.max(worstLagMillis, lagMillis);
        } else if (worstLagMillis > 0 && status.state() == Status.State.FRESH) {
            LOG.info("T is fresh again, after falling about {} s behind", worstLagMillis / 1_000);
            worstLagMillis = 0;
        }
    }
}
