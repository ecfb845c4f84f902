package dev.tercet.local;

import dev.tercet.model.Topology;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Measures the emulator against the Halvard links that it stands for. See journal/local-links.md. */
final class LinkProbe {
    private static final int PINGS = 15;
    private static final long SEND_NANOS = 3_000_000_000L;

    private LinkProbe() {}

    public static void main(String[] arguments) throws Exception {
        Layout layout = Layout.plan(Topology.halvard(), ClusterOptions.OWNED.withNodesPerSite(1), Block.anyFree());
        Topology topology = layout.topology();
        try (Wan wan = new Wan(topology, 2);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            wan.apply(layout, Faults.NONE);
            for (int[] run : new int[][] {{0, 1, 4}, {0, 1, 1}, {0, 2, 4}, {0, 3, 1}, {0, 3, 4}, {2, 4, 4}}) {
                Topology.Node from = layout.nodes().get(run[0]);
                Topology.Node to = layout.nodes().get(run[1]);
                try (ServerSocket server =
                        new ServerSocket(to.port(), 50, layout.block().address(to))) {
                    InetAddress route = layout.block().route(from, to);
                    double roundTripMs = medianRoundTripMs(route, server);
                    long cpuBefore = emulatorCpuNanos();
                    List<Callable<Double>> streams =
                            Collections.nCopies(run[2], () -> megabitsPerS(route, server, threads));
                    List<Double> rates = threads.invokeAll(streams).stream()
                            .map(Future::resultNow)
                            .sorted()
                            .toList();
                    double total =
                            rates.stream().mapToDouble(Double::doubleValue).sum();
                    System.out.printf(
                            "%s: %.1f ms; %d connections, %.0f to %.0f Mbit/s each, %.0f in all; %.2f s of CPU%n",
                            topology.link(run[0], run[1]),
                            roundTripMs,
                            run[2],
                            rates.getFirst(),
                            rates.getLast(),
                            total,
                            (emulatorCpuNanos() - cpuBefore) / 1e9);
                }
            }
        }
    }

    private static double medianRoundTripMs(InetAddress route, ServerSocket server) throws IOException {
        try (Socket caller = new Socket(route, server.getLocalPort());
                Socket callee = server.accept()) {
            double[] times = new double[PINGS];
            for (int i = 0; i < PINGS; i++) {
                long start = System.nanoTime();
                caller.getOutputStream().write(1);
                callee.getOutputStream().write(callee.getInputStream().read());
                caller.getInputStream().read();
                times[i] = (System.nanoTime() - start) / 1e6;
            }
            Arrays.sort(times);
            return times[PINGS / 2];
        }
    }

    /** As the receiver sees it, from its first byte on. */
    private static double megabitsPerS(InetAddress route, ServerSocket server, ExecutorService threads)
            throws IOException {
        try (Socket caller = new Socket(route, server.getLocalPort());
                Socket callee = server.accept()) {
            threads.submit(() -> {
                for (byte[] chunk = new byte[1 << 16]; ; ) {
                    caller.getOutputStream().write(chunk);
                }
            });
            byte[] buffer = new byte[1 << 16];
            callee.getInputStream().read();
            long bytes = 0;
            for (long end = System.nanoTime() + SEND_NANOS; System.nanoTime() < end; ) {
                bytes += Math.max(0, callee.getInputStream().read(buffer));
            }
            return 8e3 * bytes / SEND_NANOS;
        }
    }

    private static long emulatorCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("multiThreadIoEventLoopGroup"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }
}
