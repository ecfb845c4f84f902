package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Scrubber;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ScrubberTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final World world = new World(1, Topologies.of(2, 1));
    private final Platform platform = world.machine("a-1").boot();
    private final Scope scope = platform.scope().child();
    private final Scrubber scrubber = new Scrubber(platform);

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void dataIsUnverifiedUntilItsFirstCheckHasEnded() {
        scrubber.register(scope, "data", _ -> platform.scheduler().sleep(5_000));

        world.runFor(4_000);
        assertThat(result().problem()).contains("not checked");
        assertThat(result().ageSeconds()).isEqualTo(Scrubber.Result.NEVER);

        world.runFor(2_500);
        assertThat(result()).isEqualTo(new Scrubber.Result("data", 6, 0, null));

        scope.close();
        assertThat(scrubber.results()).isEmpty();
    }

    @Test
    void aCheckThatNeverEndsMakesTheDataOverdue() {
        AtomicLong checkMillis = new AtomicLong(1);
        scrubber.register(scope, "data", _ -> platform.scheduler().sleep(checkMillis.getAndSet(9 * DAY_MILLIS)));

        world.runFor(2 * DAY_MILLIS);
        assertThat(result().problem()).isNull();
        world.runFor(2 * DAY_MILLIS);
        assertThat(result().problem()).contains("overdue");
    }

    @Test
    void aCheckThatBeganBeforeDamageWasReportedDoesNotClearIt() {
        Scrubber.Item item =
                scrubber.register(scope, "data", _ -> platform.scheduler().sleep(5_000));
        world.runFor(4_000);

        item.damaged("a reader failed");

        world.runFor(4_000);
        assertThat(result().problem()).isEqualTo("a reader failed");
        world.runFor(4_000);
        assertThat(result().problem()).isNull();
        assertThat(result().timesDamaged()).isOne();
    }

    @Test
    void aFailedCheckIsRepeatedAndOnlyCorruptCountsAsDamage() {
        AtomicReference<ErrorCode> failure = new AtomicReference<>(ErrorCode.NO_REPLY);
        scrubber.register(scope, "data", _ -> {
            if (failure.get() != null) {
                throw new TercetException(failure.get(), "trouble");
            }
        });
        world.runFor(5_000);
        assertThat(result().problem()).isEqualTo("could not be checked: trouble");
        assertThat(result().timesDamaged()).isZero();

        failure.set(ErrorCode.CORRUPT);
        world.runFor(5_000);
        failure.set(null);
        world.runFor(5_000);
        assertThat(result().problem()).isNull();
        assertThat(result().timesDamaged()).isOne();
    }

    @Test
    void routineChecksShareOneBudgetHoweverManyThereAre() {
        AtomicLong bytes = new AtomicLong();
        for (int item = 0; item < 10; item++) {
            AtomicLong passes = new AtomicLong();
            scrubber.register(scope, "data " + item, throttle -> {
                // The first check is quick, and the second never ends.
                for (boolean isRoutine = passes.getAndIncrement() > 0; isRoutine; bytes.addAndGet(1 << 20)) {
                    throttle.accept(1 << 20);
                }
            });
        }

        world.runFor(30_000 + 10_000);

        assertThat(bytes.get()).isBetween(150_000_000L, 160_000_000L);
    }

    private Scrubber.Result result() {
        return scrubber.results().getFirst();
    }
}
