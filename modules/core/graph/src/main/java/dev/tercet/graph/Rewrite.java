package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Streams a shard file into a new one, a batch of pages at a time so that the caller can throttle it. It bypasses the
 * cache, and touches nothing that later epochs change. After an exception it cannot go on.
 * Dates fade on their way.
 *
 * <p>It sums the entries as they pass. Unless they match the shard's running {@link Digest}, it writes no trailer, and
 * so the new file can never be opened.
 */
public final class Rewrite {

    private static final LongList NOTHING = new LongList(0);

    private final ShardFile source;
    private final PageReader reader;
    private final Layer layer;
    private final Delta delta;
    private final Dates kept;
    private final Digest expected;
    private final ShardWriter writer;
    private final LongList merged = new LongList();
    private final LongList mergedValues = new LongList();
    private @Nullable EditedRows edited;
    private LongList deltaRow = NOTHING;
    private LongList deltaEdits = NOTHING;
    private int nextInDeltaRow;
    /** The key of the delta's next row, or the largest long if there is none. */
    private long deltaKey = Long.MAX_VALUE;

    /** Where the present piece of that row ends. */
    private long deltaThrough;

    private int nextPage;

    Rewrite(
            ShardFile source,
            PageReader reader,
            Layer layer,
            Delta delta,
            Dates kept,
            Digest expected,
            ShardWriter writer) {
        this.source = source;
        this.reader = reader;
        this.layer = layer;
        this.delta = delta;
        this.kept = kept;
        this.expected = expected;
        this.writer = writer;
    }

    /** Does the next piece of work. Returns false once the new file is complete, and must then not be called again. */
    public boolean advance() {
        if (nextPage == 0) {
            edited = new EditedRows(layer, delta);
            loadDeltaRow();
        }
        int end = Math.min(source.dataPages(), nextPage + ShardFile.BATCH_PAGES);
        source.scan(reader, nextPage, end, kept, this::merge);
        nextPage = end;
        if (end < source.dataPages()) {
            return true;
        }
        emitDeltaBefore(Long.MAX_VALUE);
        Corrupt.unless(
                expected.equals(writer.digest()),
                "the entries of shard " + source.identity().shard() + " do not match its running checksum");
        writer.finish();
        return false;
    }

    /** The delta's neighbours beyond this piece of the row are left for the next piece, or the next row. */
    private void merge(long key, LongList neighbours, LongList values) {
        emitDeltaBefore(key);
        long last = neighbours.values[neighbours.size - 1];
        int from = 0;
        while (deltaKey == key && deltaThrough < last) {
            int to = LongList.firstAfter(neighbours.values, from, neighbours.size, deltaThrough);
            emitEdited(key, neighbours, values, from, to, deltaRow.size);
            loadDeltaRow();
            from = to;
        }
        int end = deltaKey == key
                ? LongList.lowerBound(deltaRow.values, nextInDeltaRow, deltaRow.size, last + 1)
                : nextInDeltaRow;
        if (end == nextInDeltaRow) {
            writer.add(key, neighbours.values, values.values, from, neighbours.size);
        } else {
            emitEdited(key, neighbours, values, from, neighbours.size, end);
        }
    }

    private void emitDeltaBefore(long key) {
        while (deltaKey < key) {
            emitEdited(deltaKey, NOTHING, NOTHING, 0, 0, deltaRow.size);
            loadDeltaRow();
        }
    }

    private void loadDeltaRow() {
        EditedRows rows = Objects.requireNonNull(edited);
        deltaKey = rows.read();
        deltaThrough = rows.through();
        deltaRow = rows.neighbours;
        deltaEdits = rows.edits;
        nextInDeltaRow = 0;
    }

    /** Merges a range of the stored entries with the delta's row, up to a place in that. */
    private void emitEdited(long key, LongList neighbours, LongList values, int first, int stored, int deltaEnd) {
        merged.reserve(stored + deltaEnd - nextInDeltaRow);
        mergedValues.reserve(stored + deltaEnd - nextInDeltaRow);
        long[] oldNeighbours = neighbours.values;
        long[] oldValues = values.values;
        long[] newNeighbours = merged.values;
        long[] newValues = mergedValues.values;
        int from = first;
        int size = 0;
        for (int edit = nextInDeltaRow; edit < deltaEnd; edit++) {
            long neighbour = deltaRow.values[edit];
            while (from < stored && oldNeighbours[from] < neighbour) {
                newNeighbours[size] = oldNeighbours[from];
                newValues[size++] = oldValues[from++];
            }
            boolean isStored = from < stored && oldNeighbours[from] == neighbour;
            long state = Value.then(isStored ? Value.gain(oldValues[from++]) : 0, deltaEdits.values[edit]);
            newNeighbours[size] = neighbour;
            newValues[size] = Value.faded(state, kept);
            size += Value.isPresent(state) ? 1 : 0;
        }
        nextInDeltaRow = deltaEnd;
        System.arraycopy(oldNeighbours, from, newNeighbours, size, stored - from);
        System.arraycopy(oldValues, from, newValues, size, stored - from);
        writer.add(key, newNeighbours, newValues, 0, size + stored - from);
    }
}
