package dev.tercet.jvm;

import dev.tercet.platform.Stall;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Measures how often and how long this process and its disk stand still. It only reports, and nothing acts on it.
 *
 * <p>One thread looks at the clock and the device at a steady pace. So a length is right to within that pace, and a
 * stall of only some processors is seen only if the thread is on one of them.
 */
public final class StallWatch implements AutoCloseable {
    static final long PACE_MILLIS = 40;

    /** A busy kernel's ordinary delays in waking a thread are shorter. */
    static final long SHORTEST_MILLIS = 50;

    /** @param collectorMillis for how long the collector has stopped the process since its start */
    record Look(long atMillis, long collectorMillis, Device.Requests disk) {}

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("stall-watch").factory());
    private final BiConsumer<Stall, Duration> stalls;
    private final Optional<Device> device;
    private Look last;
    private long diskStillMillis;

    StallWatch(Look first, Optional<Device> device, BiConsumer<Stall, Duration> stalls) {
        this.device = device;
        this.last = first;
        this.stalls = stalls;
    }

    /** @param stalls is told of each when it has ended */
    public static StallWatch start(Path dataFolder, BiConsumer<Stall, Duration> stalls) throws IOException {
        Optional<Device> device = Device.under(dataFolder);
        // ZGC and Shenandoah also list their cycles, during which the process runs.
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .toList();
        StallWatch watch = new StallWatch(look(collectors, device), device, stalls);
        watch.thread.scheduleWithFixedDelay(
                () -> watch.note(look(collectors, device)), PACE_MILLIS, PACE_MILLIS, TimeUnit.MILLISECONDS);
        return watch;
    }

    private static Look look(List<GarbageCollectorMXBean> collectors, Optional<Device> device) {
        return new Look(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                collectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                device.map(Device::requests).orElse(Device.Requests.NONE));
    }

    void note(Look now) {
        long gapMillis = now.atMillis - last.atMillis;
        long collectorMillis = now.collectorMillis - last.collectorMillis;
        report(Stall.COLLECTOR, collectorMillis);
        // On average a stall begins halfway through the sleep, whose other half then passes within it.
        report(Stall.PROCESS, gapMillis - collectorMillis - PACE_MILLIS / 2);

        if (last.disk.inFlight() > 0 && now.disk.inFlight() > 0 && now.disk.finished() == last.disk.finished()) {
            diskStillMillis += gapMillis;
        } else if (diskStillMillis > 0) {
            // It began before the first look that saw it, and ended after the last.
            report(Stall.DISK, diskStillMillis + PACE_MILLIS);
            diskStillMillis = 0;
        }
        last = now;
    }

    private void report(Stall stall, long millis) {
        if (millis >= SHORTEST_MILLIS) {
            stalls.accept(stall, Duration.ofMillis(millis));
        }
    }

    @Override
    public void close() {
        thread.close();
        device.ifPresent(Device::close);
    }
}
