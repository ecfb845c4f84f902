package dev.tercet.engine;

import dev.tercet.fakes.DiskOperation;
import dev.tercet.platform.Disk;
import java.util.List;
import java.util.function.BiConsumer;

/** A disk on which a test can step in before a call, for example to make it hang. */
record WatchedDisk(Disk disk, BiConsumer<DiskOperation, String> before) implements Disk {
    @Override
    public File open(String path) {
        before.accept(DiskOperation.OPEN, path);
        File file = disk.open(path);
        return new File() {
            @Override
            public void append(byte[] bytes, int offset, int length) {
                before.accept(DiskOperation.APPEND, path);
                file.append(bytes, offset, length);
            }

            @Override
            public void sync() {
                if (file.size() > 0) {
                    before.accept(DiskOperation.SYNC, path);
                }
                file.sync();
            }

            @Override
            public long size() {
                return file.size();
            }

            @Override
            public byte[] read(long offset, int length) {
                before.accept(DiskOperation.READ, path);
                return file.read(offset, length);
            }

            @Override
            public void truncate(long size) {
                file.truncate(size);
            }

            @Override
            public void dropCache() {
                file.dropCache();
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
}
