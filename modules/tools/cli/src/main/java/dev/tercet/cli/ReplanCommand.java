package dev.tercet.cli;

import dev.tercet.model.TopologyFile;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "replan", description = "Adopt new machines, new addresses, or a plan that suits the measured traffic.")
final class ReplanCommand implements Runnable {
    @Option(
            names = {"--config", "--topology"},
            paramLabel = "FILE",
            description = "A configuration with new nodes, links or addresses.")
    private @Nullable Path config;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public void run() {
        int generation = target.client().replan(config == null ? null : TopologyFile.read(config));
        output.print(
                Map.of("generation", generation),
                () -> "The newest plan is generation " + generation
                        + ". `tercet status --wait` returns once it answers.");
    }
}
