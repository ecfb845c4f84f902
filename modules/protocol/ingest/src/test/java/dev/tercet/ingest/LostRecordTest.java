package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.feed.FeedSource;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.Sections;
import dev.tercet.platform.Platform;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every copy of one record of a lane is damaged. */
class LostRecordTest {
    /** Other duties may have counted them, and the loss can be accepted only once all have. */
    @Test
    void theEpochsBeforeItAreStillServed() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            Machine leader = cluster.world.machine("a-1");
            Platform platform = leader.platform();
            ReplicatedLog log = leader.call(() -> ReplicatedLog.takeOver(
                    platform,
                    cluster.nodes.get("a-1").membership(),
                    platform.scope(),
                    "another-lane",
                    new ReplicatedLog.Rolling(60_000, 1 << 20),
                    _ -> {},
                    _ -> Optional.empty()));
            LongStream.rangeClosed(1, 20)
                    .forEach(epoch ->
                            cluster.world.await(log.append(epoch, epoch == 15 ? new byte[5_000] : StoredBatch.SEAL)));
            cluster.world.machines().forEach(machine -> machine.disk().damageLedgerEntriesOver(4_000));
            LaneFeed feed = new LaneFeed(platform, 100, _ -> List.of(), log);

            assertThat(leader.call(() -> feed.read(5, Sections.ALL, FeedSource.NO_SITE))
                            .through())
                    .isEqualTo(14);
            assertThat(feed.missing()).isEmpty();
            assertThatThrownBy(() -> leader.call(() -> feed.read(14, Sections.ALL, FeedSource.NO_SITE)))
                    .hasMessageContaining("have lost entry");
            assertThat(feed.missing()).map(LaneFeed.Missing::after).contains(14L);
        }
    }
}
