package dev.tercet.reads;

import dev.tercet.graph.Changes;
import dev.tercet.graph.Excerpt;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.KeyOrder;
import dev.tercet.model.TercetException;
import dev.tercet.model.offheap.Cells;
import dev.tercet.model.offheap.NativePool;
import dev.tercet.platform.Disk;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/**
 * Some of a log's changes, sorted by shard and key, so that one row's can be found without reading the rest. A large
 * run lies in a scratch file. All calls belong inside an offload.
 *
 * <pre>
 * entry = shard (bits 50-61), key (0-49) | epochs after the base (52-63), its sign plus one (50-51), neighbour (0-49)
 *       | its change, as a {@link Changes.Visitor} gets it
 * </pre>
 */
final class SortedRun implements AutoCloseable {
    private static final int NUMBER_BITS = 50;
    private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;
    private static final int ENTRY_WORDS = 3;
    private static final int ENTRY_BYTES = ENTRY_WORDS * Long.BYTES;

    /** What a binary search counts for in a slice of a read. */
    private static final int SEARCH_COST_BYTES = 256;

    /** Anything smaller is not worth a file. */
    private static final int SCRATCH_FROM_BYTES = 16 << 10;

    /** Makes runs of changes that come in the order of the log. No run has those of two blocks of epochs. */
    static final class Builder {
        /** Bounds the heap that sorting takes. */
        private static final int MAX_ENTRIES = 1 << 19;

        private final LongFunction<Optional<Disk.Scratch>> files;
        private final long blockEpochs;
        private final boolean withAges;
        private final BiConsumer<Long, SortedRun> out;
        private long base;
        private long[] keys = new long[16];
        private long[] values = new long[16];
        private long[] changed = new long[16];
        private int size;

        /**
         * @param files makes a scratch file of so many bytes. If it gives none, the builder fails with DISK_FULL
         * @param blockEpochs less than 4,096
         * @param out is given each run with the last epoch of its block
         */
        Builder(
                LongFunction<Optional<Disk.Scratch>> files,
                long blockEpochs,
                boolean withAges,
                BiConsumer<Long, SortedRun> out) {
            this.files = files;
            this.blockEpochs = blockEpochs;
            this.withAges = withAges;
            this.out = out;
        }

        void add(Changes changes) {
            long epoch = changes.half().epoch();
            if (epoch > base + blockEpochs) {
                flush();
                base = (epoch - 1) / blockEpochs * blockEpochs;
            }
            long shard = (long) changes.shard() << NUMBER_BITS;
            long when = (epoch - base << 2 | Visit.signOf(changes) + 1) << NUMBER_BITS;
            if (withAges || !changes.isOfAges()) {
                changes.forEachChange((key, neighbour, change) -> add(shard | key, when | neighbour, change));
            }
        }

        private void add(long key, long value, long change) {
            if (size == MAX_ENTRIES) {
                flush();
            } else if (size == keys.length) {
                keys = Arrays.copyOf(keys, 2 * size);
                values = Arrays.copyOf(values, 2 * size);
                changed = Arrays.copyOf(changed, 2 * size);
            }
            keys[size] = key;
            values[size] = value;
            changed[size++] = change;
        }

        void flush() {
            if (size > 0) {
                int[] order = KeyOrder.sort(keys, size);
                SortedRun run = new SortedRun(files, base, size);
                for (int i = 0; i < size; i++) {
                    run.entries.setLong((long) ENTRY_WORDS * i, keys[i]);
                    run.entries.setLong((long) ENTRY_WORDS * i + 1, values[order[i]]);
                    run.entries.setLong((long) ENTRY_WORDS * i + 2, changed[order[i]]);
                }
                out.accept(base + blockEpochs, run);
                size = 0;
            }
        }
    }

    private final long base;
    private final int size;
    private final Optional<Disk.Scratch> scratch;
    private final Optional<NativePool> checksums;
    private final Cells entries;

    private SortedRun(LongFunction<Optional<Disk.Scratch>> files, long base, int size) {
        long bytes = Cells.wholeLines((long) size * ENTRY_BYTES);
        this.base = base;
        this.size = size;
        this.scratch = bytes < SCRATCH_FROM_BYTES ? Optional.empty() : files.apply(bytes);
        if (bytes >= SCRATCH_FROM_BYTES && scratch.isEmpty()) {
            throw new TercetException(ErrorCode.DISK_FULL, "the disk has no room for an index of changes");
        }
        this.checksums = scratch.map(_ -> new NativePool());
        this.entries = scratch.isPresent()
                ? Cells.inFile(
                        scratch.get().bytes(), checksums.orElseThrow().allocate(Cells.checksumBytes(bytes)), () -> {})
                : Cells.inMemory(MemorySegment.ofArray(new long[(int) (bytes / Long.BYTES)]));
    }

    /** Returns about how many bytes it has gone through. Fails with CORRUPT if the scratch file is damaged. */
    long showTo(Visit visit) {
        long shard = (long) visit.shard() << NUMBER_BITS;
        Excerpt excerpt = visit.excerpt();
        int first = lowerBound(shard | excerpt.after().key());
        int i = first;
        for (; i < size; i++) {
            long key = entries.getLong((long) ENTRY_WORDS * i) - shard;
            if (key > Math.min(NUMBER_MASK, excerpt.through().key())) {
                break;
            }
            long value = entries.getLong((long) ENTRY_WORDS * i + 1);
            long when = value >>> NUMBER_BITS;
            if (excerpt.covers(key, value & NUMBER_MASK)) {
                visit.see(
                        base + (when >>> 2),
                        (int) (when & 3) - 1,
                        key,
                        value & NUMBER_MASK,
                        entries.getLong((long) ENTRY_WORDS * i + 2));
            }
        }
        return SEARCH_COST_BYTES + (long) (i - first) * ENTRY_BYTES;
    }

    @Override
    public void close() {
        scratch.ifPresent(Disk.Scratch::close);
        checksums.ifPresent(NativePool::close);
    }

    private int lowerBound(long key) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (entries.getLong((long) ENTRY_WORDS * middle) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
