package dev.tercet.closing;

import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Stage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Knows which {@link Stage} one leader is in, and adds up its time in each. */
final class Stopwatch {
    private final Scheduler scheduler;
    private final Counters counters;

    /** Null while the replica does not lead. */
    private @Nullable Stage stage;

    private long sinceMillis;

    Stopwatch(Platform platform) {
        this.scheduler = platform.scheduler();
        this.counters = platform.counters();
    }

    void enter(@Nullable Stage next) {
        long now = scheduler.monotonicMillis();
        if (stage != null) {
            counters.spend(stage, now - sinceMillis);
        }
        stage = next;
        sinceMillis = now;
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
