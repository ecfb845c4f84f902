package dev.tercet.cluster;

import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClusterTuning;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that this machine crawls, as when its host gives the processors to others. Whatever passes through such a node
 * is late, so its twins compute beside it, and at worst its neighbours take over its roles (journal/slow-gateways.md).
 *
 * <p>It times the machine and not the work, so it needs no load, and also sees when an idle node has recovered.
 */
final class PulseWatch {
    private static final Logger LOG = LoggerFactory.getLogger(PulseWatch.class);

    /** Older releases would not agree on who is preferred. */
    static final int FORMAT = 11;

    /** With one neighbour, nobody could say which of the two is the usual one, unless this one also counts slowly. */
    private static final int LEAST_NEIGHBOURS = 2;

    private final Platform platform;
    private final Scheduler scheduler;
    private final ClusterTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Verdict crawls;
    private final Verdict shedsRoles;
    private Pulse pulse = Pulse.UNKNOWN;

    PulseWatch(Platform platform, ClusterState state, Peers peers) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().cluster();
        this.state = state;
        this.peers = peers;
        this.crawls = new Verdict(tuning.crawlMicros, Pulse::crawls);
        this.shedsRoles = new Verdict(tuning.sheddingMicros, Pulse::shedsRoles);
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
        boolean sheds = shedsRoles.holds(delayMicros, neighbours);
        if (sheds && !pulse.shedsRoles()) {
            LOG.warn(
                    "Threads wake {} µs late on {}, so its neighbours take over its lanes and feeds; is it short of CPU?",
                    delayMicros,
                    state.self());
            platform.counters().increment(Counter.CRAWLS);
        }
        pulse = new Pulse(delayMicros, crawls.holds(delayMicros, neighbours) || sheds, sheds);
    }

    /** That this node is later than its neighbours by some margin. */
    private final class Verdict {
        private final long marginMicros;
        private final Predicate<Pulse> isReported;
        private final Backoff term =
                new Backoff(scheduler, tuning.crawlMillis, tuning.maxCrawlMillis, tuning.maxCrawlMillis);
        private long slowPulses;

        Verdict(long marginMicros, Predicate<Pulse> isReported) {
            this.marginMicros = marginMicros;
            this.isReported = isReported;
        }

        boolean holds(long delayMicros, List<Pulse> neighbours) {
            boolean held = isReported.test(pulse);
            // It ends only once the node is clearly faster, or roles would go back and forth.
            slowPulses = isFarSlower(held ? 2 * delayMicros : delayMicros, neighbours) ? slowPulses + 1 : 0;
            if (held) {
                return term.isWaiting() || slowPulses > 0;
            }
            boolean begins =
                    state.record().format() >= FORMAT && slowPulses >= tuning.slowPulses && hasTakers(neighbours);
            if (begins) {
                term.fail();
            }
            return begins;
        }

        private boolean isFarSlower(long delayMicros, List<Pulse> neighbours) {
            long[] others =
                    neighbours.stream().mapToLong(Pulse::delayMicros).sorted().toArray();
            return others.length >= (peers.fitness(state.self()) == Fitness.SLOW ? 1 : LEAST_NEIGHBOURS)
                    && delayMicros > marginMicros + tuning.crawlFactor * others[others.length / 3];
        }

        /** If the work itself is what overloads a node, it must not end up on the last few. */
        private boolean hasTakers(List<Pulse> neighbours) {
            return (1 + neighbours.stream().filter(isReported).count()) * tuning.nodesPerCrawler
                    <= 1 + neighbours.size();
        }
    }
}
