package dev.tercet.engine;

import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Peers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.EngineTuning;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a line to the log when a problem that status shows begins, and another when it ends. Its rounds also feed the headroom. */
final class StatusLogger {
    private static final Logger LOG = LoggerFactory.getLogger(StatusLogger.class);

    private final Scheduler scheduler;
    private final EngineTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final StatusPage page;
    private final HeadroomMeter meter;
    private Set<String> logged = new TreeSet<>();
    private long worstLagMillis;

    StatusLogger(Platform platform, ClusterState state, Peers peers, StatusPage page, HeadroomMeter meter) {
        this.meter = meter;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().engine();
        this.state = state;
        this.peers = peers;
        this.page = page;
    }

    void run() {
        // While a new cluster starts, everything is missing, and that is not worth a warning.
        state.changed()
                .await(() -> state.progress().watermark() > state.record().firstEpoch());
        while (true) {
            scheduler.sleep(tuning.statusLogMillis);
            meter.observe(scheduler.monotonicMillis(), peers.liveReports());
            if (peers.isSettled() && (!logged.isEmpty() || worstLagMillis > 0 || !page.isCalm())) {
                Status status = page.status();
                logChanges(problems(status));
                logLag(status);
            }
        }
    }

    private static Set<String> problems(Status status) {
        Set<String> problems = new TreeSet<>();
        status.sites().stream()
                .filter(site -> !site.reachable() && !site.retired())
                .forEach(site -> problems.add("Site " + site.name() + " is out of reach"));
        status.nodes().stream()
                .filter(node -> !node.up() && node.site().equals(status.site()))
                .forEach(node -> problems.add("Node " + node.name() + " is silent"));
        status.shortages().forEach(shortage -> problems.add("Batches are refused: " + shortage));
        return problems;
    }

    private void logChanges(Set<String> problems) {
        problems.stream().filter(problem -> !logged.contains(problem)).forEach(LOG::warn);
        logged.stream()
                .filter(problem -> !problems.contains(problem))
                .forEach(over -> LOG.info("No longer true: {}", over));
        logged = problems;
    }

    private void logLag(Status status) {
        long lagMillis = status.now() - status.watermark();
        if (lagMillis > tuning.loggedLagMillis) {
            if (worstLagMillis == 0) {
                LOG.warn(
                        "T is {} ms old, held back by {}",
                        lagMillis,
                        status.heldBackBy().stream().map(StatusLogger::describe).collect(Collectors.joining(", ")));
            }
            worstLagMillis = Math.max(worstLagMillis, lagMillis);
        } else if (worstLagMillis > 0 && status.state() == Status.State.FRESH) {
            LOG.info("T is fresh again, after falling about {} s behind", worstLagMillis / 1_000);
            worstLagMillis = 0;
        }
    }

    private static String describe(Status.Cause cause) {
        String remedy = cause.remedy() == null ? "" : "; to end the wait, " + cause.remedy();
        return cause.name() + " (" + cause.detail() + remedy + ")";
    }
}
