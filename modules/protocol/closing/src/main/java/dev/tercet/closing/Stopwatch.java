package dev.tercet.closing;

import dev.tercet.cluster.Lead;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Stage;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Knows which {@link Stage} one leader is in, and adds up its time in each. */
final class Stopwatch {
    private static final Set<Stage> OWN_WORK = EnumSet.of(Stage.COMPUTING, Stage.APPLYING, Stage.LOGGING);

    private final Scheduler scheduler;
    private final Counters counters;
    private final long memoryMillis;

    /** By stage. Older time counts for exponentially less. */
    private final double[] recentMillis = new double[Stage.values().length];

    /** Null while the replica does not lead. */
    private @Nullable Stage stage;

    private long enteredMillis;
    private long sinceMillis;
    private long busyMillis;
    private long ownMillis;

    Stopwatch(Platform platform) {
        this.scheduler = platform.scheduler();
        this.counters = platform.counters();
        this.memoryMillis = platform.tuning().closing().recentStagesMillis;
    }

    void enter(@Nullable Stage next) {
        long now = scheduler.monotonicMillis();
        if (stage != null) {
            counters.spend(stage, now - sinceMillis);
            busyMillis += stage == Stage.IDLE ? 0 : now - sinceMillis;
            ownMillis += OWN_WORK.contains(stage) ? now - sinceMillis : 0;
            double kept = (double) memoryMillis / (memoryMillis + now - sinceMillis);
            recentMillis[stage.ordinal()] += now - sinceMillis;
            for (int i = 0; i < recentMillis.length; i++) {
                recentMillis[i] *= kept;
            }
        }
        enteredMillis = next == stage ? enteredMillis : now;
        stage = next;
        sinceMillis = now;
    }

    /** Its own work, up to the last change of stage. */
    long ownMillis() {
        return ownMillis;
    }

    /** The times so far, for the report of a leader in that role. */
    Lead lead(Lead.Role role) {
        enter(stage);
        return new Lead(role, busyMillis, ownMillis);
    }

    /** How its recent time divides among the stages. Empty while the replica does not lead. */
    List<Integer> percents() {
        enter(stage);
        double total = Arrays.stream(recentMillis).sum();
        return stage == null || total == 0
                ? List.of()
                : Arrays.stream(recentMillis)
                        .mapToObj(millis -> (int) Math.round(100 * millis / total))
                        .toList();
    }

    /** For how long it has been waiting for the messages of one round, or 0. */
    long waitingMillis() {
        return stage == Stage.EXCHANGING || stage == Stage.CREDITING ? scheduler.monotonicMillis() - enteredMillis : 0;
    }

    /** Returns to the present stage afterwards. */
    <T> T during(Stage other, Supplier<T> work) {
        Stage before = stage;
        enter(other);
        try {
            return work.get();
        } finally {
            enter(before);
        }
    }
}
