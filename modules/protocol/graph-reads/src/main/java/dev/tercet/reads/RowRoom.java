package dev.tercet.reads;

import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import java.util.function.Supplier;

/** Bounds the entries of rows that one read holds, and reserves the heap for them on the node that holds them. */
public record RowRoom(Platform platform, ReadBudget budget) {
    /** In an excerpt whose lists have just grown, in its row, and in the text of a reply. */
    private static final int BYTES_PER_ENTRY = 64;

    /** One question's entries thus take a sixteenth of the heap. */
    private static final int HEAP_BYTES_PER_ENTRY = 1_024;

    /** The most that a duty's parts return together for one {@link RowQuestion}. */
    public long mostEntries() {
        return platform.heapBytes() / HEAP_BYTES_PER_ENTRY;
    }

    <T> T atPart(long entries, Read read, Supplier<T> work) {
        return budget.holding(HeapRoom.Level.PART, entries * BYTES_PER_ENTRY, read, work);
    }

    /** The work may read from parts, but must not ask another duty. */
    <T> T atDuty(long entries, Read read, Supplier<T> work) {
        return budget.holding(HeapRoom.Level.DUTY, entries * BYTES_PER_ENTRY, read, work);
    }
}
