package dev.tercet.cli;

import dev.tercet.model.TopologyFile;
import dev.tercet.node.Certificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "certs",
        description =
                "Make a cluster's certificates and token keys, or add those of new nodes and of nodes with new hosts.")
final class CertsCommand implements Callable<Void> {
    private record Result(String secrets, List<String> made) {}

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The sites and their nodes.")
    private Path config;

    @Option(
            names = "--secrets",
            required = true,
            paramLabel = "DIR",
            description = "Where they go. What is there already is kept, unless it lacks a name.")
    private Path secrets;

    @Option(
            names = "--alias",
            split = ",",
            paramLabel = "HOST",
            description = "Another name or address by which clients reach the nodes.")
    private List<String> aliases = new ArrayList<>();

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException {
        List<String> made = Certificates.make(TopologyFile.read(config), secrets, aliases);
        output.print(
                new Result(secrets.toString(), made),
                () -> made.isEmpty()
                        ? "No node lacks a certificate in " + secrets + "."
                        : "Made certificates in " + secrets + " for " + String.join(", ", made) + ".\n"
                                + "Give each node ca.pem, token.pub and its own two files. Give clients ca.pem.\n"
                                + "Keep ca.key and token.key off the nodes.");
        return null;
    }
}
