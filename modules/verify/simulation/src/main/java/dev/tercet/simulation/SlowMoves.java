package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.model.Plan;
import dev.tercet.model.Topology;
import java.util.List;

/**
 * A duty of many parts moves to another site, and that takes minutes. For most of that time the new site cannot count
 * it, so what strikes meanwhile must find the old sites still able to.
 */
final class SlowMoves {
    private static final long TIMEOUT_MILLIS = 600_000;

    /** A node may stay away for long enough to be given up, so that its replicas move too. */
    private static final List<Long> ABSENCES_MILLIS = List.of(20_000L, 20_000L, 60_000L);

    private final Cluster cluster;
    private final Faults faults;
    private final History history;
    private final int duty;
    private final Plan before;

    /** It takes the duty that counts the most triples, since a small one would be copied in seconds. */
    SlowMoves(Cluster cluster, Faults faults, History history) {
        this.cluster = cluster;
        this.faults = faults;
        this.history = history;
        this.before = cluster.record().layout().plan();
        this.duty = before.owner(0, 0, 0);
    }

    /** Neither a second change nor the loss of one node is an excuse for a stale T. */
    void moveThroughOneFault() {
        long fromMillis = cluster.now();
        String what = takeRegion();
        if (cluster.oneIn(3)) {
            cluster.sleep(cluster.random.nextLong(30_000));
            what += ", then " + takeRegion();
        }
        awaitMidway();
        Machine victim = cluster.pick(cluster.machines(cluster.pick(List.of(
                before.home(duty),
                before.home(duty),
                before.shadow(duty),
                cluster.record().layout().plan().home(duty)))));
        what += ", then " + announce(faults.stopNode(victim));
        cluster.sleep(cluster.pick(ABSENCES_MILLIS));
        cluster.heal();
        awaitMovesLeft(0);
        history.mildFaults.add(new History.Span(what, fromMillis, cluster.now(), cluster.liveSites()));
    }

    /** The old home is lost midway, perhaps while a node of the old shadow is behind. */
    void loseTheOldHome() {
        takeRegion();
        awaitMidway();
        if (cluster.oneIn(2)) {
            announce(faults.cutPower(List.of(cluster.pick(cluster.machines(before.shadow(duty))))));
            cluster.sleep(10_000);
        }
        new Retirement(cluster, faults, history, before.home(duty)).destroy();
        awaitMovesLeft(0);
    }

    /** To a site that has no replica of it under the present plan. */
    private String takeRegion() {
        Topology topology = cluster.topology();
        Plan plan = cluster.record().layout().plan();
        String site = topology.siteName(cluster.pick(cluster.liveSites().stream()
                .filter(other -> other != plan.home(duty) && other != plan.shadow(duty))
                .toList()));
        cluster.order("moves a region", operations -> operations.moveRegion(topology.siteName(duty), site));
        return announce("the region " + topology.siteName(duty) + " goes to " + site);
    }

    private void awaitMidway() {
        awaitMovesLeft(cluster.random.nextInt(2, 2 * cluster.topology().parts()));
    }

    /** Until at most so many new replicas are incomplete. If that is none, every move must have ended. */
    private void awaitMovesLeft(int most) {
        for (long deadline = cluster.now() + TIMEOUT_MILLIS; ; cluster.sleep(1_000)) {
            List<Status.Move> moves = cluster.askUntilAnswered(
                    Recovery.PROMISE,
                    Cluster.RETRY_MILLIS,
                    engine -> engine.operations().status().moves());
            if (moves.stream().filter(move -> most == 0 || move.to() != null).count() <= most) {
                return;
            } else if (cluster.now() > deadline) {
                throw new Violation(Recovery.PROMISE, "these moves do not end: " + moves);
            }
        }
    }
}
