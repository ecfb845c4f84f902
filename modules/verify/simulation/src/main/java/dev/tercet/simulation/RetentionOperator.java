package dev.tercet.simulation;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Rules;
import dev.tercet.cluster.Schedule;
import dev.tercet.fakes.Machine;
import dev.tercet.model.Json;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scope;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Changes retention now and then, whatever the faults, and notes each setting as the registry publishes it. */
final class RetentionOperator {
    static final List<Long> WINDOWS_S = List.of(0L, 3L, 10L, 10L, 25L, 60L);

    private static final int MAX_GAP_MILLIS = 70_000;
    private static final int WATCH_MILLIS = 1_000;

    /** The horizon is ahead of the time, and a node needs a while to join and to note its machine's clock. */
    private static final int ANCHOR_MILLIS = 60_000;

    private final Cluster cluster;
    private final History history;
    private final Scope scope;
    private final NavigableMap<Long, Lifetimes.Setting> eras = new TreeMap<>();
    private long horizonMillis;

    RetentionOperator(Cluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
        this.scope = cluster.world.scope();
    }

    void start() {
        scope.spawn("retention operator", () -> {
            while (true) {
                cluster.sleep(cluster.random.nextLong(MAX_GAP_MILLIS));
                long seconds = cluster.pick(WINDOWS_S);
                // It never confirms turning retention off without a slot, since the ages would then need clearing.
                cluster.ask(
                        cluster.pick(cluster.world.machines()),
                        engine -> engine.privacy().setRetention(seconds, seconds > 0));
            }
        });
        scope.spawn("leap operator", () -> {
            while (true) {
                cluster.sleep(WATCH_MILLIS);
                acceptUnseenStop();
            }
        });
        scope.spawn("retention watch", () -> {
            while (true) {
                cluster.sleep(WATCH_MILLIS);
                note();
            }
        });
    }

    /** An operator is needed only if no machine that is up can have seen all the time pass for which T has stood still. */
    private void acceptUnseenStop() {
        List<Machine> running =
                cluster.world.machines().stream().filter(Machine::isRunning).toList();
        long witnessMillis = horizonMillis - ANCHOR_MILLIS;
        if (!running.isEmpty()
                && running.stream()
                        .allMatch(machine ->
                                machine.poweredSinceMillis() > witnessMillis || isNewWithoutAnchor(machine))) {
            cluster.ask(cluster.pick(running), engine -> {
                engine.privacy().acceptLeap();
                return true;
            });
        }
    }

    /** A machine that was added while T stood still has never been able to note its clock. */
    private boolean isNewWithoutAnchor(Machine machine) {
        return cluster.scenario.topology().node(machine.name()).isEmpty()
                && cluster.world.document("time-at-" + machine.name()).version() == Registry.ABSENT;
    }

    /** A setting is published seconds before it starts, so none that an answer depends on is missed. */
    private void note() {
        Registry.Document document = cluster.world.document(ClusterRecord.KEY);
        if (document.version() == Registry.ABSENT) {
            return;
        }
        ClusterRecord record = Json.read(document.bytes(), ClusterRecord.class);
        Schedule schedule =
                Progress.of(cluster.world.document(Progress.KEY), record).schedule();
        horizonMillis = record.settings().stampOf(schedule.horizon());
        for (Rules rules : record.rules()) {
            if (rules.number() >= schedule.oldest() && rules.number() <= schedule.newest()) {
                long from = schedule.startOf(rules.number());
                List<RetentionPolicy.Era> all = rules.retention().eras();
                Lifetimes.Setting setting =
                        settingOf(all.isEmpty() ? new RetentionPolicy.Era(0, 0, 0, null) : all.getLast());
                if (eras.isEmpty()
                        || from > eras.lastKey()
                                && !setting.equals(eras.lastEntry().getValue())) {
                    eras.put(from, setting);
                }
            }
        }
        history.published = new Lifetimes.Published(record.settings(), record.seed(), eras);
    }

    private static Lifetimes.Setting settingOf(RetentionPolicy.Era era) {
        return new Lifetimes.Setting(era.seconds(), era.pace(), era.staggered(), era.resumes());
    }
}
