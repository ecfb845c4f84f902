import dev.tercet.jvm.HostScheduler;
import dev.tercet.jvm.calls.HostNetwork;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Rpc;

/**
 * Two nodes pass a letter back and forth, and offload two short steps for each, as the leaders of a team do. It prints
 * what a letter costs. Run it with and without --add-opens=java.base/java.lang=ALL-UNNAMED; the argument is a free port,
 * and the next is used too.
 */
static final Rpc<byte[], byte[]> LETTER = new Rpc<>("letter", byte[].class, byte[].class);

void main(String[] arguments) throws Exception {
    HostScheduler.useOneCarrier();
    int port = Integer.parseInt(arguments[0]);
    List<Topology.Node> nodes =
            List.of(new Topology.Node("a", "127.0.0.1", port, 0), new Topology.Node("b", "127.0.0.1", port + 1, 0));
    Topology topology = new Topology(List.of(new Topology.Site("site", "47", 1_000, 1_000, nodes)), List.of(), Settings.DEFAULT);
    HostScheduler a = new HostScheduler(() -> 0);
    HostScheduler b = new HostScheduler(() -> 0);
    HostNetwork network = HostNetwork.listen(a, topology, "a", Optional.empty(), null);
    HostNetwork.listen(b, topology, "b", Optional.empty(), null).serve(LETTER, letter -> work(b, letter));
    a.scope().async(() -> {
        for (int warmUp = 0; warmUp < 20_000; warmUp++) {
            a.await(network.call("b", LETTER, work(a, new byte[300]), 10_000));
        }
        long[] nanos = new long[300];
        long[] before = usage();
        for (int epoch = 0; epoch < nanos.length; epoch++) {
            a.sleepExactly(20);
            long began = System.nanoTime();
            for (int round = 0; round < 2; round++) {
                a.await(network.call("b", LETTER, work(a, new byte[300]), 10_000));
            }
            nanos[epoch] = (System.nanoTime() - began) / 4;
        }
        long[] after = usage();
        Arrays.sort(nanos);
        IO.println("A letter: %d us at the median, %d at p90; %d us of processor time; %.1f switches".formatted(
                nanos[150] / 1_000, nanos[270] / 1_000, (after[0] - before[0]) / 1_200_000, (after[1] - before[1]) / 1_200.0));
        return true;
    }).join();
    System.exit(0);
}

byte[] work(HostScheduler scheduler, byte[] letter) {
    byte[] read = scheduler.offload(() -> letter.clone());
    return scheduler.offload(() -> read.clone());
}

/** The nanoseconds and the switches of all threads but the compiler's. */
long[] usage() {
    long[] sums = new long[2];
    for (File thread : new File("/proc/self/task").listFiles()) {
        try {
            if (!Files.readString(thread.toPath().resolve("comm")).contains("Compiler")) {
                String[] fields = Files.readString(thread.toPath().resolve("schedstat")).strip().split(" ");
                sums[0] += Long.parseLong(fields[0]);
                sums[1] += Long.parseLong(fields[2]);
            }
        } catch (IOException ended) {
            // It had no share in the timed part.
        }
    }
    return sums;
}
