package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.fakes.Machine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Faults and changes that strike while files are rewritten, replicas move, or leaders hand over. */
final class MoveActs {
    private static final long MID_WRITE_MILLIS = 30_000;

    private final Cluster cluster;
    private final Faults faults;
    private final DiskHarm harm;
    private final NodeChanges changes;
    private final Recovery recovery;

    MoveActs(Cluster cluster, Faults faults) {
        this.cluster = cluster;
        this.faults = faults;
        this.harm = new DiskHarm(cluster);
        this.changes = new NodeChanges(cluster);
        this.recovery = new Recovery(cluster);
    }

    void resize() {
        for (int change = 1 + cluster.random.nextInt(3); change > 0; change--) {
            changes.orderAny();
            recovery.healAndAwait();
        }
    }

    /** Returns once the cluster says that it is redundant again. */
    String loseNodeForGood() {
        int site = anySite();
        changes.ensureSpare(site);
        recovery.healAndAwait();
        Machine dead = cluster.pick(changes.staying(site));
        String fault = bury(dead);
        recovery.healAndAwait();
        if (cluster.oneIn(2)) {
            cluster.removeNode(dead);
            recovery.healAndAwait();
        }
        return fault;
    }

    void secondChange(Runnable retirement) {
        int site = anySite();
        announce(harm.slowFileSyncs(cluster.liveMachines(), cluster.pick(List.of(300L, 3_000L))));
        Machine added = changes.add(site);
        Machine old = changes.staying(site).getFirst();
        if (old != added && cluster.oneIn(2)) {
            changes.remove(old);
        }
        cluster.orderChanges();
        faults.reviveNode(added);
        cluster.sleep(cluster.random.nextLong(8_000));
        Machine either = cluster.pick(changes.staying(site));
        switch (cluster.random.nextInt(4)) {
            case 0 -> changes.remove(either);
            case 1 -> {
                changes.ensureSpare(site);
                bury(cluster.isLeaving(old) && cluster.oneIn(2) ? old : either);
            }
            case 2 -> changes.orderAny();
            default -> {
                retirement.run();
                // A storm in its place can leave the voters stopped or apart. Recovery then demands the change.
                if (!cluster.world.areMostVotersInTouch()) {
                    return;
                }
            }
        }
        cluster.orderChanges();
    }

    /** Nothing is destroyed, so these faults may strike at every site. */
    void faultsInMidWrite() {
        int rarity = cluster.pick(List.of(1, 3, 10));
        cluster.world.onOpen((machine, path) -> {
            if (StoredFiles.isDraft(path) && cluster.oneIn(rarity)) {
                announce(ambush(machine) + " as it opens " + path);
            }
        });
        // The order is given beside the ambush, since a node that it has stopped is started again only by the loop
        // below.
        CompletableFuture<?> ordered = cluster.world.scope().async(() -> {
            if (!cluster.oneIn(3)) {
                changes.orderAny();
            }
            return true;
        });
        for (long end = cluster.now() + MID_WRITE_MILLIS; cluster.now() < end; cluster.heal()) {
            cluster.sleep(2_000 + cluster.random.nextLong(5_000));
        }
        cluster.world.onOpen((_, _) -> {});
        cluster.world.scheduler().await(ordered);
    }

    private String ambush(Machine machine) {
        return switch (cluster.random.nextInt(5)) {
            case 0 -> faults.fillDisk(machine);
            case 1 -> harm.failCalls(List.of(machine));
            case 2 -> {
                // It may be the source of the copy.
                Machine other = cluster.pick(cluster.liveMachines());
                other.losePowerAtWrite(1);
                yield other.name() + " will lose power at its next write";
            }
            default -> {
                machine.losePowerAtWrite(1 + cluster.random.nextInt(6));
                yield machine.name() + " will lose power in mid-write";
            }
        };
    }

    /** The gaps are about as long as it takes to notice that a node has stopped, or has come back. */
    void handovers() {
        List<Machine> targets = Stream.of(anySite(), anySite())
                .flatMap(site -> cluster.machines(site).stream())
                .toList();
        for (int step = 6 + cluster.random.nextInt(10); step > 0; step--) {
            Machine machine = cluster.pick(targets);
            announce(cluster.oneIn(4) ? faults.losePeers(machine) : faults.stopNode(machine));
            cluster.sleep(cluster.random.nextLong(3_500));
            targets.stream().filter(_ -> !cluster.oneIn(4)).forEach(faults::reviveNode);
            cluster.sleep(cluster.random.nextLong(2_000));
        }
    }

    private String bury(Machine machine) {
        machine.losePower();
        machine.wipe();
        cluster.giveUp(machine);
        return announce(machine.name() + " dies, and never returns");
    }

    private int anySite() {
        return cluster.pick(cluster.liveSites());
    }
}
