package dev.tercet.bookkeeper;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** The PEM files for mutual TLS. Whoever holds a certificate from the cluster's own authority is trusted as a node. */
record Certificates(Path authority, Path certificate, Path key) {
    static Optional<Certificates> find(Path secrets, String node) {
        Certificates found = new Certificates(
                secrets.resolve("ca.pem"), secrets.resolve(node + ".pem"), secrets.resolve(node + ".key"));
        return Stream.of(found.authority, found.certificate, found.key).allMatch(Files::exists)
                ? Optional.of(found)
                : Optional.empty();
    }
}
