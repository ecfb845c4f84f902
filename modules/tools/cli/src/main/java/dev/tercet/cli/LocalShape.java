package dev.tercet.cli;

import dev.tercet.client.ClusterFile;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a new local cluster looks like. */
final class LocalShape {
    @Option(
            names = "--topology",
            paramLabel = "FILE",
            description = "Sites and links; nodes may be left out. Default: the five reference sites.")
    private @Nullable Path topology;

    @Option(names = "--nodes-per-site", paramLabel = "N", description = "Default: 2.")
    private int nodesPerSite;

    @Option(
            names = "--parts",
            paramLabel = "N",
            description =
                    "How many parts each site's work is split into. Default: one for each of its nodes or for every 8 cores, and at least 2.")
    private int parts;

    @Option(
            names = "--memory-mb",
            paramLabel = "MB",
            description = "Each node's budget for the graph. Default: a share of the machine.")
    private long memoryMb;

    @Option(names = "--tls", description = "Use HTTPS, and mutual TLS between nodes.")
    private boolean tls;

    @Option(
            names = "--isolatable",
            description = "Emulate the network inside sites too, which 'cluster isolate' needs.")
    private boolean isolatable;

    @Option(
            names = "--jvm-warm-up",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description =
                    "How long a new cluster's nodes warm up on scratch data. Default: 20 with 16 cores or more, otherwise 0.")
    private int warmUpS = ClusterOptions.defaultWarmUpS();

    @Option(
            names = "--retention",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "How long an edge stays after its last record. Default: for ever.")
    private @Nullable Integer retentionS;

    Topology topology() {
        Topology sites = topology == null ? Topology.halvard() : TopologyFile.read(topology);
        return retentionS == null
                ? sites
                : sites.with(sites.settings()
                        .withForgetting(retentionS, sites.settings().erasureS()));
    }

    LocalCluster up(Path directory, boolean owned) {
        return up(directory, topology(), owned);
    }

    LocalCluster up(Path directory, Topology sites, boolean owned) {
        return LocalCluster.up(directory, sites, options(owned));
    }

    ClusterOptions options(boolean owned) {
        return new ClusterOptions(nodesPerSite, parts, memoryMb, tls, isolatable, owned, warmUpS);
    }

    static String console(ClusterFile cluster) {
        return cluster.nodes().getFirst().url() + "/#token=" + cluster.token();
    }
}
