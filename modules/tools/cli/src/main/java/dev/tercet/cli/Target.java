package dev.tercet.cli;

import dev.tercet.client.ClusterFile;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** Which cluster a command talks to. What is given on the command line wins over the environment. */
final class Target {
    private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(10);

    @Option(
            names = {"-c", "--cluster"},
            paramLabel = "DIR",
            description = "A folder with a cluster.json. Or set TERCET_CLUSTER.")
    private Path directory;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            description = "Nodes to try, in order; to ingest, all of one site. Or set TERCET_URL.")
    private List<String> urls;

    @Option(names = "--token", paramLabel = "TOKEN", description = "Or set TERCET_TOKEN, which other users cannot see.")
    private String token;

    @Option(names = "--ca", paramLabel = "FILE", description = "The certificate to trust for HTTPS. Or set TERCET_CA.")
    private Path ca;

    @Option(names = "--site", paramLabel = "SITE", description = "Use only this site's nodes in cluster.json.")
    private String site;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying.")
    private Integer timeoutS;

    /** For commands that take the folder as a parameter. */
    void use(Path directory) {
        this.directory = directory;
    }

    void useToken(String other) {
        token = other;
    }

    boolean isGiven() {
        return directory() != null || urls != null || variable("TERCET_URL").isPresent();
    }

    TercetClient client() {
        return client(DEFAULT_PATIENCE);
    }

    TercetClient client(Duration defaultPatience) {
        TercetClient client = new TercetClient(describe().connect()).withPatience(patience(defaultPatience));
        return site == null ? client : client.atSite(site);
    }

    Duration patience(Duration unlessGiven) {
        return timeoutS == null ? unlessGiven : Duration.ofSeconds(timeoutS);
    }

    /** Asks at a watermark no older than any that earlier commands were shown. */
    <T> T ask(Function<TercetClient, T> question) {
        TercetClient client = client();
        WatermarkFile seen = seen();
        client.advanceTo(seen.read());
        T answer = question.apply(client);
        seen.raiseTo(client.watermark());
        return answer;
    }

    WatermarkFile seen() {
        return directory() == null
                ? WatermarkFile.of(describe())
                : new WatermarkFile(directory().resolve("watermark"));
    }

    /** Nodes that were given by URL have no name or site. */
    ClusterFile describe() {
        if (directory() != null) {
            ClusterFile file = ClusterFile.read(directory());
            return new ClusterFile(
                    token == null ? file.token() : token, ca == null ? file.ca() : ca.toString(), file.nodes());
        }
        List<String> given = urls != null
                ? urls
                : variable("TERCET_URL").map(text -> List.of(text.split(","))).orElse(List.of());
        if (given.isEmpty()) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "name a cluster: --cluster DIR, or --url and --token (or TERCET_CLUSTER, TERCET_URL, TERCET_TOKEN)");
        }
        return new ClusterFile(
                token != null ? token : variable("TERCET_TOKEN").orElse(null),
                ca != null ? ca.toString() : variable("TERCET_CA").orElse(null),
                given.stream().map(Target::node).toList());
    }

    /** For the load driver, which takes several, separated by commas. */
    List<String> sites() {
        return site == null ? List.of() : List.of(site.split(","));
    }

    /** Null for a cluster that was given by URL. */
    Path directory() {
        return directory != null || urls != null
                ? directory
                : variable("TERCET_CLUSTER").map(Path::of).orElse(null);
    }

    private static ClusterFile.Node node(String url) {
        if (!url.matches("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:\\d{1,5})?/?")) {
            throw new TercetException(ErrorCode.BAD_REQUEST, url + " is not like https://HOST:PORT");
        }
        return new ClusterFile.Node(null, null, null, url, null);
    }

    private static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }
}
