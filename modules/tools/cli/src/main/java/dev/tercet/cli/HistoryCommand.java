package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Show a subscriber's triangles and contacts day by day, by their first calls.")
final class HistoryCommand extends Question<Answers.Days> {
    @Parameters(paramLabel = "NUMBER", converter = SubscriberNumber.class, description = "The subscriber.")
    private long number;

    @Option(
            names = "--days",
            paramLabel = "N",
            converter = Span.Days.class,
            description = "How many UTC days, up to 90, ending with today. Default: ${DEFAULT-VALUE}.")
    private int days = 30;

    @Override
    Answers.Days ask(TercetClient client, Moment moment) {
        return client.days(number, days, moment);
    }

    @Override
    String describe(Answers.Days answer) {
        Table table = new Table("DAY", ">TRIANGLES", ">NEW", ">CONTACTS", ">NEW");
        Answers.Day before = answer.days().getFirst();
        for (Answers.Day day : answer.days()) {
            table.row(
                    day.day(),
                    Words.number(day.triangles()),
                    gain(day.triangles() - before.triangles()),
                    Words.number(day.contacts()),
                    gain(day.contacts() - before.contacts()));
            before = day;
        }
        return table + "by first calls, among the edges that are present at " + Words.watermark(answer.watermark());
    }

    private static String gain(long count) {
        return count == 0 ? "" : "+" + Words.number(count);
    }
}
