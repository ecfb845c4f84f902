package dev.tercet.node;

import dev.tercet.http.TokenIssuer;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node's secrets folder holds.
 *
 * @param tokens null only if there is no folder at all
 * @param tls for clients; null without certificates
 * @param expiries of the node's certificate, the authority's, and any that HTTPS has for itself
 */
record Secrets(@Nullable Tokens tokens, @Nullable SSLContext tls, Map<String, Instant> expiries) {
    static final String AUTHORITY = "ca";
    /** Names a certificate for clients alone, such as one from the company's own authority. */
    static final String HTTPS = "https";

    private static final Logger LOG = LoggerFactory.getLogger(Secrets.class);
    private static final Duration EXPIRY_WARNING = Duration.ofDays(30);

    /** A folder that lacks a file is a mistake, and never a reason to run unprotected. */
    static Secrets load(@Nullable Path folder, String node) throws IOException {
        if (folder == null) {
            LOG.warn("This node was given no --secrets, so everybody who can reach it is an operator");
            return new Secrets(null, null, Map.of());
        }
        if (Files.notExists(folder.resolve(Tokens.PUBLIC_KEY_FILE))) {
            throw mistake(folder + " lacks " + Tokens.PUBLIC_KEY_FILE + "; `tercet certs` makes it");
        }
        Stream.of(folder.resolve(TokenIssuer.PRIVATE_KEY_FILE), Pem.keyFile(folder, AUTHORITY))
                .filter(Files::exists)
                .forEach(key -> LOG.warn("{} belongs on an operator's machine; remove it from this node", key));
        List<Path> tlsFiles = List.of(
                Pem.certificateFile(folder, AUTHORITY), Pem.certificateFile(folder, node), Pem.keyFile(folder, node));
        List<Path> missing = tlsFiles.stream().filter(Files::notExists).toList();
        if (missing.size() == tlsFiles.size()) {
            if (hasOwnHttps(folder)) {
                throw mistake("a certificate for HTTPS also needs " + missing.getFirst() + "; `tercet certs` makes it");
            }
            return new Secrets(Tokens.load(folder), null, Map.of());
        }
        if (!missing.isEmpty()) {
            throw mistake("TLS also needs " + missing.getFirst() + "; `tercet certs` makes it");
        }
        try {
            Map<String, Instant> expiries =
                    new HashMap<>(Map.of("node", expiry(folder, node), AUTHORITY, expiry(folder, AUTHORITY)));
            if (hasOwnHttps(folder)) {
                expiries.put(HTTPS, expiry(folder, HTTPS));
            }
            return new Secrets(Tokens.load(folder), tls(folder, expiries.containsKey(HTTPS) ? HTTPS : node), expiries);
        } catch (GeneralSecurityException e) {
            throw mistake("cannot use the certificate of " + node + " in " + folder + ": " + e.getMessage());
        }
    }

    static boolean hasOwnHttps(Path folder) {
        return Files.exists(Pem.certificateFile(folder, HTTPS)) || Files.exists(Pem.keyFile(folder, HTTPS));
    }

    /** Data folders are copied into backups, and a private key must not go with them. */
    static void requireOutside(@Nullable Path folder, Path data) throws IOException {
        if (folder != null && Files.exists(data) && folder.toRealPath().startsWith(data.toRealPath())) {
            throw mistake("the secrets in " + folder + " must not lie in the data folder " + data);
        }
    }

    /** Fails unless the node is protected, or would be reachable only from this machine. */
    void requireSafeToListenAt(String host) {
        if (tls == null && !isLoopback(host)) {
            throw mistake("refusing to listen at " + host
                    + " without certificates: make them with `tercet certs` and pass --secrets, or pass --insecure");
        }
    }

    private static boolean isLoopback(String host) {
        try {
            return InetAddress.getByName(host).isLoopbackAddress();
        } catch (UnknownHostException e) {
            return false;
        }
    }

    /** The earliest in the file, since a chain is no good once any of its certificates has expired. */
    static Instant expiry(Path folder, String name) throws IOException, GeneralSecurityException {
        return Pem.certificates(folder, name).stream()
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Instant::compareTo)
                .orElseThrow(() -> mistake(Pem.certificateFile(folder, name) + " holds no certificate"));
    }

    static SSLContext tls(Path folder, String node) throws IOException, GeneralSecurityException {
        List<X509Certificate> chain = Pem.certificates(folder, node);
        Instant expiry = expiry(folder, node);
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
