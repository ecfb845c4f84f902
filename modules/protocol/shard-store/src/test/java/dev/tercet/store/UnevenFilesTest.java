package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.model.Edges;
import dev.tercet.platform.Counter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A young graph's first files come one by one, so for a while one strand has all the pages. */
class UnevenFilesTest {
    private static final int EDGES = 200_000;

    @Test
    void aNodeWithMemoryToSpareReadsItsOnlyLargeFileOnce() {
        try (Rig rig = new Rig(1, true)) {
            Machine machine = rig.machine("a-1");
            machine.setMemoryBytes(4L << 30);
            rig.leaders.remove("b-1");
            rig.pause("a-1");
            PartStore store = rig.start().store("a-1");
            rig.await("a-1 is whole", store::isWhole);
            Edges edges = edgesWithinTheFirstShard(store);
            machine.run(() -> Rig.close(store, edges));
            rig.resume("a-1");
            rig.world.runFor(30_000);
            rig.pause("a-1");
            rig.world.runFor(5_000);
            machine.run(() -> Rig.close(store, edges));
            long reads = store.pagesRead();
            assertThat(reads).isPositive();

            machine.run(() -> Rig.close(store, edges));

            assertThat(store.pagesRead()).isEqualTo(reads);
        }
    }

    @Test
    void soDoesOneWhoseOtherReplicaStandsBy() {
        try (Rig rig = new Rig(1, true, List.of("a-1"))) {
            Machine machine = rig.machine("a-1");
            machine.setMemoryBytes(4L << 30);
            rig.leaders.remove("b-1");
            rig.pause("a-1");
            rig.setArchiving(false);
            PartStore store = rig.start().store("a-1");
            rig.await("a-1 is whole", store::isWhole);
            PartStore shadow = machine.call(() ->
                    rig.node("a-1").create(Rig.SECOND_PART, machine.platform().scope(), "graphs/1-0"));
            machine.run(() -> {
                shadow.makeWhole();
                shadow.commit(Rig.ORIGIN + 1_000);
                shadow.standBy(true);
            });
            rig.world.runFor(30_000);
            assertThat(machine.disk().files()).anyMatch(path -> path.startsWith("graphs/1-0/shards/"));
            Edges edges = edgesWithinTheFirstShard(store);
            long rewrites = rig.count("a-1", Counter.SHARD_REWRITES);
            machine.run(() -> Rig.close(store, edges));
            rig.await("the file is in use", () -> rig.count("a-1", Counter.SHARD_REWRITES) > rewrites);
            machine.run(() -> Rig.close(store, edges));
            long reads = store.pagesRead();
            assertThat(reads).isPositive();

            machine.run(() -> Rig.close(store, edges));
            rig.world.runFor(5_000);
            machine.run(() -> Rig.close(store, edges));

            assertThat(store.pagesRead()).isEqualTo(reads);
            machine.kill();
            shadow.close();
        }
    }

    private static Edges edgesWithinTheFirstShard(PartStore store) {
        long[] ends = new Random(1)
                .longs(100_000_000_000L, 900_000_000_000L)
                .filter(number -> store.sharding().shardOfNumber(number) == 0)
                .limit(2 * EDGES)
                .sorted()
                .toArray();
        return Edges.wrap(ends);
    }
}
