import dev.tercet.jvm.tunnel.Tunnels;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counters;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Sends a burst every 50 ms to another machine, as a lane does to its partner, and times each from when it was due until
 * it is confirmed. Usage: {@code serve|plain|tunnel SENDER RECEIVER PORT [BYTES_PER_S SECONDS]}.
 */
public final class LossyLink {
    private static final int PERIOD_MILLIS = 50;
    private static final int WARM_UP_SECONDS = 5;

    public static void main(String[] args) throws Exception {
        int port = Integer.parseInt(args[3]);
        Topology.Node receiver = new Topology.Node("receiver", args[2], port, 0);
        Topology topology = new Topology(
                List.of(site("a", new Topology.Node("sender", args[1], port + 6, 0)), site("b", receiver)), List.of(), null);
        if (args[0].equals("serve")) {
            Tunnels.listen(topology, "receiver", new Counters());
            serve(new ServerSocket(port));
        }
        try (Tunnels tunnels = Tunnels.listen(topology, "sender", new Counters());
                Socket socket = new Socket()) {
            socket.connect(
                    args[0].equals("tunnel") ? tunnels.of("b", receiver, port) : new InetSocketAddress(args[2], port));
            int bytesPerS = Integer.parseInt(args[4]);
            int seconds = Integer.parseInt(args[5]);
            String figures = send(socket, bytesPerS * PERIOD_MILLIS / 1000, seconds);
            System.out.printf("%s %d B/s: %s, resent %.1f%%%n",
                    args[0], bytesPerS, figures, 100.0 * tunnels.resentBytes().get("b") / bytesPerS / seconds);
        }
    }

    private static Topology.Site site(String name, Topology.Node node) {
        return new Topology.Site(name, "1", 1, 1, List.of(node));
    }

    private static void serve(ServerSocket listener) throws IOException {
        while (true) {
            Socket socket = listener.accept();
            Thread.startVirtualThread(() -> {
                try (socket) {
                    socket.setTcpNoDelay(true);
                    DataInputStream in = new DataInputStream(socket.getInputStream());
                    while (true) {
                        in.skipNBytes(in.readInt());
                        socket.getOutputStream().write(1);
                    }
                } catch (IOException senderHasGone) {
                    // That is how a run ends.
                }
            });
        }
    }

    private static String send(Socket socket, int burstBytes, int seconds) throws Exception {
        socket.setTcpNoDelay(true);
        long[] delays = new long[seconds * 1000 / PERIOD_MILLIS];
        AtomicInteger confirmed = new AtomicInteger();
        byte[] burst = ByteBuffer.allocate(burstBytes).putInt(burstBytes - Integer.BYTES).array();
        long start = System.currentTimeMillis();
        Thread.startVirtualThread(() -> untilClosed(() -> {
            for (int i = 0; i < delays.length; i++) {
                Thread.sleep(Math.max(0, start + i * PERIOD_MILLIS - System.currentTimeMillis()));
                socket.getOutputStream().write(burst);
            }
        }));
        Thread.startVirtualThread(() -> untilClosed(() -> {
            for (int i = 0; i < delays.length && socket.getInputStream().read() > 0; i++) {
                delays[i] = System.currentTimeMillis() - start - i * PERIOD_MILLIS;
                confirmed.incrementAndGet();
            }
        })).join(seconds * 1000L + 2_000);
        if (confirmed.get() < delays.length) {
            return "carried only %d B/s".formatted((long) confirmed.get() * burstBytes / (seconds + 2));
        }
        int warmUp = WARM_UP_SECONDS * 1000 / PERIOD_MILLIS;
        long[] warm = Arrays.stream(delays).skip(warmUp).sorted().toArray();
        return "median %d ms, p99 %d, worst %d, worst at the start %d".formatted(
                warm[warm.length / 2], warm[warm.length * 99 / 100], warm[warm.length - 1],
                Arrays.stream(delays).limit(warmUp).max().orElseThrow());
    }

    private interface Io {
        void run() throws IOException, InterruptedException;
    }

    private static void untilClosed(Io work) {
        try {
            work.run();
        } catch (IOException | InterruptedException closed) {
            // The run is over, and the figures say how far it got.
        }
    }
}
