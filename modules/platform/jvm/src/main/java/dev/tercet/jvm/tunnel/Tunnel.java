package dev.tercet.jvm.tunnel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a tunnel: the socket to the program on this machine, and the stripes to the other end. When any of them
 * closes, all do, so the program sees what it would see of a single connection that is reset. Only the tunnels' thread
 * touches it.
 */
final class Tunnel {
    static final long TICK_MILLIS = 20;

    /** A lane's entries may always have this much in flight, and streams get what is left. */
    private static final int LEAST_LEDGER_BYTES = 8 * Brake.PACKET_BYTES;

    /** Small calls get more, since a link counts as down if gossip waits for long. */
    private static final int LEAST_CALL_BYTES = 2 * LEAST_LEDGER_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(Tunnel.class);

    private final String site;
    private final Sender sender;
    private final Channel program;
    private final Runnable onData;
    private final Receiver receiver = new Receiver(this::deliver);
    private final TreeMap<Integer, Channel> stripes = new TreeMap<>();
    private final Set<Channel> unflushed = new LinkedHashSet<>();
    private int stripesWantedThere;
    private int stripesAskedFor = 1;
    private int lastAckStripe;
    private boolean ackDue;
    private boolean closed;

    /**
     * @param site of the other end
     * @param onData runs after each piece that arrives, and may close this tunnel
     */
    Tunnel(String site, Channel program, Brake.Link link, Runnable onData, IntConsumer onResend) {
        this.site = site;
        this.program = program;
        this.onData = onData;
        this.sender = new Sender(this::write, onResend, link, nowMillis());
        sender.brake.setLeastBytes(program instanceof Pipe ? LEAST_CALL_BYTES : LEAST_LEDGER_BYTES);
        if (program instanceof Pipe pipe) {
            pipe.whenBulk(() -> sender.brake.setLeastBytes(0));
        }
        program.pipeline().addLast(new Handler<>(ByteBuf.class) {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                while (bytes.isReadable()) {
                    byte[] payload = new byte[Math.min(bytes.readableBytes(), Frame.MAX_PAYLOAD_BYTES)];
                    bytes.readBytes(payload);
                    sender.send(payload, nowMillis());
                }
                applyBackpressure();
            }
        });
        closeWith(program);
    }

    /** What arrives for the program while its socket is still connecting waits until this is called. */
    void programConnected(boolean success) {
        if (success) {
            program.flush();
        } else {
            close();
        }
    }

    /** The channel must have a {@link FrameCodec}. */
    void attachStripe(int index, Channel channel) {
        if (closed || stripes.putIfAbsent(index, channel) != null) {
            channel.close();
            return;
        }
        channel.pipeline().addLast(new Handler<>(Frame.class) {
            @Override
            protected void channelRead0(ChannelHandlerContext context, Frame frame) {
                if (!closed) {
                    receive(index, frame);
                }
            }
        });
        closeWith(channel);
        // This tells the end that dialled that the stripe has been accepted.
        acknowledgeOn(channel);
        sender.addStripe(index, nowMillis());
        flush();
    }

    void tick() {
        if (closed || stripes.isEmpty()) {
            return;
        }
        if (!ackDue && sender.isIdle()) {
            return;
        }
        sender.tick(nowMillis());
        if (ackDue || stripesAskedFor < sender.stripesWanted()) {
            // Acknowledgements take turns on the stripes, so that one loss does not hold them all up.
            Integer next = stripes.higherKey(lastAckStripe);
            lastAckStripe = next == null ? stripes.firstKey() : next;
            acknowledgeOn(stripe(lastAckStripe));
        }
        flush();
    }

    int stripes() {
        return stripes.size();
    }

    int stripesWanted() {
        return Math.max(sender.stripesWanted(), stripesWantedThere);
    }

    int heldFrames() {
        return closed ? 0 : receiver.heldFrames();
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        if (!closed) {
            closed = true;
            receiver.dropEarly();
            flush();
            program.close();
            stripes.values().forEach(Channel::close);
        }
    }

    private void receive(int stripe, Frame frame) {
        switch (frame) {
            case Frame.Data data -> {
                receiver.receive(stripe, data);
                ackDue = true;
                onData.run();
            }
            case Frame.Ack ack -> {
                stripesWantedThere = Math.max(stripesWantedThere, ack.stripesWanted());
                sender.acknowledge(ack, nowMillis());
            }
            case Frame.Hello _ -> throw new IllegalStateException("a second hello");
        }
    }

    private void write(int stripe, Frame.Data data) {
        Channel channel = stripe(stripe);
        if (ackDue) {
            acknowledgeOn(channel);
        }
        channel.write(data, channel.voidPromise());
        unflushed.add(channel);
    }

    private Channel stripe(int index) {
        return Objects.requireNonNull(stripes.get(index));
    }

    private void acknowledgeOn(Channel channel) {
        ackDue = false;
        stripesAskedFor = sender.stripesWanted();
        // A peer that sends but never reads must not make acknowledgements pile up here.
        if (channel.bytesBeforeWritable() < Frame.WINDOW_FRAMES * Frame.MAX_PAYLOAD_BYTES) {
            channel.write(receiver.ack(stripesAskedFor), channel.voidPromise());
            unflushed.add(channel);
        }
    }

    private void deliver(byte[] payload) {
        program.write(Unpooled.wrappedBuffer(payload)).addListener(_ -> {
            receiver.consumed();
            ackDue = true;
        });
        if (program.isActive()) {
            unflushed.add(program);
        }
    }

    private void flush() {
        while (!unflushed.isEmpty()) {
            Channel channel = unflushed.iterator().next();
            unflushed.remove(channel);
            channel.flush();
        }
        applyBackpressure();
    }

    private void applyBackpressure() {
        boolean hasRoom = false;
        for (Channel stripe : stripes.values()) {
            hasRoom |= stripe.isWritable();
        }
        if (program instanceof Pipe pipe) {
            pipe.setNarrow(sender.brake.isOn());
        }
        program.config().setAutoRead(hasRoom && !sender.isFull());
    }

    private void closeWith(Channel channel) {
        channel.closeFuture().addListener(_ -> close());
    }

    static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private abstract class Handler<M> extends SimpleChannelInboundHandler<M> {
        Handler(Class<M> type) {
            super(type);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            flush();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            applyBackpressure();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("A tunnel to {} broke: {}", site, cause.toString());
            close();
        }
    }
}
