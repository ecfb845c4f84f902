package dev.tercet.cluster;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A world in which every node runs only its membership and its calls to other sites. */
final class Gossipers implements AutoCloseable {
    static final Rpc<String, String> GREET = new Rpc<>("greet", String.class, String.class);

    final World world;
    private ClusterRecord record;
    private final Map<String, Membership> memberships = new TreeMap<>();
    private final Map<String, CrossSiteCalls> crossSite = new TreeMap<>();
    private int boots;

    /** @param clockOffsets of the nodes whose clocks are wrong from the start */
    Gossipers(int sites, int nodesPerSite, Map<String, Long> clockOffsets) {
        Topology topology = Topologies.of(sites, nodesPerSite);
        world = new World(5, topology);
        record = ClusterRecord.first(1, 0, topology, Topologies.layout(Collections.nCopies(sites, List.of())));
        for (Machine machine : world.machines()) {
            machine.setClockOffset(clockOffsets.getOrDefault(machine.name(), 0L));
            boot(machine.name());
        }
        world.runFor(4_000);
    }

    void boot(String node) {
        Platform platform = world.machine(node).boot();
        world.machine(node).run(() -> {
            Membership membership = new Membership(platform, node, ++boots, record, Progress.initial(record));
            membership.start();
            memberships.put(node, membership);
            crossSite.put(node, membership.crossSite());
            membership.network().serve(GREET, caller -> node + " greets " + caller);
        });
    }

    /** Stops every running node before it starts any of them again. */
    void coldStart() {
        List<String> nodes = running().stream().map(node -> node.state().self()).toList();
        nodes.forEach(node -> world.machine(node).losePower());
        nodes.forEach(this::boot);
    }

    void retire(int site) {
        record = record.with(record.topology(), List.of(site), record.layout(), record.pending());
        running()
                .forEach(node -> world.machine(node.state().self())
                        .run(() -> node.state().learn(record)));
    }

    Membership at(String node) {
        return memberships.get(node);
    }

    List<Membership> running() {
        return memberships.values().stream()
                .filter(membership -> world.machine(membership.state().self()).isRunning())
                .toList();
    }

    String greet(String from, String to) {
        Machine caller = world.machine(from);
        return caller.call(
                () -> caller.platform().scheduler().await(crossSite.get(from).call(to, GREET, from, 1_000)));
    }

    /** Runs the check ten times a second. */
    void throughout(long millis, Runnable check) {
        for (long passed = 0; passed < millis; passed += 100) {
            world.runFor(100);
            check.run();
        }
    }

    @Override
    public void close() {
        world.close();
    }
}
