package dev.tercet.local;

import dev.tercet.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files of a local cluster. A node's data folder holds nothing else, so that tests may empty or replace it.
 *
 * <pre>
 * cluster.json    for clients          NODE/      a node's data
 * topology.json   for nodes            logs/      one file for each process
 * options.json    as given to "up"     secrets/   all keys and certificates
 * run/            each node's secrets, process id and hosts file, clock offsets, and the link emulator's orders and counters
 * </pre>
 */
record Folder(Path root) {
    private static final String HOSTS = ".hosts";

    Folder {
        root = root.toAbsolutePath().normalize();
    }

    Path topology() {
        return root.resolve("topology.json");
    }

    Path options() {
        return root.resolve("options.json");
    }

    Path secrets() {
        return root.resolve("secrets");
    }

    /** A copy of the few secrets that one node may hold. */
    Path secrets(String node) {
        return run().resolve(node + ".secrets");
    }

    Path data(String node) {
        return root.resolve(node);
    }

    Path logs() {
        return root.resolve("logs");
    }

    Path log(String process) {
        return logs().resolve(process + ".log");
    }

    Path run() {
        return root.resolve("run");
    }

    Path pid(String process) {
        return run().resolve(process + ".pid");
    }

    /** Every node that the cluster has ever had. Their hosts files stay. */
    Set<String> nodesEver() throws IOException {
        try (Stream<Path> files = Files.list(run())) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(HOSTS))
                    .map(name -> name.substring(0, name.length() - HOSTS.length()))
                    .collect(Collectors.toSet());
        }
    }

    Path hosts(String node) {
        return run().resolve(node + HOSTS);
    }

    Path clockOffset(String site) {
        return run().resolve(site + ".clock");
    }

    Path orders() {
        return run().resolve("orders.json");
    }

    /** A copy of the orders that the emulator last applied. A command waits until the two files are equal. */
    Path obeyed() {
        return run().resolve("obeyed.json");
    }

    Path counters() {
        return run().resolve("counters.json");
    }

    /** Exists from the moment that the cluster is created until it has first been up. */
    Path unfounded() {
        return run().resolve("unfounded");
    }

    Path lock() {
        return run().resolve("lock");
    }

    static <T> T read(Path file, Class<T> type) throws IOException {
        return Json.read(Files.readAllBytes(file), type);
    }

    static void write(Path file, Object value) throws IOException {
        replace(file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value));
    }

    /** Other processes read these files at any moment, and must never see half of one. */
    static void replace(Path file, String text) throws IOException {
        Path next = Files.writeString(file.resolveSibling(file.getFileName() + ".next"), text);
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
