package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "triangles", description = "List the triangles that a subscriber is in, and when each closed.")
final class TrianglesCommand extends Question<Answers.TrianglePage> {
    @Parameters(paramLabel = "NUMBER", converter = SubscriberNumber.class, description = "The subscriber.")
    private long number;

    @Mixin
    private Paging paging;

    @Override
    Answers.TrianglePage ask(TercetClient client, Moment moment) {
        Paging.Rows<Answers.Triangle> all = paging.read((limit, cursor) -> {
            Answers.TrianglePage page = client.triangles(number, limit, cursor, moment);
            return new Paging.Rows<>(page.watermark(), page.triangles(), page.next());
        });
        return new Answers.TrianglePage(all.watermark(), all.rows(), all.next());
    }

    @Override
    String describe(Answers.TrianglePage answer) {
        Table table = new Table("MEMBERS", "CLOSED");
        answer.triangles().forEach(one -> table.row(Words.numbers(one.members()), Words.firstCall(one.closedAt())));
        return (answer.triangles().isEmpty() ? "" : table.toString())
                + Paging.ending(answer.triangles().size(), "triangles", answer.watermark(), answer.next());
    }
}
