package dev.tercet.cli;

import dev.tercet.api.Moment;
import dev.tercet.client.NodeClient;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import dev.tercet.workload.Export;
import dev.tercet.workload.Figures;
import dev.tercet.workload.History;
import dev.tercet.workload.Lift;
import dev.tercet.workload.Load;
import dev.tercet.workload.Report;
import dev.tercet.workload.Settled;
import dev.tercet.workload.Spec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        description =
                "Generate a reference workload: drive a cluster with it and print the figures, or write it to files.",
        footer = {
            "",
            "  tercet load -c DIR --rate 2M --seconds 600 --history run.jsonl.gz",
            "  tercet load --workload hubs --records 6M --out FOLDER",
            "To preload a graph and then measure, with a driver at each site:",
            "  tercet load -c DIR --site oslo --records 20G --rate max --history a.jsonl.gz",
            "  tercet load -c DIR --site oslo --continue a.jsonl.gz --rate 2M --seconds 600 \\",
            "      --start-at MS --history oslo.jsonl.gz",
            "  tercet load --report oslo.jsonl.gz madrid.jsonl.gz ... --timeline"
        })
final class LoadCommand implements Callable<Integer> {
    static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(120);

    @Mixin
    private StreamOptions stream;

    @Option(
            names = "--topology",
            paramLabel = "FILE",
            description =
                    "Gives the sites and prefixes. Default: the cluster folder's topology.json, or the reference sites.")
    private @Nullable Path topologyFile;

    @Option(
            names = "--from-record",
            converter = Amount.class,
            paramLabel = "N",
            description = "Where in the stream to start.")
    private long fromRecord;

    @Option(
            names = "--until-record",
            converter = Amount.class,
            paramLabel = "N",
            description = "Where in the stream to stop.")
    private @Nullable Long untilRecord;

    @Option(
            names = "--continue",
            paramLabel = "HISTORY",
            description = "Go on with that run's stream, from where it stopped.")
    private @Nullable Path earlier;

    @Option(
            names = "--start-at",
            paramLabel = "MS",
            description = "When the first batch is due, in ms since 1970; the same for all drivers of a run.")
    private @Nullable Long startMs;

    // This lets a run of minutes hold rings that take hours. It is off because the calls are then not dated as live
    // ones would be. Turn it on to score alerts on slow rings (journal/dated-alerts.md).
    @Option(
            names = "--replay",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description =
                    "Date the calls as if this much time passed during the run, and ended with it. It needs a rate.")
    private @Nullable Integer replayS;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Keep what was sent and answered, for verify and --report. Name it *" + History.SUFFIX + ".")
    private @Nullable Path historyFile;

    @Option(names = "--out", paramLabel = "DIR", description = "Write SITE.bin and workload.json, and drive nothing.")
    private @Nullable Path out;

    @Option(
            names = "--report",
            arity = "1..*",
            paramLabel = "HISTORY",
            description = "Print the figures of a finished run, and drive nothing.")
    private @Nullable List<Path> finished;

    @Option(names = "--timeline", description = "Also print each second.")
    private boolean timeline;

    @Mixin
    private AnalystOptions analysts;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (finished != null) {
            return report(VerifyCommand.read(finished));
        }
        Spec spec = earlier == null ? stream.spec(topology(), fromRecord) : resume(earlier);
        long until = untilRecord != null ? untilRecord : stream.untilRecord(spec, fromRecord);
        if (until <= fromRecord) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "the stream ends at record " + until + "; give --seconds to go on beyond it");
        }
        if (out != null) {
            Export export = Export.write(out, spec, sites(spec), fromRecord, until);
            output.print(
                    export,
                    () -> LoadText.mix(export.mix()) + "\n"
                            + (export.shape() == null ? "" : LoadText.shape(export.shape())));
            return Exit.DONE.code();
        }
        return report(List.of(drive(spec, until)));
    }

    private History drive(Spec spec, long until) throws IOException, InterruptedException {
        List<NodeClient> nodes = nodes();
        // Fail on a wrong address or token now, before the first batch is due.
        TercetClient cluster = new TercetClient(nodes);
        cluster.status();
        if (fromRecord == 0 && spec.workload() instanceof Settled settled) {
            requirePreloaded(cluster, settled.graph());
        }
        long start = Objects.requireNonNullElse(startMs, System.currentTimeMillis() + 200);
        Load load = analysts.load(spec, sites(spec), fromRecord, until, stream, start, target.timeout(DEFAULT_TIMEOUT));
        Path file = historyFile != null ? historyFile : Files.createTempFile("tercet-load", History.SUFFIX);
        if (historyFile == null) {
            file.toFile().deleteOnExit();
        }
        return load.drive(replayS == null ? nodes : replaying(nodes, load, replayS), file, LoadText.progress(output));
    }

    private static List<NodeClient> replaying(List<NodeClient> nodes, Load load, int seconds) {
        if (load.recordsPerS() == 0) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--replay needs a --rate other than max");
        }
        double runS = (double) (load.untilRecord() - load.fromRecord()) / load.recordsPerS();
        long end = load.startMs() + Math.round(1_000 * runS);
        return nodes.stream()
                .map(node -> node.datedBy(() -> end - Math.round((end - System.currentTimeMillis()) * seconds / runS)))
                .toList();
    }

    /** On any other graph most records would be new edges, and the figures those of a different workload. */
    private static void requirePreloaded(TercetClient cluster, Lift graph) {
        int hub = graph.hubs().findFirst().orElseThrow();
        long contacts = cluster.subscribers(List.of(graph.number(hub)), Moment.LATEST)
                .subscribers()
                .getFirst()
                .contacts();
        if (contacts < graph.contacts(hub) / 2) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the cluster does not hold this graph; give the --subscribers, --density and --seed that tercet preload had");
        }
    }

    private int report(List<History> histories) {
        Report report = new Report(histories);
        if (timeline) {
            output.print(Map.of("timeline", report.timeline()), () -> LoadText.timeline(report.timeline()));
        }
        Figures figures = analysts.figures(report);
        output.print(figures, () -> LoadText.figures(figures));
        return (figures.problems().isEmpty() ? Exit.DONE : Exit.FAILED).code();
    }

    private Spec resume(Path file) throws IOException {
        History history = History.read(file);
        if (history.end() == null) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "the run in " + file + " did not finish; use --from-record");
        }
        fromRecord = history.end().nextRecord();
        return history.run().spec();
    }

    private Topology topology() {
        return Optional.ofNullable(topologyFile)
                .or(() -> Optional.ofNullable(target.directory())
                        .map(folder -> folder.resolve("topology.json"))
                        .filter(Files::exists))
                .map(TopologyFile::read)
                .orElseGet(Topology::halvard);
    }

    private List<Integer> sites(Spec spec) {
        List<String> names = spec.sites().stream().map(Spec.Site::name).toList();
        if (!names.containsAll(target.sites())) {
            throw new TercetException(ErrorCode.NOT_FOUND, "--site takes some of " + String.join(",", names));
        }
        return (target.sites().isEmpty() ? names : target.sites())
                .stream().map(names::indexOf).distinct().toList();
    }

    /** Nodes that were given by URL are at the one site that was named. */
    private List<NodeClient> nodes() {
        if (target.directory() != null) {
            return target.nodes(null);
        }
        if (target.sites().size() != 1) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "with --url, name the nodes' one site with --site");
        }
        return target.nodes(target.sites().getFirst());
    }
}
