package dev.tercet.closing;

import dev.tercet.closing.Efforts.Effort;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Decides from the last seconds what a machine can afford for a twin: to {@linkplain Race race} all the time, only to stay
 * warm, or neither.
 *
 * <p>A replica that is <i>alone</i>, as the only one of a home duty on its machine, takes nobody's disk or cache. So it needs
 * only spare processors, however busy its team is. Any other also needs most of the team's leaders to have time to spare.
 */
final class Leeway {
    /**
     * @param leaders what the part's one or two leaders did
     * @param isLoaded whether that is enough to be worth a race
     * @param usualOwn the share of its time in which the team's median leader worked itself
     * @param load of this machine's processors
     */
    record Spell(List<Effort> leaders, boolean isLoaded, double usualOwn, double load) {}

    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Backoff saving;
    private final Queue<Spell> recent = new ArrayDeque<>();
    private long loadedUntilMillis = Long.MIN_VALUE;
    private boolean staysWarm;
    private boolean races;

    Leeway(Scheduler scheduler, ClosingTuning tuning) {
        this.scheduler = scheduler;
        this.tuning = tuning;
        this.saving = new Backoff(scheduler, tuning.savingMillis, tuning.maxSavingMillis, tuning.maxSavingMillis);
    }

    boolean staysWarm() {
        return staysWarm;
    }

    boolean races() {
        return races;
    }

    /** For a site that is too small. */
    void forget() {
        recent.clear();
        staysWarm = false;
        races = false;
    }

    /**
     * A team that is always busy, though most of its leaders only wait, has stragglers, and needs the race most.
     *
     * @param hasCache whether this node could cache the part beside its other work
     */
    void review(Spell latest, boolean isAlone, boolean hasCache) {
        recent.add(latest);
        if (recent.size() <= tuning.spareSpells) {
            return;
        }
        recent.remove();
        List<Spell> loaded = recent.stream().filter(Spell::isLoaded).toList();
        double busy = busyShareOfFaster();
        // A sudden load on cold machines is held up before it reaches the team, but the compiler shows in this.
        double load = mean(loaded, Spell::load);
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
                && !saving.isWaiting();
        races = staysWarm && (couldRace || races && load < tuning.fullLoad);
    }

    /** A spell holds more of a leader's reports at one time and fewer at the next, so only their means can be compared. */
    private double busyShareOfFaster() {
        return recent.stream()
                .flatMap(spell -> spell.leaders.stream())
                .collect(Collectors.groupingBy(Effort::node, Collectors.averagingDouble(Effort::busy)))
                .values()
                .stream()
                .reduce(Math::min)
                .orElseThrow();
    }

    private static double mean(Collection<Spell> spells, ToDoubleFunction<Spell> figure) {
        return spells.stream().mapToDouble(figure).average().orElse(0);
    }
}
