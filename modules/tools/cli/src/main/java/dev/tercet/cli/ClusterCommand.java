package dev.tercet.cli;

import dev.tercet.api.Status;
import dev.tercet.client.ClusterFile;
import dev.tercet.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cluster", description = "Run a cluster on this machine, behind emulated links, and break it.")
final class ClusterCommand {
    /** What every subcommand takes. */
    static final class Place {
        @Parameters(index = "0", paramLabel = "DIR", description = "The cluster's folder.")
        private Path directory;

        @Mixin
        private Output output;

        void run(Consumer<LocalCluster> action, String done) {
            action.accept(LocalCluster.open(directory));
            output.print(Map.of("done", done), () -> done);
        }
    }

    @Command(name = "up", description = "Start a cluster in the background, or start an old one again on its data.")
    void up(@Mixin Place place, @Mixin LocalShape shape, @Mixin LocalRestore restore) {
        restore.requireNew(place.directory);
        place.output.note(
                LocalCluster.exists(place.directory)
                        ? "Starting the cluster in " + place.directory
                                + " again, with the layout and data that it has..."
                        : "Starting a new cluster in " + place.directory + "...");
        LocalCluster started = restore.up(place.directory, shape, place.output);
        started.client().status().heldBackBy().stream()
                .filter(Status.Cause::isLeap)
                .forEach(cause -> place.output.note("T stands still: " + cause.detail() + "; " + cause.remedy() + "."));
        ClusterFile cluster = started.describe();
        Table table = new Table("NODE", ">PID", "URL");
        cluster.nodes().forEach(node -> table.row(node.name(), node.pid(), node.url()));
        place.output.print(
                cluster,
                () -> table + "\nConsole: " + LocalShape.console(cluster) + "\nNext:    tercet count --cluster "
                        + place.directory);
    }

    @Command(name = "down", description = "Stop every process. The data stays.")
    void down(@Mixin Place place) {
        place.run(LocalCluster::down, "The cluster is down.");
    }

    @Command(name = "kill", description = "Send SIGKILL to nodes.")
    void kill(@Mixin Place place, @Parameters(index = "1..*", arity = "1..*", paramLabel = "NODE") String[] nodes) {
        place.run(cluster -> cluster.kill(nodes), "Killed " + String.join(", ", nodes) + ".");
    }

    @Command(name = "start", description = "Start nodes again, on whatever their data folders hold.")
    void start(
            @Mixin Place place,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "NODE") String[] nodes,
            @Option(names = "--wait", description = "Return only once they have caught up.") boolean wait) {
        place.run(
                cluster -> {
                    cluster.start(nodes);
                    if (wait) {
                        Stream.of(nodes).forEach(cluster::awaitReady);
                    }
                },
                "Started " + String.join(", ", nodes) + ".");
    }

    @Command(name = "pause", description = "Freeze a node with SIGSTOP.")
    void pause(@Mixin Place place, @Parameters(index = "1", paramLabel = "NODE") String node) {
        place.run(cluster -> cluster.pause(node), "Paused " + node + ".");
    }

    @Command(name = "resume", description = "Wake a paused node.")
    void resume(@Mixin Place place, @Parameters(index = "1", paramLabel = "NODE") String node) {
        place.run(cluster -> cluster.resume(node), "Resumed " + node + ".");
    }

    @Command(name = "cut", description = "Cut off one site, or the link between two.")
    void cut(
            @Mixin Place place,
            @Parameters(index = "1", paramLabel = "SITE") String site,
            @Parameters(index = "2", arity = "0..1", paramLabel = "OTHER") String other,
            @Option(names = "--one-way", description = "Lose only what SITE sends.") boolean oneWay) {
        place.run(
                cluster -> {
                    if (oneWay) {
                        (other == null ? cluster.otherSites(site) : List.of(other))
                                .forEach(to -> cluster.cutOneWay(site, to));
                    } else if (other == null) {
                        cluster.cut(site);
                    } else {
                        cluster.cut(site, other);
                    }
                },
                "Nothing passes " + (oneWay ? "from " + site + " to " : "between " + site + " and ")
                        + Objects.requireNonNullElse(other, "the other sites") + ".");
    }

    @Command(name = "slow", description = "Cap both directions of a link.")
    void slow(
            @Mixin Place place,
            @Parameters(index = "1", paramLabel = "SITE") String site,
            @Parameters(index = "2", paramLabel = "OTHER") String other,
            @Parameters(index = "3", paramLabel = "MBIT", description = "Megabits a second.") double mbitS) {
        place.run(
                cluster -> cluster.slow(site, other, mbitS),
                "The link between " + site + " and " + other + " carries " + mbitS + " Mbit/s.");
    }

    @Command(name = "isolate", description = "Cut a node off from some others, or from all, in its own site too.")
    void isolate(
            @Mixin Place place,
            @Parameters(index = "1", paramLabel = "NODE") String node,
            @Parameters(index = "2..*", paramLabel = "PEER", description = "A node or a site; by default all.")
                    String[] named) {
        String[] peers = Objects.requireNonNullElse(named, new String[0]);
        place.run(
                cluster -> cluster.isolate(node, peers),
                "Isolated " + node + (peers.length == 0 ? "" : " from " + String.join(", ", peers)) + ".");
    }

    @Command(name = "heal", description = "End every cut, cap and isolation.")
    void heal(@Mixin Place place) {
        place.run(LocalCluster::heal, "Every link is as in the topology.");
    }

    @Command(name = "skew", description = "Set a site's clocks wrong.")
    void skew(
            @Mixin Place place,
            @Parameters(index = "1", paramLabel = "SITE") String site,
            @Parameters(
                            index = "2",
                            paramLabel = "MS",
                            converter = Span.Millis.class,
                            description = "Ahead of true time, as 1500 or 5m; 0 sets them right.")
                    long offsetMs) {
        place.run(
                cluster -> cluster.skew(site, offsetMs), "The clocks at " + site + " are off by " + offsetMs + " ms.");
    }

    @Command(name = "readdress", description = "Restart a node with another host name and other ports.")
    void readdress(@Mixin Place place, @Parameters(index = "1", paramLabel = "NODE") String node) {
        Path config = LocalCluster.open(place.directory).readdress(node);
        place.output.print(
                Map.of("config", config.toString()),
                () -> "Restarted " + node + ". To tell the others: tercet replan -c " + place.directory + " --config "
                        + config);
    }

    @Command(name = "add", description = "Add a node to a site while the cluster runs.")
    void add(@Mixin Place place, @Parameters(index = "1", paramLabel = "SITE") String site) {
        String node = LocalCluster.open(place.directory).add(site);
        place.output.print(
                Map.of("node", node),
                () -> "Added " + node + ". It takes on its share once it has caught up: see tercet status --wait.");
    }

    @Command(
            name = "remove",
            description = "Remove a node while the cluster runs. Returns once it has handed everything over.")
    void remove(@Mixin Place place, @Parameters(index = "1", paramLabel = "NODE") String node) {
        place.output.note("Waiting for " + node + " to hand everything over; tercet status shows how far it is...");
        place.run(cluster -> cluster.remove(node), "Removed " + node + ". Its data folder may be deleted.");
    }
}
