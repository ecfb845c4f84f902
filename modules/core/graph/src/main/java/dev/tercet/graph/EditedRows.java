package dev.tercet.graph;

/** Walks the rows of a layer and of the frozen delta above it, in the order of their keys. It changes neither. */
final class EditedRows {
    /** The key after the last row. */
    static final long END = Long.MAX_VALUE;

    /** The row that was last {@link #read}: its ascending neighbours, and the edit of each, which is never 0. */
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
            while (true) {
                long untouched = nextRow;
                for (long touched = deltaKey(); layerKey() < touched; rows++) {
                    nextRow = PackedRow.end(nextRow);
                }
                block.append(untouched, nextRow);
                long key = read();
                if (key == END) {
                    return new Layer(span, baseDate, block, rows);
                }
                if (neighbours.size > 0) {
                    long row = block.reserve(PackedRow.mostBytes(neighbours.size));
                    block.setEnd(PackedRow.write(row, key, baseDate, neighbours, edits));
                    rows++;
                }
            }
        } catch (RuntimeException | Error e) {
            block.close();
            throw e;
        }
    }

    /** Reads the next row, which may have come to nothing, and returns its key. */
    long read() {
        long key = Math.min(layerKey(), deltaKey());
        earlier.size = later.size = 0;
        if (key != END && key == layerKey()) {
            PackedRow.read(nextRow, layer.baseDate, earlier, earlierEdits);
            nextRow = PackedRow.end(nextRow);
        }
        if (key != END && key == deltaKey()) {
            if (nextDeltaKey % Rows.BATCH == 0) {
                delta.prefetchRows(
                        deltaKeys, nextDeltaKey, Math.min(deltaKeys.length, nextDeltaKey + Rows.BATCH), prefetch);
            }
            delta.read(delta.find(deltaKeys[nextDeltaKey++]), later, laterEdits);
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
