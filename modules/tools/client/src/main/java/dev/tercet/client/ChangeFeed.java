package dev.tercet.client;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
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

/**
 * Gives a sink every subscriber's counts once, and then in each round those that have changed. A round lists whoever
 * has changed at all since the last whole one, so it also puts right what a round that was cut short has left behind.
 */
public final class ChangeFeed {
    private final List<TercetClient> shares;

    /** @param shares a client for each share of the subscribers; they are read side by side */
    public ChangeFeed(List<TercetClient> shares) {
        this.shares = List.copyOf(shares);
    }

    /**
     * Everybody who has a contact at the watermark.
     *
     * @param sink takes rows of subscriber, triangles and contacts, from several threads at once
     */
    public void snapshot(long watermark, Consumer<long[][]> sink) {
        read(
                sink,
                (client, cursor) -> client.export(
                        ExportTable.SUBSCRIBERS, Answers.MAX_EXPORT_ROWS, cursor, Moment.asOf(watermark)));
    }

    /** Those who have changed, with zeros for those who have left. Fails with HISTORY_GONE if {@code since} is too old. */
    public void changes(long since, long watermark, Consumer<long[][]> sink) {
        read(sink, (client, cursor) -> client.changes(since, Answers.MAX_EXPORT_ROWS, cursor, Moment.asOf(watermark)));
    }

    /** No share is still writing when this returns or fails. */
    private void read(Consumer<long[][]> sink, BiFunction<TercetClient, String, Answers.ExportPage> pages) {
        AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
        IntConsumer readShare = share -> {
            try {
                for (String cursor = share + "/" + shares.size(); cursor != null && failure.get() == null; ) {
                    Answers.ExportPage page = pages.apply(shares.get(share), cursor);
                    sink.accept(page.rows());
                    cursor = page.next();
                }
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(shares.size())) {
            IntStream.range(0, shares.size())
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
