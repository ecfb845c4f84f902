package dev.tercet.cli;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Operations;
import dev.tercet.client.TercetClient;
import dev.tercet.kafka.AlertTopic;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "alerts",
        description = "List the rings that the cluster has found, work on them, or follow new ones into Kafka.",
        subcommands = {CaseCommands.Open.class, CaseCommands.Edit.class})
final class AlertsCommand implements Callable<Void> {
    private static final long POLL_MS = 1_000;
    private static final Duration FOR_EVER = Duration.ofDays(365_000);

    @Parameters(arity = "0..1", paramLabel = "ID", description = "Show this alert with its evidence and notes.")
    private @Nullable String id;

    @Option(names = "--state", split = ",", paramLabel = "STATE", description = "Of new, open, fraud and benign.")
    private Set<Alerts.State> states = Set.of();

    @Option(
            names = "--last",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "Only those that formed within this time.")
    private @Nullable Integer lastS;

    @Option(
            names = "--number",
            paramLabel = "N",
            converter = SubscriberNumber.class,
            description = "Only those that have this member.")
    private @Nullable Long member;

    @Option(names = "--limit", paramLabel = "N", description = "How many at most. Default: ${DEFAULT-VALUE}.")
    private int limit = 20;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Go on where an earlier listing stopped.")
    private @Nullable String cursor;

    @Option(names = "--follow", description = "Print all alerts in the order raised, and wait for more.")
    private boolean follow;

    @Option(names = "--after", paramLabel = "ID", description = "When following, begin after this alert.")
    private long after;

    @Option(
            names = "--to-kafka",
            paramLabel = "TOPIC",
            description = "Send new alerts, growth and verdicts to this topic, resuming after the last in it.")
    private @Nullable String topic;

    @Mixin
    private KafkaOptions kafka;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException, InterruptedException {
        kafka.requireWith(topic);
        boolean selects = id != null || !states.isEmpty() || lastS != null || member != null || cursor != null;
        if (selects && (follow || topic != null)) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "--follow and --to-kafka give every alert, so leave out an ID, --state, --last, --number and --cursor");
        }
        if (topic != null) {
            Map<String, String> settings = kafka.settings();
            TercetClient client = target.client(FOR_EVER);
            Operations.Identity cluster = client.identity();
            try (AlertTopic sink = new AlertTopic(settings, topic, cluster)) {
                List<AlertArchive.Mark> inherited =
                        cluster.firstStamp() == 0 ? List.of() : new AlertCopy(client).eventsAfter(0);
                forward(
                        client,
                        sink.lastId(inherited.stream().collect(Collectors.groupingBy(AlertArchive.Mark::id))),
                        sink);
            }
        } else if (follow) {
            follow();
        } else if (id != null) {
            Alerts.Details details = target.client().alert(id);
            output.print(details, () -> describe(details));
        } else {
            long since = lastS == null ? 0 : System.currentTimeMillis() - lastS * 1000L;
            Alerts.Page page = target.client().alerts(new Alerts.Filter(since, states, null, member), limit, cursor);
            output.print(page, () -> describe(page));
        }
        return null;
    }

    private void forward(TercetClient client, long sent, AlertTopic sink) throws InterruptedException {
        for (long position = sent; ; Thread.sleep(POLL_MS)) {
            if (sink.hasLostEvents()) {
                output.note("Sending every event again, because the topic " + topic + " has lost some.");
                position = 0;
            }
            for (Alerts.Event event :
                    client.alertEvents(position, Answers.MAX_LIMIT).events()) {
                if (Long.parseLong(event.alert().id()) > after) {
                    if (!sink.send(event)) {
                        break;
                    }
                    output.print(
                            event,
                            () -> event.event() == Alerts.Happening.RAISED
                                    ? headline(event.alert())
                                    : "Alert " + event.alert().id() + ": "
                                            + event.event().id());
                }
                position = event.position();
            }
        }
    }

    private void follow() throws InterruptedException {
        TercetClient client = target.client(FOR_EVER);
        String position = Long.toString(after);
        while (true) {
            Alerts.Feed feed = client.alertFeed(position, Answers.MAX_LIMIT);
            for (Alerts.Alert alert : feed.alerts()) {

                output.print(alert, () -> headline(alert));
            }
            position = feed.after();
            Thread.sleep(POLL_MS);
        }
    }

    static String headline(Alerts.Alert alert) {
        return "Alert " + alert.id() + ", score " + alert.score() + ": " + alert.reason();
    }

    private static String describe(Alerts.Page page) {
        Table table = new Table(">ID", ">SCORE", "FORMED", "STATE", "OWNER", ">SIZE", "MEMBERS");
        page.alerts()
                .forEach(alert -> table.row(
                        alert.id(),
                        alert.score(),
                        Instant.ofEpochSecond(alert.formed() / 1000),
                        alert.state().id(),
                        alert.owner(),
                        alert.members().size(),
                        Words.numbers(alert.members())));
        return (page.alerts().isEmpty() ? "No alerts." : table.toString())
                + (page.next() == null ? "" : "For more: --cursor " + page.next());
    }

    static String describe(Alerts.Details details) {
        Alerts.Alert alert = details.alert();
        Table edges = new Table("FIRST CALL", "RECEIVED", "MEMBERS");
        details.edges()
                .forEach(edge -> edges.row(
                        Words.firstCall(edge.firstSeen()),
                        edge.stamp() == 0 ? "earlier" : Instant.ofEpochMilli(edge.stamp()),
                        Words.numbers(edge.members())));
        LongSummaryStatistics calls = details.edges().stream()
                .flatMap(edge -> Stream.ofNullable(edge.firstSeen()))
                .mapToLong(stamp -> stamp)
                .summaryStatistics();
        String made = calls.getCount() == 0
                ? ""
                : "The first calls were made from " + Instant.ofEpochMilli(calls.getMin()) + " to "
                        + Instant.ofEpochMilli(calls.getMax()) + ". ";
        return headline(alert) + "\n" + made
                + (alert.score() == 0 ? "Its evidence is that of " : "The ring's records had arrived by ")
                + Instant.ofEpochMilli(alert.formed())
                + ".\nState: " + alert.state().id() + ". Owner: "
                + Words.printable(Objects.requireNonNullElse(alert.owner(), "nobody")) + ".\n\n" + edges
                + details.verdicts().stream()
                        .map(verdict -> "\nEarlier, " + verdict.author() + " marked "
                                + verdict.members().size() + " of these members as "
                                + verdict.state().id() + ". See --json for that evidence.")
                        .collect(Collectors.joining())
                + details.notes().stream()
                        .map(note -> "\n" + note.author() + ": " + Words.printable(note.text()))
                        .collect(Collectors.joining());
    }
}
