package dev.tercet.alerts;

import java.util.concurrent.CompletableFuture;

/** Sends an HTTP request, which protocol code cannot do by itself. */
public interface Poster {
    /** The future is done within seconds. It fails with a TercetException unless the receiver said 2xx. */
    CompletableFuture<Void> post(String url, byte[] json);
}
