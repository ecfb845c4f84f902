package dev.tercet.store;

import dev.tercet.graph.PageReader;
import dev.tercet.platform.Disk;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A replica's open shard files, by handle. Thread-safe; its calls block, so they belong in an offload. */
final class DiskPages implements PageReader, AutoCloseable {
    private static final int MAX_RUN_PAGES = 64;

    private final Disk disk;
    private final Map<Integer, Disk.File> files = new ConcurrentHashMap<>();
    private final Set<Integer> unlabelled = ConcurrentHashMap.newKeySet();
    private final AtomicInteger lastHandle = new AtomicInteger();

    DiskPages(Disk disk) {
        this.disk = disk;
    }

    /** One page of a buffer. */
    static MemorySegment page(byte[] pages, int index) {
        return MemorySegment.ofArray(pages).asSlice((long) index * PAGE_BYTES, PAGE_BYTES);
    }

    int open(String path) {
        int handle = lastHandle.incrementAndGet();
        files.put(handle, disk.open(path));
        return handle;
    }

    /** For a file that was set aside, whose first block is what is left of its label. Only its raw pages may be read. */
    int openUnlabelled(String path) {
        int handle = open(path);
        unlabelled.add(handle);
        return handle;
    }

    Disk.File file(int handle) {
        return Objects.requireNonNull(files.get(handle), "the shard file is closed");
    }

    /** Pages beyond the end of the file read as zeros, and so count as damaged. */
    byte[] read(int handle, int firstPage, int count) {
        Disk.File file = file(handle);
        long offset = (long) firstPage * PAGE_BYTES + (unlabelled.contains(handle) ? Disk.BLOCK_BYTES : 0);
        int length = count * PAGE_BYTES;
        int present = Math.clamp(file.size() - offset, 0, length);
        byte[] bytes = present == 0 ? new byte[0] : file.read(offset, present);
        return present == length ? bytes : Arrays.copyOf(bytes, length);
    }

    /** Scattered pages are read all at once where the disk can do that. The rest take the path that handles errors. */
    @Override
    public void read(List<Read> batch) {
        BitSet done = disk.tryRead(batch.stream()
                .map(read -> new Disk.Block(file(read.file()), (long) read.page() * PAGE_BYTES, read.into()))
                .toList());
        readInOrder(IntStream.range(0, batch.size())
                .filter(i -> !done.get(i))
                .mapToObj(batch::get)
                .toList());
    }

    /** Reads each run of consecutive pages with one call, through the operating system's cache, which reads ahead. */
    @Override
    public void readInOrder(List<Read> batch) {
        for (int from = 0, to; from < batch.size(); from = to) {
            Read first = batch.get(from);
            to = from + 1;
            while (to < Math.min(batch.size(), from + MAX_RUN_PAGES)
                    && batch.get(to).file() == first.file()
                    && batch.get(to).page() == first.page() + to - from) {
                to++;
            }
            byte[] bytes = read(first.file(), first.page(), to - from);
            for (int i = from; i < to; i++) {
                MemorySegment.copy(
                        bytes, (i - from) * PAGE_BYTES, batch.get(i).into(), ValueLayout.JAVA_BYTE, 0, PAGE_BYTES);
            }
        }
    }

    void close(int handle) {
        unlabelled.remove(handle);
        Disk.File file = files.remove(handle);
        if (file != null) {
            file.close();
        }
    }

    @Override
    public void close() {
        files.keySet().forEach(this::close);
    }
}
