package dev.tercet.fakes;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Cancelled;
import dev.tercet.runtime.Disk;
import java.util.List;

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
        return new OpenFile(path, drive.open(path));
    }

    @Override
    public List<String> list(String folder) {
        return drive.list(folder);
    }

    @Override
    public void rename(String from, String to) {
        beforeWrite();
        drive.rename(from, to);
    }

    @Override
    public void delete(String path) {
        beforeWrite();
        drive.delete(path);
    }

    @Override
    public long freeBytes() {
        return drive.freeBytes();
    }

    private void beforeWrite() {
        if (process.isAlive()) {
            machine.beforeWrite();
        }
        if (!process.isAlive()) {
            throw new Cancelled();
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
            return content().size();
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            beforeWrite();
            int fits = (int) Math.min(length, drive.freeBytes());
            content().append(bytes, offset, fits);
            if (fits < length) {
                throw new TercetException(ErrorCode.DISK_FULL, "no room for " + path);
            }
        }

        @Override
        public byte[] read(long offset, int length) {
            return content().read(offset, length);
        }

        @Override
        public void truncate(long size) {
            beforeWrite();
            content().truncate(size);
        }

        @Override
        public void sync() {
            beforeWrite();
            content().sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private Content content() {
            if (closed) {
                throw new TercetException(ErrorCode.CORRUPT, path + " is closed");
            }
            return content;
        }
    }
}
