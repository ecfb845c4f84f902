package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.platform.Scrubber;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Damaged files and old generations are deleted on the strength of {@link Peers#hasVerifiedCopy}. */
class VerifiedCopyTest {
    private static final Part PART = new Part(0, 0);
    private static final long DURABLE = 50;
    private static final long SCRUB_MILLIS = 5_000;

    @Test
    void aCopyCountsOnlyAsFarAsItIsSyncedAndWhileItIsKnownToBeIntact() {
        try (World world = new World(1, Topologies.of(2, 1)).bootAll()) {
            Machine machine = world.machine("a-1");
            Layout layout = new Layout(null, List.of(List.of(List.of("a-1")), List.of()));
            ClusterRecord record = ClusterRecord.first(1, 0, world.topology(), layout);
            Membership node = new Membership(machine.platform(), "a-1", 1, record, Progress.initial(record));
            Scrubber.Item log = machine.call(() -> {
                node.reporter()
                        .graphs(() ->
                                List.of(new GraphReport(PART, GraphReport.State.READY, 90, 90, DURABLE, 0, 0, 0, 0)));
                node.start();
                return node.scrubber()
                        .register(
                                machine.platform().scope(),
                                HostedParts.folder(HostedParts.GRAPHS, PART),
                                _ -> machine.platform().scheduler().sleep(SCRUB_MILLIS));
            });
            world.runFor(SCRUB_MILLIS / 2);
            assertThat(node.peers().hasVerifiedCopy(PART, DURABLE)).isFalse();

            world.runFor(SCRUB_MILLIS);
            assertThat(node.peers().hasVerifiedCopy(PART, DURABLE)).isTrue();
            assertThat(node.peers().hasVerifiedCopy(PART, DURABLE + 1)).isFalse();

            machine.run(() -> log.damaged("a reader failed"));
            world.runFor(SCRUB_MILLIS / 2);
            assertThat(node.peers().hasVerifiedCopy(PART, DURABLE)).isFalse();
        }
    }
}
