package dev.tercet.jvm.tunnel;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes new connections to a listening socket while it has too many, so that a flood cannot use up the descriptors
 * that the node needs for its files. It belongs in the pipeline of the listening channel.
 */
public final class ConnectionLimit extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);

    private final int limit;
    private final AtomicInteger open = new AtomicInteger();
    private long refused;

    public ConnectionLimit(int limit) {
        this.limit = limit;
    }

    /** An eighth of the files that this process may open, and at most 4,096. */
    public static int shareOfDescriptors() {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
        return Math.clamp(descriptors / 8, 1, 4096);
    }

    /** Whether a connection that is merely useful should be kept, which it should not if it might crowd out a vital one. */
    public boolean hasRoomToSpare() {
        return open.get() <= limit / 4 * 3;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel connection = (Channel) accepted;
        if (open.get() < limit) {
            open.incrementAndGet();
            connection.closeFuture().addListener(_ -> open.decrementAndGet());
            context.fireChannelRead(connection);
            return;
        }
        connection.unsafe().closeForcibly();
        // Logs the 1st, 2nd, 4th and so on, so that the flood does not fill the log instead.
        if (Long.bitCount(++refused) == 1) {
            LOG.warn(
                    "{} has its limit of {} connections, and has refused {} so far",
                    context.channel().localAddress(),
                    limit,
                    refused);
        }
    }
}
