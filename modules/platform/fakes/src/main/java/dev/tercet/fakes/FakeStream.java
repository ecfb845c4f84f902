package dev.tercet.fakes;

import dev.tercet.fakes.Links.Traffic;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Signal;
import dev.tercet.platform.Wire;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Both ends of one stream. A lost message breaks it, and each end learns of that in its own time. */
final class FakeStream<R> implements Network.Inbound<R> {
    private static final int WINDOW_MESSAGES = 64;
    private static final long WINDOW_BYTES = 8 << 20;
    private static final long KEEPALIVE_MILLIS = 2_000;

    /** A message, or the reason that no more will come. */
    private record Frame(
            byte @Nullable [] message, @Nullable TercetException end) {}

    private final Links links;
    private final FakeNetwork client;
    private final Machine target;
    private final Rpc<?, R> rpc;

    private final Map<Long, Frame> arrived = new HashMap<>();
    private final Signal readable;
    private final Runnable hangUp = this::hangUp;
    private long nextToRead;
    private @Nullable TercetException ended;

    // These three are set when the request arrives, which is before anything else happens at the serving end.
    @SuppressWarnings("NullAway.Init")
    private FakeNetwork server;

    @SuppressWarnings("NullAway.Init")
    private FakeScope handlerScope;

    @SuppressWarnings("NullAway.Init")
    private Signal writable;

    private long nextToSend;
    private long unreadBytes;

    FakeStream(Links links, FakeNetwork client, Machine target, Rpc<?, R> rpc) {
        this.links = links;
        this.client = client;
        this.target = target;
        this.rpc = rpc;
        this.readable = new Signal(client.process);
    }

    void open(byte[] request) {
        if (!client.process.isAlive()) {
            ended = new TercetException(ErrorCode.NOT_READY, "the process is dead");
            return;
        }
        client.resets.add(hangUp);
        links.send(client.machine, target, Traffic.CALL, request.length, () -> accept(request), this::breakSilently);
    }

    private void accept(byte[] request) {
        server = target.network;
        BiConsumer<byte[], Consumer<byte[]>> handler = target.isUp() ? server.streamHandler(rpc.name()) : null;
        if (!target.powered) {
            breakSilently();
        } else if (handler == null) {
            end(ErrorCode.NOT_READY, target.name() + " does not serve " + rpc.name());
        } else if (ended == null && client.process.isAlive()) {
            handlerScope = server.process.root.child();
            writable = new Signal(server.process);
            Runnable reset = () -> end(ErrorCode.NO_REPLY, "the connection to " + target.name() + " broke");
            server.resets.add(reset);
            handlerScope.ended().thenRun(() -> server.resets.remove(reset));
            handlerScope.spawn(rpc.name(), () -> serve(handler, request));
        }
    }

    private void serve(BiConsumer<byte[], Consumer<byte[]>> handler, byte[] request) {
        TercetException end = new TercetException(ErrorCode.NO_REPLY, "the stream from " + target.name() + " ended");
        try {
            handler.accept(request, this::send);
        } catch (TercetException failure) {
            end = failure;
        } finally {
            if (server.process.isAlive()) {
                end(end.code(), end.getMessage());
            }
            handlerScope.close();
        }
    }

    private void send(byte[] message) {
        if (server.process.loop.oneIn(8)) {
            // The real network lets other tasks run while it encodes.
            server.process.sleep(0);
        }
        writable.await(this::hasRoom);
        if (handlerScope.isClosed()) {
            throw new Cancelled();
        }
        unreadBytes += message.length;
        transmit(new Frame(message, null), message.length);
    }

    private boolean hasRoom() {
        return nextToSend - nextToRead < WINDOW_MESSAGES && unreadBytes < WINDOW_BYTES;
    }

    private void end(ErrorCode code, String message) {
        transmit(new Frame(null, new TercetException(code, message)), 0);
    }

    private void transmit(Frame frame, int bytes) {
        long number = nextToSend++;
        Runnable arrive = () -> {
            if (!client.process.isAlive()) {
                stopHandler();
            }
            arrived.put(number, frame);
            readable.fire();
        };
        links.send(target, client.machine, Traffic.BULK, bytes, arrive, this::breakSilently);
    }

    @Override
    public R next(long timeoutMillis) {
        if (!readable.await(() -> ended != null || arrived.containsKey(nextToRead), timeoutMillis)) {
            throw new TercetException(ErrorCode.NO_REPLY, target.name() + " sent nothing for " + timeoutMillis + " ms");
        }
        Frame frame = ended == null ? Objects.requireNonNull(arrived.remove(nextToRead)) : new Frame(null, ended);
        if (frame.end != null) {
            ended = frame.end;
            throw ended;
        }
        if (!hasRoom()) {
            links.send(client.machine, target, Traffic.CALL, 0, writable::fire, this::breakSilently);
        }
        nextToRead++;
        byte[] message = Objects.requireNonNull(frame.message);
        unreadBytes -= message.length;
        return Wire.decode(message, rpc.reply());
    }

    @Override
    public void close() {
        if (client.resets.remove(hangUp) && client.process.isAlive()) {
            stopReading("the stream is closed");
            hangUp();
        }
    }

    private void hangUp() {
        links.send(client.machine, target, Traffic.CALL, 0, this::stopHandler, this::breakSilently);
    }

    /** Nobody is told, so each end finds out when its keepalive goes unanswered. */
    private void breakSilently() {
        client.process.postMillis(
                KEEPALIVE_MILLIS, () -> stopReading("the connection to " + target.name() + " is dead"));
        client.process.loop.after(1000 * KEEPALIVE_MILLIS, this::stopHandler);
    }

    private void stopReading(String why) {
        if (ended == null) {
            ended = new TercetException(ErrorCode.NO_REPLY, why);
            readable.fire();
        }
    }

    private void stopHandler() {
        if (handlerScope != null) {
            handlerScope.close();
        }
    }
}
