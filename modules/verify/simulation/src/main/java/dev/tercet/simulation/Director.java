package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plays the acts: injects the faults, does what an operator would, and records which promises apply meanwhile. */
final class Director {
    private static final Logger LOG = LoggerFactory.getLogger(Director.class);

    /** Longer than the 15 s within which T must stay, so that waiting a fault out is not enough. */
    private static final long LASTING_FAULT_MILLIS = 20_000;

    private static final long OUTAGE_MILLIS = 60_000;
    private static final long CATCH_UP_MILLIS = 60_000;

    private final Cluster cluster;
    private final History history;
    private final Faults faults;
    private final Recovery recovery;
    private final CombinedActs combined;
    private final MoveActs moves;
    private final PlanActs plans;
    private final RegionActs regions;
    private final UpkeepActs upkeep;
    private final Analysts analysts;

    Director(Cluster cluster, History history, Analysts analysts) {
        this.cluster = cluster;
        this.history = history;
        this.faults = new Faults(cluster);
        this.recovery = new Recovery(cluster);
        this.combined = new CombinedActs(cluster, faults);
        this.moves = new MoveActs(cluster, faults);
        this.plans = new PlanActs(cluster);
        this.regions = new RegionActs(cluster, faults);
        this.upkeep = new UpkeepActs(cluster, faults);
        this.analysts = analysts;
    }

    /** Starts the cluster. In one run in ten, faults begin before it has been founded. */
    void open() {
        if (cluster.oneIn(10)) {
            cluster.heal();
            new Storm(cluster, faults, false).run();
        }
        recovery.healAndAwait();
    }

    void play(Act act) {
        combined.awaitScrub();
        long wholeMillis = cluster.now();
        faults.backUp();
        cluster.sleep(cluster.random.nextLong(3_000));
        awaitFreshAnswer();
        noteCalmSince(wholeMillis);
        LOG.info("Act {}", act);
        switch (act) {
            case NODE_FAULT -> failNode();
            case LINK_FAULT -> demandFreshness(() -> lasting(faults.breakLink()));
            case CLOCK_FAULT ->
                demandFreshness(
                        () -> lasting(cluster.canSpareASite() ? faults.stepClocks(anySite()) : "nothing happens"));
            case PARTIAL_PARTITION -> partitionPartly();
            case LOSS_OF_HOT_REPLICAS -> new StoringActs(cluster).loseHotReplicas();
            case UNFIT_NODES -> {
                demandFreshness(() -> lasting(faults.stopInOrder(cluster.pick(cluster.liveMachines()))));
                recovery.healAndAwait();
                announce(faults.crawl(cluster.pick(cluster.liveMachines())));
                cluster.sleep(15_000);
                new Storm(cluster, faults, false).run();
            }
            case CUT -> cut();
            case STORM -> new Storm(cluster, faults, true).run();
            case SITE_DISKS ->
                cluster.machines(anySite()).forEach(machine -> announce(faults.replaceOrCorruptDisk(machine)));
            case OUTAGE -> outage();
            case DEATH_AFTER_A_RETURN -> stopNodeAfterAReturn();
            case REPLAN -> replan();
            case RETIRE -> retire(true);
            case IO_ERRORS -> combined.ioErrors();
            case BAD_DISKS_AT_A_COLD_START -> combined.badDisksAtAColdStart();
            case DAMAGE_THEN_LOSS -> combined.damageThenLoss();
            case DAMAGE_IN_EVERY_REPLICA -> combined.damageInEveryReplica();
            case DAMAGE_AT_EVERY_SITE -> combined.damageAtEverySite();
            case OLD_FILES_AMONG_NEW -> combined.oldFilesAmongNew();
            case WRONG_DISK -> combined.wrongDisk();
            case WRONG_CLOCKS_IN_A_SPLIT -> combined.wrongClocksInASplit();
            case STORM_DURING_REPAIR -> combined.stormDuringRepair();
            case LOSS_AT_A_DELETION -> combined.lossAtADeletion();
            case RESIZE -> resize();
            case DEAD_NODE -> {
                demandFreshness(moves::loseNodeForGood);
                combined.destroySite(anySite());
            }
            case SECOND_CHANGE -> moves.secondChange(() -> retire(false));
            case FAULTS_IN_MID_WRITE -> moves.faultsInMidWrite();
            case HANDOVERS -> moves.handovers();
            case NEW_SETTINGS -> upkeep.changeSettings();
            case DAMAGED_SCRATCH_FILES -> upkeep.damageScratchFiles();
            case SALVAGED_SHARDS -> upkeep.damageEveryFileOfAShard();
            case NEW_SITE -> plans.addSite(() -> new Storm(cluster, faults, false).run());
            case REGION_MOVES -> mildly("a move of a region", regions::moveRegion);
            case REGION_MOVES_IN_A_STORM ->
                regions.interrupt(cluster.oneIn(4) ? regions::split : new Storm(cluster, faults, true)::run);
            case REGION_MOVES_AND_MORE -> regions.interrupt(anotherChange());
            case SLOW_MOVE_AND_A_FAULT -> new SlowMoves(cluster, faults, history).moveThroughOneFault();
            case SLOW_MOVE_AND_A_LOSS -> new SlowMoves(cluster, faults, history).loseTheOldHome();
            case NEW_TRIPLES -> mildly("new triples", plans::reassign);
            case NEW_TRIPLES_IN_A_STORM -> plans.interrupt(new Storm(cluster, faults, true)::run);
            case NEW_TRIPLES_AND_MORE ->
                plans.interrupt(cluster.pick(List.<Runnable>of(
                        plans::changeAgain,
                        plans::changeAgain,
                        new NodeChanges(cluster)::orderAny,
                        moves::handovers,
                        () -> retire(false))));
        }
        recovery.healAndAwait();
        if (act.family != Family.BASIC) {
            awaitAcknowledgements();
        }
    }

    void noteCalmSince(long wholeMillis) {
        List<String> nodes = cluster.liveMachines().stream().map(Machine::name).toList();
        history.calms.add(new History.Calm(wholeMillis, cluster.now(), nodes));
    }

    /** A fresh T does not show that batches are taken again. */
    private void awaitAcknowledgements() {
        long sinceMillis = cluster.now();
        for (int site : cluster.liveSites()) {
            while (ServiceChecks.acknowledgements(history, site).noneMatch(millis -> millis >= sinceMillis)) {
                if (cluster.now() - sinceMillis > ServiceChecks.FRESH_MILLIS) {
                    throw new Violation(
                            Recovery.PROMISE, "site " + site + " acknowledges nothing, although it is whole");
                }
                cluster.sleep(200);
            }
        }
    }

    /** Freshness during an act is judged by the analysts' answers, so each site needs a fresh one to begin with. */
    private void awaitFreshAnswer() {
        long sinceMillis = cluster.now();
        for (int site : cluster.liveSites()) {
            while (history.answers.stream()
                    .noneMatch(answer ->
                            answer.isDefault() && answer.site() == site && answer.receivedMillis() >= sinceMillis)) {
                if (cluster.now() - sinceMillis > ServiceChecks.FRESH_MILLIS) {
                    throw new Violation(Audit.PROMISE, "no default answer at site " + site + " between acts");
                }
                cluster.sleep(200);
            }
        }
    }

    /** Demands freshness during the fault, unless the cluster has so few sites that one voter or link can freeze it. */
    private void demandFreshness(Supplier<String> fault) {
        demandFreshness(fault, false);
    }

    /** @param sparesVoters whether the fault leaves every voter and link alone, so that any cluster must stay fresh */
    private void demandFreshness(Supplier<String> fault, boolean sparesVoters) {
        long fromMillis = cluster.now();
        String what = fault.get();
        if (sparesVoters || cluster.canSpareASite()) {
            recovery.healAndAwait();
            history.mildFaults.add(new History.Span(what, fromMillis, cluster.now(), cluster.liveSites()));
        }
    }

    private String lasting(String fault) {
        announce(fault);
        cluster.sleep(LASTING_FAULT_MILLIS);
        return fault;
    }

    private void failNode() {
        Machine machine = cluster.pick(cluster.liveMachines());
        demandFreshness(() -> fail(machine), isSpare(machine));
    }

    /** It has no vote, and is not the only node of its site. */
    private boolean isSpare(Machine machine) {
        return !cluster.topology().voters().contains(machine.name())
                && cluster.machines(machine.site()).size() > 1;
    }

    private String fail(Machine machine) {
        String fault = announce(faults.stopNode(machine));
        cluster.sleep(cluster.oneIn(2) ? LASTING_FAULT_MILLIS : cluster.random.nextLong(6_000));
        return cluster.oneIn(2) ? fault + ", then " + announce(faults.replaceOrCorruptDisk(machine)) : fault;
    }

    private void partitionPartly() {
        Supplier<String> fault = () -> faults.losePeers(cluster.pick(cluster.liveMachines()));
        if (cluster.oneIn(5)) {
            announce(fault.get());
            announce(fault.get());
            new Storm(cluster, faults, true).run();
        } else {
            demandFreshness(() -> lasting(fault.get()));
        }
    }

    private void cut() {
        List<Integer> side = cluster.liveSites().size() == 5 && cluster.oneIn(2)
                ? Stream.generate(this::anySite).distinct().limit(2).toList()
                : List.of(anySite());
        long fromMillis = cluster.now();
        String what = announce(faults.split(side));
        outlast(LASTING_FAULT_MILLIS, side);
        history.cuts.add(new History.Span(what, fromMillis, cluster.now(), side));
        List<Integer> others = cluster.liveSites().stream()
                .filter(site -> !side.contains(site))
                .toList();
        if (2 * others.size() > cluster.sites()) {
            history.majorities.add(new History.Span(what, fromMillis, cluster.now(), others));
        }
    }

    private void outage() {
        int site = anySite();
        List<Machine> down = cluster.oneIn(2) ? cluster.machines(site) : List.of(cluster.pick(cluster.machines(site)));
        announce(faults.cutPower(down));
        outlast(OUTAGE_MILLIS, List.of(site));
        cluster.heal();
        cluster.sleep(cluster.random.nextLong(6_000));
        announce(faults.cutPower(down));
    }

    /** The second fault waits only for a fresh T, and not until status says that redundancy is back. */
    private void stopNodeAfterAReturn() {
        announce(faults.cutPower(cluster.machines(anySite())));
        cluster.sleep(LASTING_FAULT_MILLIS + cluster.random.nextLong(OUTAGE_MILLIS));
        cluster.heal();
        recovery.awaitFreshAnswers(history, Recovery.PROMISE, cluster.now(), CATCH_UP_MILLIS);
        demandFreshness(() -> lasting(faults.stopNode(cluster.pick(cluster.liveMachines()))));
    }

    /** Lets a fault of these sites last. If it is only one, the others must answer every question at the end. */
    private void outlast(long millis, List<Integer> away) {
        cluster.sleep(millis);
        if (away.size() == 1) {
            List<Machine> others = cluster.liveMachines().stream()
                    .filter(machine -> !away.contains(machine.site()))
                    .toList();
            Moment moment = new Moment(!cluster.canSpareASite(), 0, null, Moment.DEFAULT_TIMEOUT_MS);
            new Inquiry(cluster, analysts, Inquiry.ANSWERS_WITHOUT_A_SITE, others, moment).demandEverything();
        }
    }

    private void retire(boolean isWhole) {
        if (cluster.canSpareASite()) {
            new Retirement(cluster, faults, history).play(isWhole);
        } else {
            new Storm(cluster, faults, true).run();
        }
    }

    private void resize() {
        long fromMillis = cluster.now();
        moves.resize();
        history.mildFaults.add(new History.Span("a change of nodes", fromMillis, cluster.now(), cluster.liveSites()));
    }

    private Runnable anotherChange() {
        return cluster.pick(List.<Runnable>of(
                regions::moveRegion,
                plans::reassign,
                new NodeChanges(cluster)::orderAny,
                moves::handovers,
                () -> retire(false)));
    }

    /** T must stay fresh through the change. */
    private void mildly(String what, Runnable change) {
        long fromMillis = cluster.now();
        change.run();
        recovery.healAndAwait();
        history.mildFaults.add(new History.Span(what, fromMillis, cluster.now(), cluster.liveSites()));
    }

    private void replan() {
        long fromMillis = cluster.now();
        if (cluster.oneIn(4)) {
            cluster.order("replans", operations -> operations.replan(null));
        } else {
            new NodeChanges(cluster).orderAny();
        }
        if (cluster.oneIn(2)) {
            new Storm(cluster, faults, true).run();
        } else {
            recovery.healAndAwait();
            history.mildFaults.add(new History.Span("a new plan", fromMillis, cluster.now(), cluster.liveSites()));
        }
    }

    private int anySite() {
        return cluster.pick(cluster.liveSites());
    }
}
