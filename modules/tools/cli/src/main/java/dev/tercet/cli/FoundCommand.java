package dev.tercet.cli;

import dev.tercet.node.FoundingOrder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "found", description = "Let empty nodes found a new cluster. Run it once, on one of their machines.")
final class FoundCommand implements Callable<Void> {
    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The folder of this machine's node.")
    private Path data;

    @Option(
            names = "--timeout",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "How long to wait for all nodes to be up. Default: 10m.")
    private int timeoutS = 600;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException, InterruptedException {
        FoundingOrder.give(data, Duration.ofSeconds(timeoutS));
        output.print(Map.of("data", data.toString()), () -> "The cluster exists, and this node has joined it.");
        return null;
    }
}
