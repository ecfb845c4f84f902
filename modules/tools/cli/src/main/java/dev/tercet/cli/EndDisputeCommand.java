package dev.tercet.cli;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "end-dispute",
        description = "Let answers resume after tallies have disagreed, once the wrong replicas are gone.")
final class EndDisputeCommand implements Runnable {
    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public void run() {
        target.client().endDispute();
        output.print(
                Map.of("disputed", false),
                () -> "Answers resume. Emptied replicas are copied again: see tercet status.");
    }
}
