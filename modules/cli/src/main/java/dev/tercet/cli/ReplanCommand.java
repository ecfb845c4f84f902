package dev.tercet.cli;

import dev.tercet.model.TopologyFile;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "replan", description = "Adopt new machines, or a plan that suits the measured traffic, while running.")
final class ReplanCommand implements Runnable {
    @Option(
            names = {"--config", "--topology"},
            paramLabel = "FILE",
            description = "A configuration with new nodes or links.")
    private Path config;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public void run() {
        int generation = target.client().replan(config == null ? null : TopologyFile.read(config));
        output.print(
                Map.of("generation", generation),
                () -> "Generation " + generation + " takes over once it has caught up: see tercet status --wait.");
    }
}
