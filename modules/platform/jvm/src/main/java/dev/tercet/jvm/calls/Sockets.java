package dev.tercet.jvm.calls;

import dev.tercet.jvm.tunnel.ConnectionLimit;
import dev.tercet.jvm.tunnel.Tcp;
import dev.tercet.jvm.tunnel.Tunnels;
import dev.tercet.model.Topology;
import dev.tercet.platform.Listening;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The threads, credentials and limits that all of a node's connections share. Those to other sites live on the tunnels'
 * thread. Socket buffers are left to the kernel: setting a size turns its autotuning off, and is subject to a much lower limit.
 */
final class Sockets implements AutoCloseable {
    /** The fewer they are, the more messages share a wake-up. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

    private static final int MAX_READ_BYTES = 256 << 10;

    private final String ownSite;
    private final @Nullable Tunnels tunnels;
    private final @Nullable Tls tls;
    private final EventLoopGroup threads;
    private final Map<EventLoop, Loop> loops = new HashMap<>();

    Sockets(Greeting self, Optional<Path> tlsFolder, @Nullable Tunnels tunnels) throws IOException {
        this.ownSite = self.site();
        this.tunnels = tunnels;
        this.tls = tlsFolder.isEmpty() ? null : Tls.read(tlsFolder.get(), self.node());
        this.threads = Tcp.threads(THREADS, Thread.ofPlatform().name("net-", 0));
        threads.forEach(thread -> loops.put((EventLoop) thread, new Loop((EventLoop) thread)));
        if (tunnels != null) {
            loops.put(tunnels.thread(), new Loop(tunnels.thread()));
        }
    }

    Loop loopFor(String site) {
        return loopOf(tunnels == null || site.equals(ownSite) ? threads.next() : tunnels.thread());
    }

    void listen(Topology.Node self, Function<Loop, Serving> newEndpoint) throws IOException {
        Consumer<Channel> accept = channel -> {
            Serving endpoint = newEndpoint.apply(loopOf(channel.eventLoop()));
            attach(channel, tls == null ? null : tls.asServer(channel), endpoint);
            endpoint.loop.add(endpoint);
        };
        if (tunnels != null) {
            tunnels.handCallsTo(accept);
        }
        Tcp.bind(
                Tcp.server(threads, accept)
                        .handler(new ConnectionLimit(ConnectionLimit.shareOfDescriptors()))
                        .option(ChannelOption.SO_REUSEADDR, true),
                new InetSocketAddress(InetAddress.getByName(Listening.hostOf(self)), self.port()));
    }

    /** The name is resolved afresh each time. The certificate must name the peer, even through a tunnel. */
    void dial(String site, Topology.Node peer, Calling endpoint) {
        Consumer<Channel> created =
                channel -> attach(channel, tls == null ? null : tls.asClient(channel, peer), endpoint);
        if (tunnels != null && !site.equals(ownSite)) {
            tunnels.call(site, peer, created);
            return;
        }
        EventLoop thread = endpoint.loop.thread;
        Tcp.resolve(peer.host(), peer.port(), thread, address -> {
            if (address.isUnresolved()) {
                endpoint.close("the name " + peer.host() + " is unknown");
                return;
            }
            Tcp.client(thread, created).connect(address).addListener(connected -> {
                if (!connected.isSuccess()) {
                    endpoint.close(connected.cause().toString());
                }
            });
        });
    }

    private static void attach(Channel channel, @Nullable SslHandler encryption, Endpoint endpoint) {
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, MAX_READ_BYTES));
        if (encryption != null) {
            channel.pipeline().addLast(encryption);
        }
        channel.pipeline().addLast(endpoint);
    }

    private Loop loopOf(EventLoop thread) {
        return Objects.requireNonNull(loops.get(thread));
    }

    @Override
    public void close() {
        loops.values().forEach(Loop::close);
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
