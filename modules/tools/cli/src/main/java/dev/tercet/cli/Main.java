package dev.tercet.cli;

import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Model.UsageMessageSpec;

/** The {@code tercet} command. */
@Command(
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            IngestCommand.class,
            KafkaCommand.class,
            BatchCommand.class,
            CountCommand.class,
            SubscriberCommand.class,
            ContactsCommand.class,
            TrianglesCommand.class,
            HistoryCommand.class,
            GroupCommand.class,
            NearCommand.class,
            SurgesCommand.class,
            RingsCommand.class,
            WatchCommand.class,
            AlertsCommand.class,
            ListCommand.class,
            WebhookCommand.class,
            ExportCommand.class,
            ChangesCommand.class,
            EraseCommand.class,
            ErasuresCommand.class,
            RetentionCommand.class,
            StatusCommand.class,
            PlanCommand.class,
            CertsCommand.class,
            TokenCommand.class,
            NodeCommand.class,
            FoundCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ReplanCommand.class,
            SiteCommand.class,
            UpgradeCommand.class,
            EndDisputeCommand.class,
            AcceptLossCommand.class,
            PreloadCommand.class,
            LoadCommand.class,
            VerifyCommand.class,
            BenchmarkCommand.class,
            CompletionCommand.class,
            HelpCommand.class
        })
public final class Main extends Root {
    private static final int NAME_WIDTH = 15;

    /** By the first command of each group. */
    private static final Map<Class<?>, String> HEADINGS = Map.of(
            DemoCommand.class, "Start and send",
            CountCommand.class, "Ask",
            AlertsCommand.class, "Work on alerts",
            ExportCommand.class, "Take data out, and forget it",
            StatusCommand.class, "Run a cluster",
            PreloadCommand.class, "Benchmarks",
            CompletionCommand.class, "Other");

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
        CommandLine line = configured(new CommandLine(new Main()));
        line.getCommandSpec().usageMessage().commandListHeading("");
        line.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, Main::commandsByTask);
        return line;
    }

    private static String commandsByTask(Help help) {
        StringBuilder text = new StringBuilder();
        help.subcommands().forEach((name, command) -> {
            String heading = HEADINGS.get(command.commandSpec().userObject().getClass());
            text.append(heading == null ? "" : "\n" + heading + ":\n");
            Help.TextTable row = Help.TextTable.forColumns(
                    help.colorScheme(),
                    new Help.Column(NAME_WIDTH, 2, Help.Column.Overflow.SPAN),
                    new Help.Column(
                            help.commandSpec().usageMessage().width() - NAME_WIDTH, 0, Help.Column.Overflow.WRAP));
            UsageMessageSpec usage = command.commandSpec().usageMessage();
            row.addRowValues(name, usage.header().length > 0 ? usage.header()[0] : usage.description()[0]);
            text.append(row);
        });
        return text.toString();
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
