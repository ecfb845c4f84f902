package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "surges", description = "Rank the subscribers who closed the most triangles lately.")
final class SurgesCommand extends Question<Answers.Surges> {
    @Mixin
    private Window window;

    @Option(
            names = "--prefix",
            paramLabel = "DIGITS",
            converter = SubscriberNumber.AsWritten.class,
            description = "Only numbers that begin so, such as 47.")
    private long prefix;

    @Option(names = "--max-contacts", paramLabel = "N", description = "Leave out the hubs, which have more contacts.")
    private @Nullable Long maxContacts;

    @Override
    Answers.Surges ask(TercetClient client, Moment moment) {
        return client.surges(window.seconds, window.limit, prefix, maxContacts, moment);
    }

    @Override
    String describe(Answers.Surges answer) {
        boolean isByDays = window.seconds > Answers.MAX_WINDOW_S;
        Table table = new Table("SUBSCRIBER", isByDays ? ">RECEIVED" : ">CLOSED");
        answer.subscribers().forEach(surge -> table.row(surge.subscriber(), Words.number(surge.closed())));
        return (answer.subscribers().isEmpty() ? "No triangle closed " : table.toString())
                + Window.describe(answer.since(), answer.watermark())
                + (isByDays
                        ? "\nTriangles go by when their records arrived, so history that was loaded then counts."
                        : "")
                + (answer.cutShort() ? "\nSo many hubs lead the ranking that the list ends early." : "");
    }
}
