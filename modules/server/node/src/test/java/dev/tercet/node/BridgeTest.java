package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.http.Backend;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class BridgeTest {
    private static final Ingest.Batch BATCH = new Ingest.Batch(null, 0, Edges.wrap(1, 2));

    private final Bridge bridge = new Bridge(UnaryOperator.identity());
    private final Ingest outside = bridge.outside().ingest();

    private record Saving(Supplier<Receipt> save) implements Ingest {
        @Override
        public Receipt save(Batch batch) {
            return save.get();
        }

        @Override
        public Fate lookUp(String site, String producer, long sequence, long spentMillis) {
            return new Unsaved(0);
        }
    }

    @Test
    void refusesUntilOpenAndThenCallsFromATask() {
        assertThatThrownBy(() -> outside.save(BATCH)).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            bridge.open(
                    scheduler,
                    scheduler.scope(),
                    new Backend(
                            new Saving(() -> scheduler.offload(() -> new Ingest.Receipt(7, 1))),
                            null,
                            null,
                            null,
                            null));
            assertThat(outside.save(BATCH).stamp()).isEqualTo(7);
            assertThatThrownBy(() -> outside.stampOf("oslo", "p", 1))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
        }
    }

    @Test
    void aTaskLearnsThatItsClientHasGone() {
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            bridge.open(scheduler, scheduler.scope(), new Backend(null, null, null, null, null));
            assertThatThrownBy(() -> bridge.call(
                            () -> true,
                            _ -> scheduler.await(scheduler.caller().passOn(new CompletableFuture<>()), 30_000)))
                    .hasMessage("the caller has gone");
        }
    }

    /** A task that never waits keeps all others from their turn, as on a machine that is short of cores. */
    @Test
    void aBatchWhoseTaskGetsNoTurnIsRefusedInTimeAndNeverSaved() {
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            AtomicInteger saves = new AtomicInteger();
            Ingest counting = new Saving(() -> new Ingest.Receipt(saves.incrementAndGet(), 1));
            bridge.open(scheduler, scheduler.scope(), new Backend(counting, null, null, null, null));
            CompletableFuture<Boolean> hogs = new CompletableFuture<Boolean>().orTimeout(60, TimeUnit.SECONDS);
            CompletableFuture<Boolean> yields =
                    new CompletableFuture<Boolean>().completeOnTimeout(true, 20, TimeUnit.SECONDS);
            var _ = scheduler.scope().async(() -> hogs.complete(true) && yields.join());
            hogs.join();

            assertThatThrownBy(() -> outside.save(BATCH, () -> 4_800))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);
            yields.complete(true);
            bridge.run(_ -> {});
            assertThat(saves).hasValue(0);
        }
    }

    @Test
    void aBatchWhoseTaskDoesNotEndIsAnsweredInTime() {
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            Ingest stuck = new Saving(() -> scheduler.await(new CompletableFuture<>(), 20_000));
            bridge.open(scheduler, scheduler.scope(), new Backend(stuck, null, null, null, null));
            bridge.run(_ -> {});
            assertThatThrownBy(() -> outside.save(BATCH, () -> 4_500)).hasMessageContaining("too busy");
        }
    }

    @Test
    void aSaveCutShortByShutdownIsNotARefusal() {
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            Ingest halfway = new Saving(() -> {
                scheduler.scope().close();
                return scheduler.await(new CompletableFuture<>());
            });
            bridge.open(scheduler, scheduler.scope(), new Backend(halfway, null, null, null, null));
            assertThatThrownBy(() -> outside.save(BATCH)).hasFieldOrPropertyWithValue("code", ErrorCode.NO_REPLY);
        }
    }
}
