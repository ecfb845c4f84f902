package dev.tercet.jvm;

import dev.tercet.jvm.tunnel.ConnectionLimit;
import dev.tercet.model.Addresses;
import dev.tercet.model.Topology;
import dev.tercet.platform.Listening;
import io.grpc.ChannelCredentials;
import io.grpc.HandlerRegistry;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * The threads, credentials and limits that all of a node's connections share. Socket buffers are left to the kernel:
 * setting a size turns its autotuning off, and is subject to a much lower limit.
 */
final class Sockets implements AutoCloseable {
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);

    /** Half a window is in flight at worst, which fills 500 Mbit/s at a round trip of 250 ms. */
    private static final int FAR_WINDOW_BYTES = 32 << 20;

    private static final int NEAR_WINDOW_BYTES = 4 << 20;
    private static final int MAX_CALLS_PER_CONNECTION = 4096;
    private static final int KEEPALIVE_SECONDS = 10;

    /** Warns, with a stack trace, whenever a reader closes a stream that has data queued, which here is routine. */
    private static final Logger STREAM_ERRORS = Logger.getLogger("io.grpc.netty.NettyServerHandler");

    static {
        STREAM_ERRORS.setLevel(Level.SEVERE);
    }

    /** Encodes requests and starts calls. */
    final ExecutorService callers = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().daemon().name("rpc-", 0).factory());

    /** They run gRPC's callbacks too, which therefore must not block. Waking another thread would cost more than those do. */
    final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
            THREADS, Thread.ofPlatform().daemon().name("net-", 0).factory(), NioIoHandler.newFactory());

    private final Addresses addresses;
    private final ChannelCredentials asClient;
    private final ServerCredentials asServer;

    Sockets(String node, Optional<Path> tlsFolder, Addresses addresses) throws IOException {
        this.addresses = addresses;
        if (tlsFolder.isEmpty()) {
            asClient = InsecureChannelCredentials.create();
            asServer = InsecureServerCredentials.create();
            return;
        }
        File authority = tlsFolder.get().resolve("ca.pem").toFile();
        File certificate = tlsFolder.get().resolve(node + ".pem").toFile();
        File key = tlsFolder.get().resolve(node + ".key").toFile();
        asClient = TlsChannelCredentials.newBuilder()
                .trustManager(authority)
                .keyManager(certificate, key)
                .build();
        asServer = TlsServerCredentials.newBuilder()
                .trustManager(authority)
                .keyManager(certificate, key)
                .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                .build();
    }

    Server listen(Topology.Node self, HandlerRegistry handlers) throws IOException {
        return NettyServerBuilder.forAddress(
                        new InetSocketAddress(InetAddress.getByName(Listening.hostOf(self)), self.port()), asServer)
                .channelFactory(Sockets::limitedListener)
                .handshakeTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .bossEventLoopGroup(loops)
                .workerEventLoopGroup(loops)
                .directExecutor()
                .withOption(ChannelOption.SO_REUSEADDR, true)
                .fallbackHandlerRegistry(handlers)
                .maxInboundMessageSize(Protocol.MAX_MESSAGE_BYTES)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                .flowControlWindow(FAR_WINDOW_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .build()
                .start();
    }

    private static ServerChannel limitedListener() {
        ServerChannel listener = new NioServerSocketChannel();
        listener.pipeline().addLast(new ConnectionLimit(ConnectionLimit.shareOfDescriptors()));
        return listener;
    }

    /** The name is resolved afresh for each channel. The certificate must name the peer, even through a tunnel. */
    ManagedChannel dial(String site, Topology.Node peer, boolean sameSite) {
        InetSocketAddress address = addresses.of(site, peer, peer.port());
        return NettyChannelBuilder.forAddress(address.getHostString(), address.getPort(), asClient)
                .overrideAuthority(authorityOf(peer))
                .channelType(NioSocketChannel.class)
                .eventLoopGroup(loops)
                .directExecutor()
                .proxyDetector(_ -> null)
                .disableServiceConfigLookUp()
                .disableRetry()
                .maxInboundMessageSize(Protocol.MAX_MESSAGE_BYTES)
                .flowControlWindow(sameSite ? NEAR_WINDOW_BYTES : FAR_WINDOW_BYTES)
                .build();
    }

    private static String authorityOf(Topology.Node peer) {
        boolean isBareIpv6 = peer.host().contains(":") && !peer.host().startsWith("[");
        return (isBareIpv6 ? "[" + peer.host() + "]" : peer.host()) + ":" + peer.port();
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        callers.shutdown();
    }
}
