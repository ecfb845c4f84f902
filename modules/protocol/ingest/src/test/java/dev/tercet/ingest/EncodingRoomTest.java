package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.platform.Scheduler;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Encoding a batch takes several times the heap that its records do. */
class EncodingRoomTest {
    private static final int LARGE_RECORDS = 500_000;

    private final Cluster cluster = new Cluster(1, Topologies.of(3, 1));

    /** For each large batch, how many were being encoded once it had begun. */
    private final List<Integer> sideBySide = new ArrayList<>();

    private int beingEncoded;

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"224, 1", "4096, 3"})
    void largeBatchesAreEncodedSideBySideOnlyIfTheHeapHasRoom(long heapMb, int most) {
        restart(heapMb, 300);

        sendLarge(3);
        cluster.world.runFor(1_500);

        assertThat(sideBySide).hasSize(3).contains(most).allMatch(count -> count <= most);
    }

    @Test
    void anEncodingThatOutlastsItsBatchKeepsItsRoomAndHoldsUpOnlyLargeOnes() {
        restart(224, 12_000);

        for (int round = 0; round < 2; round++) {
            List<CompletableFuture<Ingest.Receipt>> large = sendLarge(2);
            cluster.world.runFor(100);
            assertThat(cluster.save("a-1", Cluster.batch("p", round + 1, 100))).isPositive();
            cluster.world.runFor(4_500);
            assertThat(large).allMatch(CompletableFuture::isDone);
            assertThat(large)
                    .map(refused -> Cluster.failureOf(() -> cluster.world.await(refused)))
                    .containsOnly(ErrorCode.NOT_READY);
        }
        cluster.world.runFor(5_000);
        assertThat(sideBySide)
                .as("those that were refused while they waited are dropped")
                .containsExactly(1);

        sendLarge(1);
        cluster.world.runFor(500);
        assertThat(sideBySide).containsExactly(1, 1);
    }

    /** All records but one are self-calls, which keeps the test cheap. */
    private List<CompletableFuture<Ingest.Receipt>> sendLarge(int batches) {
        long[] ends = new long[2 * LARGE_RECORDS];
        Arrays.fill(ends, 7);
        ends[1] = 1_000_000_000;
        return IntStream.range(0, batches)
                .mapToObj(_ -> cluster.send("a-1", new Ingest.Batch(null, 0, Edges.wrap(ends))))
                .toList();
    }

    private void restart(long heapMb, long encodingMillis) {
        Machine machine = cluster.world.machine("a-1");
        machine.kill();
        machine.setHeapBytes(heapMb << 20);
        cluster.intercept = platform -> platform.withScheduler(withSlowEncoding(platform.scheduler(), encodingMillis));
        cluster.boot(machine);
        cluster.world.runFor(12_000);
        cluster.awaitFresh();
    }

    private Scheduler withSlowEncoding(Scheduler scheduler, long millis) {
        InvocationHandler handler = (_, method, arguments) -> {
            Object result;
            try {
                result = method.invoke(scheduler, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
            if (method.getName().equals("offload")
                    && result instanceof StoredBatch batch
                    && batch.records() == LARGE_RECORDS) {
                sideBySide.add(++beingEncoded);
                scheduler.sleep(millis);
                beingEncoded--;
            }
            return result;
        };
        return (Scheduler)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Scheduler.class}, handler);
    }
}
