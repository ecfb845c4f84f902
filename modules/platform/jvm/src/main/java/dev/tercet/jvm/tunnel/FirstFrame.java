package dev.tercet.jvm.tunnel;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Waits for a new connection's first frame and then steps aside. It closes a connection that brings none. */
final class FirstFrame extends SimpleChannelInboundHandler<Frame> {
    private static final long TIMEOUT_SECONDS = 10;

    private final Consumer<Frame> action;
    private final Future<?> timeout;

    private FirstFrame(Channel channel, Consumer<Frame> action) {
        super(Frame.class);
        this.action = action;
        this.timeout = channel.eventLoop().schedule(() -> channel.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    static void await(Channel channel, Consumer<Frame> action) {
        channel.pipeline().addLast(new FirstFrame(channel, action));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
        action.accept(frame);
        context.pipeline().remove(this);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        timeout.cancel(false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
