package dev.tercet.cli;

import dev.tercet.api.Alerts;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** An analyst's work on alerts. */
final class CaseCommands {
    private CaseCommands() {}

    @Command(name = "open", description = "Open a case of your own, with the edges among its members as evidence.")
    static final class Open implements Runnable {
        @Parameters(
                arity = "1..*",
                split = ",",
                paramLabel = "NUMBER",
                converter = SubscriberNumber.class,
                description = "Up to 100 members.")
        private List<Long> members;

        @Option(names = "--note", paramLabel = "TEXT", description = "Why.")
        private @Nullable String note;

        @Option(
                names = "--idempotency-key",
                paramLabel = "TEXT",
                description = "With it, running the same command again opens no second case.")
        private @Nullable String key;

        @Mixin
        private Target target;

        @Mixin
        private Output output;

        @Override
        public void run() {
            Alerts.Details opened = target.client().openCase(new Alerts.Case(members, note, key));
            output.print(opened, () -> AlertsCommand.describe(opened));
        }
    }

    @Command(name = "edit", description = "Give an alert a verdict, an owner or a note.")
    static final class Edit implements Runnable {
        @Parameters(paramLabel = "ID", description = "The alert.")
        private String id;

        @Option(names = "--state", paramLabel = "STATE", description = "One of new, open, fraud and benign.")
        private Alerts.@Nullable State state;

        @Option(names = "--owner", paramLabel = "NAME", description = "An empty one hands the alert back.")
        private @Nullable String owner;

        @Option(names = "--note", paramLabel = "TEXT", description = "Is added to its notes.")
        private @Nullable String note;

        @Option(
                names = "--if-members",
                split = ",",
                paramLabel = "NUMBER",
                converter = SubscriberNumber.class,
                description =
                        "Change nothing unless these are its members, so that a verdict covers only what you saw.")
        private @Nullable List<Long> ifMembers;

        @Mixin
        private Target target;

        @Mixin
        private Output output;

        @Override
        public void run() {
            if (state == null && owner == null && note == null) {
                throw new TercetException(ErrorCode.BAD_REQUEST, "give --state, --owner or --note");
            }
            Alerts.Details edited = target.client()
                    .editAlert(id, new Alerts.Edit(state, owner, note, null, null, null, null, ifMembers));
            Alerts.Alert alert = edited.alert();
            output.print(
                    edited,
                    () -> "Alert " + id + " is " + alert.state().id() + ", and belongs to "
                            + Words.printable(Objects.requireNonNullElse(alert.owner(), "nobody")) + ". Its members: "
                            + Words.numbers(alert.members()));
        }
    }
}
