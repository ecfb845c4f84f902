package dev.tercet.jvm;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The share of their time for which the processors that this process may use are busy, whoever keeps them so. A quota may
 * end the process's time while they are idle, and only Linux says what others use. So its own share counts if that is greater.
 */
final class ProcessorLoad {
    /** Linux counts in hundredths of a second. */
    private static final long LEAST_NANOS = Duration.ofMillis(250).toNanos();

    private static final String ALLOWED = "Cpus_allowed_list:";

    /** Time that the host has taken is neither. Work of a low priority gives way, and so counts as spare. */
    record Ticks(long busy, long spare) {
        /** @param lines of {@code /proc/stat} */
        static Ticks of(List<String> lines, BitSet processors) {
            long busy = 0;
            long spare = 0;
            for (String line : lines) {
                // The name, and the ticks for user, nice, system, idle, iowait, irq and softirq.
                String[] fields = line.split(" ");
                if (!fields[0].equals("cpu") && processors.get(Integer.parseInt(fields[0].substring(3)))) {
                    busy += sum(fields, 1, 3, 6, 7);
                    spare += sum(fields, 2, 4, 5);
                }
            }
            return new Ticks(busy, spare);
        }

        double shareSince(Ticks before) {
            return (double) (busy - before.busy) / Math.max(1, busy - before.busy + spare - before.spare);
        }

        private static long sum(String[] fields, int... places) {
            long sum = 0;
            for (int place : places) {
                sum += Long.parseLong(fields[place]);
            }
            return sum;
        }
    }

    private final BitSet processors = processorsIn(linesOf("/proc/self/status", ALLOWED));
    private final int quota = Runtime.getRuntime().availableProcessors();
    private long readNanos = System.nanoTime();
    private long ownNanos = ownNanos();
    private Ticks ticks = ticks();
    private double share;

    /** Between the last two readings. It takes a new one if that is due. One thread at a time. */
    double share() {
        long now = System.nanoTime();
        if (now - readNanos >= LEAST_NANOS) {
            Ticks latest = ticks();
            long own = ownNanos();
            double ownShare = (double) (own - ownNanos) / quota / (now - readNanos);
            share = Math.clamp(Math.max(latest.shareSince(ticks), ownShare), 0, 1);
            readNanos = now;
            ownNanos = own;
            ticks = latest;
        }
        return share;
    }

    /** @param lines such as {@code Cpus_allowed_list: 0-3,8} */
    static BitSet processorsIn(List<String> lines) {
        BitSet processors = new BitSet();
        for (String line : lines) {
            for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
                String[] ends = range.split("-", -1);
                processors.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
            }
        }
        return processors;
    }

    private Ticks ticks() {
        return Ticks.of(linesOf("/proc/stat", "cpu"), processors);
    }

    private static long ownNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    /** A reading that fails, as when the process is out of descriptors, is no reason to stop a node. */
    private static List<String> linesOf(String file, String prefix) {
        try (Stream<String> lines = Files.lines(Path.of(file))) {
            return lines.filter(line -> line.startsWith(prefix)).toList();
        } catch (IOException | UncheckedIOException unreadable) {
            return List.of();
        }
    }
}
