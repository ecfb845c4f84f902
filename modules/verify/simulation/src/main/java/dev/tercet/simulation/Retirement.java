package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.fakes.Machine;
import java.util.List;

/** A site is lost, perhaps during a storm, and retired. It may reappear, and may be restored. */
final class Retirement {
    private static final long FRESH_AFTER_MILLIS = 30_000;

    private final Cluster cluster;
    private final Faults faults;
    private final History history;
    private final int site;
    private final String name;

    Retirement(Cluster cluster, Faults faults, History history) {
        this(cluster, faults, history, cluster.pick(cluster.liveSites()));
    }

    Retirement(Cluster cluster, Faults faults, History history, int site) {
        this.cluster = cluster;
        this.faults = faults;
        this.history = history;
        this.site = site;
        this.name = cluster.topology().siteName(site);
    }

    /** @param isWhole whether the cluster is without faults and moves to begin with */
    void play(boolean isWhole) {
        boolean beginsInAStorm = cluster.oneIn(2);
        if (beginsInAStorm) {
            new Storm(cluster, faults, false).run();
        }
        lose();
        long retiredMillis = retire();
        if (cluster.oneIn(2)) {
            reappear();
        }
        if (cluster.oneIn(3)) {
            new Storm(cluster, faults, false).run();
            cluster.heal();
        } else if (isWhole && !beginsInAStorm) {
            demandFreshness(retiredMillis);
        }
        boolean restores = cluster.oneIn(2);
        if (!restores || !cluster.oneIn(3)) {
            new Recovery(cluster).healAndAwait();
        }
        history.retirements.add(
                new History.Span(name, retiredMillis, restores ? cluster.now() : Long.MAX_VALUE, List.of(site)));
        if (restores) {
            cluster.machines(site).forEach(cluster.oneIn(3) ? Machine::kill : Machine::wipe);
            cluster.order("restores", operations -> operations.restore(name));
            announce("site " + name + " is restored");
            cluster.takeBack(site);
        }
    }

    /** The site is lost for good, and all else heals. No move that is under way is an excuse for a stale T afterwards. */
    void destroy() {
        cluster.giveUp(site);
        announce(faults.cutPower(cluster.machines(site)));
        cluster.sleep(5_000);
        cluster.heal();
        long retiredMillis = retire();
        history.retirements.add(new History.Span(name, retiredMillis, Long.MAX_VALUE, List.of(site)));
        demandFreshness(retiredMillis);
    }

    private long retire() {
        cluster.order("retires", operations -> operations.retire(name));
        announce("site " + name + " is retired");
        return cluster.now();
    }

    private void demandFreshness(long retiredMillis) {
        new Recovery(cluster)
                .awaitFreshAnswers(history, "fresh soon after a retirement", retiredMillis, FRESH_AFTER_MILLIS);
    }

    private void lose() {
        cluster.giveUp(site);
        cluster.heal();
        announce(
                switch (cluster.random.nextInt(5)) {
                    case 0, 1 -> faults.cutPower(cluster.machines(site));
                    case 2, 3 -> faults.split(List.of(site));
                    default -> "the operator gives up site " + name + ", which may be healthy";
                });
        cluster.sleep(cluster.random.nextLong(10_000));
    }

    private void reappear() {
        cluster.sleep(cluster.random.nextLong(5_000));
        announce("site " + name + " reappears");
        cluster.world.heal();
        cluster.machines(site).forEach(faults::reviveNode);
    }
}
