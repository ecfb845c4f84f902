package dev.tercet.local;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;

/**
 * One TCP connection across a link. The kernel accepts it at once, so the handshake is played again here: no data
 * leaves before a round trip has passed, and the far node hears of nothing while the way there is cut.
 */
final class Connection {
    /** With its default buffers, the kernel would queue many megabytes ahead of a slow link. */
    static final int RECEIVE_BUFFER_BYTES = 256 << 10;

    private enum State {
        OPENING,
        OPEN,
        GIVEN_UP
    }

    private final Channel caller;
    private final InetSocketAddress target;
    private final Flow there;
    private final Flow back;

    @SuppressWarnings("NullAway.Init")
    private Channel callee;

    private State state = State.OPENING;

    Connection(Channel caller, InetSocketAddress target, Flow there, Flow back) {
        this.caller = caller;
        this.target = target;
        this.there = there;
        this.back = back;
    }

    void open() {
        attach(caller, there, this::callerLeft);
        back.writeTo(caller);
        there.send(this::dial);
    }

    private void dial() {
        if (state == State.GIVEN_UP) {
            return;
        }
        ChannelFuture dialled = new Bootstrap()
                .group(caller.eventLoop())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(target);
        callee = dialled.channel();
        dialled.addListener(_ -> {
            if (dialled.isSuccess()) {
                back.send(this::opened);
                attach(callee, back, () -> back.send(() -> Flow.closeWhenWritten(caller)));
            } else {
                back.send(this::refused);
            }
        });
    }

    private void opened() {
        if (state == State.OPENING) {
            state = State.OPEN;
            there.writeTo(callee);
        }
    }

    private void refused() {
        giveUp();
        if (caller.isOpen()) {
            caller.config().setOption(ChannelOption.SO_LINGER, 0);
            caller.close();
        }
    }

    private void callerLeft() {
        if (state == State.OPENING && (there.isCut() || back.isCut())) {
            // On a real network its connect would have timed out, and it would have sent nothing.
            giveUp();
        } else if (state != State.GIVEN_UP) {
            there.send(() -> Flow.closeWhenWritten(callee));
        }
    }

    private void giveUp() {
        state = State.GIVEN_UP;
        there.discard();
        if (callee != null) {
            callee.close();
        }
    }

    private static void attach(Channel channel, Flow flow, Runnable onClose) {
        flow.readFrom(channel);
        // A failed write must not close the channel, which would lose what the peer sent before it left.
        channel.config().setAutoClose(false);
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object buffer) {
                flow.send((ByteBuf) buffer);
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                onClose.run();
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                if (!(cause instanceof IOException)) {
                    context.fireExceptionCaught(cause);
                }
                context.close();
            }
        });
    }
}
