package dev.tercet.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "completion", description = "Print completion for bash or zsh: source <(tercet completion)")
final class CompletionCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Override
    public void run() {
        // The running command line holds only this command, so a whole one is built.
        spec.commandLine().getOut().println(AutoComplete.bash("tercet", Main.commandLine()));
    }
}
