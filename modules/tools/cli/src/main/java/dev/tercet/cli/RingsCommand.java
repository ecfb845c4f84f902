package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "rings", description = "Find tightly knit groups among those who surged.")
final class RingsCommand extends Question<Answers.Rings> {
    @Mixin
    private Window window;

    @Override
    Answers.Rings ask(TercetClient client, Moment moment) {
        return client.rings(window.seconds, window.limit, moment);
    }

    @Override
    String describe(Answers.Rings answer) {
        Table table = new Table(">CLOSED", ">SIZE", "MEMBERS");
        answer.rings()
                .forEach(ring ->
                        table.row(Words.number(ring.closed()), ring.members().size(), Words.numbers(ring.members())));
        return (answer.rings().isEmpty() ? "No ring " : table.toString())
                + Window.describe(answer.since(), answer.watermark());
    }
}
