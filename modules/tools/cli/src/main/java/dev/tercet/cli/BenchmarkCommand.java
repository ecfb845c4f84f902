package dev.tercet.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tercet.client.ClusterFile;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import dev.tercet.workload.Figures;
import dev.tercet.workload.History;
import dev.tercet.workload.HistoryCheck;
import dev.tercet.workload.Load;
import dev.tercet.workload.Report;
import dev.tercet.workload.Spec;
import dev.tercet.workload.Verdict;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "benchmark",
        description =
                "Start a local cluster, load it, take it down, verify every answer, and print the figures. The last line is JSON.")
final class BenchmarkCommand implements Callable<Integer> {
    /**
     * @param busyCores the nodes' CPU time over the run's length
     * @param memoryBytesPerEdge of graphs and tallies, as the nodes report them
     * @param residentBytesPerEdge of the nodes' whole processes
     */
    record Result(
            boolean verified,
            long checked,
            Settings.Routing routing,
            int nodes,
            double busyCores,
            long recordsPerCoreS,
            double memoryBytesPerEdge,
            double residentBytesPerEdge,
            double diskBytesPerEdge,
            @JsonUnwrapped Figures figures) {}

    @Mixin
    private StreamOptions stream;

    @Option(
            names = "--routing",
            paramLabel = "HOW",
            description = "plan, broadcast or central. Default: the topology's.")
    private Settings.@Nullable Routing routing;

    @Option(
            names = "--plan-locality",
            paramLabel = "0..1",
            description = "What the plan expects; 0 suits kronecker. Default: the topology's.")
    private @Nullable Double locality;

    @Option(
            names = "--keep",
            paramLabel = "DIR",
            description = "A new folder in which to leave the data, the logs and the history.")
    private @Nullable Path keep;

    @Mixin
    private AnalystOptions analysts;

    @Mixin
    private LocalShape shape;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (keep != null && LocalCluster.exists(keep)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "there is a cluster in " + keep + " already");
        }
        Topology topology = topology();
        Spec spec = stream.spec(topology, 0);
        Path folder = keep != null ? keep : Files.createTempDirectory("tercet-benchmark");
        output.note("Starting a cluster in " + folder + ", which stays there if anything fails...");
        History history;
        Usage before;
        Usage after;
        try (LocalCluster cluster = shape.up(folder, topology, true)) {
            before = Usage.of(cluster.describe());
            List<Integer> sites =
                    IntStream.range(0, spec.sites().size()).boxed().toList();
            Load load = analysts.load(
                    spec,
                    sites,
                    0,
                    stream.untilRecord(spec, 0),
                    stream,
                    System.currentTimeMillis() + 500,
                    LoadCommand.DEFAULT_TIMEOUT);
            history = load.drive(
                    cluster.describe().connect(), folder.resolve("load" + History.SUFFIX), LoadText.progress(output));
            after = Usage.of(cluster.describe());
        }
        output.note("Recounting...");
        Verdict verdict = new HistoryCheck(List.of(history), HistoryCheck.Depth.AUTO).run(0, null);
        Figures figures = analysts.figures(new Report(List.of(history)));
        double cpuMs = after.cpuMs() - before.cpuMs();
        Result result = new Result(
                verdict.ok(),
                verdict.checked(),
                topology.settings().routing(),
                ClusterFile.read(folder).nodes().size(),
                ratio(
                        cpuMs,
                        Objects.requireNonNull(history.end()).atMs()
                                - history.run().startMs()),
                Math.round(1000 * figures.records() / cpuMs),
                ratio(figures.memoryBytes(), figures.edges()),
                ratio(after.residentBytes(), figures.edges()),
                ratio(after.diskBytes(), figures.edges()),
                figures);
        output.note(LoadText.figures(figures).strip() + "\n" + describe(result) + "\n" + LoadText.verdict(verdict));
        output.print(result, () -> new String(Json.write(result), StandardCharsets.UTF_8));
        if (keep == null && verdict.ok()) {
            delete(folder);
        }
        return (verdict.ok() ? Exit.DONE : Exit.FAILED).code();
    }

    private Topology topology() {
        Topology given = shape.topology();
        Settings settings = given.settings();
        return TopologyFile.validate(
                given.with(settings.withRouting(Objects.requireNonNullElse(routing, settings.routing()))
                        .withLocality(Objects.requireNonNullElse(locality, settings.locality()))));
    }

    private static String describe(Result result) {
        return "%d nodes kept %s cores busy: %s records a second per core\nBytes for each distinct edge: %s of graphs and tallies, %s resident, %s on disk"
                .formatted(
                        result.nodes,
                        result.busyCores,
                        Words.number(result.recordsPerCoreS),
                        result.memoryBytesPerEdge,
                        result.residentBytesPerEdge,
                        result.diskBytesPerEdge);
    }

    private static double ratio(double amount, long per) {
        return Math.round(10 * amount / Math.max(1, per)) / 10.0;
    }

    private static void delete(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        }
    }
}
