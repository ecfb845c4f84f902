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

    @Option(
            names = "--nodes-per-site",
            paramLabel = "N",
            description = "Default: 2, but 1 in a demo on a small machine.")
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

    // TLS protects every port, which the local password does not, so turn it on to test TLS or among users whom you do
    // not trust. It is off because its extra round trips and work would change what fault tests and benchmarks measure.
    // Neither its gain nor its cost was measured (journal/local-password.md).
    @Option(names = "--tls", description = "Use HTTPS, and mutual TLS between nodes.")
    private boolean tls;

    // Turn this on for a test that cuts one node off from the rest of its site. It is off because traffic inside a site
    // must then take a detour through the emulator (journal/local-links.md). Neither its gain nor its cost was
    // measured.
    @Option(
            names = "--isolatable",
            description = "Emulate the network inside sites too, which 'cluster isolate' needs.")
    private boolean isolatable;

    // With 2M records/s from the first moment, warming up cut the record-to-answer p99 from between 3.2 and 5.5 s to
    // between 1.2 and 1.9 s (journal/cold-start.md). It is off below 16 cores, where its gain was not measured, and it
    // adds about 20 s to the start. Turn it on there if full load will come at once.
    @Option(
            names = "--jvm-warm-up",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description =
                    "How long a new cluster's nodes warm up on scratch data. Default: 20 with 16 cores or more, otherwise 0.")
    private int warmUpS = ClusterOptions.defaultWarmUpS();

    // Turn this on when old edges must leave: with 60 s, a graph stayed at about 495,000 edges instead of growing past
    // 1,402,000 (journal/retention.md). It is off because it deletes edges, and because it took up to twice the CPU and
    // six times the log.
    @Option(
            names = "--retention",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "How long an edge stays after its last record. Default: for ever.")
    private @Nullable Integer retentionS;

    Topology topology() {
        Topology sites = topology == null ? Topology.halvard() : TopologyFile.read(topology);
        return retentionS == null ? sites : withRetention(sites, retentionS);
    }

    /** @param usualRetentionS unless the options give another */
    Topology topology(long usualRetentionS) {
        return retentionS == null ? withRetention(topology(), usualRetentionS) : topology();
    }

    private static Topology withRetention(Topology sites, long seconds) {
        return sites.with(
                sites.settings().withForgetting(seconds, sites.settings().erasureS()));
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
