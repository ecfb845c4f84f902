package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.RecordSink;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "count", description = "Count the triangles and edges of a cluster's graph, or of a file.")
final class CountCommand implements Callable<Void> {
    private static final String FILES = "files";
    private static final List<String> FILE_OPTIONS =
            List.of("--top", "--per-vertex", "--time-column", "--time-zone", "--date-order", "--backfill");

    /** A smaller file is read in about a second. */
    private static final long SHOWS_PROGRESS_BYTES = 10_000_000;

    private record Result(
            long triangles,
            long edges,
            long vertices,
            long repeats,
            long selfLoops,
            @Nullable Long rejected,
            @Nullable Long earliestCall,
            @Nullable Long latestCall,
            @Nullable List<Vertex> top) {}

    /** @param vertex a number or a name */
    private record Vertex(Object vertex, long triangles, int contacts) {
        Vertex(Graph.Vertex row, LongFunction<Object> names) {
            this(names.apply(row.vertex()), row.triangles(), row.contacts());
        }
    }

    @Mixin(name = FILES)
    private RecordFiles files;

    @Option(names = "--top", paramLabel = "N", description = "With FILE: show the N vertices in most triangles.")
    private int top;

    @Option(
            names = "--per-vertex",
            paramLabel = "OUT",
            description = "With FILE: write vertex,triangles,contacts for every vertex to this CSV file.")
    private @Nullable Path perVertex;

    @Option(
            names = "--time-column",
            paramLabel = "NAME",
            description = "With FILE: read the times as ingest does, and show the earliest and the latest.")
    private @Nullable String timeColumn;

    @Mixin
    private TimeOptions times;

    @Mixin
    private Target target;

    @Mixin
    private When when;

    @Mixin
    private Output output;

    @Spec
    private CommandSpec spec;

    private final LongSummaryStatistics callTimes = new LongSummaryStatistics();

    @Override
    public Void call() throws IOException {
        refuseOptionsThatDoNotApply();
        if (!files.areGiven()) {
            Answers.Count count = target.ask(client -> client.count(when.moment()));
            output.print(count, () -> Words.count(count));
        } else {
            countFiles();
        }
        return null;
    }

    private void refuseOptionsThatDoNotApply() {
        for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
            String name = option.longestName();
            boolean isForFile = FILE_OPTIONS.contains(name)
                    || Objects.requireNonNull(spec.mixins().get(FILES)).findOption(name) != null;
            if (!name.equals("--json") && isForFile != files.areGiven()) {
                throw new TercetException(
                        ErrorCode.BAD_REQUEST, name + (isForFile ? " needs a FILE" : " is for a cluster, not a FILE"));
            }
        }
    }

    private void countFiles() throws IOException {
        if (perVertex != null) {
            files.checkNoneIs(perVertex);
        }
        Graph.Builder edges = new Graph.Builder();
        Rejects rejects = files.openRejects(true);
        GraphIds ids = read(edges, rejects);
        LongFunction<Object> names = ids::written;
        rejects.report(output);
        files.requireNoneMisread();
        Graph graph = ids.spelling().map(edges::respelt).orElse(edges).build();
        if (perVertex != null) {
            write(graph.byId().map(row -> new Vertex(row, names)), perVertex);
        }
        Result result = new Result(
                graph.triangles(),
                graph.edges(),
                graph.vertices(),
                graph.repeats(),
                graph.selfLoops(),
                files.hasRejects() ? rejects.count() : null,
                callTimes.getCount() > 0 ? callTimes.getMin() : null,
                callTimes.getCount() > 0 ? callTimes.getMax() : null,
                top > 0
                        ? graph.byTriangles()
                                .limit(top)
                                .map(row -> new Vertex(row, names))
                                .toList()
                        : null);
        output.print(result, () -> describe(result));
    }

    private GraphIds read(Graph.Builder edges, Rejects rejects) throws IOException {
        long size = files.totalBytes();
        try (rejects;
                JobProgress progress = new JobProgress(
                        output,
                        () -> (double) files.bytesRead() / size,
                        () -> Words.bytes(files.bytesRead()) + " read")) {
            if (size > SHOWS_PROGRESS_BYTES) {
                progress.start();
            }
            return files.readGraph(notingTimes(edges), TimeColumn.of(timeColumn, times.reader()), rejects);
        }
    }

    private RecordSink notingTimes(Graph.Builder edges) {
        return new RecordSink() {
            @Override
            public void add(long first, long second) {
                edges.add(first, second);
            }

            @Override
            public RecordSink at(long calledAt) {
                return (first, second) -> {
                    callTimes.accept(calledAt);
                    edges.add(first, second);
                };
            }
        };
    }

    private static void write(Stream<Vertex> vertices, Path path) throws IOException {
        try (Writer out = Files.newBufferedWriter(path)) {
            out.write("vertex,triangles,contacts\n");
            for (Iterator<Vertex> rows = vertices.iterator(); rows.hasNext(); ) {
                Vertex row = rows.next();
                Object id = row.vertex() instanceof String name
                        ? CSVFormat.RFC4180.format(Cells.asText(name))
                        : row.vertex();
                out.write(id + "," + row.triangles() + "," + row.contacts() + "\n");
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
        if (result.earliestCall != null && result.latestCall != null) {
            text += "\nThe calls were made from " + Instant.ofEpochMilli(result.earliestCall) + " to "
                    + Instant.ofEpochMilli(result.latestCall);
        }
        if (result.top == null) {
            return text;
        }
        Table table = new Table(">VERTEX", ">TRIANGLES", ">CONTACTS");
        result.top.forEach(row -> table.row(row.vertex(), Words.number(row.triangles()), Words.number(row.contacts())));
        return text + "\n\n" + table;
    }
}
