package dev.tercet.e2e;

import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Nodes that are started one by one with a configuration file, as in production. There are three sites, and a node is
 * known by two digits: its site, from 1, and its number there.
 */
final class Machines implements AutoCloseable {
    private static final int PORT = 9470;
    private static final int HTTP_PORT = 9480;

    private final Path folder;
    private final Map<Integer, Program> running = new HashMap<>();
    private Path memory;
    private boolean hasMoved;

    Machines(Path folder) {
        this.folder = folder;
        this.memory = folder;
    }

    /** From now on, every node has another address. */
    void move() {
        hasMoved = true;
    }

    /** The voters forget what they keep in their machines' memory. */
    void reboot() throws IOException {
        memory = Files.createTempDirectory(folder, "memory");
    }

    /** Writes a file that has just these nodes. */
    Path file(int... nodes) throws IOException {
        Topology three = Clique.threeSites();
        List<Topology.Site> sites = new ArrayList<>();
        for (Topology.Site site : three.sites()) {
            sites.add(site.withNodes(IntStream.of(nodes)
                    .filter(node -> node / 10 == sites.size() + 1)
                    .mapToObj(node -> new Topology.Node(name(node), host(node), PORT, HTTP_PORT))
                    .toList()));
        }
        return Files.write(
                Files.createTempFile(folder, "cluster", ".json"),
                Json.write(new Topology(sites, three.links(), Settings.DEFAULT.withParts(1, 4))));
    }

    static String name(int node) {
        return "node-" + node;
    }

    /** Local clusters leave 127.251 to 127.254 free, and the process's id keeps tests that run side by side apart. */
    private String host(int node) {
        long pid = ProcessHandle.current().pid();
        return "127." + (251 + pid / 256 % 4) + "." + pid % 256 + "." + (hasMoved ? 100 + node : node);
    }

    Path data(int node) {
        return folder.resolve(name(node));
    }

    void start(Path file, int... nodes) throws IOException {
        for (int node : nodes) {
            running.put(
                    node,
                    Program.tercet(
                            folder,
                            Map.of("JAVA_TOOL_OPTIONS", "-Dtercet.memoryFolder=" + memory),
                            "node",
                            "--config=" + file,
                            "--name=" + name(node),
                            "--data=" + data(node),
                            "--memory-mb=64",
                            "--threads=1"));
        }
    }

    void found(int node) throws IOException, InterruptedException {
        tercet(node, "found", "--data", data(node)).exitsWith(0);
    }

    void awaitJoined(int... nodes) throws IOException, InterruptedException {
        for (int node : nodes) {
            process(node).awaitLog("has joined the cluster");
        }
    }

    Program process(int node) {
        return running.get(node);
    }

    void kill(int... nodes) {
        IntStream.of(nodes).forEach(node -> running.remove(node).kill());
    }

    /** Starts the command against that node. */
    Program tercet(int node, Object... arguments) throws IOException {
        return Program.tercet(folder, Map.of("TERCET_URL", "http://" + host(node) + ":" + HTTP_PORT), arguments);
    }

    @Override
    public void close() {
        running.values().forEach(Program::kill);
    }
}
