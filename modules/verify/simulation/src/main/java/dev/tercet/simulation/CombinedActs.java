package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Two or three faults at once. Each act leaves at least one good copy of every record, and a majority of right clocks, so
 * every promise must hold except freshness, and the cluster must recover once the faults end.
 *
 * <p>Faults that destroy nothing (I/O errors, slow syncs, power cuts, splits) strike anywhere. Faults that destroy data
 * keep to one site, unless the act says why a copy remains.
 */
final class CombinedActs {
    /** Long enough for the scrubber to have read everything that a simulated node stores. */
    private static final long SCRUB_MILLIS = 45_000;

    private static final long DELETION_WAIT_MILLIS = 50_000;
    private static final long YEAR_MILLIS = 365L * 86_400_000;
    private static final List<Long> CLOCK_ERRORS_MILLIS =
            List.of(4_000L, -4_000L, 40_000L, -40_000L, YEAR_MILLIS, YEAR_MILLIS, -YEAR_MILLIS);

    private final Cluster cluster;
    private final World world;
    private final Faults faults;
    private final DiskHarm harm;
    private final Recovery recovery;
    private final NodeChanges changes;
    private boolean hasHiddenDamage;

    CombinedActs(Cluster cluster, Faults faults) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.faults = faults;
        this.harm = new DiskHarm(cluster);
        this.recovery = new Recovery(cluster);
        this.changes = new NodeChanges(cluster);
    }

    /** Waits until damage that nobody was told about must have been found, and then takes status at its word. */
    void awaitScrub() {
        if (hasHiddenDamage) {
            recovery.healAndAwait();
            cluster.sleep(SCRUB_MILLIS);
            recovery.healAndAwait();
            hasHiddenDamage = false;
        }
    }

    void ioErrors() {
        for (int round = 1 + cluster.random.nextInt(2); round > 0; round--) {
            List<Machine> machines = someMachines();
            announce(harm.failCalls(machines));
            pause(4_000);
            if (cluster.oneIn(2)) {
                machines.stream().filter(_ -> !cluster.oneIn(4)).forEach(cluster::boot);
            }
            pause(cluster.oneIn(3) ? 90_000 : 6_000);
            announce(harm.heal(machines));
            cluster.heal();
            pause(15_000);
        }
        // Whatever the errors have cost shows when the page cache is gone, or another copy is.
        switch (cluster.random.nextInt(3)) {
            case 0 -> coldStart(() -> {});
            case 1 -> destroySite(anySite());
            default -> {}
        }
    }

    void badDisksAtAColdStart() {
        if (cluster.oneIn(2)) {
            // Some voters and replicas fall behind.
            announce(faults.split(someSites((cluster.sites() - 1) / 2)));
            pause(8_000);
        }
        coldStart(() -> {
            cluster.machines(anySite()).forEach(machine -> announce(faults.replaceOrCorruptDisk(machine)));
            if (cluster.oneIn(3)) {
                announce(harm.failCalls(someMachines()));
            }
        });
    }

    /** The second site is lost only after the scrubber has had its time, so this holds it to "redundant means verified". */
    void damageThenLoss() {
        int site = anySite();
        for (int step = 1 + cluster.random.nextInt(6); step > 0; step--) {
            announce(harm.damage(cluster.pick(cluster.machines(site))));
            pause(3_000);
        }
        hasHiddenDamage = true;
        awaitScrub();
        destroySite(anySiteBut(site));
    }

    /** Between them, the replicas that outlive the other site still have every record. */
    void damageInEveryReplica() {
        int site = anySite();
        int doomed = anySiteBut(site);
        List<Machine> survivors = cluster.liveMachines().stream()
                .filter(machine -> machine.site() != doomed)
                .toList();
        new WideDamage(cluster, survivors)
                .strike(shuffled(cluster.machines(site).stream().map(List::of).toList()), 1);
        hasHiddenDamage = true;
        if (cluster.oneIn(2)) {
            cluster.machines(site).forEach(cluster::boot);
        }
        destroySite(doomed);
    }

    /** The replicas at a site may lose the same records, so only another site can repair them, and that one is damaged too. */
    void damageAtEverySite() {
        new WideDamage(cluster, cluster.liveMachines())
                .strike(
                        shuffled(cluster.liveSites().stream()
                                .map(cluster::machines)
                                .toList()),
                        30);
        hasHiddenDamage = true;
        if (cluster.oneIn(2)) {
            announce("every site loses ledger entries that no other site loses");
            cluster.liveMachines()
                    .forEach(machine ->
                            machine.disk().damageLedgers(entry -> entry % cluster.sites() == machine.site()));
        }
        switch (cluster.random.nextInt(3)) {
            case 0 -> coldStart(() -> {});
            case 1 -> changes.orderAny();
            default -> new Storm(cluster, faults, false).run();
        }
    }

    /** Every file is intact and rightly labelled, but they are from different times. */
    void oldFilesAmongNew() {
        int site = anySite();
        pause(20_000);
        List<Runnable> restores = new ArrayList<>();
        for (Machine machine : cluster.machines(site)) {
            Map<String, byte[]> oldFiles = harm.copyFiles(machine);
            restores.add(() -> announce(harm.mixIn(machine, oldFiles)));
        }
        switch (cluster.random.nextInt(4)) {
            case 0 -> changes.orderAny();
            case 1 -> cluster.machines(site).forEach(cluster::boot);
            default -> {}
        }
        pause(45_000);
        Runnable restore = () -> restores.forEach(Runnable::run);
        if (cluster.oneIn(3)) {
            coldStart(restore);
        } else {
            restore.run();
            pause(10_000);
            cluster.machines(site).stream().filter(_ -> !cluster.oneIn(4)).forEach(cluster::boot);
        }
        hasHiddenDamage = true;
    }

    /** A swap may span two sites, since nodes must leave the disks of others as they found them. */
    void wrongDisk() {
        Machine machine = cluster.pick(cluster.liveMachines());
        Machine other = cluster.pick(
                cluster.liveMachines().stream().filter(any -> any != machine).toList());
        Runnable putRight = switch (cluster.random.nextInt(3)) {
            case 0 -> {
                machine.swapDisks(other);
                announce(machine.name() + " and " + other.name() + " swap disks");
                yield () -> machine.swapDisks(other);
            }
            case 1 -> {
                machine.rollBack(other.backUp());
                announce(machine.name() + " gets a copy of the disk of " + other.name());
                yield machine::wipe;
            }
            default -> {
                machine.rollBack(ForeignCluster.diskOf(cluster, machine.name()));
                announce(machine.name() + " gets the disk of its namesake in another cluster");
                yield machine::wipe;
            }
        };
        if (!cluster.oneIn(3)) {
            announce(harm.flipBits(machine));
        }
        if (cluster.oneIn(3)) {
            coldStart(() -> {});
        }
        cluster.heal();
        cluster.sleep(10_000);
        pause(20_000);
        announce("the operator puts the disks right");
        putRight.run();
    }

    void wrongClocksInASplit() {
        long errorMillis = cluster.pick(CLOCK_ERRORS_MILLIS);
        List<Runnable> steps = new ArrayList<>();
        List<Integer> wrong = someSites((cluster.sites() - 1) / 2);
        steps.add(() -> setWrongClocks(wrong, errorMillis));
        if (cluster.oneIn(3)) {
            steps.add(() -> setWrongClocks(someSites(wrong.size()), errorMillis));
        }
        // Mostly the right clocks are cut off, so that the wrong ones outnumber those that remain.
        boolean anyMayBeCut = cluster.oneIn(3);
        List<Integer> side = shuffled(cluster.liveSites()).stream()
                .filter(site -> anyMayBeCut || !wrong.contains(site))
                .limit(cluster.sites() / 2)
                .toList();
        steps.add(() -> announce(faults.split(side)));
        switch (cluster.random.nextInt(4)) {
            case 0 -> steps.add(() -> coldStart(() -> {}));
            case 1 -> steps.add(() -> someMachines().forEach(cluster::boot));
            default -> {}
        }
        for (Runnable step : shuffled(steps)) {
            step.run();
            pause(4_000);
        }
        cluster.sleep(8_000);
        pause(15_000);
        if (cluster.oneIn(2)) {
            announce("the network heals");
            world.heal();
            pause(10_000);
        }
    }

    /** All other clocks become right at the same instant, but their last readings are still on their way. */
    private void setWrongClocks(List<Integer> sites, long errorMillis) {
        world.machines().forEach(machine -> machine.setClockOffset(sites.contains(machine.site()) ? errorMillis : 0));
        announce("the clocks of sites " + sites + ", and no others, are off by " + errorMillis + " ms");
    }

    void stormDuringRepair() {
        List<Machine> doomed = cluster.machines(anySite());
        if (cluster.oneIn(2)) {
            changes.orderAny();
        } else {
            doomed.stream()
                    .filter(_ -> !cluster.oneIn(3))
                    .forEach(machine -> announce(faults.replaceOrCorruptDisk(machine)));
            cluster.heal();
        }
        new Storm(cluster, faults, false)
                .perhaps(1, _ -> harm.failCalls(someMachines()))
                .perhaps(1, _ -> harm.heal(cluster.liveMachines()))
                .perhaps(2, _ -> harm.slowSyncs(someMachines()))
                .perhaps(2, _ -> harm.damage(cluster.pick(doomed)))
                .perhaps(3, _ -> faults.replaceOrCorruptDisk(cluster.pick(doomed)))
                .run();
        hasHiddenDamage = true;
    }

    /**
     * No deletion may remove a copy before others are durable at two sites. So at the instant of one, whatever it
     * deletes, all power fails and any one site is destroyed.
     */
    void lossAtADeletion() {
        if (!cluster.oneIn(4)) {
            List<Integer> prompt = someSites(cluster.random.nextInt(2));
            announce(harm.slowFileSyncs(
                    cluster.liveMachines().stream()
                            .filter(machine -> !prompt.contains(machine.site()))
                            .toList(),
                    cluster.pick(List.of(5_000L, 40_000L, 120_000L))));
        }
        if (cluster.oneIn(2)) {
            changes.orderAny();
        }
        pause(30_000);
        CompletableFuture<String> deletion = new CompletableFuture<>();
        world.onDeletion((machine, what) -> {
            if (!deletion.isDone() && cluster.oneIn(3)) {
                cluster.liveMachines().forEach(Machine::losePower);
                deletion.complete("all power fails as " + machine.name() + " deletes " + what);
            }
        });
        world.scope().spawn("deadline", () -> {
            cluster.sleep(DELETION_WAIT_MILLIS);
            deletion.complete("nothing was deleted");
        });
        announce(world.scheduler().await(deletion));
        destroySite(anySite());
    }

    /** The site either gets empty disks at once, or is retired, and restored once the others are whole. */
    void destroySite(int site) {
        cluster.machines(site).forEach(Machine::losePower);
        cluster.machines(site).forEach(Machine::wipe);
        announce("site " + site + " is destroyed");
        if (cluster.canSpareASite() && cluster.oneIn(2)) {
            String name = cluster.topology().siteName(site);
            cluster.giveUp(site);
            cluster.heal();
            cluster.order("retires", operations -> operations.retire(name));
            announce("site " + name + " is retired");
            recovery.healAndAwait();
            cluster.order("restores", operations -> operations.restore(name));
            cluster.takeBack(site);
        }
    }

    /** All power fails, and the nodes come back one by one. */
    private void coldStart(Runnable whileDown) {
        announce(faults.cutPower(cluster.liveMachines()));
        whileDown.run();
        long gapMillis = cluster.pick(List.of(10L, 1_000L, 4_000L));
        for (Machine machine : shuffled(cluster.liveMachines())) {
            cluster.boot(machine);
            pause(gapMillis);
        }
    }

    /** All of them, those of one site, or one. */
    private List<Machine> someMachines() {
        return switch (cluster.random.nextInt(4)) {
            case 0 -> cluster.machines(anySite());
            case 1 -> List.of(cluster.pick(cluster.liveMachines()));
            default -> cluster.liveMachines();
        };
    }

    private List<Integer> someSites(int count) {
        return Stream.generate(this::anySite).distinct().limit(count).toList();
    }

    private int anySite() {
        return cluster.pick(cluster.liveSites());
    }

    private int anySiteBut(int site) {
        return cluster.pick(
                cluster.liveSites().stream().filter(other -> other != site).toList());
    }

    private void pause(long maxMillis) {
        cluster.sleep(cluster.random.nextLong(maxMillis));
    }

    private <T> List<T> shuffled(List<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, cluster.random);
        return copy;
    }
}
