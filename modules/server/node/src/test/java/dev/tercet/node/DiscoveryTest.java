package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.jvm.FileDisk;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.jvm.calls.HostNetwork;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The file names two nodes of one site. The cluster has a third, which is its voter. */
@Timeout(120)
class DiscoveryTest {
    private static final long CLUSTER = 7;

    private final List<AutoCloseable> opened = new ArrayList<>();
    private Topology committed;
    private Topology file;

    @BeforeEach
    void describe() throws Exception {
        List<Topology.Site> sites = WarmUp.topology().sites();
        List<Topology.Node> nodes =
                sites.stream().flatMap(site -> site.nodes().stream()).limit(3).toList();
        committed = new Topology(List.of(sites.getFirst().withNodes(nodes)), List.of(), null);
        file = committed.withoutNode(nodes.getFirst().name());
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable part : opened.reversed()) {
            part.close();
        }
    }

    @Test
    void emptyNodesFoundAClusterOnlyOnceAllHaveAnswered() throws Exception {
        Discovery first = node(0, null, true);
        Discovery second = node(1, null, true);
        first.start();
        assertItFoundsNothing(first);

        second.start();
        await(first::mayFound);
    }

    @Test
    void anEmptyNodeLeavesTheFoundingToOneThatHasBeenRestored() throws Exception {
        Discovery empty = node(0, null, true);
        Discovery restored = node(1, CLUSTER, false);
        restored.start();
        empty.start();

        assertItFoundsNothing(empty);
        assertThat(restored.mayFound()).isTrue();
    }

    @Test
    void withoutAnOrderEmptyNodesFoundNothing() throws Exception {
        Discovery first = node(0, null, false);
        Discovery second = node(1, null, false);
        second.start();
        first.start();

        assertItFoundsNothing(first);
        assertThat(second.mayFound()).isFalse();
    }

    @Test
    void oneOrderDoesForAllAndEachSaysThatItIsFoundingBeforeItDoes() throws Exception {
        Discovery plain = node(0, null, false);
        plain.start();
        assertItFoundsNothing(plain);

        node(1, null, true).start();

        await(() -> plain.card().isFounding());
        await(plain::mayFound);
        plain.hear(new Roster(CLUSTER, 0, file));
        assertThat(plain.card().isFounding()).isTrue();
        plain.vouchFor(new Roster(CLUSTER, 0, file));
        assertThat(plain.card().isFounding()).isFalse();
    }

    @Test
    void anOrderThatEndsInTimeCallsTheFoundingOff() throws Exception {
        AtomicBoolean hasOrder = new AtomicBoolean(true);
        Discovery plain = node(0, null, false);
        plain.start();
        node(1, null, hasOrder::get).start();
        await(() -> plain.card().isFounding());

        hasOrder.set(false);

        await(() -> !plain.card().isFounding());
        assertItFoundsNothing(plain);
    }

    @Test
    void aNodeGoesByTheNewestRosterOfItsOwnCluster() throws Exception {
        Discovery starting = node(0, CLUSTER, false);
        Discovery member = node(1, CLUSTER, false);
        starting.hear(new Roster(CLUSTER, 1, file));
        starting.start();
        member.vouchFor(new Roster(CLUSTER, 3, committed));
        member.start();
        await(() -> starting.topology().equals(committed));

        starting.hear(new Roster(CLUSTER, 2, file));
        starting.hear(new Roster(CLUSTER + 1, 9, file));
        assertThat(starting.topology()).isEqualTo(committed);
    }

    @Test
    void aDamagedOrOutdatedRosterIsNotBelieved(@TempDir Path folder) {
        Disk disk = new FileDisk(folder);
        Roster roster = new Roster(CLUSTER, 3, committed);
        roster.save(disk, 4);
        assertThat(Roster.load(disk, 4)).contains(roster);
        assertThat(Roster.load(disk, 5))
                .as("after a start that did not keep it")
                .isEmpty();

        String path = disk.paths().getFirst();
        byte[] bytes = disk.readAll(path);
        bytes[bytes.length / 2] ^= 1;
        disk.replace(path, bytes);
        assertThat(Roster.load(disk, 4)).isEmpty();
    }

    private Discovery node(int index, Long cluster, boolean hasOrder) throws Exception {
        return node(index, cluster, () -> hasOrder);
    }

    private Discovery node(int index, Long cluster, BooleanSupplier hasOrder) throws Exception {
        String name = file.nodeNames().get(index);
        HostScheduler scheduler = new HostScheduler(() -> 0);
        HostNetwork network = HostNetwork.listen(scheduler, file, name, Optional.empty(), null);
        Discovery discovery = new Discovery(network, file, name, cluster, hasOrder);
        opened.addAll(List.of(network, scheduler, discovery));
        return discovery;
    }

    private static void assertItFoundsNothing(Discovery node) throws InterruptedException {
        Thread.sleep(4 * Discovery.INVITE_MILLIS);
        assertThat(node.mayFound()).isFalse();
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(50);
        }
    }
}
