package dev.tercet.jvm;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Wire;
import io.grpc.ClientCall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a few messages ahead of the task that reads them. Beyond that, HTTP/2's window holds the sender back. It never
 * calls gRPC while it holds its lock, since that may run the callbacks of other streams.
 */
final class GrpcInbound<R> implements Network.Inbound<R>, Connection.Receiver {
    private static final int READ_AHEAD = 4;

    private final Scheduler scheduler;
    private final Class<R> type;
    private final Deque<R> messages = new ArrayDeque<>();
    private CompletableFuture<Void> news = new CompletableFuture<>();
    private @Nullable TercetException ended;
    private @Nullable ClientCall<?, ?> call;
    private boolean hasAsked = true;

    GrpcInbound(Scheduler scheduler, Class<R> type) {
        this.scheduler = scheduler;
        this.type = type;
    }

    /** @param start must ask for the first message */
    void attach(Supplier<ClientCall<?, ?>> start) {
        if (hasEnded()) {
            return;
        }
        ClientCall<?, ?> started = start.get();
        synchronized (this) {
            call = started;
        }
        if (hasEnded()) {
            cancel(started);
        }
        askForMore();
    }

    @Override
    public R next(long timeoutMillis) {
        scheduler.await(readable(), timeoutMillis);
        R message = take();
        askForMore();
        return message;
    }

    private synchronized boolean hasEnded() {
        return ended != null;
    }

    /** Usually the network's thread does this, as a message arrives. A reader that asks has to wake that thread. */
    private void askForMore() {
        ClientCall<?, ?> open;
        synchronized (this) {
            if (call == null || ended != null || hasAsked || messages.size() >= READ_AHEAD) {
                return;
            }
            hasAsked = true;
            open = call;
        }
        open.request(1);
    }

    private synchronized CompletableFuture<Void> readable() {
        if (messages.isEmpty() && ended == null && news.isDone()) {
            news = new CompletableFuture<>();
        }
        return news;
    }

    private synchronized R take() {
        if (messages.isEmpty()) {
            throw Objects.requireNonNull(ended);
        }
        return messages.remove();
    }

    @Override
    public void message(byte[] bytes) {
        try {
            add(Wire.decode(bytes, type));
            askForMore();
        } catch (TercetException corrupt) {
            end(corrupt);
        }
    }

    private synchronized void add(R message) {
        hasAsked = false;
        if (ended == null) {
            messages.add(message);
            news.complete(null);
        }
    }

    @Override
    public void end(TercetException why) {
        ClientCall<?, ?> open;
        synchronized (this) {
            if (ended != null) {
                return;
            }
            ended = why;
            news.complete(null);
            open = call;
        }
        if (open != null) {
            cancel(open);
        }
    }

    @Override
    public void close() {
        end(new TercetException(ErrorCode.NO_REPLY, "the stream is closed"));
        synchronized (this) {
            messages.clear();
        }
    }

    private static void cancel(ClientCall<?, ?> open) {
        open.cancel("the receiver has gone", null);
    }
}
