package dev.tercet.store;

import dev.tercet.platform.Disk;
import java.util.ArrayList;
import java.util.List;

/** Like a real disk, and unlike the simulated one, it frees the room of a deleted spill only when that is closed. */
final class CountingDisk implements Disk {
    private final Disk disk;
    private final List<Spill> open = new ArrayList<>();

    CountingDisk(Disk disk) {
        this.disk = disk;
    }

    long namelessBytes() {
        return open.stream()
                .filter(spill -> spill.isNameless)
                .mapToLong(Spill::size)
                .sum();
    }

    @Override
    public long freeBytes() {
        return Math.max(0, disk.freeBytes() - namelessBytes());
    }

    @Override
    public File open(String path) {
        if (!path.endsWith(ShardFolder.SPILL)) {
            return disk.open(path);
        }
        Spill spill = new Spill(path, disk.open(path));
        open.add(spill);
        return spill;
    }

    @Override
    public void delete(String path) {
        disk.delete(path);
        open.forEach(spill -> spill.isNameless |= spill.path.equals(path));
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

    private final class Spill implements File {
        private final String path;
        private final File file;
        private boolean isNameless;

        Spill(String path, File file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            file.append(bytes, offset, length);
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
        public void sync() {
            file.sync();
        }

        @Override
        public void dropCache() {
            file.dropCache();
        }

        @Override
        public void close() {
            open.remove(this);
            file.close();
        }
    }
}
