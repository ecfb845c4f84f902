package dev.tercet.cluster;

import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.LinkTuning;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node has found out about the direct link to one other site.
 *
 * <pre>
 * HEALTHY  to SUSPECT  when a write to a node at the other end fails, which may be that node's fault
 * HEALTHY  to SLOW     when a feed over the link falls silent or loses ground
 * SUSPECT  to SLOW     likewise
 * either   to HEALTHY  when, after a backoff, a probe shows that the link could carry the traffic
 * </pre>
 *
 * Real traffic never serves as the probe, so a link that stays starved delays T only once. While all links of either end
 * count as slow, no way round is tried, so a verdict that may be out of date is checked without waiting for the backoff.
 */
final class SiteLink {
    enum State {
        HEALTHY,
        SUSPECT,
        SLOW
    }

    private static final Logger LOG = LoggerFactory.getLogger(SiteLink.class);

    private final Platform platform;
    private final String site;
    private final BooleanSupplier isUp;
    private final BooleanSupplier isNeeded;
    private final BooleanSupplier probe;
    private final Backoff backoff;
    private State state = State.HEALTHY;
    private String failedNode = "";
    private long failedAtMillis;
    private long earlyProbeMillis = Long.MIN_VALUE;

    /**
     * @param isNeeded whether either end has only slow links
     * @param probe takes a few seconds, and says whether the link is wide enough
     */
    SiteLink(Platform platform, String site, BooleanSupplier isUp, BooleanSupplier isNeeded, BooleanSupplier probe) {
        this.platform = platform;
        this.site = site;
        this.isUp = isUp;
        this.isNeeded = isNeeded;
        this.probe = probe;
        this.backoff = newBackoff(platform);
    }

    static Backoff newBackoff(Platform platform) {
        LinkTuning tuning = platform.tuning().links();
        return new Backoff(
                platform.scheduler(), tuning.firstBackoffMillis, tuning.maxBackoffMillis, tuning.relapseMillis);
    }

    State state() {
        return state;
    }

    /** Where the last failed write went. It means nothing while the link is healthy. */
    String failedNode() {
        return failedNode;
    }

    long failedAtMillis() {
        return failedAtMillis;
    }

    void writeFailed(String node) {
        failedNode = node;
        fail(state == State.SLOW ? State.SLOW : State.SUSPECT);
    }

    void foundSlow() {
        if (state != State.SLOW) {
            platform.counters().increment(Counter.SLOW_LINKS);
            LOG.info("The link to {} is slow, and is avoided until a probe gets through", site);
        }
        fail(State.SLOW);
    }

    private void fail(State next) {
        if (state == State.HEALTHY) {
            backoff.fail();
            platform.scope().spawn("link probe", this::probeUntilHealthy);
        }
        failedAtMillis = platform.scheduler().monotonicMillis();
        state = next;
    }

    /** A link on which traffic keeps failing needs no probe, and has no room for one. */
    private boolean takesEarlyProbe() {
        long nowMillis = platform.scheduler().monotonicMillis();
        boolean isDue = nowMillis >= earlyProbeMillis
                && nowMillis - failedAtMillis >= platform.tuning().deadlines().lateMillis
                && isNeeded.getAsBoolean();
        if (isDue) {
            earlyProbeMillis = nowMillis + platform.tuning().links().firstBackoffMillis;
        }
        return isDue;
    }

    /** A link that is down is not probed, so that an outage does not lengthen the backoff. */
    private void probeUntilHealthy() {
        while (true) {
            while (!isUp.getAsBoolean() || (backoff.isWaiting() && !takesEarlyProbe())) {
                platform.scheduler().sleep(platform.tuning().links().pingMillis);
            }
            if (probe.getAsBoolean()) {
                break;
            }
            platform.counters().increment(Counter.FAILED_LINK_PROBES);
            backoff.fail();
            failedAtMillis = platform.scheduler().monotonicMillis();
        }
        if (state == State.SLOW) {
            LOG.info("The link to {} has recovered", site);
        }
        state = State.HEALTHY;
    }
}
