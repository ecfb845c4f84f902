package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import org.junit.jupiter.api.Test;

class ShardTest {
    /** One of 16 shards of a tally with 272 million subscribers. It takes about 400 MB off the heap. */
    @Test
    void idsDoNotEndAtTwentyFourBits() {
        int subscribers = 17_000_000;
        try (World world = new World(1, Topologies.of(2, 1));
                Pool memory = new Pool(new MemoryShare(world.machine("a-1").boot()))) {
            Shard shard = new Shard(memory, 5, Table.SHARDS);
            for (int id = 0; id < subscribers; id++) {
                shard.records().credit(shard.records().add(number(id)), 1, 0, 1);
            }
            shard.finishLoading(0);

            for (int id = subscribers - 1; id >= 0; id -= 997) {
                assertThat(shard.find(number(id))).isEqualTo(id);
                assertThat(shard.find(number(id) + 1)).isEqualTo(-1);
            }
        }
    }

    private static long number(int id) {
        return 47_000_000_000L + 2L * id;
    }
}
