package dev.tercet.cli;

import dev.tercet.client.NodeClient;
import dev.tercet.client.TercetClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "site", description = "Retire or restore a site, or give it subscribers.")
final class SiteCommand {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private record Result(String site, boolean retired) {}

    @Command(name = "retire", description = "Declare a site lost for good. The others take over its work.")
    void retire(@Mixin Site site, @Mixin Output output) {
        site.elsewhere().retire(site.name());
        output.print(
                new Result(site.name(), true),
                () -> site.name()
                        + " is retired. T resumes, and its replicas are made again at the other sites: see tercet status.");
    }

    @Command(
            name = "restore",
            description = "Let empty nodes take a retired site's place, or let a site join that has just been added.")
    void restore(@Mixin Site site, @Mixin Output output) {
        site.elsewhere().restore(site.name());
        output.print(
                new Result(site.name(), false),
                () -> site.name() + " is restored, and catches up in the background: see tercet status.");
    }

    @Command(
            name = "take-region",
            description = "Make the site the home of a whole region, with all its prefixes and counts.")
    void takeRegion(
            @Parameters(paramLabel = "SITE") String site,
            @Parameters(paramLabel = "REGION", description = "The name of the site at which it was founded.")
                    String region,
            @Mixin Target target,
            @Mixin Output output) {
        ReplanCommand.report(target.client().moveRegion(region, site), output);
    }

    /** The site in question, and the cluster that it belongs to. */
    static final class Site {
        @Parameters(
                arity = "1..2",
                paramLabel = "[DIR] SITE",
                hideParamSyntax = true,
                description = "Without DIR, give --url and --token.")
        private List<String> words;

        @Mixin
        private Target target;

        String name() {
            return words.getLast();
        }

        /** A client that leaves out this site, whose nodes would only time out. */
        TercetClient elsewhere() {
            if (words.size() == 2) {
                target.use(Path.of(words.getFirst()));
            }
            List<NodeClient> others = target.client().nodes().stream()
                    .filter(node -> !name().equals(node.site()))
                    .toList();
            return new TercetClient(others).withPatience(target.timeout(TIMEOUT));
        }
    }
}
