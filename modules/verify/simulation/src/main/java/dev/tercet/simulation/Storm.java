package dev.tercet.simulation;

import dev.tercet.fakes.Machine;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Faults of every kind, overlapping. Only one site's disks are ever destroyed, and only one site's clocks are wrong.
 *
 * <p>Each storm uses a random few of the kinds and may keep to one or two sites. A storm of everything soon leaves
 * nothing running, whereas the rare cases are a second fault in the middle of the recovery from the first.
 */
final class Storm {
    private final Cluster cluster;
    private final Faults faults;
    private final List<Machine> targets;
    private final List<Function<Machine, String>> harms = new ArrayList<>();

    Storm(Cluster cluster, Faults faults, boolean mayDestroy) {
        this.cluster = cluster;
        this.faults = faults;
        List<Integer> sites = cluster.oneIn(3)
                ? cluster.liveSites()
                : List.of(cluster.pick(cluster.liveSites()), cluster.pick(cluster.liveSites()));
        targets = cluster.liveMachines().stream()
                .filter(machine -> sites.contains(machine.site()))
                .toList();
        harms.add(faults::stopNode);
        perhaps(2, faults::stopNode);
        perhaps(2, machine -> faults.cutPower(List.of(machine)) + ", and " + faults.reviveNode(machine));
        perhaps(2, _ -> faults.breakLink());
        perhaps(3, machine -> faults.split(List.of(machine.site())));
        perhaps(
                4,
                machine ->
                        faults.cutPower(cluster.oneIn(3) ? cluster.liveMachines() : cluster.machines(machine.site())));
        perhaps(2, _ -> faults.loseMessages());
        perhaps(6, this::replanMeanwhile);
        perhaps(5, faults::fillDisk);
        perhaps(4, faults::slowDown);
        if (cluster.canSpareASite()) {
            int drifting = cluster.pick(cluster.liveSites());
            perhaps(4, _ -> faults.stepClocks(drifting));
        }
        if (mayDestroy) {
            Machine unlucky = cluster.pick(targets);
            List<Machine> doomed = cluster.oneIn(3) ? cluster.machines(unlucky.site()) : List.of(unlucky);
            perhaps(
                    2,
                    _ -> doomed.stream()
                            .map(machine ->
                                    faults.replaceOrCorruptDisk(machine) + ", and " + faults.reviveNode(machine))
                            .collect(Collectors.joining("; ")));
        }
    }

    /** Adds a kind of fault to one storm in that many. */
    Storm perhaps(int oneIn, Function<Machine, String> harm) {
        if (cluster.oneIn(oneIn)) {
            harms.add(harm);
        }
        return this;
    }

    void run() {
        long maxGapMillis = cluster.pick(List.of(500L, 2_000L, 3_000L, 5_000L));
        for (int step = 6 + cluster.random.nextInt(18); step > 0; step--) {
            Faults.announce(cluster.oneIn(2) ? healSome() : cluster.pick(harms).apply(cluster.pick(targets)));
            if (cluster.oneIn(6)) {
                faults.backUp();
            }
            cluster.sleep(cluster.random.nextLong(maxGapMillis));
        }
    }

    private String replanMeanwhile(Machine machine) {
        // The order may be lost. Recovery gives it again, so one change at a time keeps them in order.
        if (!cluster.hasUnorderedChanges()) {
            new NodeChanges(cluster).add(machine.site());
        }
        Topology wanted = cluster.topology();
        cluster.world
                .scope()
                .spawn(
                        "operator",
                        () -> cluster.ask(machine, engine -> engine.operations().replan(wanted)));
        return machine.name() + " is asked for a new plan";
    }

    private String healSome() {
        if (cluster.oneIn(2)) {
            cluster.world.heal();
            return "the network heals";
        }
        return cluster.liveMachines().stream()
                .filter(machine -> !machine.isRunning() && !cluster.oneIn(4))
                .map(faults::reviveNode)
                .collect(Collectors.joining(", ", "recovering: ", ""));
    }
}
