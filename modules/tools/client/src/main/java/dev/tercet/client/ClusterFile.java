package dev.tercet.client;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's {@code cluster.json}: where its nodes are, and a token that they accept.
 *
 * @param ca the certificate that signed the nodes' own, or null
 */
public record ClusterFile(@Nullable String token, @Nullable String ca, List<Node> nodes) {
    public static final String NAME = "cluster.json";

    /** @param pid of the node's latest process, which may have been killed since */
    public record Node(String name, String site, @Nullable Long pid, String url, String data) {}

    public static ClusterFile read(Path directory) {
        try {
            return Json.read(Files.readAllBytes(directory.resolve(NAME)), ClusterFile.class);
        } catch (NoSuchFileException e) {
            throw new TercetException(ErrorCode.NOT_FOUND, "there is no " + NAME + " in " + directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A reader sees the old file or the new one, never a part. */
    public void write(Path directory) throws IOException {
        // A temporary file is readable by its owner alone, which suits the token.
        Path next = Files.createTempFile(directory, NAME, ".tmp");
        Files.write(next, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
        Files.move(next, directory.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
    }

    public Node node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new TercetException(ErrorCode.NOT_FOUND, "there is no node named " + name));
    }

    /** One client for each node that has a URL. They share their connections. */
    public List<NodeClient> connect() {
        Transport transport = new Transport(token, ca == null ? null : Path.of(ca));
        return nodes.stream()
                .filter(node -> node.url() != null)
                .map(node -> new NodeClient(transport, URI.create(node.url()), node.site()))
                .toList();
    }
}
