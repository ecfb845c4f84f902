package dev.tercet.cli;

import dev.tercet.client.ClusterFile;
import dev.tercet.client.NodeClient;
import dev.tercet.client.TercetClient;
import dev.tercet.client.Transport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster a command talks to. What is given on the command line wins over the environment. */
final class Target {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    @Option(
            names = {"-c", "--cluster"},
            paramLabel = "DIR",
            description = "A folder with a cluster.json. Or set TERCET_CLUSTER.")
    private @Nullable Path directory;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            description = "Nodes to try, in order; to ingest, all of one site. Or set TERCET_URL.")
    private @Nullable List<String> urls;

    @Option(names = "--token", paramLabel = "TOKEN", description = "Or set TERCET_TOKEN, which other users cannot see.")
    private @Nullable String token;

    @Option(names = "--ca", paramLabel = "FILE", description = "The certificate to trust for HTTPS. Or set TERCET_CA.")
    private @Nullable Path ca;

    @Option(names = "--site", paramLabel = "SITE", description = "Use only this site's nodes in cluster.json.")
    private @Nullable String site;

    @Option(
            names = "--timeout",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "How long to keep trying.")
    private @Nullable Integer timeoutS;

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
        return client(DEFAULT_TIMEOUT);
    }

    TercetClient client(Duration defaultTimeout) {
        TercetClient client = new TercetClient(nodes(null)).withPatience(timeout(defaultTimeout));
        return site == null ? client : client.atSite(site);
    }

    /** Each begins with another node. */
    List<TercetClient> clients(int count, Duration defaultTimeout) {
        List<NodeClient> nodes = new ArrayList<>(nodes(null));
        if (site != null && directory() != null) {
            nodes.removeIf(node -> !site.equals(node.site()));
        }
        List<TercetClient> clients = new ArrayList<>();
        while (clients.size() < count) {
            clients.add(new TercetClient(List.copyOf(nodes)).withPatience(timeout(defaultTimeout)));
            Collections.rotate(nodes, -1);
        }
        return clients;
    }

    Duration timeout(Duration unlessGiven) {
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
                ? WatermarkFile.of(Objects.requireNonNullElse(
                        givenToken(), givenUrls().getFirst().toString()))
                : new WatermarkFile(directory().resolve("watermark"));
    }

    /** @param siteOfUrls the site of nodes that were given by URL, or null if it is not known */
    List<NodeClient> nodes(@Nullable String siteOfUrls) {
        Path folder = directory();
        if (folder != null) {
            ClusterFile file = ClusterFile.read(folder);
            return new ClusterFile(
                            token == null ? file.token() : token, ca == null ? file.ca() : ca.toString(), file.nodes())
                    .connect();
        }
        Transport transport = new Transport(
                givenToken(),
                ca != null ? ca : variable("TERCET_CA").map(Path::of).orElse(null));
        return givenUrls().stream()
                .map(url -> new NodeClient(transport, url, siteOfUrls))
                .toList();
    }

    /** For the load driver, which takes several, separated by commas. */
    List<String> sites() {
        return site == null ? List.of() : List.of(site.split(","));
    }

    /** Null for a cluster that was given by URL. */
    @Nullable
    Path directory() {
        return directory != null || urls != null
                ? directory
                : variable("TERCET_CLUSTER").map(Path::of).orElse(null);
    }

    private @Nullable String givenToken() {
        return token != null ? token : variable("TERCET_TOKEN").orElse(null);
    }

    private List<URI> givenUrls() {
        List<String> given = urls != null
                ? urls
                : variable("TERCET_URL").map(text -> List.of(text.split(","))).orElse(List.of());
        if (given.isEmpty()) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "name a cluster: --cluster DIR, or --url and --token (or TERCET_CLUSTER, TERCET_URL, TERCET_TOKEN)");
        }
        return given.stream().map(Target::parseUrl).toList();
    }

    private static URI parseUrl(String url) {
        if (!url.matches("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:\\d{1,5})?/?")) {
            throw new TercetException(ErrorCode.BAD_REQUEST, url + " is not like https://HOST:PORT");
        }
        try {
            return new URI(url);
        } catch (URISyntaxException e) {
            throw new TercetException(ErrorCode.BAD_REQUEST, url + " is not a URL: " + e.getReason());
        }
    }

    private static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }
}
