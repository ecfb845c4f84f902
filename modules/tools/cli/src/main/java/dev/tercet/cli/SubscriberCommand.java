package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "subscriber", description = "Show subscribers' triangles, contacts and clustering.")
final class SubscriberCommand extends Question<Answers.Subscribers> {
    @Parameters(
            arity = "1..*",
            split = ",",
            paramLabel = "NUMBER",
            converter = SubscriberNumber.class,
            description = "Up to 1,000, all answered at one T.")
    private List<Long> numbers;

    @Override
    Answers.Subscribers ask(TercetClient client, Moment moment) {
        return client.subscribers(numbers, moment);
    }

    @Override
    String describe(Answers.Subscribers answer) {
        Table table = new Table("SUBSCRIBER", ">TRIANGLES", ">CONTACTS", ">CLUSTERING");
        for (Answers.Subscriber row : answer.subscribers()) {
            table.row(
                    row.subscriber(),
                    Words.number(row.triangles()),
                    Words.number(row.contacts()),
                    Words.decimal(row.clustering(), 3));
        }
        return table + "at " + Words.watermark(answer.watermark());
    }
}
