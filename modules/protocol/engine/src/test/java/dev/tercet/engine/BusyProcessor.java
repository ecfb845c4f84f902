package dev.tercet.engine;

import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.List;

/**
 * Gives counting a price, which it does not have on the simulated runtime. A node's leaders share one processor, which is
 * busy in proportion to the changes that they log. So arrivals and departures cost alike, and following costs nothing.
 */
final class BusyProcessor implements Disk {
    private final Disk disk;
    private final Scheduler scheduler;
    private final double bytesPerMilli;
    private double busyUntilMillis;

    private BusyProcessor(Platform platform, double bytesPerMilli) {
        this.disk = platform.disk();
        this.scheduler = platform.scheduler();
        this.bytesPerMilli = bytesPerMilli;
    }

    static Platform in(Platform platform, double bytesPerMilli) {
        return platform.withDisk(new BusyProcessor(platform, bytesPerMilli));
    }

    @Override
    public File open(String path) {
        File file = disk.open(path);
        return !path.contains("/changes/")
                ? file
                : new File() {
                    @Override
                    public void append(byte[] bytes, int offset, int length) {
                        charge(length);
                        file.append(bytes, offset, length);
                    }

                    @Override
                    public void sync() {
                        file.sync();
                    }

                    @Override
                    public long size() {
                        return file.size();
                    }

                    @Override
                    public byte[] read(long offset, int length) {
                        return file.read(offset, length);
                    }

                    @Override
                    public void truncate(long size) {
                        file.truncate(size);
                    }

                    @Override
                    public void close() {
                        file.close();
                    }
                };
    }

    @Override
    public List<String> list(String folder) {
        return disk.list(folder);
    }

    @Override
    public List<String> paths() {
        return disk.paths();
    }

    @Override
    public void rename(String from, String to) {
        disk.rename(from, to);
    }

    @Override
    public void delete(String path) {
        disk.delete(path);
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    private void charge(int bytes) {
        if (StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(".Leader")))) {
            long now = scheduler.monotonicMillis();
            busyUntilMillis = Math.max(busyUntilMillis, now) + bytes / bytesPerMilli;
            scheduler.block((long) busyUntilMillis - now);
        }
    }
}
