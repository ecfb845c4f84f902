package dev.tercet.local;

import dev.tercet.model.Topology;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** All the emulated links of a cluster. Everything on one link runs on one thread, so nothing is locked. */
final class Wan implements AutoCloseable {
    private static final double IN_SITE_MBIT_S = 100_000;

    record Counter(String from, String to, long bytes) {}

    private final EventLoopGroup loops;
    private final Topology topology;
    private final Direction[][] directions;
    private final Set<List<String>> routes = new HashSet<>();

    Wan(Topology topology, int threads) {
        this.loops = new MultiThreadIoEventLoopGroup(threads, NioIoHandler.newFactory());
        this.topology = topology;
        int sites = topology.sites().size();
        directions = new Direction[sites][sites];
        for (int a = 0; a < sites; a++) {
            for (int b = 0; b <= a; b++) {
                EventLoop loop = loops.next();
                directions[a][b] = new Direction(loop, topology.roundTripMs(a, b) / 2);
                directions[b][a] = new Direction(loop, topology.roundTripMs(a, b) / 2);
            }
        }
    }

    /** Returns once the faults are in force and every route listens. */
    void apply(Layout layout, Faults faults) {
        for (int from = 0; from < directions.length; from++) {
            for (int to = 0; to < directions.length; to++) {
                Direction direction = directions[from][to];
                double mbitS = faults.capsMbitS()
                        .getOrDefault(
                                Faults.direction(topology.siteName(from), topology.siteName(to)),
                                from == to
                                        ? IN_SITE_MBIT_S
                                        : topology.link(from, to).mbitS());
                direction
                        .loop()
                        .submit(() -> direction.set(mbitS, faults.parted()))
                        .syncUninterruptibly();
            }
        }
        List<ChannelFuture> binding = new ArrayList<>();
        for (Topology.Node from : layout.nodes()) {
            for (Topology.Node to : layout.nodes()) {
                if (layout.isEmulated(from, to)
                        && routes.add(List.of(from.name(), to.name(), Integer.toString(to.port())))) {
                    for (int port = to.port(); port <= to.tunnelPort(); port++) {
                        binding.add(listen(layout, from, to, port));
                    }
                }
            }
        }
        binding.forEach(ChannelFuture::syncUninterruptibly);
    }

    private ChannelFuture listen(Layout layout, Topology.Node from, Topology.Node to, int port) {
        int fromSite = layout.topology().siteOf(from.name());
        int toSite = layout.topology().siteOf(to.name());
        Direction there = directions[fromSite][toSite];
        Direction back = directions[toSite][fromSite];
        InetSocketAddress target = new InetSocketAddress(layout.block().address(to), port);
        return new ServerBootstrap()
                .group(there.loop())
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_RCVBUF, Connection.RECEIVE_BUFFER_BYTES)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel caller) {
                        new Connection(
                                        caller,
                                        target,
                                        new Flow(there, from.name(), to.name()),
                                        new Flow(back, to.name(), from.name()))
                                .open();
                    }
                })
                .bind(layout.block().route(from, to), port);
    }

    /** TCP payload sent between sites so far. */
    List<Counter> counters() {
        List<Counter> counters = new ArrayList<>();
        for (int from = 0; from < directions.length; from++) {
            for (int to = 0; to < directions.length; to++) {
                if (from != to) {
                    counters.add(
                            new Counter(topology.siteName(from), topology.siteName(to), directions[from][to].bytes()));
                }
            }
        }
        return counters;
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
