package dev.tercet.storage;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** The PEM files for mutual TLS. Whoever holds a certificate from the cluster's own authority is trusted as a node. */
record Certificates(Path authority, Path certificate, Path key) {
    static Optional<Certificates> find(Path secrets, String node) {
        return Optional.ofNullable(secrets)
                .map(folder -> new Certificates(
                        folder.resolve("ca.pem"), folder.resolve(node + ".pem"), folder.resolve(node + ".key")))
                .filter(found ->
                        Stream.of(found.authority, found.certificate, found.key).allMatch(Files::exists));
    }
}
