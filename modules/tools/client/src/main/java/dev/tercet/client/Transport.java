package dev.tercet.client;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Connections and credentials, shared by the clients of all nodes. Idle connections close by themselves. */
public final class Transport {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    /** @param caVersion tells the file of certificates that it trusts from any later one */
    private record Connections(HttpClient http, long caVersion) {}

    private final Map<String, Connections> byScheme = new ConcurrentHashMap<>();
    private final @Nullable String token;
    private final @Nullable Path ca;

    /**
     * @param token null to send none
     * @param ca a PEM file of the certificates to trust, which is read again when it changes; null for the JDK's own
     */
    public Transport(@Nullable String token, @Nullable Path ca) {
        this.token = token;
        this.ca = ca;
    }

    /**
     * The request's timeout covers the reply's body too. The JDK's own ends with the headers, so a node that paused just
     * after sending them would be waited for without end. Cancelling the future abandons the request.
     */
    <T> CompletableFuture<HttpResponse<T>> sendAsync(HttpRequest.Builder request, HttpResponse.BodyHandler<T> handler) {
        if (token != null) {
            request.setHeader("Authorization", "Bearer " + token);
        }
        HttpRequest built = request.build();
        CompletableFuture<HttpResponse<T>> exchange =
                clientFor(built.uri().getScheme()).sendAsync(built, handler);
        return exchange.copy()
                .orTimeout(built.timeout().orElseThrow().toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> exchange.cancel(true));
    }

    /** Waits for a reply, and fails as a blocking call would. */
    static <T> T result(CompletableFuture<T> reply) throws IOException {
        try {
            return reply.get();
        } catch (ExecutionException e) {
            throw switch (e.getCause()) {
                case IOException failure -> failure;
                case TimeoutException _ -> new HttpTimeoutException("request timed out");
                case null, default -> new IOException(e.getCause());
            };
        } catch (InterruptedException e) {
            reply.cancel(true);
            throw Backoff.interrupted();
        }
    }

    /** A command may run for months, and the authority may be replaced meanwhile. */
    private HttpClient clientFor(String scheme) {
        long version =
                ca == null ? 0 : 31 * ca.toFile().lastModified() + ca.toFile().length();
        return byScheme.compute(scheme, (_, known) -> {
                    try {
                        return known != null && known.caVersion == version
                                ? known
                                : new Connections(open(scheme), version);
                    } catch (TercetException unreadable) {
                        if (known == null) {
                            throw unreadable;
                        }
                        // The file may be half written or not yet readable, and is read again for the next request.
                        return known;
                    }
                })
                .http;
    }

    private HttpClient open(String scheme) {
        try {
            SSLContext tls = SSLContext.getInstance("TLS");
            // For plain HTTP, loading the JDK's certificates would only slow a command's start.
            tls.init(new KeyManager[0], scheme.equals("http") ? new TrustManager[0] : trustManagers(), null);
            return HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .connectTimeout(CONNECT_TIMEOUT)
                    .sslContext(tls)
                    .build();
        } catch (IOException | GeneralSecurityException e) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "cannot read the certificates to trust: " + e);
        }
    }

    private TrustManager[] trustManagers() throws IOException, GeneralSecurityException {
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(ca == null ? null : read(ca));
        return trust.getTrustManagers();
    }

    private static KeyStore read(Path pem) throws IOException, GeneralSecurityException {
        try (InputStream in = Files.newInputStream(pem)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                store.setCertificateEntry("ca-" + store.size(), certificate);
            }
            return store;
        }
    }
}
