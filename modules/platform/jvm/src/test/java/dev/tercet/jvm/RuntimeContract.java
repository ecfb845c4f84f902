package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What protocol code relies on. The simulation says something about production only if both runtimes keep it. */
abstract class RuntimeContract {
    record Blob(int number, byte[] bytes) {}

    static final Rpc<Blob, Blob> RPC = new Rpc<>("test.blob", Blob.class, Blob.class);
    static final Blob SMALL = new Blob(7, new byte[] {1, 2, 3});
    static final long LONG_MILLIS = 30_000;

    /** Node a-1. */
    abstract Platform near();

    /** Node b-1, at another site. */
    abstract Platform far();

    abstract void stopFar();

    abstract <T> T finish(CompletableFuture<T> future);

    void inTask(Runnable test) {
        finish(near().scope().async(() -> {
            test.run();
            return null;
        }));
    }

    Scheduler scheduler() {
        return near().scheduler();
    }

    Blob call(Blob request, long timeoutMillis) {
        return scheduler().await(near().network().call("b-1", RPC, request, timeoutMillis));
    }

    static void assertFails(ErrorCode code, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        TercetException.class,
                        e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
    }

    @Test
    void tasksNeverOverlapAndStartOnlyOnceTheirParentGivesWay() {
        int[] total = {0};
        inTask(() -> {
            List<CompletableFuture<Integer>> adders = new ArrayList<>();
            for (int i = 0; i < 50; i++) {
                adders.add(near().scope().async(() -> {
                    for (int round = 0; round < 200; round++) {
                        int seen = total[0];
                        Thread.yield();
                        total[0] = seen + 1;
                        scheduler().offload(() -> {});
                    }
                    return total[0];
                }));
            }
            scheduler().await(CompletableFuture.completedFuture(null));
            assertThat(total[0]).isZero();
            adders.forEach(scheduler()::await);
        });
        assertThat(total[0]).isEqualTo(10_000);
    }

    @Test
    void awaitTimesOutOrThrowsTheCauseUnwrapped() {
        inTask(() -> {
            assertFails(ErrorCode.NO_REPLY, () -> scheduler().await(new CompletableFuture<>(), 5));
            CompletableFuture<Object> failed =
                    CompletableFuture.failedFuture(new TercetException(ErrorCode.FENCED, ""));
            assertFails(ErrorCode.FENCED, () -> scheduler().await(failed.thenApply(value -> value)));
            assertFails(
                    ErrorCode.FENCED,
                    () -> scheduler().offload(() -> {
                        throw new TercetException(ErrorCode.FENCED, "");
                    }));
        });
    }

    @Test
    void aSelectiveSignalWakesEveryTaskThatIsDueEvenIfTheFirstIsCancelled() {
        inTask(() -> {
            Signal signal = Signal.selective(scheduler());
            AtomicInteger level = new AtomicInteger();
            AtomicInteger checks = new AtomicInteger();
            Scope first = near().scope().child();
            List<CompletableFuture<Boolean>> waits = new ArrayList<>();
            List<BooleanSupplier> conditions = List.of(
                    () -> false, () -> 1 / (1 - level.get()) > 1, () -> level.get() == 2, () -> level.get() == 1);
            for (BooleanSupplier condition : conditions) {
                waits.add((waits.isEmpty() ? first : near().scope())
                        .async(() -> signal.await(
                                () -> checks.incrementAndGet() > 0 && condition.getAsBoolean(), Scheduler.FOREVER)));
                while (checks.get() < waits.size()) {
                    scheduler().sleep(1);
                }
            }
            level.set(1);
            signal.fire();
            first.close();
            assertThat(scheduler().await(waits.get(3), LONG_MILLIS)).isTrue();
            assertThatThrownBy(() -> scheduler().await(waits.get(1), LONG_MILLIS))
                    .isInstanceOf(ArithmeticException.class);
            assertThat(signal.await(() -> false, 5)).isFalse();
            assertThat(waits.get(2)).isNotDone();
            // A change counts even if it follows the firing, within one turn.
            signal.fire();
            level.set(2);
            assertThat(scheduler().await(waits.get(2), LONG_MILLIS)).isTrue();
        });
    }

    @Test
    void closingAScopeUnwindsItsTasksAndItsChildren() {
        inTask(() -> {
            Scope role = near().scope().child();
            List<String> steps = new ArrayList<>();
            CompletableFuture<Void> asleep = new CompletableFuture<>();
            CompletableFuture<Object> sleeper = role.child().async(() -> {
                try {
                    asleep.complete(null);
                    scheduler().sleep(Scheduler.FOREVER);
                    return steps.add("woke");
                } finally {
                    steps.add("unwound");
                }
            });
            scheduler().await(asleep);
            role.close();
            role.spawn("late", () -> steps.add("late"));
            assertThat(steps).isEmpty();
            scheduler().await(role.ended(), LONG_MILLIS);
            assertThat(steps).containsExactly("unwound");
            assertFails(ErrorCode.NOT_READY, () -> scheduler().await(sleeper));
            assertFails(ErrorCode.NOT_READY, () -> scheduler().await(role.async(() -> 1)));
        });
    }

    @Test
    void cancellationWaitsForOffloadedWork() {
        inTask(() -> {
            Scope role = near().scope().child();
            List<String> steps = Collections.synchronizedList(new ArrayList<>());
            role.spawn("worker", () -> {
                scheduler().offload(() -> {
                    role.close();
                    steps.add(role.ended().isDone() ? "ended early" : "worked");
                });
                steps.add("went on");
            });
            scheduler().await(role.ended(), LONG_MILLIS);
            assertThat(steps).containsExactly("worked");
        });
    }

    @Test
    void offloadedWorkWithATimeoutBringsItsResultOrIsAbandoned() {
        inTask(() -> {
            assertThat(scheduler().offload(() -> 7, LONG_MILLIS)).isEqualTo(7);
            assertThatThrownBy(() -> scheduler()
                            .offload(
                                    () -> {
                                        scheduler().block(3_000);
                                        return 7;
                                    },
                                    10))
                    .isInstanceOf(TercetException.class);
        });
    }

    @Test
    void aCallBringsTheReplyOrTheHandlersFailure() {
        far().network().serve(RPC, blob -> {
            if (blob.number() < 0) {
                throw new TercetException(ErrorCode.CONFLICT, "negative");
            }
            return new Blob(blob.number() + 1, blob.bytes());
        });
        inTask(() -> {
            assertThat(call(SMALL, LONG_MILLIS).number()).isEqualTo(8);
            assertThat(call(new Blob(0, new byte[40 << 20]), LONG_MILLIS).bytes().length)
                    .isEqualTo(40 << 20);
            assertFails(ErrorCode.CONFLICT, () -> call(new Blob(-1, null), LONG_MILLIS));
            assertThatThrownBy(() -> call(new Blob(-1, null), LONG_MILLIS)).hasMessage("negative");
        });
        assertThat(near().bytesSent().get().get("b")).isBetween(40L << 20, 41L << 20);
        assertThat(far().bytesSent().get().get("a")).isBetween(40L << 20, 41L << 20);
    }

    @Test
    void notReadyMeansThatNobodyHandledTheRequest() {
        inTask(() -> {
            assertFails(ErrorCode.NOT_READY, () -> call(SMALL, LONG_MILLIS));
            assertFails(
                    ErrorCode.NOT_READY,
                    () -> scheduler().await(near().network().call("nobody", RPC, SMALL, LONG_MILLIS)));
        });
        CompletableFuture<Void> handling = new CompletableFuture<>();
        far().network().serve(RPC, _ -> {
            handling.complete(null);
            return far().scheduler().await(new CompletableFuture<>());
        });
        CompletableFuture<Blob> reply = near().network().call("b-1", RPC, SMALL, LONG_MILLIS);
        finish(handling);
        stopFar();
        inTask(() -> {
            assertFails(ErrorCode.NO_REPLY, () -> scheduler().await(reply));
            scheduler().sleep(500);
            assertFails(ErrorCode.NOT_READY, () -> call(SMALL, LONG_MILLIS));
        });
    }

    @Test
    void aHandlerRunsToItsEndAfterTheCallerHasGone() {
        CompletableFuture<Void> callerGone = new CompletableFuture<>();
        CompletableFuture<Void> handled = new CompletableFuture<>();
        far().network().serve(RPC, blob -> {
            if (blob.number() == 0) {
                far().scheduler().await(callerGone);
                handled.complete(null);
            }
            return blob;
        });
        inTask(() -> {
            call(SMALL, LONG_MILLIS);
            assertFails(ErrorCode.NO_REPLY, () -> call(new Blob(0, null), 1_000));
            callerGone.complete(null);
            scheduler().await(handled, LONG_MILLIS);
        });
    }

    @Test
    void aHandlerLearnsThatItsCallWasAbandoned() {
        CompletableFuture<Void> handling = new CompletableFuture<>();
        CompletableFuture<Void> noticed = new CompletableFuture<>();
        far().network().serve(RPC, _ -> {
            Caller caller = far().scheduler().caller();
            caller.require();
            handling.complete(null);
            caller.passOn(noticed);
            return far().scheduler().await(new CompletableFuture<>());
        });
        inTask(() -> {
            CompletableFuture<Blob> reply = near().network().call("b-1", RPC, SMALL, 10 * LONG_MILLIS);
            scheduler().await(handling, LONG_MILLIS);
            Caller.abandon(reply);
            assertThatThrownBy(() -> scheduler().await(noticed, LONG_MILLIS)).hasMessage("the caller has gone");
        });
    }

    @Test
    void aStreamIsOrderedHoldsItsSenderBackAndCancelsItWhenClosed() {
        AtomicInteger sent = new AtomicInteger();
        CompletableFuture<Void> cancelled = new CompletableFuture<>();
        far().network().serveStream(RPC, (_, out) -> {
            try {
                while (true) {
                    out.accept(new Blob(sent.getAndIncrement(), new byte[1 << 20]));
                }
            } finally {
                cancelled.complete(null);
            }
        });
        inTask(() -> {
            try (Network.Inbound<Blob> in = near().network().open("b-1", RPC, SMALL)) {
                for (int number = 0; number < 100; number++) {
                    assertThat(in.next(LONG_MILLIS).number()).isEqualTo(number);
                }
                scheduler().sleep(500);
                assertThat(sent.get()).isLessThan(150);
            }
            scheduler().await(cancelled, LONG_MILLIS);
        });
    }

    @Test
    void aStreamOutlivesATimeoutAndDeliversEverythingBeforeItsFailure() {
        CompletableFuture<Void> go = new CompletableFuture<>();
        far().network().serveStream(RPC, (blob, out) -> {
            far().scheduler().await(go);
            IntStream.range(0, 20).forEach(_ -> out.accept(blob));
            throw new TercetException(ErrorCode.TRIMMED, "gone");
        });
        inTask(() -> {
            try (Network.Inbound<Blob> in = near().network().open("b-1", RPC, SMALL)) {
                assertFails(ErrorCode.NO_REPLY, () -> in.next(20));
                go.complete(null);
                IntStream.range(0, 20)
                        .forEach(_ -> assertThat(in.next(LONG_MILLIS).bytes()).isEqualTo(SMALL.bytes()));
                assertFails(ErrorCode.TRIMMED, () -> in.next(LONG_MILLIS));
            }
        });
    }

    @Test
    void filesAreAppendedRenamedAndStillReadAfterDeletion() {
        Disk disk = near().disk();
        try (Disk.File file = disk.open("part/log/new")) {
            file.append(new byte[] {9, 1, 2, 3}, 1, 3);
            file.truncate(2);
            file.append(new byte[] {4}, 0, 1);
            file.sync();
            assertFails(ErrorCode.CORRUPT, () -> file.read(1, 3));
            disk.open("part/log/17").close();
            disk.open("part/a").close();
            disk.rename("part/log/new", "part/log/17");
            assertThat(disk.list("part")).containsExactly("a", "log");
            assertThat(disk.list("part/log")).containsExactly("17");
            assertThat(disk.paths()).containsExactly("part/a", "part/log/17");
            try (Disk.File renamed = disk.open("part/log/17")) {
                assertThat(renamed.size()).isEqualTo(3);
            }
            disk.delete("part");
            disk.delete("part");
            assertThat(disk.list("")).isEmpty();
            assertThat(disk.list("part")).isEmpty();
            assertThat(file.read(0, 3)).containsExactly(1, 2, 4);
        }
    }
}
