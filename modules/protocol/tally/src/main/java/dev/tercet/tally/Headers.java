package dev.tercet.tally;

import dev.tercet.model.offheap.Cells;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A page of a {@link Span}: the headers of some entries in a row. A tally that runs ahead of a frozen T gains entries for
 * as long as that lasts, so its older pages are <i>shelved</i>: they leave the heap for a {@link Pool}, and so for the disk
 * if memory is short. One thread at a time changes a page, and any may read it. So its cells are never freed, only used again.
 *
 * <pre>
 * header = epoch | previous | triangles | edges | digest | offset | the place of its segment | each shard's end (4 each)
 * </pre>
 */
final class Headers {
    private static final int FIELDS = 7;
    private static final int WORDS = FIELDS + Table.SHARDS / 2;

    private final int capacity;
    private final List<Segment> segments = new ArrayList<>();
    private volatile Stored @Nullable [] onHeap;
    private Cells shelved = Cells.EMPTY;

    Headers(int capacity) {
        this.capacity = capacity;
        this.onHeap = new Stored[capacity];
    }

    boolean isShelved() {
        return onHeap == null;
    }

    void set(int index, Stored stored) {
        Objects.requireNonNull(onHeap)[index] = stored;
    }

    Stored get(int index) {
        Stored[] entries = onHeap;
        return entries != null ? entries[index] : read(index);
    }

    /** It must be full. Call it inside an offload. */
    void shelve(Pool memory, Deque<Cells> spare) {
        Stored[] entries = Objects.requireNonNull(onHeap);
        shelved = spare.isEmpty() ? memory.allocate((long) capacity * WORDS * Long.BYTES) : spare.pop();
        for (int index = 0; index < capacity; index++) {
            write((long) index * WORDS, entries[index]);
        }
        onHeap = null;
    }

    /** Gives its cells up. The headers return to the heap, for as long as an older span has the page. */
    void release(Deque<Cells> spare) {
        if (isShelved()) {
            onHeap = IntStream.range(0, capacity).mapToObj(this::read).toArray(Stored[]::new);
            VarHandle.fullFence();
            spare.push(shelved);
        }
    }

    private void write(long at, Stored stored) {
        if (segments.isEmpty() || !segments.getLast().equals(stored.segment())) {
            segments.add(stored.segment());
        }
        Entry entry = stored.entry();
        long[] fields = {
            entry.epoch(),
            entry.previous(),
            entry.global().triangles(),
            entry.global().edges(),
            entry.digest(),
            stored.offset(),
            segments.size() - 1
        };
        for (int field = 0; field < FIELDS; field++) {
            shelved.setLong(at + field, fields[field]);
        }
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            shelved.setInt(2 * (at + FIELDS) + shard, entry.ends()[shard]);
        }
    }

    private Stored read(int index) {
        long at = (long) index * WORDS;
        long[] fields = new long[FIELDS];
        Arrays.setAll(fields, field -> shelved.getLong(at + field));
        int[] ends = new int[Table.SHARDS];
        Arrays.setAll(ends, shard -> shelved.getInt(2 * (at + FIELDS) + shard));
        // If the page has been released meanwhile, its cells may hold another's headers.
        VarHandle.acquireFence();
        Stored[] released = onHeap;
        if (released != null) {
            return released[index];
        }
        Entry entry = new Entry(fields[0], fields[1], new Counts(fields[2], fields[3]), fields[4], ends);
        return new Stored(entry, segments.get((int) fields[6]), fields[5]);
    }
}
