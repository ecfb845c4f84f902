package dev.tercet.jvm.tunnel;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** How the tunnels and the calls set Netty up. */
public final class Tcp {
    private Tcp() {}

    public static EventLoopGroup threads(int count, Thread.Builder.OfPlatform named) {
        return new MultiThreadIoEventLoopGroup(count, named.daemon().factory(), NioIoHandler.newFactory());
    }

    public static ServerBootstrap server(EventLoopGroup threads, Consumer<Channel> accepted) {
        return new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .childHandler(initializer(accepted));
    }

    public static Bootstrap client(EventLoopGroup threads, Consumer<Channel> created) {
        return new Bootstrap().group(threads).channel(NioSocketChannel.class).handler(initializer(created));
    }

    public static InetSocketAddress bind(ServerBootstrap server, InetSocketAddress address) throws IOException {
        ChannelFuture binding = server.bind(address).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException("cannot listen at " + address + ": " + binding.cause(), binding.cause());
        }
        return (InetSocketAddress) binding.channel().localAddress();
    }

    /** Looks the name up on a thread of its own, since that may block. An unknown name gives an unresolved address. */
    public static void resolve(String host, int port, Executor thread, Consumer<InetSocketAddress> then) {
        CompletableFuture.supplyAsync(
                        () -> new InetSocketAddress(host, port),
                        Thread.ofPlatform().daemon().name("resolver")::start)
                .thenAcceptAsync(then, thread);
    }

    static ChannelInitializer<Channel> initializer(Consumer<Channel> action) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                action.accept(channel);
            }
        };
    }
}
