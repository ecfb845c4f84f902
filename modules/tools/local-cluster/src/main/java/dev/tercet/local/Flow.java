package dev.tercet.local;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What one end of a connection sends to the other. When its buffers are full it stops reading, so the sender blocks.
 */
final class Flow {
    /** Read, but not yet transmitted. */
    private static final int QUEUE_BYTES = 256 << 10;
    /** Transmitted, but not yet taken by the receiver. It stands for TCP's window. */
    private static final int WINDOW_BYTES = 8 << 20;

    sealed interface Packet {
        default int bytes() {
            return 0;
        }
    }

    private record Data(ByteBuf buffer) implements Packet {
        @Override
        public int bytes() {
            return buffer.readableBytes();
        }
    }

    /** A step of opening or closing, which travels in order with the data. */
    private record Step(Runnable onArrival) implements Packet {}

    private final Direction direction;
    private final String from;
    private final String to;
    private final Deque<Packet> queue = new ArrayDeque<>();

    @SuppressWarnings("NullAway.Init")
    private Channel sender;

    @SuppressWarnings("NullAway.Init")
    private Channel receiver;

    private int queuedBytes;
    private int windowBytes;

    Flow(Direction direction, String from, String to) {
        this.direction = direction;
        this.from = from;
        this.to = to;
    }

    void readFrom(Channel sender) {
        this.sender = sender;
    }

    /** Data waits until there is a receiver. */
    void writeTo(Channel receiver) {
        this.receiver = receiver;
        direction.offer(this);
    }

    void send(ByteBuf buffer) {
        queuedBytes += buffer.readableBytes();
        sender.config().setAutoRead(queuedBytes < QUEUE_BYTES);
        enqueue(new Data(buffer));
    }

    void send(Runnable onArrival) {
        enqueue(new Step(onArrival));
    }

    private void enqueue(Packet packet) {
        queue.add(packet);
        direction.offer(this);
    }

    void discard() {
        for (Packet packet : queue) {
            if (packet instanceof Data(ByteBuf buffer)) {
                buffer.release();
            }
        }
        queue.clear();
        queuedBytes = 0;
        direction.forget(this);
    }

    boolean isCut() {
        return !direction.carries(from, to);
    }

    boolean isWaiting() {
        return !queue.isEmpty();
    }

    boolean canSend() {
        return isWaiting()
                && !isCut()
                && (queue.getFirst() instanceof Step || receiver != null && windowBytes < WINDOW_BYTES);
    }

    Packet take(int mostBytes) {
        Packet packet = queue.getFirst() instanceof Data(ByteBuf buffer) && buffer.readableBytes() > mostBytes
                ? new Data(buffer.readRetainedSlice(mostBytes))
                : queue.removeFirst();
        if (packet instanceof Data) {
            queuedBytes -= packet.bytes();
            windowBytes += packet.bytes();
            sender.config().setAutoRead(queuedBytes < QUEUE_BYTES);
        }
        if (queue.isEmpty()) {
            direction.forget(this);
        }
        return packet;
    }

    void arrive(Packet packet) {
        switch (packet) {
            case Step(Runnable onArrival) -> onArrival.run();
            case Data(ByteBuf buffer) -> {
                int bytes = buffer.readableBytes();
                receiver.write(buffer).addListener(_ -> {
                    windowBytes -= bytes;
                    direction.offer(this);
                });
            }
        }
    }

    void flush() {
        if (receiver != null) {
            receiver.flush();
        }
    }

    static void closeWhenWritten(Channel channel) {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
}
