package dev.tercet.graph;

import java.util.function.BiConsumer;

/**
 * Walks the rows of a layer and of the frozen delta above it, in the order of their keys. It changes neither. A hub's row
 * may have millions of edits, so rows come in pieces.
 */
final class EditedRows {
    /** The key after the last row. */
    static final long END = Long.MAX_VALUE;

    /** About so many edits of each layer. */
    static final int PIECE = 1 << 14;

    /** The piece that was last {@link #read}: its ascending neighbours, and the edit of each, which is never 0. */
    final LongList neighbours = new LongList();

    final LongList edits = new LongList();

    private final Layer layer;
    private final Delta delta;
    private final long[] deltaKeys;
    private final Prefetch prefetch = new Prefetch();
    private final LongList earlier = new LongList();
    private final LongList earlierEdits = new LongList();
    private final LongList later = new LongList();
    private final LongList laterEdits = new LongList();
    private int nextDeltaKey;
    private long nextRow;
    /** The greatest neighbour that the last piece could have, or {@link #END} if it has ended its row. */
    private long through = END;

    EditedRows(Layer layer, Delta delta) {
        this.layer = layer;
        this.delta = delta;
        deltaKeys = delta.sortedKeys();
        nextRow = layer.start;
    }

    /**
     * Joins all rows into a new layer.
     *
     * @param date about now. It becomes the base date, unless the old layer has rows that count from another.
     */
    Layer pack(Layer.Span span, int date) {
        int baseDate = layer.isEmpty() ? date : layer.baseDate;
        LayerBlock block = new LayerBlock(layer.end - layer.start + (long) Integer.BYTES * deltaKeys.length);
        try {
            int rows = 0;
            PackedRow.Writer writer = new PackedRow.Writer(baseDate);
            while (true) {
                long untouched = nextRow;
                for (long touched = deltaKey(); layerKey() < touched; rows++) {
                    nextRow = PackedRow.end(nextRow);
                }
                block.append(untouched, nextRow);
                if (Math.min(layerKey(), deltaKey()) == END) {
                    return new Layer(span, baseDate, block, rows);
                }
                rows += packRow(writer, block) ? 1 : 0;
            }
        } catch (RuntimeException | Error e) {
            block.close();
            throw e;
        }
    }

    /** Returns false if the next row has come to nothing. One of several pieces is read twice. */
    private boolean packRow(PackedRow.Writer writer, LayerBlock block) {
        long firstRow = nextRow;
        int firstDeltaKey = nextDeltaKey;
        long key = read();
        boolean isWhole = through == END;
        forEachPiece(writer::measure);
        if (writer.size() == 0) {
            return false;
        }
        if (!isWhole) {
            nextRow = firstRow;
            nextDeltaKey = firstDeltaKey;
            read();
        }
        writer.begin(block.reserve(PackedRow.mostBytes(writer.size())), key);
        forEachPiece(writer::append);
        block.setEnd(writer.finish());
        return true;
    }

    /** From the present piece to the end of its row. */
    private void forEachPiece(BiConsumer<LongList, LongList> visitor) {
        visitor.accept(neighbours, edits);
        while (through != END) {
            read();
            visitor.accept(neighbours, edits);
        }
    }

    long through() {
        return through;
    }

    /** Reads the next piece, which may have come to nothing, and returns its key. */
    long read() {
        long key = Math.min(layerKey(), deltaKey());
        long after = through == END ? 0 : through;
        long packed = key != END && key == layerKey() ? nextRow : PackedRow.EMPTY;
        boolean isInDelta = key != END && key == deltaKey();
        earlier.size = later.size = 0;
        through = layer.endOfPiece(packed, after, PIECE);
        if (isInDelta) {
            if (nextDeltaKey % Rows.BATCH == 0) {
                delta.prefetchRows(
                        deltaKeys, nextDeltaKey, Math.min(deltaKeys.length, nextDeltaKey + Rows.BATCH), prefetch);
            }
            long slot = delta.find(key);
            through = Math.min(through, delta.endOfPiece(slot, after, PIECE));
            delta.read(slot, after, through, later, laterEdits);
            nextDeltaKey += through == END ? 1 : 0;
        }
        if (packed != PackedRow.EMPTY) {
            int from = after == 0 ? 0 : PackedRow.lowerBound(packed, 0, after + 1);
            int to = through == END ? PackedRow.size(packed) : PackedRow.lowerBound(packed, from, through + 1);
            PackedRow.read(packed, from, to, layer.baseDate, earlier, earlierEdits);
            nextRow = through == END ? PackedRow.end(packed) : packed;
        }
        join();
        return key;
    }

    private void join() {
        neighbours.size = edits.size = 0;
        neighbours.reserve(earlier.size + later.size);
        edits.reserve(earlier.size + later.size);
        int size = 0;
        for (int a = 0, b = 0; a < earlier.size || b < later.size; ) {
            long first = a < earlier.size ? earlier.values[a] : END;
            long second = b < later.size ? later.values[b] : END;
            long edit = Value.then(
                    first <= second ? earlierEdits.values[a++] : 0, second <= first ? laterEdits.values[b++] : 0);
            neighbours.values[size] = Math.min(first, second);
            edits.values[size] = edit;
            size += edit == 0 ? 0 : 1;
        }
        neighbours.size = edits.size = size;
    }

    private long layerKey() {
        return nextRow < layer.end ? PackedRow.key(nextRow) : END;
    }

    private long deltaKey() {
        return nextDeltaKey < deltaKeys.length ? deltaKeys[nextDeltaKey] : END;
    }
}
