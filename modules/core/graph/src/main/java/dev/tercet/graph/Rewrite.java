package dev.tercet.graph;

import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import org.jspecify.annotations.Nullable;

/**
 * Streams a shard file into a new one, a batch of pages at a time so that the caller can throttle it. It bypasses the
 * cache, and touches nothing that later epochs change. After an exception it cannot go on.
 *
 * <p>It sums the entries as they pass. Unless they match the shard's running {@link Digest}, it writes no trailer, and
 * so the new file can never be opened.
 */
public final class Rewrite {
    private interface Filter {
        boolean keeps(long key, long neighbour);
    }

    private final ShardFile source;
    private final PageReader reader;
    private final @Nullable Delta delta;
    private final AgeCursor ages;
    private final Digest expected;
    private final Filter filter;
    private final ShardWriter writer;
    private final LongList deltaRow = new LongList();
    private final LongList scratch = new LongList();
    private long[] deltaKeys = {};
    private int nextDeltaKey;
    private int nextInDeltaRow;
    /** The key of the delta's next entry, or the largest long if there is none. */
    private long deltaKey = Long.MAX_VALUE;

    private int nextPage;
    private long entries;
    private long checksum;

    private Rewrite(
            ShardFile source,
            PageReader reader,
            @Nullable Delta delta,
            Delta ages,
            Digest expected,
            Filter filter,
            ShardWriter writer) {
        this.source = source;
        this.reader = reader;
        this.delta = delta;
        this.ages = new AgeCursor(ages);
        this.expected = expected;
        this.filter = filter;
        this.writer = writer;
    }

    static Rewrite merging(
            ShardFile source, PageReader reader, Delta delta, Delta ages, Digest expected, ShardWriter writer) {
        return new Rewrite(source, reader, delta, ages, expected, (_, _) -> true, writer);
    }

    /** Copies some of a file's classes, for a site that takes over only those. */
    public static Rewrite filtering(ShardFile source, PageReader reader, Homes homes, long classes, PageSink sink) {
        FileIdentity old = source.identity();
        if ((classes & ~old.classes()) != 0) {
            throw new IllegalArgumentException("the file does not hold all of those classes");
        }
        FileIdentity identity = new FileIdentity(old.sharding(), old.shard(), classes, old.epoch());
        Filter filter = (key, neighbour) -> old.sharding().number(key) > Numbers.MAX
                || identity.holds(homes.edgeClass(old.sharding().number(key), neighbour));
        return new Rewrite(source, reader, null, new Delta(), source.digest(), filter, new ShardWriter(identity, sink));
    }

    /** Does the next piece of work. Returns false once the new file is complete, and must then not be called again. */
    public boolean advance() {
        if (nextPage == 0 && delta != null) {
            deltaKeys = delta.sortedKeys();
            loadDeltaRow();
        }
        int end = Math.min(source.dataPages(), nextPage + ShardFile.BATCH_PAGES);
        source.scan(reader, nextPage, end, this::merge);
        nextPage = end;
        if (end < source.dataPages()) {
            return true;
        }
        while (deltaKey != Long.MAX_VALUE) {
            emitFromDelta();
        }
        Corrupt.unless(
                expected.equals(new Digest(entries, checksum)),
                "the entries of shard " + source.identity().shard() + " do not match its running checksum");
        writer.finish();
        return false;
    }

    private void merge(long key, long neighbour, int age) {
        while (deltaKey < key || deltaKey == key && deltaRow.values[nextInDeltaRow] < neighbour) {
            emitFromDelta();
        }
        boolean removed = deltaKey == key && deltaRow.values[nextInDeltaRow] == neighbour;
        if (removed) {
            skipInDelta();
        } else {
            emit(key, neighbour, age);
        }
    }

    private void emitFromDelta() {
        emit(deltaKey, deltaRow.values[nextInDeltaRow], Ages.NONE);
        skipInDelta();
    }

    private void skipInDelta() {
        if (++nextInDeltaRow == deltaRow.size) {
            loadDeltaRow();
        }
    }

    private void loadDeltaRow() {
        deltaKey = Long.MAX_VALUE;
        deltaRow.size = 0;
        // A long row may be empty, if its tail cancels its body.
        while (deltaRow.size == 0 && delta != null && nextDeltaKey < deltaKeys.length) {
            long key = deltaKeys[nextDeltaKey++];
            delta.overlay(delta.find(key), deltaRow, scratch);
            deltaKey = deltaRow.size == 0 ? Long.MAX_VALUE : key;
            nextInDeltaRow = 0;
        }
    }

    private void emit(long key, long neighbour, int storedAge) {
        int age = storedAge ^ ages.differenceAt(key, neighbour);
        entries++;
        checksum += Digest.hash(key, neighbour) + Digest.hashOfAge(key, neighbour, age);
        if (filter.keeps(key, neighbour)) {
            writer.add(key, neighbour, age);
        }
    }
}
