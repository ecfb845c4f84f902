package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.tally.Tombstones.Tombstone;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TombstonesTest {
    /** They come out of order and more than once, as they do when a table is loaded. */
    @Test
    void theyAgreeWithAPlainSet() {
        SplittableRandom random = new SplittableRandom(1);
        try (World world = new World(1, Topologies.of(2, 1));
                Pool memory = new Pool(new MemoryShare(world.machine("a-1").boot()))) {
            Tombstones tombstones = new Tombstones(memory, 5);
            Set<Tombstone> model = new LinkedHashSet<>();
            for (int epoch = 1_000; epoch < 6_000; epoch++) {
                int id = random.nextInt(30);
                long changed = epoch - random.nextInt(100);
                Tombstone added = new Tombstone(1 + (id * changed) % 50, id, changed);
                tombstones.add(added);
                model.add(added);
                long after = epoch - random.nextInt(500);
                assertThat(tombstones.of(added.number(), after))
                        .containsExactlyInAnyOrderElementsOf(model.stream()
                                .filter(one -> one.number() == added.number() && one.changed() > after)
                                .toList());
                assertThat(tombstones.first(id, after))
                        .isEqualTo(model.stream()
                                .filter(one -> one.id() == id && one.changed() > after)
                                .min(Comparator.comparingLong(Tombstone::changed)));
                if (random.nextInt(200) == 0) {
                    tombstones.forgetThrough(after);
                    model.removeIf(one -> one.changed() <= after);
                    assertThat(tombstones.range(tombstones.firstKept(), tombstones.added()))
                            .containsExactlyElementsOf(model);
                    assertThat(tombstones.oldest())
                            .isEqualTo(model.stream()
                                    .mapToLong(Tombstone::changed)
                                    .min()
                                    .orElse(Long.MAX_VALUE));
                }
            }
            tombstones.forgetThrough(6_000);
            assertThat(memory.residentBytes()).isZero();
        }
    }
}
