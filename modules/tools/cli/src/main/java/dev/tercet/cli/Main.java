package dev.tercet.cli;

import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;

/** The {@code tercet} command. */
@Command(
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            FoundCommand.class,
            IngestCommand.class,
            BatchCommand.class,
            KafkaCommand.class,
            CountCommand.class,
            SubscriberCommand.class,
            ContactsCommand.class,
            TrianglesCommand.class,
            HistoryCommand.class,
            GroupCommand.class,
            NearCommand.class,
            SurgesCommand.class,
            RingsCommand.class,
            AlertsCommand.class,
            ListCommand.class,
            WebhookCommand.class,
            WatchCommand.class,
            ExportCommand.class,
            ChangesCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            EraseCommand.class,
            ErasuresCommand.class,
            RetentionCommand.class,
            StatusCommand.class,
            SiteCommand.class,
            ReplanCommand.class,
            UpgradeCommand.class,
            EndDisputeCommand.class,
            AcceptLossCommand.class,
            PlanCommand.class,
            PreloadCommand.class,
            LoadCommand.class,
            VerifyCommand.class,
            BenchmarkCommand.class,
            CertsCommand.class,
            TokenCommand.class,
            CompletionCommand.class,
            HelpCommand.class
        })
public final class Main extends Root {
    private Main() {}

    public static void main(String[] arguments) {
        // Reflecting on a command is most of the cost of starting, so only the one that is named is set up.
        CommandLine line = Stream.of(Main.class.getAnnotation(Command.class).subcommands())
                .filter(command -> command != HelpCommand.class && arguments.length > 0)
                .filter(command -> command.getAnnotation(Command.class).name().equals(arguments[0]))
                .findFirst()
                .map(command -> configured(new CommandLine(new Root()).addSubcommand(command)))
                .orElseGet(Main::commandLine);
        System.exit(line.execute(arguments));
    }

    public static CommandLine commandLine() {
        return configured(new CommandLine(new Main()));
    }

    private static CommandLine configured(CommandLine line) {
        line.setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(Exit::report)
                .setParameterExceptionHandler(Exit::reportUsage);
        line.getCommandSpec()
                .usageMessage()
                .footer(
                        "%nA SPAN is like 90s, 5m, 1h30m or 7d. A bare number is seconds, unless the option says otherwise.")
                .exitCodeListHeading("%nExit codes:%n")
                .exitCodeList(Exit.meanings());
        return line;
    }
}
