package dev.tercet.jvm.tunnel;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.local.LocalAddress;
import java.net.SocketAddress;
import java.util.function.Consumer;

/**
 * One end of a connection inside one thread, which joins a tunnel to a program in this process without a system call.
 * Unlike Netty's own local channel, it holds the writer back while the other end does not read.
 */
final class Pipe extends AbstractChannel {
    private static final ChannelMetadata METADATA = new ChannelMetadata(false);
    private static final WriteBufferWaterMark NARROW = new WriteBufferWaterMark(1 << 10, 2 << 10);

    private final ChannelConfig config = new DefaultChannelConfig(this);
    private Pipe other = this;
    private boolean isClosed;
    private boolean isHeldBack;
    private Runnable whenBulk = () -> {};

    private Pipe() {
        super(null);
    }

    /** Sets the program's end up, and returns the tunnel's end, which does not read yet. Only the thread may call this. */
    static Channel to(Consumer<Channel> program, EventLoop thread) {
        Pipe near = new Pipe();
        Pipe far = new Pipe();
        near.other = far;
        far.other = near;
        near.config.setAutoRead(false);
        thread.register(near);
        far.pipeline().addLast(Tcp.initializer(program));
        thread.register(far);
        return near;
    }

    /** For the tunnel's end. */
    void whenBulk(Runnable action) {
        whenBulk = action;
    }

    /** For the program's end. */
    void markAsBulk() {
        other.whenBulk.run();
    }

    /** For the tunnel's end. On a narrow link, what waits here can neither be overtaken nor cancelled for seconds. */
    void setNarrow(boolean isNarrow) {
        other.config.setWriteBufferWaterMark(isNarrow ? NARROW : WriteBufferWaterMark.DEFAULT);
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer waiting) {
        // The reader may make this end write more, which Netty leaves to the call that is under way.
        while (canPass(waiting)) {
            while (canPass(waiting)) {
                ByteBuf bytes = ((ByteBuf) waiting.current()).retain();
                waiting.remove();
                other.pipeline().fireChannelRead(bytes);
            }
            other.pipeline().fireChannelReadComplete();
        }
        isHeldBack = !waiting.isEmpty();
    }

    private boolean canPass(ChannelOutboundBuffer waiting) {
        return !waiting.isEmpty() && other.isOpen() && other.config.isAutoRead();
    }

    @Override
    protected void doBeginRead() {
        if (other.isHeldBack && config.isAutoRead()) {
            other.isHeldBack = false;
            eventLoop().execute(() -> other.unsafe().flush());
        }
    }

    @Override
    protected void doClose() {
        isClosed = true;
        eventLoop().execute(other::close);
    }

    @Override
    public boolean isOpen() {
        return !isClosed;
    }

    @Override
    public boolean isActive() {
        return !isClosed;
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }

    @Override
    protected boolean isCompatible(EventLoop thread) {
        return true;
    }

    @Override
    protected SocketAddress localAddress0() {
        return LocalAddress.ANY;
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return LocalAddress.ANY;
    }

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException("a pipe has no address");
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                promise.setFailure(new UnsupportedOperationException("a pipe is connected from the start"));
            }
        };
    }
}
