package dev.tercet.closing;

import dev.tercet.closing.Efforts.Effort;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.ToDoubleFunction;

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
 * A replica that is <i>alone</i>, as the only one of a home duty on its machine, takes nobody's disk or cache. So it races
 * however busy its team is. Any other also needs most of the team's leaders to have time to spare.
 *
 * <p>With less to spare, a twin stays <i>warm</i>: it only follows, but in memory, and so can join at once.
 * Each replica decides for itself, and a wrong guess cannot change a result (journal/racing.md).
 */
final class Race {
    /** Before this format, a team heeded only the first leader of each part. */
    private static final int FORMAT = 11;

    /**
     * @param faster what the part's faster leader did
     * @param usualOwn the share of its time in which the team's median leader worked itself
     * @param load of this machine's processors
     */
    private record Spell(Effort faster, double usualOwn, double load) {}

    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Part part;
    private final Efforts efforts;
    private final Backoff saving;

    private final Queue<Spell> recent = new ArrayDeque<>();

    private boolean isAlone;
    private long loadedUntilMillis = Long.MIN_VALUE;
    private boolean staysWarm;
    private boolean hasTimeToSpare;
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
        this.saving = new Backoff(scheduler, tuning.savingMillis, tuning.maxSavingMillis, tuning.maxSavingMillis);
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
                && (hasTimeToSpare && isFit()
                        || scheduler.monotonicMillis() < helpsUntilMillis
                                && peers.fitness(state.self()) != Fitness.STOPPING);
    }

    /** Whether the replica should be hot, so that it could race. */
    boolean wantsItHot() {
        return isWanted() || isAllowed() && staysWarm && isFit();
    }

    /** Whether it costs nobody anything if this replica computes and loses, so that it has no reason to give way. */
    boolean isFree() {
        return isAllowed() && isAlone && hasTimeToSpare && isFit();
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
            twins.stream()
                    .min(Comparator.comparingDouble(Effort::busy))
                    .map(faster -> new Spell(faster, usualOwn(team), scheduler.processorLoad()))
                    .ifPresent(spell -> reviewSpareTime(spell, hasCache));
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
                && ++slowSpells >= (staysWarm ? tuning.joiningSpells : tuning.wakingSpells)) {
            help();
        }
    }

    /** The part's leader has stalled, as a team mate that waits for it or the failure detector says. */
    void hearCall() {
        if (staysWarm) {
            helpsUntilMillis = Math.max(helpsUntilMillis, scheduler.monotonicMillis() + tuning.callMillis);
        }
    }

    private void help() {
        helpsUntilMillis = scheduler.monotonicMillis() + tuning.helpsTwinMillis;
    }

    /** A team that is always busy, though most of its leaders only wait, has stragglers, and needs the race most. */
    private void reviewSpareTime(Spell latest, boolean hasCache) {
        recent.add(latest);
        if (recent.size() <= tuning.spareSpells) {
            return;
        }
        recent.remove();
        List<Spell> loaded =
                recent.stream().filter(spell -> isWorthRacing(spell.faster)).toList();
        double busy = mean(recent, spell -> spell.faster.busy());
        // A sudden load on cold machines is held up before it reaches the team, but the compiler fills their
        // processors.
        double load = mean(loaded, Spell::load);
        isAlone = homeReplicas() == 1;
        double own = isAlone ? 0 : mean(recent, Spell::usualOwn);
        boolean isOverloaded =
                busy > tuning.overloadedShare && (load > tuning.fullLoad || own > tuning.overworkedShare);
        if (staysWarm && isOverloaded && !isAlone) {
            saving.fail();
        }
        boolean couldRace = !loaded.isEmpty()
                && load < tuning.spareLoad
                && own < (hasCache ? tuning.spareShare : tuning.spareShareWithoutCache);
        // One burst of records wakes nobody, and one gap ends no race.
        boolean isLoaded = loaded.size() > (staysWarm ? 0 : recent.size() / 2);
        long now = scheduler.monotonicMillis();
        if (isLoaded) {
            loadedUntilMillis = now + (isAlone ? tuning.idleWarmMillis : 0);
        }
        staysWarm = (isLoaded || staysWarm && now < loadedUntilMillis)
                && (staysWarm || couldRace || busy < tuning.warmShare && load < tuning.fullLoad)
                && !saving.isWaiting()
                && state.record().topology().nodeNames(state.site()).size() >= tuning.leastRacingNodes;
        hasTimeToSpare = staysWarm && (couldRace || hasTimeToSpare && load < tuning.fullLoad);
    }

    private long homeReplicas() {
        Plan plan = state.record().layout().plan();
        return state.record().partsOf(state.self()).stream()
                .filter(held -> plan.home(held.duty()) == state.site())
                .count();
    }

    private static double mean(Collection<Spell> spells, ToDoubleFunction<Spell> figure) {
        return spells.stream().mapToDouble(figure).average().orElse(0);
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
