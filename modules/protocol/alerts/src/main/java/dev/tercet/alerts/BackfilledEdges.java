package dev.tercet.alerts;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import dev.tercet.model.offheap.Cells;
import dev.tercet.model.offheap.NativePool;
import dev.tercet.platform.Disk;
import dev.tercet.platform.tuning.AlertTuning;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The edges of the latest backfills that this process has taken, by their stamps. It holds a fingerprint of each, the
 * newest on the heap and the rest in scratch files. A live edge passes for one of a million with the same stamp once in
 * 4,000 times. All calls belong inside an offload, one at a time.
 */
final class BackfilledEdges {
    /** What a batch costs besides its edges, in fingerprints. It bounds the number of small batches. */
    private static final int BATCH_OVERHEAD = 1_024;

    /** Its fingerprints are in ascending order. */
    private static final class Batch {
        private final long stamp;
        private final int size;
        private Cells cells;
        private int first;

        Batch(long stamp, int[] fingerprints) {
            this.stamp = stamp;
            this.size = fingerprints.length;
            this.cells = Cells.inMemory(MemorySegment.ofArray(fingerprints));
        }

        void moveTo(Cells file, int place) {
            for (int i = 0; i < size; i++) {
                file.setInt(place + i, cells.getInt(i));
            }
            cells = file;
            first = place;
        }

        boolean has(int wanted) {
            int low = first;
            for (int high = first + size; low < high; ) {
                int middle = (low + high) >>> 1;
                if (cells.getInt(middle) < wanted) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low < first + size && cells.getInt(low) == wanted;
        }
    }

    private record File(Disk.Scratch scratch, NativePool checksums, long lastStamp) {}

    private final Disk disk;
    private final long spareDiskBytes;
    private final AlertTuning tuning;
    private final NavigableMap<Long, List<Batch>> batches = new TreeMap<>();
    private final List<Batch> onHeap = new ArrayList<>();
    private final Deque<File> files = new ArrayDeque<>();
    private long forgottenThrough;

    BackfilledEdges(Disk disk, long spareDiskBytes, AlertTuning tuning) {
        this.disk = disk;
        this.spareDiskBytes = spareDiskBytes;
        this.tuning = tuning;
    }

    /** In ascending order. Any thread may call this. */
    static int[] fingerprints(Edges records) {
        return IntStream.range(0, records.size())
                .map(i -> fingerprint(Link.Ends.of(records.first(i), records.second(i))))
                .sorted()
                .toArray();
    }

    void add(long stamp, int[] fingerprints) {
        if (stamp <= forgottenThrough) {
            return;
        }
        Batch batch = new Batch(stamp, fingerprints);
        batches.computeIfAbsent(stamp, _ -> new ArrayList<>()).add(batch);
        onHeap.add(batch);
        if (onHeap.stream().mapToLong(one -> one.size + BATCH_OVERHEAD).sum() > tuning.backfilledEdgesPerFile) {
            spill();
        }
        if (files.size() > tuning.backfillFiles) {
            forgetThrough(files.getFirst().lastStamp);
        }
    }

    /** Fails with CORRUPT if a scratch file is damaged. */
    boolean has(Link link) {
        int wanted = fingerprint(link.ends());
        return batches.getOrDefault(link.stamp(), List.of()).stream().anyMatch(batch -> batch.has(wanted));
    }

    /** Nothing is known about this stamp and those before it. */
    long forgottenThrough() {
        return forgottenThrough;
    }

    void forgetThrough(long stamp) {
        forgottenThrough = Math.max(forgottenThrough, stamp);
        batches.headMap(stamp, true).clear();
        onHeap.removeIf(batch -> batch.stamp <= stamp);
        while (!files.isEmpty() && files.getFirst().lastStamp <= stamp) {
            File file = files.removeFirst();
            file.scratch.close();
            file.checksums.close();
        }
    }

    /** If the disk has no room, they are forgotten. */
    private void spill() {
        long lastStamp = onHeap.stream().mapToLong(batch -> batch.stamp).max().orElseThrow();
        long bytes = Cells.wholeLines(
                Integer.BYTES * onHeap.stream().mapToLong(batch -> batch.size).sum());
        Optional<Disk.Scratch> scratch = disk.scratch(bytes, spareDiskBytes);
        if (scratch.isEmpty()) {
            forgetThrough(lastStamp);
            return;
        }
        File file = new File(scratch.get(), new NativePool(), lastStamp);
        files.add(file);
        Cells cells = Cells.inFile(file.scratch.bytes(), file.checksums.allocate(Cells.checksumBytes(bytes)), () -> {});
        int place = 0;
        for (Batch batch : onHeap) {
            batch.moveTo(cells, place);
            place += batch.size;
        }
        onHeap.clear();
    }

    private static int fingerprint(Link.Ends ends) {
        return (int) Numbers.hash(ends.high(), Numbers.hash(ends.low(), 1));
    }
}
