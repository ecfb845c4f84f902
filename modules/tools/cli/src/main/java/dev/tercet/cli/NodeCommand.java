package dev.tercet.cli;

import dev.tercet.node.Node;
import dev.tercet.node.NodeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one production node.")
final class NodeCommand implements Callable<Void> {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The sites, their nodes and the links.")
    private Path config;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "Which of those nodes this is.")
    private String name;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Where it keeps its data.")
    private Path data;

    // Secrets give the node tokens and TLS; without them, everybody who can reach it is an operator. There is no
    // default because the operator must make them first, so give them to every production node. The gain is safety,
    // which was not measured; journal/security.md has the cost of checking a token, 420 µs the first time.
    @Option(names = "--secrets", paramLabel = "DIR", description = "Holds token.pub, ca.pem, NAME.pem and NAME.key.")
    private @Nullable Path secrets;

    // This lets nodes on several machines run without certificates; no gain was measured. It is off because anybody on
    // the network could then read or change the data, so use it only for a trial on a network that you trust. No
    // journal entry covers it; see docs/security.md.
    @Option(names = "--insecure", description = "Listen beyond loopback even without certificates.")
    private boolean insecure;

    // This lets a node run where its host is not an address of its own. It is off so that a node opens no port on a
    // network that nobody has named. Turn it on in a container or behind NAT (journal/containers.md).
    @Option(names = "--listen-all", description = "Listen on every address. Other nodes still dial the node's host.")
    private boolean listenAll;

    @Option(
            names = "--http-host",
            paramLabel = "HOST",
            description = "Where to serve clients. Default: the node's host.")
    private @Nullable String httpHost;

    @Option(
            names = "--memory-mb",
            paramLabel = "MB",
            description = "The budget for the graph and the tallies. Default: a share of the machine.")
    private long memoryMb;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    private int threads;

    // This makes status report the link emulator's byte counts in place of the nodes' own; no gain was measured. It is
    // off because only a local cluster has an emulator, and that sets it by itself. No journal entry covers the option;
    // see docs/settings.md, and journal/local-links.md for the emulator.
    @Option(
            names = "--link-counters",
            paramLabel = "FILE",
            description = "For local clusters: the link emulator's byte counts.")
    private @Nullable Path linkCounters;

    // This lets a fault test set one node's clock wrong; there is no gain to measure. It is off because a real node
    // needs the true time, so use it only in tests. No journal entry covers it; see docs/settings.md.
    @Option(
            names = "--clock-offset-file",
            paramLabel = "FILE",
            description = "For fault tests: milliseconds to add to the clock.")
    private @Nullable Path clockOffsetFile;

    // With 2M records/s from the first moment, warming up cut the record-to-answer p99 from between 3.2 and 5.5 s to
    // between 1.2 and 1.9 s (journal/cold-start.md). It is off because it delays the start, and a restarted node has
    // real work to warm up on. Turn it on when a new cluster must take its full load at once, as in a benchmark.
    @Option(
            names = "--jvm-warm-up",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description =
                    "Warm the JVM up on scratch data before joining, so that full load can come at once. Default: 0.")
    private int warmUpS;

    @Override
    public Void call() throws IOException {
        Node.run(new NodeOptions(
                config,
                name,
                data,
                insecure,
                listenAll,
                secrets,
                httpHost,
                memoryMb,
                threads,
                linkCounters,
                clockOffsetFile,
                warmUpS));
        return null;
    }
}
