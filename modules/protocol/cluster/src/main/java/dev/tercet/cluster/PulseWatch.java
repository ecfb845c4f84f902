package dev.tercet.cluster;

import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClusterTuning;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that this machine crawls, as when its host gives the processors to others. Whatever passes through such a node
 * is late, so its neighbours take over the roles that need no warm cache (journal/slow-gateways.md).
 *
 * <p>It times the machine and not the work, so it needs no load, and also sees when an idle node has recovered.
 */
final class PulseWatch {
    private static final Logger LOG = LoggerFactory.getLogger(PulseWatch.class);

    /** Older releases would not agree on who is preferred. */
    private static final int FORMAT = 11;

    /** With one neighbour, nobody could say which of the two is the usual one. */
    private static final int LEAST_NEIGHBOURS = 2;

    private final Platform platform;
    private final Scheduler scheduler;
    private final ClusterTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Backoff verdict;
    private Pulse pulse = Pulse.UNKNOWN;
    private long slowPulses;

    PulseWatch(Platform platform, ClusterState state, Peers peers) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().cluster();
        this.state = state;
        this.peers = peers;
        this.verdict = new Backoff(scheduler, tuning.crawlMillis, tuning.maxCrawlMillis, tuning.maxCrawlMillis);
    }

    Pulse pulse() {
        return pulse;
    }

    void run() {
        while (true) {
            scheduler.sleep(tuning.pulseMillis);
            judge(scheduler.wakeDelayMicros());
        }
    }

    private void judge(long delayMicros) {
        List<Pulse> neighbours = peers.neighbourReports()
                .map(Report::pulse)
                .filter(other -> other.delayMicros() > 0)
                .toList();
        // One that crawls must become clearly faster, or its roles would go back and forth.
        slowPulses = isFarSlower(pulse.crawls() ? 2 * delayMicros : delayMicros, neighbours) ? slowPulses + 1 : 0;
        boolean crawls = pulse.crawls()
                ? verdict.isWaiting() || slowPulses > 0
                : state.record().format() >= FORMAT && slowPulses >= tuning.slowPulses && hasTakers(neighbours);
        if (crawls && !pulse.crawls()) {
            LOG.warn(
                    "Threads wake {} µs late on {}, so its neighbours take over its lanes and feeds; is it short of CPU?",
                    delayMicros,
                    state.self());
            platform.counters().increment(Counter.CRAWLS);
            verdict.fail();
        }
        pulse = new Pulse(delayMicros, crawls);
    }

    private boolean isFarSlower(long delayMicros, List<Pulse> neighbours) {
        long[] others =
                neighbours.stream().mapToLong(Pulse::delayMicros).sorted().toArray();
        return others.length >= LEAST_NEIGHBOURS
                && delayMicros > tuning.crawlMicros + tuning.crawlFactor * others[others.length / 3];
    }

    /** If the roles themselves are what overloads a node, they must not end up on the last few. */
    private boolean hasTakers(List<Pulse> neighbours) {
        return (1 + neighbours.stream().filter(Pulse::crawls).count()) * tuning.nodesPerCrawler
                <= 1 + neighbours.size();
    }
}
