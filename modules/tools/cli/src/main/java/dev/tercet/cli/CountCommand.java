package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import picocli.CommandLine.Command;

@Command(name = "count", description = "Count the triangles and edges of the whole graph.")
final class CountCommand extends Question<Answers.Count> {
    @Override
    Answers.Count ask(TercetClient client, Moment moment) {
        return client.count(moment);
    }

    @Override
    String describe(Answers.Count answer) {
        return Words.count(answer);
    }
}
