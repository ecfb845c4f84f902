package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.offheap.NativePool;
import org.junit.jupiter.api.Test;

class ShardTest {
    /** One of 64 shards of a tally with 1.09 billion subscribers. It takes about 700 MB off the heap. */
    @Test
    void idsDoNotEndAtTwentyFourBits() {
        int subscribers = 17_000_000;
        try (NativePool memory = new NativePool()) {
            Shard shard = new Shard(memory, 5, Table.SHARDS);
            for (int id = 0; id < subscribers; id++) {
                shard.records().add(number(id));
            }
            shard.indexNewRecords();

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
