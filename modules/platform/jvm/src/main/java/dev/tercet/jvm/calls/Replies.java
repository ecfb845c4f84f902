package dev.tercet.jvm.calls;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A stream. It decodes a few messages ahead of the task that reads them. The rest of a {@link Window} waits off the heap,
 * and then the sender is held back.
 */
final class Replies<R> extends Call<R> implements Network.Inbound<R> {
    private static final int READ_AHEAD = 4;

    private record Held(Kind kind, int left, ByteBuf bytes) {}

    private final Scheduler scheduler;
    private final Queue<R> messages = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unread = new AtomicInteger();
    private final Deque<Held> held = new ArrayDeque<>(0);
    private volatile CompletableFuture<Void> news = new CompletableFuture<>();
    private volatile @Nullable TercetException ended;
    private volatile boolean isClosed;

    Replies(String node, Loop loop, Rpc<?, R> rpc, Scheduler scheduler) {
        super(node, loop, new Opening(rpc.name(), Scheduler.FOREVER), rpc.reply());
        this.scheduler = scheduler;
    }

    @Override
    public R next(long timeoutMillis) {
        while (true) {
            CompletableFuture<Void> awaited = new CompletableFuture<>();
            news = awaited;
            if (isClosed || ended != null || !messages.isEmpty()) {
                awaited.complete(null);
            }
            scheduler.await(awaited, timeoutMillis);
            if (isClosed) {
                throw noReply("the stream is closed");
            }
            // In this order, so that no message is missed that came before the end.
            TercetException end = ended;
            R message = messages.poll();
            if (message != null) {
                if (unread.getAndDecrement() == READ_AHEAD) {
                    loop.execute(this::takeHeld);
                }
                return message;
            }
            if (end != null) {
                throw end;
            }
        }
    }

    /** Any thread may call this. */
    @Override
    public void close() {
        isClosed = true;
        news.complete(null);
        loop.execute(() -> {
            cancel(noReply("the stream is closed"));
            messages.clear();
        });
    }

    @Override
    void onStart() {
        // A stream has no time limit.
    }

    @Override
    void onBytes(Kind kind, int left, ByteBuf bytes) {
        if (held.isEmpty() && unread.get() < READ_AHEAD) {
            super.onBytes(kind, left, bytes);
        } else {
            held.add(new Held(
                    kind,
                    left,
                    bytes.alloc().directBuffer(bytes.readableBytes()).writeBytes(bytes)));
        }
    }

    private void takeHeld() {
        while (!held.isEmpty() && unread.get() < READ_AHEAD) {
            Held next = held.remove();
            try {
                super.onBytes(next.kind, next.left, next.bytes);
            } catch (RuntimeException corrupt) {
                cancel(noReply(corrupt.toString()));
            } finally {
                next.bytes.release();
            }
        }
    }

    @Override
    void onReply(R message) {
        unread.incrementAndGet();
        messages.add(message);
        news.complete(null);
    }

    @Override
    void onEnd(TercetException why) {
        if (ended == null) {
            ended = why;
        }
        held.forEach(some -> some.bytes.release());
        held.clear();
        news.complete(null);
    }
}
