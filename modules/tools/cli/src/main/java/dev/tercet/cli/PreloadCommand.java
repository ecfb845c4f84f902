package dev.tercet.cli;

import dev.tercet.backup.Founder;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import dev.tercet.workload.Settled;
import dev.tercet.workload.Spec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "preload",
        description = "Found a cluster for benchmarks on the graph of the workload settled, without sending it.",
        footer = {
            "",
            "On this machine:",
            "  tercet preload DIR --subscribers 2M --rate 2M",
            "  tercet load -c DIR --workload settled --subscribers 2M --rate 2M",
            "On many, print the window and put it into the configuration as retention_s.",
            "Then fill every node's folder, and start the nodes:",
            "  tercet preload --subscribers 900M --rate 2M",
            "  tercet preload --subscribers 900M --config F --name N --data D --at MS"
        })
final class PreloadCommand implements Callable<Void> {
    /** Public, so that every machine has the same. Such a cluster is no place for real records. */
    private static final long CLUSTER_SEED = 0x5e771edL;

    /** Only an edge's smaller end has an age to change. */
    private static final double MOST_DELTAS = 0.5;

    /** @param windowS the retention under which as many edges depart as arrive, at the given rate */
    private record Result(long edges, long windowS) {}

    private static final class OneNode extends NewFolders.OneNode {
        @Option(
                names = "--at",
                required = true,
                paramLabel = "MS",
                description = "The present in ms since 1970, the same for every node. Edges depart from then on.")
        private long stamp;
    }

    @Parameters(arity = "0..1", paramLabel = "DIR", description = "Start a new local cluster here.")
    private @Nullable Path directory;

    @Option(
            names = "--subscribers",
            required = true,
            converter = Amount.class,
            paramLabel = "N",
            description = "Up to 1.4G.")
    private long subscribers;

    @Option(names = "--density", paramLabel = "N", description = "Each has about 22 contacts times this. Default: 10.")
    private int density = Spec.Kind.SETTLED.usualDensity();

    @Option(names = "--seed", paramLabel = "N", description = "Of the workload. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--rate",
            converter = Amount.class,
            paramLabel = "N",
            description = "The records a second at which as many edges depart as arrive."
                    + " It sets a local cluster's retention, unless --retention does. Default: 2M.")
    private long rate = 2_000_000;

    @Option(
            names = "--deltas",
            paramLabel = "SHARE",
            description =
                    "Under retention, each shard starts with changes to a random share of its entries, so that rewrites are"
                            + " spread out. Each has a bound of its own for that share, from this to twice this."
                            + " Default: 0.04, which makes that bound the share at which a large shard is rewritten.")
    private double deltas = 0.04;

    @ArgGroup(exclusive = false)
    private @Nullable OneNode node;

    @Mixin
    private LocalShape shape;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException {
        if (directory != null && (node != null || LocalCluster.exists(directory))) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "give either a folder without a cluster, or --config");
        }
        if (!(deltas >= 0 && deltas <= MOST_DELTAS) || rate < 1) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "--deltas must be from 0 to " + MOST_DELTAS + ", and --rate above 0");
        }
        Topology topology = node == null ? shape.topology() : TopologyFile.read(node.config);
        Spec.Kind kind = Spec.Kind.SETTLED;
        Settled workload = new Settled(new Spec(
                kind, seed, Spec.sitesOf(topology), 1, subscribers, rate, kind.usualNewShare(), true, density));
        Result result = new Result(workload.graph().edges(), workload.windowS(rate));
        if (node != null) {
            fill(workload, topology, node.stamp, node.folder());
        } else if (directory != null) {
            LocalCluster.up(
                    directory,
                    shape.topology(result.windowS),
                    shape.options(false),
                    (planned, folders) -> fill(workload, planned, System.currentTimeMillis(), folders));
        }
        output.print(
                result,
                () -> "The graph has %s edges. At %s records a second, as many depart as arrive if retention_s is %d."
                        .formatted(Words.number(result.edges), Words.number(rate), result.windowS));
        return null;
    }

    private void fill(Settled workload, Topology topology, long stamp, Map<String, Path> folders) throws IOException {
        NewFolders.fill(folders, output, (disks, scheduler, progress) -> {
            Founder founder = new Founder(topology, CLUSTER_SEED, stamp, disks, scheduler);
            founder.fillDeltasUpTo(deltas);
            founder.fill(new SettledFounding(workload, founder, topology, stamp), progress);
        });
    }
}
