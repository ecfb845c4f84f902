package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Homes;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrafficMixTest {
    private static final int RECORDS = 200;
    private static final long DAY_MILLIS = 86_400_000;

    private final Topology topology = Topologies.of(2, 1);

    @Test
    void aBatchWithManyDatesCountsAsItDoesWithOne() {
        Ingest.Batch plain = Cluster.batch("p", 1, RECORDS);
        List<Offsets.Run> runs = LongStream.range(0, RECORDS / 2)
                .mapToObj(day -> new Offsets.Run(2, 1_800_000_000_000L - day * DAY_MILLIS))
                .toList();

        long[] mix = mixOf(plain.moving(new Offsets.Head(null, runs)));

        assertThat(mix).isEqualTo(mixOf(plain));
        assertThat(LongStream.of(mix).sum()).as("an hour of such seconds").isEqualTo(3_600L * RECORDS);
    }

    private long[] mixOf(Ingest.Batch batch) {
        try (World world = new World(1, topology)) {
            TrafficMix mix = new TrafficMix(world.scheduler(), DAY_MILLIS, topology.regions());
            mix.add(StoredBatch.encode(batch, new EdgeCodec(new Homes(topology, 0)), 5)
                    .edges());
            return mix.perHour();
        }
    }
}
