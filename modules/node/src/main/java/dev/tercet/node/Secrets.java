package dev.tercet.node;

import dev.tercet.http.Tokens;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node's secrets folder holds.
 *
 * @param tokens null without a token key
 * @param tls null without certificates
 */
record Secrets(Tokens tokens, SSLContext tls) {
    static final String AUTHORITY = "ca";
    private static final Logger LOG = LoggerFactory.getLogger(Secrets.class);
    private static final Duration EXPIRY_WARNING = Duration.ofDays(30);

    /** A folder that is empty or has only some of the TLS files is a mistake, and never a reason to run unprotected. */
    static Secrets load(Path folder, String node) throws IOException {
        if (folder == null) {
            return new Secrets(null, null);
        }
        List<Path> tlsFiles = List.of(
                Pem.certificateFile(folder, AUTHORITY), Pem.certificateFile(folder, node), Pem.keyFile(folder, node));
        List<Path> missing = tlsFiles.stream().filter(Files::notExists).toList();
        if (missing.size() == tlsFiles.size()) {
            if (Files.notExists(folder.resolve(Tokens.KEY_FILE))) {
                throw mistake(
                        folder + " holds neither certificates nor " + Tokens.KEY_FILE + "; `tercet certs` makes them");
            }
            return new Secrets(Tokens.load(folder), null);
        }
        if (!missing.isEmpty()) {
            throw mistake("TLS also needs " + missing.getFirst() + "; `tercet certs` makes it");
        }
        try {
            return new Secrets(
                    Files.notExists(folder.resolve(Tokens.KEY_FILE)) ? null : Tokens.load(folder), tls(folder, node));
        } catch (GeneralSecurityException e) {
            throw mistake("cannot use the certificate of " + node + " in " + folder + ": " + e.getMessage());
        }
    }

    /** Fails unless the node is protected, or would be reachable only from this machine. */
    void requireSafeToListenAt(String host) {
        if ((tokens == null || tls == null) && !isLoopback(host)) {
            throw mistake(
                    "refusing to listen at " + host + " without " + (tls == null ? "certificates" : Tokens.KEY_FILE)
                            + ": make them with `tercet certs` and pass --secrets, or pass --insecure");
        }
    }

    private static boolean isLoopback(String host) {
        try {
            return InetAddress.getByName(host).isLoopbackAddress();
        } catch (UnknownHostException e) {
            return false;
        }
    }

    private static SSLContext tls(Path folder, String node) throws IOException, GeneralSecurityException {
        List<X509Certificate> chain = Pem.certificates(folder, node);
        Instant expiry = chain.getFirst().getNotAfter().toInstant();
        if (expiry.isBefore(Instant.now().plus(EXPIRY_WARNING))) {
            LOG.warn("This node's certificate is valid only until {}", expiry);
        }
        char[] noPassword = {};
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setKeyEntry(node, Pem.key(folder, node), noPassword, chain.toArray(X509Certificate[]::new));
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, noPassword);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }

    private static TercetException mistake(String what) {
        return new TercetException(ErrorCode.BAD_REQUEST, what);
    }
}
