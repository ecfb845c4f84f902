package dev.tercet.cli;

import dev.tercet.model.TopologyFile;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replan",
        description = "Add or remove machines, adopt new addresses, or suit the shadow sites to the measured traffic.")
final class ReplanCommand implements Runnable {
    @Option(
            names = {"--config", "--topology"},
            paramLabel = "FILE",
            description =
                    "A configuration with other nodes, links or addresses. A node that it leaves out hands everything over, and stops.")
    private @Nullable Path config;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public void run() {
        int moves = target.client().replan(config == null ? null : TopologyFile.read(config));
        output.print(
                Map.of("moves", moves),
                () -> moves == 0
                        ? "Adopted. Nothing has to move."
                        : "Adopted. Moves left: " + moves + ". `tercet status --wait` returns once they are done.");
    }
}
