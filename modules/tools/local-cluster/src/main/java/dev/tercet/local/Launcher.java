package dev.tercet.local;

import static java.util.Objects.requireNonNull;

import dev.tercet.api.Role;
import dev.tercet.bookkeeper.Password;
import dev.tercet.client.ClusterFile;
import dev.tercet.http.TokenIssuer;
import dev.tercet.http.Tokens;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.node.Certificates;
import dev.tercet.node.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts a cluster's processes, and keeps the files that they and their clients read in step with a layout. */
record Launcher(Folder folder, ClusterOptions options, Layout layout) {
    /** Named in a string, because the cli module depends on this one and cannot be imported. */
    private static final String NODE_MAIN = "dev.tercet.cli.Main";

    private static final String HTTP_HOST = "127.0.0.1";
    private static final int BLOCKS_TO_TRY = 4;
    private static final Duration EMULATOR_TIMEOUT = Duration.ofSeconds(60);

    static Launcher read(Folder folder) throws IOException {
        ClusterOptions options = Folder.read(folder.options(), ClusterOptions.class);
        return new Launcher(
                folder, options, new Layout(Folder.read(folder.topology(), Topology.class), options.isolatable()));
    }

    /** Starts what is not running, and ends every fault. A cluster whose ports are taken moves to other ones. */
    static void up(Folder folder, Topology topology, ClusterOptions options, LocalCluster.Filler filler)
            throws IOException {
        Files.createDirectories(folder.logs());
        boolean exists = Files.exists(folder.options());
        Launcher launcher = exists
                ? read(folder).withMemoryMb(options.memoryMb())
                : new Launcher(folder, options, Layout.plan(topology, options, Block.anyFree()));
        if (!exists) {
            Topology planned = launcher.layout.topology();
            Map<String, Path> data = new TreeMap<>();
            planned.sites()
                    .forEach(site -> site.nodes().forEach(node -> data.put(node.name(), folder.data(node.name()))));
            filler.fill(planned, data);
            Folder.replace(folder.unfounded(), "");
        } else if (Files.notExists(folder.unfounded())) {
            launcher.requireSomeData();
        }
        if (!launcher.emulator().isRunning()) {
            Daemon.kill(launcher.nodes());
            if (!launcher.layout.block().isFree()) {
                launcher = launcher.with(launcher.layout.movedTo(Block.anyFree()));
            }
        }
        launcher.resetClocks();
        launcher = launcher.claim(options.owned() ? ProcessHandle.current().pid() : null);
        for (Daemon node : launcher.nodes()) {
            node.signal("CONT");
        }
        // A cluster with data skips the warm-up, because catching up is more urgent and warms it as well.
        launcher.start(launcher.nodes(), exists ? 0 : options.warmUpS());
    }

    /**
     * Starts the link emulator, with no faults. Its addresses are reserved only once its JVM is up, so another cluster
     * may take them first. This cluster then moves to other addresses.
     */
    Launcher claim(@Nullable Long ownerPid) throws IOException {
        Launcher launcher = this;
        for (int attempt = 1; ; attempt++) {
            launcher.writeConfiguration();
            try {
                launcher.order(Faults.NONE, ownerPid);
                return launcher;
            } catch (TercetException e) {
                if (attempt == BLOCKS_TO_TRY || emulator().isRunning()) {
                    throw e;
                }
                launcher = with(layout.movedTo(Block.anyFree()));
            }
        }
    }

    /** Empty nodes would wait for their cluster for ever. */
    private void requireSomeData() {
        if (layout.nodes().stream().noneMatch(node -> DataFolder.hasFiles(folder.data(node.name())))) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    folder.root() + " has had a cluster, but every node's folder is empty. Put the folders back, or"
                            + " delete all of it to begin a new cluster");
        }
    }

    private Launcher withMemoryMb(long memoryMb) {
        return memoryMb == 0 ? this : new Launcher(folder, options.withMemoryMb(memoryMb), layout);
    }

    Launcher with(Layout changed) {
        return new Launcher(folder, options, changed);
    }

    Daemon emulator() {
        return new Daemon(folder, Emulator.NAME);
    }

    Daemon node(String name) {
        layout.siteOf(name);
        return new Daemon(folder, name);
    }

    List<Daemon> nodes() {
        return layout.nodes().stream().map(node -> node(node.name())).toList();
    }

    void writeConfiguration() throws IOException {
        TokenIssuer.loadOrCreate(folder.secrets());
        Password.createIn(folder.secrets());
        if (options.tls()) {
            Certificates.make(layout.topology(), folder.secrets(), List.of());
        }
        String machineName = machineName();
        for (Topology.Node node : layout.nodes()) {
            Folder.replace(folder.hosts(node.name()), layout.hostsFile(node, machineName));
        }
        Folder.write(folder.topology(), layout.topology());
        Folder.write(folder.options(), options);
    }

    /** Libraries resolve the machine's name, so each node's hosts file must list it. */
    private static String machineName() throws IOException {
        return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    }

    private void resetClocks() throws IOException {
        for (Topology.Site site : layout.topology().sites()) {
            Folder.replace(folder.clockOffset(site.name()), "0");
        }
    }

    Orders orders() throws IOException {
        return Folder.read(folder.orders(), Orders.class);
    }

    /** Returns once the orders are in force. Starts the emulator if need be. */
    void order(Faults faults) throws IOException {
        order(faults, orders().ownerPid());
    }

    private void order(Faults faults, @Nullable Long ownerPid) throws IOException {
        Folder.write(folder.orders(), new Orders(layout, faults, ownerPid));
        if (!emulator().isRunning()) {
            Files.deleteIfExists(folder.obeyed());
            emulator()
                    .start(
                            sizing().emulatorFlags(),
                            Emulator.class.getName(),
                            List.of(folder.root().toString()));
        }
        boolean obeyed = Waiting.atMost(EMULATOR_TIMEOUT, () -> {
            emulator().requireRunning();
            return Files.exists(folder.obeyed()) && Files.mismatch(folder.orders(), folder.obeyed()) < 0;
        });
        if (!obeyed) {
            throw new TercetException(ErrorCode.NO_REPLY, "the link emulator does not respond");
        }
    }

    /** Starts those that are not running, and brings cluster.json up to date. */
    void start(List<Daemon> nodes) throws IOException {
        start(nodes, 0);
    }

    private void start(List<Daemon> nodes, int warmUpS) throws IOException {
        try {
            for (Daemon node : nodes) {
                if (!node.isRunning()) {
                    start(node, warmUpS);
                }
            }
        } finally {
            describe();
        }
    }

    private void start(Daemon node, int warmUpS) throws IOException {
        Sizing sizing = sizing();
        long budgetMb = options.memoryMb() > 0 ? options.memoryMb() : sizing.budgetMb();
        List<String> flags = new ArrayList<>(sizing.nodeFlags(
                budgetMb, layout.topology().leastHeapMb(node.name()), warmUpS > 0, Daemon.overrides()));
        flags.add("-Djdk.net.hosts.file=" + folder.hosts(node.name()));
        List<String> arguments = Stream.of(
                        "node",
                        "--config=" + folder.topology(),
                        "--name=" + node.name(),
                        "--data=" + Files.createDirectories(folder.data(node.name())),
                        "--secrets=" + handOutSecrets(node.name()),
                        "--http-host=" + HTTP_HOST,
                        "--memory-mb=" + budgetMb,
                        "--threads=" + sizing.threads(),
                        "--jvm-warm-up=" + warmUpS,
                        "--link-counters=" + folder.counters(),
                        "--clock-offset-file=" + folder.clockOffset(layout.siteOf(node.name())))
                .toList();
        node.start(flags, NODE_MAIN, arguments);
    }

    /** As in a deployment, a node gets neither the key that signs tokens nor the one that signs certificates. */
    private Path handOutSecrets(String node) throws IOException {
        Path own = Files.createDirectories(
                folder.secrets(node),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        List<String> files = options.tls()
                ? List.of(Tokens.PUBLIC_KEY_FILE, "ca.pem", node + ".pem", node + ".key")
                : List.of(Tokens.PUBLIC_KEY_FILE, Password.FILE);
        for (String file : files) {
            Files.copy(folder.secrets().resolve(file), own.resolve(file), StandardCopyOption.REPLACE_EXISTING);
        }
        return own;
    }

    /** The cluster keeps its token, which never expires and has no quota, for as long as it keeps its key. */
    private String token() throws IOException {
        if (Files.exists(folder.root().resolve(ClusterFile.NAME))) {
            String present = requireNonNull(ClusterFile.read(folder.root()).token());
            try {
                Tokens.load(folder.secrets()).verify(present);
                return present;
            } catch (TercetException keyWasReplaced) {
                // The name may have been revoked. No cluster is running to give its mark, but it had this machine's
                // clock.
                return TokenIssuer.load(folder.secrets())
                        .issue("local", Role.OPERATOR, null, null, System.currentTimeMillis())
                        .token();
            }
        }
        return TokenIssuer.load(folder.secrets()).issue("local", Role.OPERATOR).token();
    }

    private Sizing sizing() {
        return Sizing.ofThisMachine(layout.nodes().size());
    }

    private void describe() throws IOException {
        String token = token();
        List<ClusterFile.Node> described = new ArrayList<>();
        for (Topology.Node node : layout.nodes()) {
            String name = node.name();
            String url = (options.tls() ? "https" : "http") + "://" + HTTP_HOST + ":" + node.httpPort();
            described.add(new ClusterFile.Node(
                    name,
                    layout.siteOf(name),
                    node(name).pid(),
                    url,
                    folder.data(name).toString()));
        }
        String ca = options.tls() ? folder.secrets().resolve("ca.pem").toString() : null;
        new ClusterFile(token, ca, described).write(folder.root());
    }
}
