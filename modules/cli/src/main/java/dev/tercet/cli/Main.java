package dev.tercet.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The {@code tercet} command. */
@Command(
        name = "tercet",
        description = "An exact, continuously updated triangle count over call records that arrive at distant sites.",
        version = "tercet 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpAutoWidth = true,
        subcommands = {
            ClusterCommand.class,
            NodeCommand.class,
            IngestCommand.class,
            KafkaCommand.class,
            CountCommand.class,
            SubscriberCommand.class,
            TrianglesCommand.class,
            SurgesCommand.class,
            RingsCommand.class,
            WatchCommand.class,
            StatusCommand.class,
            SiteCommand.class,
            ReplanCommand.class,
            CertsCommand.class,
            TokenCommand.class,
            HelpCommand.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(commandLine().execute(arguments));
    }

    public static CommandLine commandLine() {
        CommandLine line = new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(Exit::report)
                .setParameterExceptionHandler(Exit::reportUsage);
        line.getCommandSpec()
                .usageMessage()
                .exitCodeListHeading("%nExit codes:%n")
                .exitCodeList(Exit.meanings());
        return line;
    }
}
