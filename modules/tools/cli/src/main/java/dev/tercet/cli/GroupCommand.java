package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "group", description = "List the edges among some subscribers, now or as they stood on a past day.")
final class GroupCommand extends Question<Answers.Group> {
    @Mixin
    private Whom whom;

    @Option(
            names = "--on",
            paramLabel = "DAY",
            converter = When.Day.class,
            description =
                    "Only edges that had begun by the end of this UTC day: 2027-01-04, yesterday, or 7d ago as 7d.")
    private @Nullable LocalDate on;

    private long size;

    @Override
    Answers.Group ask(TercetClient client, Moment moment) {
        List<Long> numbers = whom.numbers(client);
        size = numbers.stream().distinct().count();
        return client.group(numbers, on, moment);
    }

    @Override
    String describe(Answers.Group answer) {
        Table table = new Table("FIRST CALL", "MEMBERS");
        answer.edges().stream()
                .sorted(Comparator.comparing(
                        Answers.GroupEdge::firstSeen, Comparator.nullsFirst(Comparator.naturalOrder())))
                .forEach(edge -> table.row(Words.firstCall(edge.firstSeen()), Words.numbers(edge.members())));
        return (answer.edges().isEmpty() ? "" : table.toString())
                + Words.number(answer.edges().size()) + " of " + Words.number(size * (size - 1) / 2)
                + " possible edges, and " + Words.number(answer.triangles()) + " triangles, "
                + (on == null ? "" : "by the end of " + on + ", among the edges that are present ") + "at "
                + Words.watermark(answer.watermark());
    }
}
