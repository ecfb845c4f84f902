package dev.tercet.experiments.core;

import dev.tercet.model.Numbers;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;

/** Times one contender, and fingerprints its answers: the count at every epoch, and every subscriber's at the end. */
public final class Result {
    private final long startNanos = System.nanoTime();
    private final Duration startCpu = cpu();
    private long triangles;
    private long epochsFingerprint;

    public void epoch(long trianglesSoFar) {
        triangles = trianglesSoFar;
        epochsFingerprint = Numbers.hash(epochsFingerprint + trianglesSoFar, 1);
    }

    /** Call this while the contender's state is still reachable. Live memory is what a full collection leaves. */
    public void print(String name, long records, long subscribersFingerprint, long nativeBytes) throws IOException {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double cpuSeconds = cpu().minus(startCpu).toMillis() / 1e3;
        long peakBytes = status("VmHWM");
        System.gc();
        long heapBytes =
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        System.out.printf(
                Locale.ROOT,
                "%-6s %6.2fM records/s  %5.1f s  cpu %6.1f s  live %5d MB  peak RSS %5d MB  answers %d/%016x/%016x%n",
                name,
                records / seconds / 1e6,
                seconds,
                cpuSeconds,
                (heapBytes + nativeBytes) / 1_000_000,
                peakBytes / 1_000_000,
                triangles,
                epochsFingerprint,
                subscribersFingerprint);
    }

    /** A size from the kernel's account of this process, in bytes. */
    public static long status(String field) throws IOException {
        String line = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(each -> each.startsWith(field))
                .findFirst()
                .orElseThrow();
        return 1024 * Long.parseLong(line.replaceAll("\\D", ""));
    }

    public static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
