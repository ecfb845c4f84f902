package dev.tercet.cli;

import dev.tercet.client.NodeClient;
import dev.tercet.client.TercetClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "site", description = "Retire a site that is lost, or restore one.")
final class SiteCommand {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private record Result(String site, boolean retired) {}

    @Command(name = "retire", description = "Declare a site lost for good. The others take over its work.")
    void retire(
            @Parameters(
                            arity = "1..2",
                            paramLabel = "[DIR] SITE",
                            hideParamSyntax = true,
                            description = "Without DIR, give --url and --token.")
                    List<String> words,
            @Mixin Target target,
            @Mixin Output output) {
        String site = words.getLast();
        elsewhere(words, target).retire(site);
        output.print(
                new Result(site, true),
                () -> site + " is retired. T resumes once the other sites have recounted: see tercet status.");
    }

    @Command(name = "restore", description = "Let empty nodes take a retired site's place.")
    void restore(
            @Parameters(
                            arity = "1..2",
                            paramLabel = "[DIR] SITE",
                            hideParamSyntax = true,
                            description = "Without DIR, give --url and --token.")
                    List<String> words,
            @Mixin Target target,
            @Mixin Output output) {
        String site = words.getLast();
        elsewhere(words, target).restore(site);
        output.print(
                new Result(site, false),
                () -> site + " is restored, and catches up in the background: see tercet status.");
    }

    /** A client that leaves out the site in question, whose nodes would only be waited for in vain. */
    private static TercetClient elsewhere(List<String> words, Target target) {
        if (words.size() == 2) {
            target.use(Path.of(words.getFirst()));
        }
        List<NodeClient> others = target.client().nodes().stream()
                .filter(node -> !words.getLast().equals(node.site()))
                .toList();
        return new TercetClient(others).withPatience(target.patience(PATIENCE));
    }
}
