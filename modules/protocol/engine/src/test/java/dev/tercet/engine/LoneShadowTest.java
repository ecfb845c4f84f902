package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One node dies at the shadow site of the duty that gets all the records. The links are narrow, so copies are slow. */
@Tag("slow")
class LoneShadowTest {
    private static final int BATCH_RECORDS = 10_000;

    private final Random random = new Random(1);
    private Cluster cluster;
    private int duty;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aNodeMayDieAsSoonAsTIsFreshAfterACut() {
        start(Cluster.FEW_SHARDS);
        cluster.world.cutSite(plan().home(duty));
        cluster.world.runFor(10_000);
        send(100, 200);
        cluster.world.runFor(10_000);
        cluster.world.heal();
        cluster.await(status -> status.now() - status.watermark() < 3_000, 60_000);
        cluster.world.runFor(1_000);

        killAtTheShadowSite();
        String asked = cluster.topology
                .nodeNames(3 - plan().home(duty) - plan().shadow(duty))
                .getLast();
        for (int second = 0; second < 30; second++) {
            Status status = cluster.call(asked, engine -> engine.operations().status());
            assertThat(status.now() - status.watermark()).as("the age of T").isLessThan(15_000);
            cluster.world.runFor(1_000);
        }
    }

    /** A lane holds about 25 s of the traffic, and needs far less while it is trimmed. */
    @Test
    void lanesAreTrimmedWhileANodeIsDead() {
        start(new Settings(null, 1, 1L, null, null).withParts(2, 2));
        send(20, 1_500);

        killAtTheShadowSite();
        cluster.world.runFor(5_000);
        for (int batch = 0; batch < 25; batch++) {
            String asked = cluster.world.machine("a-1").isUp() ? "a-1" : "a-2";
            assertThat(cluster.call(asked, engine -> engine.operations().status())
                            .buffers())
                    .isNotEmpty()
                    .allMatch(lane -> lane.bytes() < lane.limitBytes());
            send(1, 1_500);
        }
    }

    /** The new shadow site's disks are too full for its replicas, which stands for a copy that takes hours. */
    @Test
    void lanesTakeBatchesWhileARetiredSitesDutyIsCopied() {
        start(new Settings(null, 1, 1L, null, null).withParts(2, 2));
        int lost = plan().home(duty);
        cluster.world.machines(lost).forEach(Machine::wipe);
        cluster.world.machines().forEach(machine -> machine.fillDisk(900 << 20));
        cluster.world.runFor(10_000);
        cluster.operate(operations -> operations.retire(cluster.topology.siteName(lost)));
        cluster.await(status -> status.state() == Status.State.FRESH, 30_000);

        assertThatCode(() -> send(25, 1_500)).doesNotThrowAnyException();

        // Ingest stops at 512 MB, so this leaves less than the lanes hold.
        cluster.world.machine("a-1").fillDisk(514 << 20);
        cluster.world.runFor(5_000);
        assertThatThrownBy(() -> send(1, 0)).hasMessageContaining("holds its limit");
    }

    private void start(Settings settings) {
        Topology line = Topologies.of(3, 2, settings);
        List<Topology.Link> narrow = line.links().stream()
                .map(link -> new Topology.Link(link.between(), link.roundTripMs(), 10))
                .toList();
        cluster = new Cluster(5, new Topology(line.sites(), narrow, settings)).startAll();
        cluster.awaitWhole();
        duty = plan().owner(1, 1, 1);
        assertThat(plan().home(duty)).as("batches go through site a").isNotZero();
    }

    private void send(int batches, long pauseMillis) {
        for (int batch = 0; batch < batches; batch++) {
            Edges records = Edges.wrap(random.longs(2 * BATCH_RECORDS, 0, 200_000)
                    .map(index -> 200_000_000_000L + 499_979 * index)
                    .toArray());
            String node = cluster.world.machine("a-1").isUp() ? "a-1" : "a-2";
            cluster.call(node, engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)));
            cluster.world.runFor(pauseMillis);
        }
    }

    private void killAtTheShadowSite() {
        cluster.replicas(new Part(duty, 0)).stream()
                .filter(machine -> machine.site() == plan().shadow(duty))
                .findFirst()
                .orElseThrow()
                .kill();
    }

    private Plan plan() {
        return cluster.record().layout().plan();
    }
}
