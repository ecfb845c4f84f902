package dev.tercet.client;

import dev.tercet.api.Answers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads an export in shares side by side, one through each client. */
public record Shares(List<TercetClient> clients) {
    /**
     * No share is still writing when this returns or fails.
     *
     * @param pages fetches the page at a cursor
     */
    public void read(BiFunction<TercetClient, String, Answers.ExportPage> pages, Consumer<long[][]> sink) {
        AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
        IntConsumer readShare = share -> {
            try {
                for (String cursor = share + "/" + clients.size(); cursor != null && failure.get() == null; ) {
                    Answers.ExportPage page = pages.apply(clients.get(share), cursor);
                    sink.accept(page.rows());
                    cursor = page.next();
                }
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(clients.size())) {
            IntStream.range(0, clients.size())
                    .mapToObj(share -> CompletableFuture.runAsync(() -> readShare.accept(share), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        RuntimeException first = failure.get();
        if (first != null) {
            throw first;
        }
    }
}
