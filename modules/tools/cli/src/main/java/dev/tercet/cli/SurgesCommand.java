package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "surges", description = "Rank the subscribers who closed the most triangles lately.")
final class SurgesCommand extends Question<Answers.Surges> {
    @Mixin
    private Window window;

    @Override
    Answers.Surges ask(TercetClient client, Moment moment) {
        return client.surges(window.seconds, window.limit, moment);
    }

    @Override
    String describe(Answers.Surges answer) {
        Table table = new Table("SUBSCRIBER", ">CLOSED");
        answer.subscribers().forEach(surge -> table.row(surge.subscriber(), Words.number(surge.closed())));
        return (answer.subscribers().isEmpty() ? "No triangle closed " : table.toString())
                + Window.describe(answer.since(), answer.watermark());
    }
}
