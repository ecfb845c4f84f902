package dev.tercet.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Caller;
import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.Scope;
import dev.tercet.platform.SharedWork;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadBudgetTest {
    private static final int THREADS = 8;
    private static final long TIMEOUT_MILLIS = 3_000;
    private static final long SLICE_MILLIS = 5;

    private final World world = new World(1, Topologies.of(2, 1));
    private final Machine machine = world.machine("a-1");
    private final Platform platform = boot();
    private final ReadBudget budget = new ReadBudget(platform);
    private int busy;
    private int mostBusy;
    private int slicesDone;

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void largeReadsTakeTurnsAtTheHeapAndNeverWaitInACircle() {
        long half = platform.heapBytes() / platform.tuning().query().readsHeapDivisor / 2;
        List<CompletableFuture<Boolean>> reads = IntStream.range(0, 20)
                .mapToObj(_ -> machine.start(() -> {
                    Read read = budget.begin(TIMEOUT_MILLIS);
                    return budget.heap().holding(HeapRoom.Level.ANSWER, half, read, () -> {
                        mostBusy = Math.max(mostBusy, ++busy);
                        return budget.heap().holding(HeapRoom.Level.PART, half, read, () -> {
                            platform.scheduler().sleep(SLICE_MILLIS);
                            busy--;
                            return true;
                        });
                    });
                }))
                .toList();
        world.runFor(TIMEOUT_MILLIS);

        assertThat(reads).allSatisfy(read -> assertThat(read).isCompletedWithValue(true));
        assertThat(mostBusy).isEqualTo(2);
    }

    @Test
    void aFloodGetsHalfTheThreadsAndEndsBeforeItsCallersGiveUp() {
        List<CompletableFuture<Boolean>> flood = flood(platform.scope());
        world.runFor(TIMEOUT_MILLIS);
        assertThat(flood).allSatisfy(read -> assertFails(read, ErrorCode.TOO_COSTLY));
        assertThat(mostBusy).isEqualTo(THREADS / 2);

        int before = slicesDone;
        world.runFor(TIMEOUT_MILLIS);
        assertThat(slicesDone).isEqualTo(before);
    }

    @Test
    void ordinaryReadsPassAFlood() {
        flood(platform.scope());
        world.runFor(1_000);
        List<CompletableFuture<Boolean>> ordinary =
                Stream.generate(() -> machine.start(() -> read(2))).limit(40).toList();
        world.runFor(300);
        assertThat(ordinary).allSatisfy(read -> assertThat(read).isCompletedWithValue(true));
    }

    @Test
    void aReadEndsWithTheSliceInWhichItsCallerGoes() {
        Caller caller = new Caller();
        CompletableFuture<Boolean> read = machine.start(() -> {
            platform.scheduler().workFor(caller);
            return read(10_000);
        });
        world.runFor(100);
        int before = slicesDone;
        caller.leave();

        assertFails(read, ErrorCode.NO_REPLY);
        assertThat(slicesDone).isBetween(1, before + 1);
    }

    @Test
    void sharedWorkEndsSoonAfterItsLastQuestion() {
        SharedWork work = new SharedWork(platform, budget);
        CompletableFuture<Boolean> shared = machine.start(() -> build(work, 100_000));
        world.runFor(platform.tuning().query().unwantedMillis);
        assertThat(shared).isNotDone();

        world.runFor(TIMEOUT_MILLIS);
        assertThat(shared).isDone();
        assertFails(shared, ErrorCode.TOO_COSTLY);
    }

    @Test
    void sharedWorkGoesOnWhileItIsAskedForAndIsNotStarved() {
        SharedWork work = new SharedWork(platform, budget);
        CompletableFuture<Boolean> shared = machine.start(() -> build(work, 100));
        for (int round = 0; round < 60 && !shared.isDone(); round++) {
            flood(platform.scope());
            machine.start(() -> work.answer(budget.begin(TIMEOUT_MILLIS), () -> true));
            world.runFor(1_500);
        }
        assertThat(shared).isCompletedWithValue(true);
        assertThat(mostBusy).isEqualTo(THREADS / 2);
    }

    @Test
    void aCheapReadIsNeverCalledCostly() {
        for (int thread = 0; thread < THREADS / 2; thread++) {
            machine.start(() -> budget.begin(10 * TIMEOUT_MILLIS).offload(() -> work(1, 2 * TIMEOUT_MILLIS)));
        }
        world.runFor(100);
        assertFails(machine.start(() -> read(1)), ErrorCode.OVERLOADED);
    }

    @Test
    void slicesThatWaitForAFailingDiskLetOtherReadsPass() {
        for (int thread = 0; thread < THREADS / 2; thread++) {
            machine.start(() -> budget.begin(TIMEOUT_MILLIS).offload(() -> work(1, 10 * TIMEOUT_MILLIS)));
        }
        world.runFor(100);
        CompletableFuture<Boolean> other =
                machine.start(() -> budget.begin(2 * TIMEOUT_MILLIS).offload(() -> true));
        world.runFor(2 * TIMEOUT_MILLIS);
        assertThat(other).isCompletedWithValue(true);

        world.runFor(10 * TIMEOUT_MILLIS);
        mostBusy = 0;
        flood(platform.scope());
        world.runFor(500);
        assertThat(mostBusy).isEqualTo(THREADS / 2);
    }

    @Test
    void readsThatAreCancelledGiveTheirThreadsBack() {
        Scope scope = platform.scope().child();
        flood(scope);
        world.runFor(500);
        machine.run(scope::close);
        world.runFor(100);
        mostBusy = 0;
        flood(platform.scope());
        world.runFor(500);
        assertThat(mostBusy).isEqualTo(THREADS / 2);
    }

    private Platform boot() {
        machine.setThreads(THREADS);
        return machine.boot();
    }

    private List<CompletableFuture<Boolean>> flood(Scope scope) {
        return Stream.generate(() -> scope.async(() -> read(10_000))).limit(50).toList();
    }

    private boolean read(int slices) {
        budget.begin(TIMEOUT_MILLIS).run(Collections.<Read.Job>nCopies(slices, this::slice));
        return true;
    }

    private boolean build(SharedWork work, int slices) {
        return work.answer(budget.begin(TIMEOUT_MILLIS), () -> {
            work.begin().runInParallel(Collections.nCopies(slices, this::slice));
            return true;
        });
    }

    private long slice(int threads) {
        return work(threads, SLICE_MILLIS);
    }

    private long work(int threads, long millis) {
        busy += threads;
        mostBusy = Math.max(mostBusy, busy);
        platform.scheduler().block(millis);
        busy -= threads;
        slicesDone++;
        return threads * platform.tuning().query().sliceBytes;
    }

    private void assertFails(CompletableFuture<Boolean> read, ErrorCode code) {
        assertThatThrownBy(() -> world.await(read))
                .isInstanceOfSatisfying(
                        TercetException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
}
