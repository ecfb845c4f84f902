package dev.tercet.jvm.tunnel;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.UUID;

/** Opens the stripes of a tunnel that begins at this node. Only the tunnels' thread touches it. */
final class Dialler {
    private static final long REDIAL_MILLIS = 1_000;

    private final Tunnel tunnel;
    private final Bootstrap connections;
    private final InetSocketAddress peer;
    private final int port;
    private final String ownSite;
    private final UUID id = UUID.randomUUID();
    private final BitSet dialled = new BitSet();
    private long notBeforeMillis = Tunnel.nowMillis();

    /** @param port where the tunnel leads to on the peer */
    Dialler(Tunnel tunnel, Bootstrap connections, InetSocketAddress peer, int port, String ownSite) {
        this.tunnel = tunnel;
        this.connections = connections;
        this.peer = peer;
        this.port = port;
        this.ownSite = ownSite;
    }

    /** The first stripe carries data at once, so a tunnel takes no longer to open than a plain connection. */
    void open() {
        dial(0).addListener((ChannelFutureListener) connected -> {
            if (connected.isSuccess()) {
                tunnel.attachStripe(0, connected.channel());
            } else {
                tunnel.close();
            }
        });
    }

    /** A further stripe is used only once the peer has accepted it, so a refusal does the tunnel no harm. */
    void addWantedStripes() {
        while (dialled.cardinality() < tunnel.stripesWanted() && Tunnel.nowMillis() >= notBeforeMillis) {
            int index = dialled.nextClearBit(0);
            ChannelFuture connecting = dial(index);
            Channel channel = connecting.channel();
            connecting.addListener(connected -> {
                if (connected.isSuccess()) {
                    FirstFrame.await(channel, _ -> tunnel.attachStripe(index, channel));
                }
            });
            (connecting.cause() != null ? connecting : channel.closeFuture()).addListener(_ -> {
                dialled.clear(index);
                notBeforeMillis = Tunnel.nowMillis() + REDIAL_MILLIS;
            });
        }
    }

    private ChannelFuture dial(int index) {
        dialled.set(index);
        return connections.connect(peer).addListener((ChannelFutureListener) connected -> {
            if (connected.isSuccess()) {
                connected.channel().writeAndFlush(new Frame.Hello(id, index, port, ownSite));
            }
        });
    }
}
