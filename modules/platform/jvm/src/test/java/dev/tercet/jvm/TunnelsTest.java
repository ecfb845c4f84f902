package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.jvm.tunnel.ConnectionLimit;
import dev.tercet.jvm.tunnel.Tunnels;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counters;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tunnels on real sockets. {@link HostRuntimeTest} also sends all its calls through them, with and without TLS. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TunnelsTest {
    private final Topology topology = RealNode.pair(RealNode.freePort(), RealNode.freePort());
    private final Topology.Node target = topology.node("b-1").orElseThrow();
    private Tunnels near;
    private Tunnels far;
    private ServerSocket program;

    @BeforeEach
    void start() throws IOException {
        near = Tunnels.listen(topology, "a-1", new Counters());
        far = Tunnels.listen(topology, "b-1", new Counters());
        program = new ServerSocket(target.bookiePort(), 8, InetAddress.getByName(target.host()));
    }

    @AfterEach
    void stop() throws IOException {
        near.close();
        far.close();
        program.close();
    }

    @Test
    void severalWindowsArriveIntactAndAClosePassesThrough() throws Exception {
        byte[] sent = new byte[40 << 20];
        new Random(1).nextBytes(sent);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                Socket caller = enter(target.bookiePort())) {
            try (Socket callee = program.accept()) {
                threads.submit(() -> {
                    caller.getOutputStream().write(sent);
                    return null;
                });
                assertThat(Arrays.mismatch(callee.getInputStream().readNBytes(sent.length), sent))
                        .isEqualTo(-1);
            }
            assertClosed(caller);
        }
    }

    @Test
    void piecesOnSeveralStripesArePutInOrderOnce() throws IOException {
        try (Socket first = stripe(0);
                Socket second = stripe(1);
                Socket callee = program.accept()) {
            send(second, 1, 'b');
            send(second, 0, 'a');
            send(first, 0, 'a');
            send(first, 2, 'c');
            assertThat(callee.getInputStream().readNBytes(3)).asString().isEqualTo("abc");
        }
    }

    @Test
    void aTunnelLeadsOnlyToThePortsForCallsAndLedgers() throws IOException {
        try (Socket caller = enter(target.tunnelPort())) {
            assertClosed(caller);
        }
    }

    @Test
    void aStripeOfAnUnknownTunnelIsClosed() throws IOException {
        try (Socket stranger = hello(0, 1)) {
            assertClosed(stranger);
        }
    }

    /** Each of them leaves its first piece out. The largest heap has room for eight windows. */
    @Test
    void strangersTunnelsAreClosedAsTheirPiecesArrive() throws IOException {
        List<Socket> strangers = new ArrayList<>();
        try {
            for (int tunnel = 0; tunnel < 60; tunnel++) {
                strangers.add(hello(tunnel, 0));
            }
            assertThat(stillOpenAfter(stillOpenAfter(strangers, 1, 2_000), 2_001, 2_001))
                    .hasSizeBetween(1, 8);
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    /** Sends the same pieces on each, and returns those that acknowledge them all. */
    private static List<Socket> stillOpenAfter(List<Socket> stripes, int first, int last) {
        ByteBuffer pieces = ByteBuffer.allocate(12 * (last - first + 1));
        for (long number = first; number <= last; number++) {
            pieces.put((byte) 'D').putShort((short) 9).putLong(number).put((byte) 0);
        }
        for (Socket stripe : stripes) {
            try {
                stripe.getOutputStream().write(pieces.array());
            } catch (IOException closed) {
                // Then no acknowledgement comes.
            }
        }
        return stripes.stream().filter(stripe -> acknowledges(stripe, last)).toList();
    }

    private static boolean acknowledges(Socket stripe, int pieces) {
        try {
            DataInputStream in = new DataInputStream(stripe.getInputStream());
            while (true) {
                in.readByte();
                byte[] ack = new byte[in.readUnsignedShort()];
                in.readFully(ack);
                if (ack.length == 13 && ByteBuffer.wrap(ack).getInt(9) == pieces) {
                    return true;
                }
            }
        } catch (IOException closed) {
            return false;
        }
    }

    @Test
    void connectionsBeyondTheLimitAreNotAcceptedUntilOthersClose() {
        ConnectionLimit limit = new ConnectionLimit(2);
        EmbeddedChannel listener = new EmbeddedChannel(limit);
        assertThat(limit.hasRoomToSpare()).isTrue();
        Channel first = new EmbeddedChannel();
        listener.writeInbound(first, new EmbeddedChannel(), new EmbeddedChannel());
        assertThat(listener.inboundMessages()).hasSize(2);
        assertThat(limit.hasRoomToSpare()).isFalse();
        first.close();
        listener.writeInbound(new EmbeddedChannel(), new EmbeddedChannel());
        assertThat(listener.inboundMessages()).hasSize(3);
    }

    private Socket enter(int port) throws IOException {
        Socket socket = new Socket();
        socket.connect(near.of("b", target, port));
        return socket;
    }

    /** Returns once the stripe has been accepted. */
    private Socket stripe(int index) throws IOException {
        Socket socket = hello(0, index);
        assertThat(socket.getInputStream().read()).isEqualTo('A');
        return socket;
    }

    private Socket hello(long tunnel, int stripe) throws IOException {
        Socket socket = new Socket(target.host(), target.tunnelPort());
        DataOutputStream out = new DataOutputStream(socket.getOutputStream());
        out.write(new byte[] {'H', 0, 21, 1});
        out.writeLong(0);
        out.writeLong(tunnel);
        out.writeByte(stripe);
        out.writeShort(target.bookiePort());
        out.writeByte('a');
        return socket;
    }

    private static void send(Socket stripe, int number, char letter) throws IOException {
        stripe.getOutputStream().write(new byte[] {'D', 0, 9, 0, 0, 0, 0, 0, 0, 0, (byte) number, (byte) letter});
    }

    private static void assertClosed(Socket socket) throws IOException {
        try {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        } catch (SocketException reset) {
            // A reset closes it too.
        }
    }
}
