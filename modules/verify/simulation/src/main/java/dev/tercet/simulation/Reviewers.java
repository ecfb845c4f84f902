package dev.tercet.simulation;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.engine.Engine;
import dev.tercet.fakes.Machine;
import dev.tercet.platform.Scope;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Write notes and verdicts on alerts, look at contacts and export the graph, at any node and whatever the faults. */
final class Reviewers {
    static final String PROMISE = "a sudden ring raises an alert";

    private static final long ALERT_MILLIS = 60_000;
    private static final int MAX_GAP_MILLIS = 3_000;
    private static final int EXPORT_ONE_IN = 6;
    private static final int ALERTS = 3;
    private static final List<Alerts.State> STATES =
            List.of(Alerts.State.OPEN, Alerts.State.FRAUD, Alerts.State.BENIGN);

    private final Cluster cluster;
    private final Traffic traffic;
    private final History history;
    private final Analysts analysts;
    private final Scope scope;
    private List<Long> alerts = List.of();

    Reviewers(Cluster cluster, Traffic traffic, History history, Analysts analysts) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.history = history;
        this.analysts = analysts;
        this.scope = cluster.world.scope().child();
    }

    /** Returns once there is an alert to work on. A ring must have been sent. */
    void start() {
        long deadline = cluster.now() + ALERT_MILLIS;
        for (listAlerts(); alerts.isEmpty(); listAlerts()) {
            if (cluster.now() > deadline) {
                throw new Violation(PROMISE, "there is none");
            }
            cluster.sleep(1_000);
        }
        scope.spawn("reviewer", () -> {
            while (true) {
                scope.spawn("review", this::review);
                scope.spawn("question", () -> analysts.ask(anyMachine(), anyQuestion(), analysts.anyMoment()));
                cluster.sleep(cluster.random.nextLong(MAX_GAP_MILLIS));
            }
        });
    }

    /** The cluster is whole, so it must show every alert that was edited, and give each export. */
    void audit() {
        scope.close();
        for (long alert :
                history.reviews.stream().map(History.Review::alert).distinct().toList()) {
            cluster.retryUntilAnswered(
                    Audit.PROMISE,
                    "alert " + alert,
                    () -> read(alert, cluster.pick(cluster.liveMachines())).failure());
        }
        for (Question question : List.of(
                new Question.Contacts(traffic.anyNumber(), Answers.MAX_LIMIT),
                new Question.Export(ExportTable.SUBSCRIBERS, Answers.MAX_EXPORT_ROWS),
                new Question.Export(ExportTable.EDGES, Answers.MAX_EXPORT_ROWS))) {
            cluster.retryUntilAnswered(
                    Audit.PROMISE,
                    question,
                    () -> analysts.ask(cluster.pick(cluster.liveMachines()), question, Moment.LATEST)
                            .failure());
        }
    }

    private Question anyQuestion() {
        return cluster.oneIn(EXPORT_ONE_IN)
                ? new Question.Export(
                        cluster.oneIn(2) ? ExportTable.EDGES : ExportTable.SUBSCRIBERS,
                        cluster.pick(List.of(300, 100_000)))
                : new Question.Contacts(traffic.anyNumber(), cluster.pick(List.of(3, 50)));
    }

    private void listAlerts() {
        Alerts.Filter any = new Alerts.Filter(0, Set.of(), null);
        Alerts.Page page = cluster.ask(anyMachine(), engine -> engine.alerts().list(any, ALERTS, null))
                .value();
        if (page != null && !page.alerts().isEmpty()) {
            alerts = page.alerts().stream()
                    .map(alert -> Long.valueOf(alert.id()))
                    .toList();
        }
    }

    private void review() {
        listAlerts();
        long alert = cluster.pick(alerts);
        // It has no digits, which an erasure could take for a number.
        String note = cluster.random
                .ints(12, 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        Alerts.Edit edit = new Alerts.Edit(cluster.pick(STATES), note, note, null).withId(note);
        history.edits.put(note, edit);
        for (int attempts = cluster.oneIn(2) ? 1 : 2; attempts > 0; attempts--) {
            record(alert, note, anyMachine(), engine -> engine.alerts().edit(alert, edit, "analyst"));
        }
        read(alert, anyMachine());
    }

    private Cluster.Reply<Alerts.Details> read(long alert, Machine machine) {
        return record(alert, null, machine, engine -> engine.alerts().get(alert));
    }

    private Cluster.Reply<Alerts.Details> record(
            long alert, @Nullable String note, Machine machine, Function<Engine, Alerts.Details> request) {
        long askedMillis = cluster.now();
        Cluster.Reply<Alerts.Details> reply = cluster.ask(machine, request);
        history.reviews.add(new History.Review(alert, note, machine.name(), askedMillis, cluster.now(), reply));
        return reply;
    }

    private Machine anyMachine() {
        return cluster.pick(cluster.world.machines());
    }
}
