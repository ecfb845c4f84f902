package dev.tercet.cli;

import dev.tercet.api.Releases;
import dev.tercet.api.Status;
import dev.tercet.client.NodeClient;
import dev.tercet.client.TercetClient;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "upgrade", description = "Check an upgrade to this release, and make it final.")
final class UpgradeCommand {
    private static final Pattern BUILD =
            Pattern.compile("(?m)^tercet_build_info\\{format=\"(\\d+)\",version=\"([^\"]*)\"");
    private static final Pattern GRAPH_FOLDER = Pattern.compile("graphs/\\d+-(\\d+)");
    private static final Pattern HEAP_POOL =
            Pattern.compile("(?m)^jvm_memory_max_bytes\\{area=\"heap\".*} ([0-9.E]+)$");

    @Command(
            name = "check",
            description = "Say whether this release can run on the cluster's machines. It changes nothing.")
    int check(
            @Option(
                            names = "--config",
                            paramLabel = "FILE",
                            description =
                                    "The cluster's configuration, if it has format 8 or older and is not a local one.")
                    @Nullable
                    Path config,
            @Mixin Target target,
            @Mixin Output output) {
        UpgradeCheck check = UpgradeCheck.of(releases(target, config));
        output.print(check, check::describe);
        return (check.ok() ? Exit.DONE : Exit.FAILED).code();
    }

    @Command(
            name = "finalize",
            description = "Raise the cluster's format to this release's. There is then no way back.")
    void raiseFormat(@Mixin Target target, @Mixin Output output) {
        TercetClient client = target.client();
        try {
            client.raiseFormat(Build.FORMAT);
        } catch (TercetException e) {
            throw e.code() == ErrorCode.NOT_FOUND
                    ? new TercetException(
                            ErrorCode.CONFLICT,
                            "the cluster is too old to upgrade without a stop; see `tercet upgrade check`")
                    : e;
        }
        int format = Math.max(Build.FORMAT, client.releases().format());
        output.print(Map.of("format", format), () -> "The cluster has format " + format + ".");
    }

    private static Releases releases(Target target, @Nullable Path config) {
        TercetClient client = target.client();
        try {
            return client.releases();
        } catch (TercetException e) {
            Path directory = target.directory();
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            } else if (directory != null && LocalCluster.exists(directory)) {
                // Its nodes serve clients at another host than the one at which they reach each other.
                String host = client.nodes().getFirst().url().getHost();
                return fromMetrics(client, LocalCluster.open(directory).topology(), _ -> host);
            } else if (config != null) {
                return fromMetrics(client, TopologyFile.read(config), Topology.Node::host);
            }
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "a cluster of format 8 or older cannot describe itself; add --config");
        }
    }

    /** Metrics do not name the JDK. */
    private static Releases fromMetrics(TercetClient client, Topology file, Function<Topology.Node, String> hostOf) {
        Status status = client.status();
        Topology topology = withFoundedParts(
                file,
                status.nodes().stream()
                        .flatMap(node -> node.scrubs().stream())
                        .map(Status.Scrub::name)
                        .toList());
        List<String> retired = status.sites().stream()
                .filter(Status.Site::retired)
                .map(Status.Site::name)
                .toList();
        List<Releases.Node> nodes = new ArrayList<>();
        List<String> silent = new ArrayList<>();
        for (String name : topology.nodeNames()) {
            if (retired.contains(topology.siteName(topology.siteOf(name)))) {
                continue;
            }
            Topology.Node node = topology.node(name).orElseThrow();
            described(name, client.nodes().getFirst().at(hostOf.apply(node), node.httpPort()))
                    .ifPresentOrElse(nodes::add, () -> silent.add(name));
        }
        int format = nodes.stream().mapToInt(Releases.Node::format).min().orElse(Build.OLDEST_LIVE_FORMAT - 1);
        return new Releases(format, topology, nodes, silent);
    }

    /** The file's default may have changed since the founding, but the replicas' folders are named after the parts. */
    static Topology withFoundedParts(Topology file, List<String> folders) {
        int parts = folders.stream()
                .map(GRAPH_FOLDER::matcher)
                .filter(Matcher::matches)
                .mapToInt(folder -> Integer.parseInt(folder.group(1)) + 1)
                .max()
                .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, "the cluster is still starting"));
        return file.with(file.settings().withParts(parts, file.settings().shardsPerPart()));
    }

    private static Optional<Releases.Node> described(String name, NodeClient node) {
        try {
            String metrics = node.metrics();
            double heapBytes = HEAP_POOL
                    .matcher(metrics)
                    .results()
                    .mapToDouble(pool -> Double.parseDouble(pool.group(1)))
                    .sum();
            return BUILD.matcher(metrics)
                    .results()
                    .findFirst()
                    .map(build -> new Releases.Node(
                            name, build.group(2), Integer.parseInt(build.group(1)), (long) heapBytes >> 20, ""));
        } catch (TercetException silent) {
            return Optional.empty();
        }
    }
}
