package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "triangles", description = "List the triangles that a subscriber is in.")
final class TrianglesCommand extends Question<Answers.TrianglePage> {
    @Parameters(paramLabel = "NUMBER", converter = SubscriberNumber.class, description = "The subscriber.")
    private long number;

    @Option(names = "--limit", paramLabel = "N", description = "How many at most. Default: ${DEFAULT-VALUE}.")
    private int limit = 100;

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "Go on where an earlier listing stopped, at its T.")
    private @Nullable String cursor;

    @Override
    Answers.TrianglePage ask(TercetClient client, Moment moment) {
        List<Answers.Triangle> triangles = new ArrayList<>();
        Answers.TrianglePage page = null;
        do {
            int wanted = Math.min(limit - triangles.size(), Answers.MAX_LIMIT);
            page = client.triangles(number, wanted, page == null ? cursor : page.next(), moment);
            triangles.addAll(page.triangles());
        } while (page.next() != null && triangles.size() < limit);
        return new Answers.TrianglePage(page.watermark(), triangles, page.next());
    }

    @Override
    String describe(Answers.TrianglePage answer) {
        return answer.triangles().stream()
                        .map(triangle -> Words.numbers(triangle.members()) + "\n")
                        .collect(Collectors.joining())
                + Words.number(answer.triangles().size()) + " triangles at " + Words.watermark(answer.watermark())
                + (answer.next() == null ? "" : "\nFor more: --cursor " + answer.next());
    }
}
