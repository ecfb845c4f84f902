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

    @Option(names = "--secrets", paramLabel = "DIR", description = "Holds token.pub, ca.pem, NAME.pem and NAME.key.")
    private @Nullable Path secrets;

    @Option(names = "--insecure", description = "Listen beyond loopback even without certificates.")
    private boolean insecure;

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

    @Option(
            names = "--link-counters",
            paramLabel = "FILE",
            description = "For local clusters: the link emulator's byte counts.")
    private @Nullable Path linkCounters;

    @Option(
            names = "--clock-offset-file",
            paramLabel = "FILE",
            description = "For fault tests: milliseconds to add to the clock.")
    private @Nullable Path clockOffsetFile;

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
