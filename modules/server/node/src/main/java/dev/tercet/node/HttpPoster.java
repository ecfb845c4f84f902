package dev.tercet.node;

import dev.tercet.alerts.Poster;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Posts to the webhook with the JDK's client, and so with its trust store and proxy settings. */
final class HttpPoster implements Poster {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    @Override
    public CompletableFuture<Void> post(String url, byte[] json) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Thread.ofPlatform().daemon().name("webhook").start(() -> {
            try {
                send(url, json);
                done.complete(null);
            } catch (TercetException e) {
                done.completeExceptionally(e);
            } catch (IOException | InterruptedException | RuntimeException e) {
                // The exception's message may quote the address, which is a secret.
                done.completeExceptionally(
                        new TercetException(ErrorCode.NO_REPLY, e.getClass().getSimpleName()));
            }
        });
        return done;
    }

    /** Posts are seconds apart, so no client is kept between them. */
    private static void send(String url, byte[] json) throws IOException, InterruptedException {
        HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(ProxySelector.getDefault())
                .build();
        try {
            HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                    .timeout(TIMEOUT)
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofByteArray(json))
                    .build();
            // The body is not read, so a receiver cannot hold the sender up with an endless one.
            int status = client.send(request, HttpResponse.BodyHandlers.ofInputStream())
                    .statusCode();
            if (status / 100 != 2) {
                throw new TercetException(ErrorCode.NOT_READY, "the receiver said " + status);
            }
        } finally {
            client.shutdownNow();
        }
    }
}
