package dev.tercet.jvm.tunnel;

import dev.tercet.model.Addresses;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Listening;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's tunnels to and from other sites. Thread-safe.
 *
 * <p>With ordinary TCP, one connection over a long link with a little loss carries well under 1 MB/s. So what a
 * program writes to a distant node is striped over several connections to that node's tunnel port, and put back in
 * order there. BookKeeper dials a local <i>entrance</i> for that, and the node's own calls use a {@link Pipe}.
 *
 * <pre>
 * BookKeeper ── entrance ═══ stripes ═══ tunnel port ── port for ledgers
 * </pre>
 *
 * <p>A tunnel is trusted no more than the network is. TLS runs inside it, from end to end.
 */
public final class Tunnels implements Addresses, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Tunnels.class);

    /** An eighth of the heap, from 32 to 128 MiB, whatever strangers send. */
    private static final int MAX_HELD_FRAMES = Math.clamp(
            Runtime.getRuntime().maxMemory() / 8 / Frame.MAX_PAYLOAD_BYTES,
            2 * Frame.WINDOW_FRAMES,
            8 * Frame.WINDOW_FRAMES);

    /** Adding up what all tunnels hold is too slow to do for every frame. These are 2 MiB at most. */
    private static final int FRAMES_PER_CHECK = 256;

    /** Left to itself, the kernel would queue many megabytes between the program and a slow link. */
    private static final int PROGRAM_BUFFER_BYTES = 256 << 10;

    /** Keeps idle stripes open in firewalls, and frees those whose other end has vanished. */
    private static final int KEEPALIVE_SECONDS = 30;

    private record Target(String host, int tunnelPort, int port) {}

    private final EventLoopGroup loop = Tcp.threads(1, Thread.ofPlatform().name("tunnels"));
    private final ConnectionLimit limit = new ConnectionLimit(ConnectionLimit.shareOfDescriptors());
    private final Topology.Node self;
    private final Counters counters;
    private final String ownSite;
    private final InetAddress ownAddress;
    private final Map<Target, InetSocketAddress> entrances = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> resentBytes = new ConcurrentHashMap<>();
    private final Map<String, Brake.Link> links = new HashMap<>();
    private final Map<Tunnel, Dialler> outgoing = new HashMap<>();
    private final Map<UUID, Tunnel> incoming = new HashMap<>();
    private volatile Consumer<Channel> calls = Channel::close;
    private long arrivedFrames;
    private int closedForRoom;

    private Tunnels(Topology topology, String node, Counters counters) throws IOException {
        this.counters = counters;
        self = topology.node(node).orElseThrow();
        ownSite = topology.siteName(topology.siteOf(node));
        ownAddress = Listening.isEverywhere() ? InetAddress.getLoopbackAddress() : InetAddress.getByName(self.host());
        topology.sites().forEach(site -> resentBytes.put(site.name(), new LongAdder()));
        topology.sites().forEach(site -> links.put(site.name(), new Brake.Link()));
    }

    public static Tunnels listen(Topology topology, String node, Counters counters) throws IOException {
        Tunnels tunnels = new Tunnels(topology, node, counters);
        try {
            tunnels.start();
            return tunnels;
        } catch (IOException e) {
            tunnels.close();
            throw e;
        }
    }

    private void start() throws IOException {
        Tcp.bind(
                Tcp.server(loop, this::acceptStripe)
                        .handler(limit)
                        .childOption(ChannelOption.SO_KEEPALIVE, true)
                        .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_SECONDS),
                new InetSocketAddress(Listening.hostOf(self), self.tunnelPort()));
        loop.scheduleWithFixedDelay(this::tick, 0, Tunnel.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public InetSocketAddress of(String site, Topology.Node peer, int port) {
        if (site.equals(ownSite)) {
            return DIRECT.of(site, peer, port);
        }
        return entrances.computeIfAbsent(new Target(peer.host(), peer.tunnelPort(), port), target -> {
            try {
                return Tcp.bind(
                        Tcp.server(loop, program -> enter(program, site, target))
                                .childOption(ChannelOption.AUTO_READ, false)
                                .option(ChannelOption.SO_RCVBUF, PROGRAM_BUFFER_BYTES),
                        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** The one thread of all tunnels. */
    public EventLoop thread() {
        return loop.next();
    }

    /** Opens a tunnel for calls to the peer, and has the program set its end up. Only {@link #thread} may call this. */
    public void call(String site, Topology.Node peer, Consumer<Channel> program) {
        enter(Pipe.to(program, thread()), site, new Target(peer.host(), peer.tunnelPort(), peer.port()));
    }

    /** From now on, the program sets up this end of each tunnel that another node opens for calls. */
    public void handCallsTo(Consumer<Channel> program) {
        calls = program;
    }

    /** What the program writes gives way on a narrow link from now on, if it goes into a tunnel. Only its thread may call this. */
    public static void markAsBulk(Channel program) {
        if (program instanceof Pipe pipe) {
            pipe.markAsBulk();
        }
    }

    /** The bytes that were late and sent a second time, by the name of the receiving site. */
    public Map<String, Long> resentBytes() {
        Map<String, Long> totals = new TreeMap<>();
        resentBytes.forEach((site, bytes) -> totals.put(site, bytes.sum()));
        return totals;
    }

    /** The name is resolved afresh for each tunnel. */
    private void enter(Channel program, String site, Target target) {
        Tunnel tunnel = newTunnel(site, program);
        Tcp.resolve(target.host, target.tunnelPort, loop, peer -> open(tunnel, peer, target.port));
    }

    private void open(Tunnel tunnel, InetSocketAddress peer, int port) {
        if (peer.isUnresolved()) {
            tunnel.close();
            return;
        }
        Bootstrap stripes = Tcp.client(loop, channel -> channel.pipeline().addLast(new FrameCodec()))
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 5_000);
        Dialler dialler = new Dialler(tunnel, stripes, peer, port, ownSite);
        outgoing.put(tunnel, dialler);
        dialler.open();
    }

    private void acceptStripe(Channel stripe) {
        stripe.pipeline().addLast(new FrameCodec());
        FirstFrame.await(stripe, first -> {
            if (!(first instanceof Frame.Hello hello)) {
                throw new IllegalStateException("a stripe must begin with a hello");
            }
            if (hello.stripe() > 0 && !limit.hasRoomToSpare()) {
                throw new IllegalStateException("the remaining connections are kept for new tunnels");
            }
            Tunnel tunnel = hello.stripe() == 0
                    ? incoming.computeIfAbsent(hello.tunnel(), _ -> exitTo(hello.port(), hello.site()))
                    : incoming.get(hello.tunnel());
            if (tunnel == null) {
                throw new IllegalStateException("there is no such tunnel");
            }
            tunnel.attachStripe(hello.stripe(), stripe);
        });
    }

    private Tunnel exitTo(int port, String site) {
        if (port == self.port()) {
            return newTunnel(site, Pipe.to(calls, thread()));
        }
        if (port != self.bookiePort()) {
            throw new IllegalStateException("no tunnel may lead to port " + port);
        }
        ChannelFuture connecting = Tcp.client(loop, _ -> {})
                .option(ChannelOption.SO_RCVBUF, PROGRAM_BUFFER_BYTES)
                .connect(ownAddress, port);
        Tunnel tunnel = newTunnel(site, connecting.channel());
        connecting.addListener(_ -> tunnel.programConnected(connecting.isSuccess()));
        return tunnel;
    }

    private void tick() {
        outgoing.keySet().removeIf(Tunnel::isClosed);
        incoming.values().removeIf(Tunnel::isClosed);
        outgoing.keySet().forEach(Tunnel::tick);
        incoming.values().forEach(Tunnel::tick);
        outgoing.values().forEach(Dialler::addWantedStripes);
        if (closedForRoom > 0) {
            LOG.warn("Closed {} tunnels that held frames which they could not deliver", closedForRoom);
            closedForRoom = 0;
        }
    }

    /** One turn of the loop can read a megabyte from each of thousands of stripes, so this cannot wait for a tick. */
    private void frameArrived() {
        if (++arrivedFrames % FRAMES_PER_CHECK == 0) {
            while (all().mapToInt(Tunnel::heldFrames).sum() > MAX_HELD_FRAMES) {
                all().max(Comparator.comparingInt(Tunnel::heldFrames)).ifPresent(Tunnel::close);
                closedForRoom++;
            }
        }
    }

    private Stream<Tunnel> all() {
        return Stream.concat(incoming.values().stream(), outgoing.keySet().stream());
    }

    private Tunnel newTunnel(String site, Channel program) {
        // The site's name may come from a stranger, so it must not make the map grow.
        LongAdder resent = resentBytes.getOrDefault(site, new LongAdder());
        return new Tunnel(site, program, links.getOrDefault(site, new Brake.Link()), this::frameArrived, bytes -> {
            resent.add(bytes);
            counters.increment(Counter.TUNNEL_RESENDS);
        });
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
