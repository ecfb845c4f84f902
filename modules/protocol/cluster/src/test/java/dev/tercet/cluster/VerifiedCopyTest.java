package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.platform.Scrubber;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas are dropped, and their folders deleted, on the strength of {@link Copies#verified}. */
class VerifiedCopyTest {
    private static final Part PART = new Part(0, 0);
    private static final long DURABLE = 50;
    private static final long SCRUB_MILLIS = 5_000;

    @ParameterizedTest
    @ValueSource(strings = {HostedParts.GRAPHS, HostedParts.TALLIES})
    void aCopyCountsOnlyAsFarAsItIsSyncedAndWhileItIsKnownToBeIntact(String role) {
        try (World world = new World(1, Topologies.of(2, 1)).bootAll()) {
            Machine machine = world.machine("a-1");
            Layout layout = Topologies.layout(List.of(List.of(List.of("a-1")), List.of()));
            ClusterRecord record = ClusterRecord.first(1, 0, world.topology(), layout);
            Membership node = new Membership(
                    machine.platform(), "a-1", 1, record, new Progress(0, 90, DURABLE, false, Schedule.FIRST));
            Copies copies = new Copies(node.state(), node.peers());
            boolean isGraph = role.equals(HostedParts.GRAPHS);
            Scrubber.Item item = machine.call(() -> {
                node.reporter()
                        .graphs(() -> List.of(new GraphReport(
                                PART, GraphReport.State.READY, 90, 90, isGraph ? DURABLE : 90, 0, 0, 0, 0)));
                node.reporter()
                        .tallies(() ->
                                List.of(new TallyReport(PART, 90, isGraph ? 90 : DURABLE, false, 0, new byte[0])));
                node.start();
                node.scrubber()
                        .register(
                                machine.platform().scope(),
                                HostedParts.folder(isGraph ? HostedParts.TALLIES : HostedParts.GRAPHS, PART),
                                _ -> {});
                return node.scrubber()
                        .register(
                                machine.platform().scope(),
                                HostedParts.folder(role, PART),
                                _ -> machine.platform().scheduler().sleep(SCRUB_MILLIS));
            });
            world.runFor(SCRUB_MILLIS / 2);
            assertThat(copies.verified(PART)).isEmpty();

            world.runFor(SCRUB_MILLIS);
            assertThat(copies.verified(PART)).containsExactly("a-1");
            assertThat(copies.areAtTwoSites(PART, List.of("a-1", "b-1"))).isFalse();

            machine.run(() -> item.damaged("a reader failed"));
            world.runFor(SCRUB_MILLIS / 2);
            assertThat(copies.verified(PART)).isEmpty();

            world.runFor(SCRUB_MILLIS);
            assertThat(copies.verified(PART)).containsExactly("a-1");
            machine.run(() -> node.state().learn(new Progress(1, 90, DURABLE, true, Schedule.FIRST)));
            assertThat(copies.verified(PART)).isEmpty();
            machine.run(() -> node.state().learn(new Progress(2, 90, DURABLE + 1, false, Schedule.FIRST)));
            assertThat(copies.verified(PART)).isEmpty();
        }
    }
}
