package dev.tercet.graph;

/**
 * Streams a shard file into a new one, a batch of pages at a time so that the caller can throttle it. It bypasses the
 * cache, and touches nothing that later epochs change. After an exception it cannot go on.
 *
 * <p>It sums the entries as they pass. Unless they match the shard's running {@link Digest}, it writes no trailer, and
 * so the new file can never be opened.
 */
public final class Rewrite {
    private static final LongList NO_AGES = new LongList(0);

    private final ShardFile source;
    private final PageReader reader;
    private final Delta delta;
    private final AgeCursor ages;
    private final Digest expected;
    private final ShardWriter writer;
    private final LongList deltaRow = new LongList();
    private final LongList scratch = new LongList();
    private final Prefetch prefetch = new Prefetch();
    private long[] deltaKeys = {};
    private int nextDeltaKey;
    private int nextInDeltaRow;
    /** The key of the delta's next row, or the largest long if there is none. */
    private long deltaKey = Long.MAX_VALUE;

    private int nextPage;

    Rewrite(ShardFile source, PageReader reader, Delta delta, Delta ages, Digest expected, ShardWriter writer) {
        this.source = source;
        this.reader = reader;
        this.delta = delta;
        this.ages = new AgeCursor(ages);
        this.expected = expected;
        this.writer = writer;
    }

    /** Does the next piece of work. Returns false once the new file is complete, and must then not be called again. */
    public boolean advance() {
        if (nextPage == 0) {
            deltaKeys = delta.sortedKeys();
            loadDeltaRow();
        }
        int end = Math.min(source.dataPages(), nextPage + ShardFile.BATCH_PAGES);
        source.scan(reader, nextPage, end, this::merge);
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
    private void merge(long key, LongList neighbours, LongList storedAges) {
        emitDeltaBefore(key);
        if (deltaKey == key) {
            long last = neighbours.values[neighbours.size - 1];
            int end = LongList.lowerBound(deltaRow.values, nextInDeltaRow, deltaRow.size, last + 1);
            neighbours.flip(deltaRow.values, nextInDeltaRow, end);
            nextInDeltaRow = end;
        }
        emit(key, neighbours.values, 0, neighbours.size, storedAges);
    }

    private void emitDeltaBefore(long key) {
        while (deltaKey < key) {
            emit(deltaKey, deltaRow.values, nextInDeltaRow, deltaRow.size, NO_AGES);
            loadDeltaRow();
        }
    }

    private void loadDeltaRow() {
        deltaKey = Long.MAX_VALUE;
        if (nextDeltaKey < deltaKeys.length) {
            if (nextDeltaKey % Rows.BATCH == 0) {
                delta.prefetchRows(
                        deltaKeys, nextDeltaKey, Math.min(deltaKeys.length, nextDeltaKey + Rows.BATCH), prefetch);
            }
            deltaKey = deltaKeys[nextDeltaKey++];
            deltaRow.size = 0;
            delta.overlay(delta.find(deltaKey), deltaRow, scratch);
            nextInDeltaRow = 0;
        }
    }

    private void emit(long key, long[] neighbours, int from, int to, LongList storedAges) {
        byte[] rowAges = ages.of(key, neighbours, from, to, storedAges);
        writer.add(key, neighbours, rowAges, from, to);
    }
}
