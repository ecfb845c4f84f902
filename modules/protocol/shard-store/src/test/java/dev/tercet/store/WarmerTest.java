package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.model.Edges;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files do not fit in the cache, but their half pages do. */
@Tag("slow")
class WarmerTest {
    private static final int PEOPLE = 3_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstRepeatsAfterAStartFindTheirHalfPagesAlsoOnATwinThatFollowed(boolean follows) {
        try (Rig rig = new Rig(1, true)) {
            Machine machine = rig.machine("a-1");
            rig.leaders.remove("b-1");
            rig.setFlowing(false);
            rig.pause("a-1");
            PartStore first = rig.start().store("a-1");
            rig.await("a-1 is whole", first::isWhole);
            Edges edges = edges(400_000);
            machine.run(() -> Rig.close(first, edges));
            rig.world.runFor(10_000);
            long fileBytes = rig.shardFiles("a-1").stream()
                    .mapToLong(path -> machine.disk().read(path).length)
                    .sum();

            machine.setMemoryBytes(fileBytes * 7 / 8);
            rig.boot("a-1");
            PartStore store = rig.store("a-1");
            rig.await("a-1 is whole again", store::isWhole);
            long until = rig.world.elapsedMillis() + 15_000;
            if (follows) {
                machine.run(() -> store.follow(() -> rig.world.elapsedMillis() < until));
            } else {
                rig.world.runFor(15_000);
            }
            long before = store.pagesRead();
            machine.run(() -> Rig.close(store, edges(20_000)));

            assertThat(store.lacksCache()).isTrue();
            assertThat(fileBytes / 4_096).isGreaterThan(150);
            assertThat(store.pagesRead() - before).isLessThan(10);
        }
    }

    private static Edges edges(int count) {
        Random random = new Random(1);
        long[] numbers = random.longs(PEOPLE, 100_000_000_000L, 900_000_000_000L)
                .sorted()
                .toArray();
        Edges edges = new Edges(0);
        while (edges.size() < count) {
            int smaller = random.nextInt(PEOPLE - 1);
            edges.add(numbers[smaller], numbers[random.nextInt(smaller + 1, PEOPLE)]);
        }
        return edges;
    }
}
