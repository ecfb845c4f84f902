package dev.tercet.closing;

import dev.tercet.closing.Efforts.Effort;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether a part's second replica at its duty's home should compute beside the first. The team then takes
 * whichever message comes first, so one machine may crawl, stall or die without holding it up. That doubles the part's
 * processor time and its cache. So they race only
 *
 * <ul>
 *   <li>while the machine has processors to spare, at a site large enough to have a straggler, or
 *   <li>while the other replica is overdue or much slower than its team mates, whose machines then have nothing better to do.
 * </ul>
 *
 * With less {@link Leeway}, a twin stays <i>warm</i>: it only follows, but in memory, and so can join at once.
 * Each replica decides for itself, and a wrong guess cannot change a result (journal/racing.md).
 */
final class Race {
    /** Before this format, a team heeded only the first leader of each part. */
    private static final int FORMAT = 11;

    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Part part;
    private final Efforts efforts;
    private final Leeway leeway;

    private boolean isAlone;
    private Optional<String> loadedTwin = Optional.empty();
    private int slowSpells;
    private long helpsUntilMillis = Long.MIN_VALUE;

    Race(Platform platform, ClusterState state, Peers peers, Part part) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().closing();
        this.state = state;
        this.peers = peers;
        this.part = part;
        this.efforts = new Efforts(scheduler, state, peers);
        this.leeway = new Leeway(scheduler, tuning);
    }

    /** Whether the part may have two leaders at this site. */
    boolean isAllowed() {
        return isAllowedAt(state.site());
    }

    boolean isAllowedAt(int site) {
        return state.record().format() >= FORMAT
                && state.record().layout().plan().home(part.duty()) == site;
    }

    boolean isWanted() {
        // A slow machine still helps a twin that is slower yet, as one is while its cache is cold.
        return isAllowed()
                && (leeway.races() && isFit()
                        || scheduler.monotonicMillis() < helpsUntilMillis
                                && peers.fitness(state.self()) != Fitness.STOPPING);
    }

    /** Whether the replica should be hot, so that it could race. One that is alone keeps its cache through any slowness. */
    boolean wantsItHot() {
        return isWanted()
                || isAllowed()
                        && leeway.staysWarm()
                        && (isAlone ? peers.fitness(state.self()) != Fitness.STOPPING : isFit());
    }

    /** Whether it costs nobody anything if this replica computes and loses, so that it has no reason to give way. */
    boolean isFree() {
        return isAllowed() && isAlone && leeway.races() && isFit();
    }

    /** Slowness wanders from host to host, and a cache takes minutes to fill. So one that is alone stays while it can. */
    private boolean isFit() {
        Fitness fitness = peers.fitness(state.self());
        return fitness == Fitness.FIT
                || isAlone
                        && fitness != Fitness.STOPPING
                        && peers.report(state.self()).stream()
                                .noneMatch(own -> own.pulse().shedsRoles());
    }

    /**
     * To be called several times a second.
     *
     * @param hasCache whether this node could cache the part beside its other work
     */
    void review(boolean hasCache) {
        if (efforts.millisSinceLook() >= tuning.raceSpellMillis && isAllowed()) {
            List<Effort> team = efforts.look(state.record().layout().partsOf(part.duty()));
            List<Effort> twins =
                    team.stream().filter(effort -> effort.part().equals(part)).toList();
            isAlone = homeReplicas() == 1;
            if (state.record().topology().nodeNames(state.site()).size() < tuning.leastRacingNodes) {
                leeway.forget();
            } else if (!twins.isEmpty()) {
                boolean isLoaded = twins.stream().anyMatch(this::isWorthRacing);
                leeway.review(
                        new Leeway.Spell(twins, isLoaded, usualOwn(team), scheduler.processorLoad()),
                        isAlone,
                        hasCache);
            }
            Optional<Effort> twin = twins.stream()
                    .filter(effort -> !effort.node().equals(state.self()))
                    .findFirst();
            twin.ifPresent(leader -> reviewTwin(leader, team));
            loadedTwin = twin.filter(this::isWorthRacing).map(Effort::node);
        }
        if (loadedTwin.filter(node -> peers.fitness(node) == Fitness.SLOW).isPresent()) {
            help();
        } else if (loadedTwin.filter(node -> !peers.isAlive(node)).isPresent()) {
            hearCall();
        }
    }

    /** A spell clears nothing if no report came in it, or the leader mostly waited, perhaps for a lane on its own machine. */
    private void reviewTwin(Effort leader, List<Effort> team) {
        if (!isSlower(leader, team)) {
            slowSpells = leader.bytesPerS() > 0 ? 0 : slowSpells;
        } else if (leader.own() > tuning.holdingUpShare
                && ++slowSpells >= (leeway.staysWarm() ? tuning.joiningSpells : tuning.wakingSpells)) {
            help();
        }
    }

    /** The part's leader has stalled, as a team mate that waits for it or the failure detector says. */
    void hearCall() {
        if (leeway.staysWarm()) {
            helpsUntilMillis = Math.max(helpsUntilMillis, scheduler.monotonicMillis() + tuning.callMillis);
        }
    }

    private void help() {
        helpsUntilMillis = scheduler.monotonicMillis() + tuning.helpsTwinMillis;
    }

    private long homeReplicas() {
        Plan plan = state.record().layout().plan();
        return state.record().partsOf(state.self()).stream()
                .filter(held -> plan.home(held.duty()) == state.site())
                .count();
    }

    private boolean isWorthRacing(Effort effort) {
        return effort.busy() > tuning.holdingUpShare
                || effort.bytesPerS() * state.record().settings().parts() >= tuning.leastRacedBytesPerS;
    }

    /** A node that is slow for leading more parts than this one gets no help, which would only pass the burden on. */
    private boolean isSlower(Effort leader, List<Effort> team) {
        List<Effort> others =
                team.stream().filter(mate -> !mate.node().equals(leader.node())).toList();
        long ledHere = team.stream()
                .filter(mate -> mate.node().equals(state.self()) && !mate.part().equals(part))
                .count();
        double burden = ledHere == 0 ? 1 : Math.max(1, (double) (team.size() - others.size()) / ledHere);
        return !others.isEmpty() && leader.own() > tuning.slowerFactor * burden * usualOwn(others);
    }

    private static double usualOwn(List<Effort> efforts) {
        return efforts.stream().mapToDouble(Effort::own).sorted().toArray()[efforts.size() / 2];
    }
}
