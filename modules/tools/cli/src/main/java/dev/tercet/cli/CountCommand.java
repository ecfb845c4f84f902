package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "count", description = "Count the triangles and edges of a cluster's graph, or of a file.")
final class CountCommand implements Callable<Void> {
    private static final List<String> FILE_OPTIONS = List.of("--top", "--per-vertex");

    /** A smaller file is read in about a second. */
    private static final long SHOWS_PROGRESS_BYTES = 10_000_000;

    private record Result(
            long triangles,
            long edges,
            long vertices,
            long repeats,
            long selfLoops,
            @Nullable List<Graph.Vertex> top) {}

    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "An edge list to count here, with no cluster; gzipped or not, or - for standard input.")
    private @Nullable Path file;

    @Option(names = "--top", paramLabel = "N", description = "With FILE: show the N vertices in most triangles.")
    private int top;

    @Option(
            names = "--per-vertex",
            paramLabel = "OUT",
            description = "With FILE: write vertex,triangles,contacts for every vertex to this CSV file.")
    private @Nullable Path perVertex;

    @Mixin
    private Target target;

    @Mixin
    private When when;

    @Mixin
    private Output output;

    @Spec
    private CommandSpec spec;

    @Override
    public Void call() throws IOException {
        refuseOptionsThatDoNotApply();
        if (file == null) {
            Answers.Count count = target.ask(client -> client.count(when.moment()));
            output.print(count, () -> Words.count(count));
        } else {
            count(new InputFile(file.toString()));
        }
        return null;
    }

    private void refuseOptionsThatDoNotApply() {
        for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
            String name = option.longestName();
            if (!name.equals("--json") && FILE_OPTIONS.contains(name) == (file == null)) {
                throw new TercetException(
                        ErrorCode.BAD_REQUEST,
                        name + (file == null ? " needs a FILE" : " is for a cluster, not a FILE"));
            }
        }
    }

    private void count(InputFile input) throws IOException {
        if (perVertex != null) {
            input.checkIsNot(perVertex);
        }
        Graph graph = read(input).build();
        if (perVertex != null) {
            write(graph, perVertex);
        }
        Result result = new Result(
                graph.triangles(),
                graph.edges(),
                graph.vertices(),
                graph.repeats(),
                graph.selfLoops(),
                top > 0 ? graph.byTriangles().limit(top).toList() : null);
        output.print(result, () -> describe(result));
    }

    private Graph.Builder read(InputFile input) throws IOException {
        long size = input.isRegular() ? Files.size(Path.of(input.name())) : 0;
        AtomicLong read = new AtomicLong();
        try (JobProgress progress =
                new JobProgress(output, () -> (double) read.get() / size, () -> Words.bytes(read.get()) + " read")) {
            if (size > SHOWS_PROGRESS_BYTES) {
                progress.start();
            }
            return EdgeList.read(input, read::addAndGet);
        }
    }

    private static void write(Graph graph, Path path) throws IOException {
        try (Writer out = Files.newBufferedWriter(path)) {
            out.write("vertex,triangles,contacts\n");
            for (Iterator<Graph.Vertex> rows = graph.byId().iterator(); rows.hasNext(); ) {
                Graph.Vertex row = rows.next();
                out.write(row.vertex() + "," + row.triangles() + "," + row.contacts() + "\n");
            }
        }
    }

    private static String describe(Result result) {
        String text = Words.number(result.triangles) + " triangles among " + Words.number(result.edges) + " edges and "
                + Words.number(result.vertices) + " vertices";
        if (result.repeats + result.selfLoops > 0) {
            text += "; " + Words.number(result.repeats) + " repeats and " + Words.number(result.selfLoops)
                    + " self-loops add nothing";
        }
        if (result.top == null) {
            return text;
        }
        Table table = new Table(">VERTEX", ">TRIANGLES", ">CONTACTS");
        result.top.forEach(row -> table.row(row.vertex(), Words.number(row.triangles()), Words.number(row.contacts())));
        return text + "\n\n" + table;
    }
}
