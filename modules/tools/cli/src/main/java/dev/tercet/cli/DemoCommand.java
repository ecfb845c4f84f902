package dev.tercet.cli;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description =
                "Run five sites on this machine, with weeks of history, call traffic and planted rings, until Ctrl-C.")
final class DemoCommand implements Callable<Void> {
    private static final int RECORDS_PER_S_PER_CORE = 1_500;
    private static final long SHOW_EVERY_MS = 1_000;

    private record Started(String console, String cluster) {}

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Records a second, over all sites. Default: 1,500 for each core.")
    private int rate = RECORDS_PER_S_PER_CORE * Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Keep the cluster here. Default: a folder that is deleted afterwards.")
    private @Nullable Path kept;

    @Mixin
    private LocalShape shape;

    @Mixin
    private Output output;

    private String lastAlert = "0";
    private volatile boolean stopping;

    @Override
    public Void call() throws IOException, InterruptedException {
        Path directory = kept != null ? kept : Files.createTempDirectory("tercet-demo-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(directory)));
        output.note("Starting the sites as separate processes, behind delayed and capped links...");
        try {
            show(LocalCluster.up(directory, shape.topology(), options()));
        } catch (TercetException | UncheckedIOException e) {
            if (!stopping) {
                throw e;
            }
        }
        return null;
    }

    /** Second replicas add nothing to the demo, and on a small machine they double the time to start. */
    private ClusterOptions options() {
        ClusterOptions given = shape.options(true).withoutWarmUp();
        return given.nodesPerSite() == 0 && ClusterOptions.isSmallMachine() ? given.withNodesPerSite(1) : given;
    }

    private void show(LocalCluster cluster) throws InterruptedException {
        Path directory = cluster.directory();
        String console = LocalShape.console(cluster.describe());
        List<Topology.Site> sites = cluster.topology().sites();
        output.print(new Started(console, directory.toString()), () -> """

                Console: %s

                Five weeks of history are loaded, and then %s records a second arrive at %d sites. In another terminal, try
                  bin/tercet cluster cut %4$s %5$s      and see T freeze
                  bin/tercet status --cluster %4$s
                  bin/tercet cluster heal %4$s
                Ctrl-C stops everything.
                """.formatted(
                        console,
                        Words.number(rate),
                        sites.size(),
                        directory,
                        sites.getLast().name()));
        TercetClient client = cluster.client();
        DemoTraffic traffic = DemoTraffic.start(cluster.topology(), client, rate);
        while (!stopping) {
            Thread.sleep(SHOW_EVERY_MS);
            try {
                Answers.Count count = client.count(Moment.LATEST);
                output.print(count, () -> Words.count(count));
                announceAlerts(client, traffic);
            } catch (TercetException e) {
                if (!stopping) {
                    output.note("No answer just now: " + e.getMessage());
                }
            }
        }
    }

    private void announceAlerts(TercetClient client, DemoTraffic traffic) {
        Alerts.Feed feed = client.alertFeed(lastAlert, Answers.MAX_LIMIT);
        lastAlert = feed.after();
        for (Alerts.Alert alert : feed.alerts()) {
            boolean isPlanted = traffic.isPlanted(alert.members());
            output.print(
                    alert, () -> "  " + (isPlanted ? "Caught a planted ring. " : "") + AlertsCommand.headline(alert));
        }
    }

    private void stop(Path directory) {
        stopping = true;
        if (LocalCluster.exists(directory)) {
            LocalCluster.open(directory).down();
        }
        if (kept == null) {
            try (Stream<Path> files = Files.walk(directory)) {
                files.sorted(Comparator.reverseOrder())
                        .forEach(file -> file.toFile().delete());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        output.note("\nStopped. Nothing is left running.");
    }
}
