package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "near", description = "Rank those who call some subscribers, or share contacts with them.")
final class NearCommand extends Question<Answers.Near> {
    @Mixin
    private Whom whom;

    @Option(names = "--limit", paramLabel = "N", description = "How many at most. Default: ${DEFAULT-VALUE}.")
    private int limit = 20;

    @Option(
            names = "--max-contacts",
            paramLabel = "N",
            description = "A number with more is a hub, and is neither listed nor shared. Default: ${DEFAULT-VALUE}.")
    private int maxContacts = Answers.USUAL_MAX_CONTACTS;

    @Override
    Answers.Near ask(TercetClient client, Moment moment) {
        return client.near(whom.numbers(client), limit, maxContacts, moment);
    }

    @Override
    String describe(Answers.Near answer) {
        Table table = new Table("SUBSCRIBER", ">DIRECT", ">SHARED");
        answer.subscribers()
                .forEach(one -> table.row(one.subscriber(), Words.number(one.direct()), Words.number(one.shared())));
        return (answer.subscribers().isEmpty() ? "Nobody is near " : table.toString()) + "at "
                + Words.watermark(answer.watermark());
    }
}
