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

/** Decodes a few messages ahead of the task that reads them. Beyond that, HTTP/2's window holds the sender back. */
final class GrpcInbound<R> implements Network.Inbound<R>, Connection.Receiver {
    static final int READ_AHEAD = 4;

    private final Scheduler scheduler;
    private final Class<R> type;
    private final Deque<R> messages = new ArrayDeque<>();
    private CompletableFuture<Void> news = new CompletableFuture<>();
    private @Nullable TercetException ended;
    private @Nullable ClientCall<?, ?> call;

    GrpcInbound(Scheduler scheduler, Class<R> type) {
        this.scheduler = scheduler;
        this.type = type;
    }

    synchronized void attach(Supplier<ClientCall<?, ?>> start) {
        if (ended == null) {
            call = start.get();
        }
    }

    @Override
    public R next(long timeoutMillis) {
        scheduler.await(readable(), timeoutMillis);
        return take();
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
        Objects.requireNonNull(call).request(1);
        return messages.remove();
    }

    @Override
    public void message(byte[] bytes) {
        try {
            add(Wire.decode(bytes, type));
        } catch (TercetException corrupt) {
            end(corrupt);
        }
    }

    private synchronized void add(R message) {
        if (ended == null) {
            messages.add(message);
            news.complete(null);
        }
    }

    @Override
    public synchronized void end(TercetException why) {
        if (ended == null) {
            ended = why;
            news.complete(null);
            if (call != null) {
                call.cancel("the receiver has gone", null);
            }
        }
    }

    @Override
    public synchronized void close() {
        messages.clear();
        end(new TercetException(ErrorCode.NO_REPLY, "the stream is closed"));
    }
}
