package dev.tercet.fakes;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Disk;
import dev.tercet.platform.DiskError;
import java.util.List;
import java.util.Optional;

/** One process's view of its machine's drive. A dead process changes nothing. */
final class FakeDisk implements Disk {
    private final Machine machine;
    private final Drive drive;
    private final FakeScheduler process;

    FakeDisk(Machine machine, FakeScheduler process) {
        this.machine = machine;
        this.drive = machine.drive;
        this.process = process;
    }

    @Override
    public File open(String path) {
        beforeWrite();
        machine.opening(path);
        perhapsFail(DiskOperation.OPEN, path);
        return new OpenFile(path, drive.open(path));
    }

    @Override
    public List<String> list(String folder) {
        perhapsFail(DiskOperation.LIST, folder);
        return drive.list(folder);
    }

    @Override
    public List<String> paths() {
        perhapsFail(DiskOperation.LIST, "the data folder");
        return drive.paths();
    }

    @Override
    public void rename(String from, String to) {
        beforeWrite();
        perhapsFail(DiskOperation.RENAME, from);
        drive.rename(from, to);
    }

    @Override
    public void delete(String path) {
        beforeWrite();
        List<String> files = drive.pathsUnder(path);
        perhapsFail(
                DiskOperation.DELETE,
                path,
                () -> files.stream().filter(_ -> process.loop.oneIn(2)).forEach(drive::delete));
        drive.delete(path);
        if (!files.isEmpty()) {
            machine.deleted(path);
        }
    }

    @Override
    public long freeBytes() {
        return drive.freeBytes();
    }

    @Override
    public Optional<Scratch> scratch(long bytes, long spareBytes) {
        if (bytes > drive.freeBytes() - spareBytes || !process.isAlive()) {
            return Optional.empty();
        }
        FakeScratch scratch = new FakeScratch(bytes, machine.disk().scratches);
        machine.disk().scratches.add(scratch);
        return Optional.of(scratch);
    }

    private void beforeWrite() {
        if (process.isAlive()) {
            machine.beforeWrite();
        }
        if (!process.isAlive()) {
            throw new Cancelled();
        }
    }

    private void perhapsFail(DiskOperation operation, String path) {
        perhapsFail(operation, path, () -> {});
    }

    private void perhapsFail(DiskOperation operation, String path, Runnable partialEffect) {
        if (process.isAlive() && machine.disk().fails(operation)) {
            partialEffect.run();
            String message = path + ": input/output error in " + operation;
            throw operation == DiskOperation.SYNC ? DiskError.syncFailed(message) : DiskError.failed(message);
        }
    }

    private final class OpenFile implements File {
        private final String path;
        private final Content content;
        private boolean closed;

        OpenFile(String path, Content content) {
            this.path = path;
            this.content = content;
        }

        @Override
        public long size() {
            perhapsFail(DiskOperation.READ, path);
            return content().size();
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            beforeWrite();
            int fits = (int) Math.min(length, drive.freeBytes());
            perhapsFail(
                    DiskOperation.APPEND,
                    path,
                    () -> content().append(bytes, offset, process.loop.random.nextInt(fits + 1)));
            content().append(bytes, offset, fits);
            if (fits < length) {
                throw new TercetException(ErrorCode.DISK_FULL, "no room for " + path);
            }
        }

        @Override
        public byte[] read(long offset, int length) {
            perhapsFail(DiskOperation.READ, path);
            if (offset <= content.unreadableOffset && content.unreadableOffset < offset + length) {
                throw DiskError.failed(path + ": a sector cannot be read");
            }
            return content().read(offset, length);
        }

        @Override
        public void truncate(long size) {
            beforeWrite();
            perhapsFail(DiskOperation.TRUNCATE, path);
            content().truncate(size);
        }

        @Override
        public void sync() {
            process.blockOffloadedWork(machine.disk().nextSyncMicros());
            beforeWrite();
            perhapsFail(DiskOperation.SYNC, path, content()::failSync);
            content().sync();
        }

        @Override
        public void dropCache() {
            content().dropCache();
        }

        @Override
        public void close() {
            closed = true;
        }

        private Content content() {
            if (closed) {
                throw new IllegalStateException(path + " is closed");
            }
            return content;
        }
    }
}
