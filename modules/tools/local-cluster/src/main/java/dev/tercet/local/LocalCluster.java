package dev.tercet.local;

import static java.util.Objects.requireNonNull;

import dev.tercet.api.Status;
import dev.tercet.client.ClusterFile;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.node.FoundingOrder;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster of real processes on this (Linux) machine, behind emulated links. All its state is in its folder, so any
 * number of threads and processes may act on it at once. A fault is in force when its method returns.
 *
 * <p>Nodes run from this JVM's class path, which must hold the {@code tercet-cli} module.
 */
public final class LocalCluster implements AutoCloseable {
    /** Writes into the nodes' data folders before they first start. */
    public interface Filler {
        void fill(Topology topology, Map<String, Path> dataFolders) throws IOException;
    }

    private interface Action {
        void run(Launcher launcher) throws IOException;
    }

    private interface Step {
        void run() throws IOException;
    }

    /** No limit in practice. A removal goes on in the cluster even if nobody waits for it. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofDays(365);

    private final Folder folder;

    private LocalCluster(Path directory) {
        this.folder = new Folder(directory);
    }

    public static boolean exists(Path directory) {
        return Files.exists(new Folder(directory).options());
    }

    public static LocalCluster open(Path directory) {
        if (!exists(directory)) {
            throw new TercetException(ErrorCode.NOT_FOUND, "there is no local cluster in " + directory);
        }
        return new LocalCluster(directory);
    }

    /**
     * Starts whatever is not running, heals the links, and returns once every node is ready and T moves. A cluster that
     * exists keeps its data, topology and layout. If it fails, it leaves nothing running that it found stopped.
     */
    public static LocalCluster up(Path directory, Topology topology, ClusterOptions options) {
        return up(directory, topology, options, (_, _) -> {});
    }

    /** @param filler is called only for a new cluster */
    public static LocalCluster up(Path directory, Topology topology, ClusterOptions options, Filler filler) {
        LocalCluster cluster = new LocalCluster(directory);
        boolean wasRunning = exists(directory) && cluster.isRunning();
        try {
            cluster.locked(() -> Launcher.up(cluster.folder, topology, options, filler));
            unchecked(cluster::foundIfNewAndAwait);
            return cluster;
        } catch (RuntimeException e) {
            if (!wasRunning && exists(directory)) {
                cluster.down();
            }
            throw e;
        }
    }

    private void foundIfNewAndAwait() throws IOException {
        if (Files.notExists(folder.unfounded())) {
            awaitReady();
            return;
        }
        try (Closeable _ = FoundingOrder.hold(folder.data(topology().nodeNames().getFirst()))) {
            awaitReady();
            Files.deleteIfExists(folder.unfounded());
        }
    }

    /** Kills every process. Nodes have no other way to stop, so that recovery is the path that is always tested. */
    public void down() {
        act(launcher -> {
            Daemon.kill(launcher.nodes());
            Daemon.kill(List.of(launcher.emulator()));
        });
    }

    @Override
    public void close() {
        down();
    }

    /** Sends SIGKILL to all of them at once. */
    public void kill(String... nodes) {
        act(launcher -> Daemon.kill(Stream.of(nodes).map(launcher::node).toList()));
    }

    /**
     * Starts nodes on whatever their data folders hold. Returns once they listen, which may be before they are ready.
     */
    public void start(String... nodes) {
        act(launcher -> {
            List<Daemon> daemons = Stream.of(nodes).map(launcher::node).toList();
            launcher.order(launcher.orders().faults());
            launcher.start(daemons);
        });
        unchecked(() -> {
            Readiness readiness = new Readiness(launcher());
            for (String node : nodes) {
                readiness.awaitListening(node);
            }
        });
    }

    public void pause(String node) {
        act(launcher -> {
            launcher.node(node).requireRunning();
            launcher.node(node).signal("STOP");
        });
    }

    public void resume(String node) {
        act(launcher -> launcher.node(node).signal("CONT"));
    }

    /** Cuts a site off from all the others. */
    public void cut(String site) {
        change(faults -> {
            for (String other : otherSites(site)) {
                faults = faults.cut(site, other).cut(other, site);
            }
            return faults;
        });
    }

    public void cut(String a, String b) {
        requireLink(a, b);
        change(faults -> faults.cut(a, b).cut(b, a));
    }

    /** Open connections still carry data the other way. No new one can be made in either direction. */
    public void cutOneWay(String from, String to) {
        requireLink(from, to);
        change(faults -> faults.cut(from, to));
    }

    /** Caps both directions of a link. */
    public void slow(String a, String b, double mbitS) {
        requireLink(a, b);
        if (!(mbitS > 0) || Double.isInfinite(mbitS)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "a cap must be above 0 Mbit/s");
        }
        change(faults -> faults.slow(a, b, mbitS).slow(b, a, mbitS));
    }

    /** Cuts a node off from the given nodes and sites, or else from every other node. Clients still reach it. */
    public void isolate(String node, String... from) {
        Layout layout = launcher().layout();
        List<String> peers = layout.peersOf(node, from);
        String site = layout.siteOf(node);
        if (!layout.isolatable() && peers.stream().map(layout::siteOf).anyMatch(site::equals)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "to isolate a node, create the cluster with --isolatable");
        }
        change(faults -> faults.part(node, peers));
    }

    /** Ends every cut, cap and isolation. */
    public void heal() {
        change(_ -> Faults.NONE);
    }

    /** Sets a site's clocks this far from true. Nodes notice within a second. */
    public void skew(String site, long offsetMs) {
        topology().site(site);
        act(_ -> Folder.replace(folder.clockOffset(site), Long.toString(offsetMs)));
    }

    /** Starts a new node, which then takes its share, and returns its name. */
    public String add(String site) {
        AtomicReference<String> added = new AtomicReference<>();
        act(launcher -> {
            launcher.emulator().requireRunning();
            Set<String> used = folder.nodesEver();
            String name = launcher.layout().nextName(site, used);
            added.set(name);
            Launcher grown = launcher.with(launcher.layout().withNode(site, name, used.size() + 1));
            grown.writeConfiguration();
            grown.order(launcher.orders().faults());
            grown.start(List.of(grown.node(name)));
        });
        String node = requireNonNull(added.get());
        unchecked(() -> new Readiness(launcher()).awaitListening(node));
        act(_ -> replan(staying -> staying.add(node)));
        return node;
    }

    /** Returns once the node has handed everything over and stopped, however long that takes. Its folder stays. */
    public void remove(String node) {
        topology().siteOf(node);
        act(_ -> replan(staying -> staying.remove(node)));
        unchecked(() -> Waiting.atMost(HANDOVER_TIMEOUT, () -> hasLeft(node)));
        act(launcher -> {
            Daemon.kill(List.of(launcher.node(node)));
            Launcher shrunk = launcher.with(launcher.layout().withoutNode(node));
            shrunk.writeConfiguration();
            shrunk.start(List.of());
        });
    }

    /** Restarts the node at another address, and returns the configuration file, which the cluster has yet to adopt. */
    public Path readdress(String node) {
        kill(node);
        act(launcher -> launcher.with(launcher.layout().readdressed(node)).writeConfiguration());
        start(node);
        return folder.topology();
    }

    /** Starts from the nodes that the cluster means to keep, since another node's removal may be under way. */
    private void replan(Consumer<Set<String>> change) {
        Status status = client().status();
        Set<String> staying =
                status.nodes().stream().map(Status.Node::name).collect(Collectors.toCollection(HashSet::new));
        status.moves().stream()
                .filter(move -> move.part().equals(Status.Move.LANES))
                .forEach(move -> staying.remove(move.from()));
        change.accept(staying);
        Topology all = topology();
        client().replan(all.withoutNodes(
                all.nodeNames().stream().filter(node -> !staying.contains(node)).toList()));
    }

    private boolean hasLeft(String node) {
        return client().status().nodes().stream()
                .noneMatch(listed -> listed.name().equals(node));
    }

    /** Until every node outside retired sites is ready and T is fresh. */
    public void awaitReady() {
        unchecked(() -> new Readiness(launcher()).awaitCluster());
    }

    public void awaitReady(String node) {
        topology().siteOf(node);
        unchecked(() -> new Readiness(launcher()).awaitReady(node));
    }

    public Path directory() {
        return folder.root();
    }

    public Topology topology() {
        return launcher().layout().topology();
    }

    public ClusterFile describe() {
        return ClusterFile.read(folder.root());
    }

    public TercetClient client() {
        return TercetClient.of(folder.root());
    }

    public List<String> otherSites(String site) {
        Topology topology = topology();
        topology.site(site);
        return topology.sites().stream()
                .map(Topology.Site::name)
                .filter(other -> !other.equals(site))
                .toList();
    }

    private boolean isRunning() {
        try {
            return launcher().emulator().isRunning();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void requireLink(String a, String b) {
        if (!otherSites(a).contains(b)) {
            throw new TercetException(ErrorCode.NOT_FOUND, "there is no link between " + a + " and " + b);
        }
    }

    private void change(UnaryOperator<Faults> change) {
        act(launcher -> {
            launcher.emulator().requireRunning();
            launcher.order(change.apply(launcher.orders().faults()));
        });
    }

    private Launcher launcher() {
        try {
            return Launcher.read(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void act(Action action) {
        locked(() -> action.run(launcher()));
    }

    private void locked(Step step) {
        unchecked(() -> {
            try (FolderLock _ = new FolderLock(folder)) {
                step.run();
            }
        });
    }

    private static void unchecked(Step step) {
        try {
            step.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
