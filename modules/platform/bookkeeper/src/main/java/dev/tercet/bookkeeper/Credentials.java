package dev.tercet.bookkeeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How this node's voter, bookie and clients prove that they belong: by certificates, by a password, or not at all. */
record Credentials(Optional<Certificates> certificates, Optional<Password> password) {
    static final Credentials NONE = new Credentials(Optional.empty(), Optional.empty());

    /** Certificates make a password unnecessary. */
    static Credentials find(@Nullable Path secrets, String node) throws IOException {
        if (secrets == null) {
            return NONE;
        }
        Optional<Certificates> certificates = Certificates.find(secrets, node);
        Path password = secrets.resolve(Password.FILE);
        return certificates.isPresent() || Files.notExists(password)
                ? new Credentials(certificates, Optional.empty())
                : new Credentials(
                        Optional.empty(),
                        Optional.of(new Password(Files.readString(password).strip())));
    }

    boolean usesTls() {
        return certificates.isPresent();
    }
}
