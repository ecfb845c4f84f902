package dev.tercet.local;

import com.sun.management.OperatingSystemMXBean;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Shares one machine among many JVMs, each of which would otherwise size itself as if it had all of it. */
record Sizing(int cores, long machineMb, int nodes) {
    /** Two nodes survive the loss of one. More would only compile the same code again, on the same cores. */
    static final int DEFAULT_NODES_PER_SITE = 2;

    private static final Pattern MAX_HEAP = Pattern.compile("(?:-xmx|-xx:maxheapsize=)(\\d{1,15})([kmgt]?)");
    private static final int LARGE_MACHINE_CORES = 16;
    private static final int WARM_UP_S = 20;
    private static final int SMALL_MACHINE_CORES = 4;

    private static final int SMALL_MACHINE_EPOCH_MS = 500;
    /** On a small machine, starting ten JVMs is most of the work. They run only our own jars, which need no verifying. */
    private static final List<String> SMALL_MACHINE_FLAGS = List.of(
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-BytecodeVerificationRemote");

    /** Every JVM compiles the same code on the same cores. With less inlining, that takes half as long. */
    private static final List<String> USUAL_FLAGS = List.of(
            "-XX:+UseG1GC",
            "-XX:G1HeapRegionSize=8m",
            "-XX:MaxHeapFreeRatio=100",
            "-XX:MaxTenuringThreshold=1",
            "-XX:InlineSmallCode=500",
            "-XX:FreqInlineSize=120",
            // As in bin/tercet, which says why.
            "-XX:PerMethodRecompilationCutoff=10000",
            "-XX:PerBytecodeRecompilationCutoff=10000");

    static Sizing ofThisMachine(int nodes) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new Sizing(system.getAvailableProcessors(), system.getTotalMemorySize() >> 20, nodes);
    }

    /** A smaller machine cannot take the load at which warming up would matter. */
    static int defaultWarmUpS() {
        return Runtime.getRuntime().availableProcessors() >= LARGE_MACHINE_CORES ? WARM_UP_S : 0;
    }

    static boolean isSmallMachine() {
        return Runtime.getRuntime().availableProcessors() <= SMALL_MACHINE_CORES;
    }

    /** Even an empty epoch costs messages, so by default a small machine gets fewer lanes and longer epochs. */
    static Settings affordable(Settings given) {
        boolean chosen = !given.epochMs().equals(Settings.DEFAULT.epochMs())
                || !given.lanesPerSite().equals(Settings.DEFAULT.lanesPerSite());
        return chosen || !isSmallMachine() ? given : given.withEpochs(SMALL_MACHINE_EPOCH_MS, 1);
    }

    /** Twice a fair share, since nodes work in bursts. */
    int threads() {
        return Math.clamp(Math.ceilDiv(2 * cores, nodes), 2, Math.max(2, cores));
    }

    /** The graph lies off the heap. */
    long budgetMb() {
        return Math.max(256, shareMb() / 2);
    }

    /**
     * Memory that is touched for the first time is dear, in a virtual machine most of all. So a node keeps to a small part
     * of its heap, unless it warms up and has the time to touch all of it. It then collects for under half as long.
     *
     * @param overrides the user's own flags. If they size the heap, its generations are sized to suit.
     */
    List<String> nodeFlags(long budgetMb, long leastHeapMb, boolean warmsUp, List<String> overrides) {
        long heapMb = heapMbIn(overrides)
                .orElse(Math.max(Topology.heapOptionMb(leastHeapMb), Math.clamp(shareMb() * 3 / 10, 512L, 4096L)));
        List<String> flags = new ArrayList<>(List.of(
                "-Xms" + (warmsUp ? heapMb : heapMb / 2) + "m",
                "-Xmx" + heapMb + "m",
                "-XX:" + (warmsUp ? "+" : "-") + "AlwaysPreTouch",
                "-XX:MaxNewSize=" + Math.min(heapMb / 3, warmsUp ? 1024 : 512) + "m",
                "-XX:+UseTransparentHugePages",
                // Otherwise, loading the libraries would cause several full collections.
                "-XX:MetaspaceSize=160m",
                "-XX:MaxDirectMemorySize=" + (budgetMb + 1024) + "m",
                // Sizes the threads of the collector, the compiler, the common pool and Netty.
                "-XX:ActiveProcessorCount=" + threads()));
        flags.addAll(isSmallMachine() ? SMALL_MACHINE_FLAGS : USUAL_FLAGS);
        return flags;
    }

    List<String> emulatorFlags() {
        return List.of(
                "-Xmx256m",
                "-XX:MaxDirectMemorySize=2g",
                "-XX:+UseSerialGC",
                "-XX:ActiveProcessorCount=" + Math.clamp(cores / 5, 1, 10));
    }

    /** The last one counts, as it does for the JVM. */
    private static Optional<Long> heapMbIn(List<String> flags) {
        return flags.reversed().stream()
                .map(flag -> MAX_HEAP.matcher(flag.toLowerCase(Locale.ROOT)))
                .filter(Matcher::matches)
                .findFirst()
                .map(size -> {
                    int powers = size.group(2).isEmpty() ? 0 : 1 + "kmgt".indexOf(size.group(2));
                    return Long.parseLong(size.group(1)) << 10 * powers >> 20;
                });
    }

    /** A fifth of the machine is left for clients and the page cache. */
    private long shareMb() {
        return machineMb * 4 / 5 / nodes;
    }
}
