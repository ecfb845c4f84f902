package dev.tercet.cli;

import static java.util.Objects.requireNonNull;

import dev.tercet.client.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * What the nodes of a local cluster have used so far. The link emulator stands in for the network and is left out.
 *
 * @param residentBytes includes each JVM's fixed cost, which dominates for a small graph
 */
record Usage(long cpuMs, long residentBytes, long diskBytes) {
    static Usage of(ClusterFile cluster) throws IOException {
        long cpuMs = 0;
        long residentBytes = 0;
        long diskBytes = 0;
        for (ClusterFile.Node node : cluster.nodes()) {
            long pid = requireNonNull(node.pid());
            cpuMs += ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow(() -> new IOException("node " + node.name() + " has stopped"))
                    .toMillis();
            for (String line : Files.readAllLines(Path.of("/proc", Long.toString(pid), "status"))) {
                residentBytes += line.startsWith("VmRSS:") ? 1024 * Long.parseLong(line.replaceAll("\\D", "")) : 0;
            }
            diskBytes += sizeOf(new File(node.data()));
        }
        return new Usage(cpuMs, residentBytes, diskBytes);
    }

    /** Unlike {@link Files#walk}, this does not mind files that vanish meanwhile. */
    private static long sizeOf(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(Usage::sizeOf).sum();
    }
}
