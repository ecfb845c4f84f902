package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** As at a large site, each part has a pair of machines to itself. */
@Tag("slow")
class PairsTest {
    private static final int NODES = 4;

    /** A leader then works for about half of its time. */
    private static final int SLOWNESS = 30;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, NODES, Cluster.FEW_SHARDS));
    private final World world = cluster.world;

    @Test
    @KnownBug(page = "twins-help-each-other-on-full-processors", failsWith = "racers on full processors")
    void twinsRaceHoweverBusyTheirTeamIsUntilTheProcessorsAreFull() {
        try (cluster) {
            cluster.startAll();
            world.machines().forEach(machine -> machine.setSlowness(SLOWNESS));
            growUntil(() -> racers().size() >= NODES);
            List<String> first = racers();

            world.machine("b-2").setSlowness(3 * SLOWNESS);
            offerFor(8);
            world.machine("b-2").setSlowness(SLOWNESS);
            growUntil(() -> racers().containsAll(first));
            assertThat(cluster.count(Counter.SLOW_NODE_HANDOVERS)).isZero();

            world.runFor(20_000);
            assertThat(racers()).as("after a pause").containsAll(first);

            world.machines().forEach(machine -> machine.setProcessorLoad(0.95));
            offerUntil(() -> racers().isEmpty());
            List<String> last = racers();

            world.machines().forEach(machine -> machine.setSlowness(1));
            world.runFor(10_000);
            cluster.grow(1);
            cluster.assertExact();
            assertThat(last).as("racers on full processors").isEmpty();
        }
    }

    /** It gives up long before a twin that had been sent to rest would be back. */
    private void offerUntil(BooleanSupplier condition) {
        for (int second = 0; second < 25 && !condition.getAsBoolean(); second++) {
            offerFor(1);
        }
    }

    private void growUntil(BooleanSupplier condition) {
        offerUntil(condition);
        assertThat(condition.getAsBoolean())
                .as("with these racing: %s", racers())
                .isTrue();
    }

    /** A team that is so busy may have batches refused. */
    private void offerFor(int seconds) {
        try {
            cluster.growInEveryEpoch(10 * seconds);
        } catch (TercetException refused) {
            assertThat(refused.code()).isIn(ErrorCode.FALLING_BEHIND, ErrorCode.OVERLOADED);
        }
    }

    private List<String> racers() {
        return cluster.status().nodes().stream()
                .filter(node -> node.roles().stream().anyMatch(role -> role.startsWith("races ")))
                .map(Status.Node::name)
                .toList();
    }
}
