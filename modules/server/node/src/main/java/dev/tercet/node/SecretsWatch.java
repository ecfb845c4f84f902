package dev.tercet.node;

import dev.tercet.http.ApiServer;
import dev.tercet.http.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes up new token keys, sign-in settings and HTTPS certificates while the node runs. A file that cannot be used
 * changes nothing. The certificates between nodes are read only at the start.
 */
final class SecretsWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SecretsWatch.class);
    private static final long EVERY_S = 2;

    private interface Reload {
        void run() throws IOException, GeneralSecurityException;
    }

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("secrets").factory());
    private final List<Reload> reloads = new ArrayList<>();
    private List<X509Certificate> served = List.of();
    private Set<String> problems = Set.of();

    SecretsWatch(@Nullable Path folder, Secrets secrets, ApiServer server) {
        Tokens tokens = secrets.tokens();
        if (tokens != null) {
            reloads.add(tokens::reload);
        }
        if (folder != null && secrets.tls() != null) {
            reloads.add(() -> reloadHttps(folder, server));
        }
    }

    SecretsWatch start() {
        var _ = timer.scheduleWithFixedDelay(this::look, EVERY_S, EVERY_S, TimeUnit.SECONDS);
        return this;
    }

    void look() {
        Set<String> found = new HashSet<>();
        for (Reload reload : reloads) {
            try {
                reload.run();
            } catch (IOException | GeneralSecurityException | RuntimeException e) {
                if (found.add(e.toString()) && !problems.contains(e.toString())) {
                    LOG.warn("This node goes on with the secrets that it had: {}", e.toString());
                }
            }
        }
        problems = found;
    }

    private void reloadHttps(Path folder, ApiServer server) throws IOException, GeneralSecurityException {
        List<X509Certificate> chain = Secrets.hasOwnHttps(folder) ? Pem.certificates(folder, Secrets.HTTPS) : served;
        if (!chain.equals(served)) {
            server.useTls(Secrets.tls(folder, Secrets.HTTPS));
            Instant expiry = Secrets.expiry(folder, Secrets.HTTPS);
            server.exposeExpiry(Secrets.HTTPS, expiry);
            served = chain;
            LOG.info("HTTPS has a certificate of its own, which is valid until {}", expiry);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
