package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Dates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Files in memory, which a test may damage. It counts what is read. */
final class MemoryDisk implements PageReader {
    final List<List<byte[]>> files = new ArrayList<>();
    long pagesRead;
    long batches;
    boolean failing;

    @Override
    public synchronized void read(List<Read> batch) {
        if (failing) {
            throw new UncheckedIOException(new IOException("the disk is away"));
        }
        batches++;
        for (Read read : batch) {
            assertThat(read.into().address() % PAGE_BYTES).isZero();
            read.into().copyFrom(MemorySegment.ofArray(files.get(read.file()).get(read.page())));
            pagesRead++;
        }
    }

    /** Returns the new file's handle. */
    int add(List<byte[]> pages) {
        files.add(pages);
        return files.size() - 1;
    }

    ShardFile open(int handle, Sharding sharding, int shard) {
        return ShardFile.open(this, handle, (long) files.get(handle).size() * PAGE_BYTES, sharding, shard);
    }

    /** @param rows ascending neighbours by subscriber */
    ShardFile write(FileIdentity identity, Map<Long, long[]> rows) {
        Map<Long, long[]> byKey = new TreeMap<>();
        rows.forEach((subscriber, row) -> byKey.put(identity.sharding().key(subscriber), row));
        List<byte[]> pages = new ArrayList<>();
        ShardWriter writer = new ShardWriter(identity, pages::add);
        byKey.forEach((key, row) -> Arrays.stream(row).forEach(neighbour -> writer.add(key, neighbour)));
        writer.finish();
        return open(add(pages), identity.sharding(), identity.shard());
    }

    ShardFile rewrite(Shard shard) {
        return rewrite(shard, Dates.UNFADED);
    }

    ShardFile rewrite(Shard shard, Dates kept) {
        List<byte[]> pages = new ArrayList<>();
        complete(shard.rewrite(this, pages::add, kept));
        FileIdentity identity = shard.file().identity();
        return open(add(pages), identity.sharding(), identity.shard());
    }

    List<byte[]> save(Layer layer) {
        List<byte[]> pages = new ArrayList<>();
        new LayerFile(layer, 0).write(pages::add);
        return pages;
    }

    LayerFile load(List<byte[]> pages, ShardFile below) {
        return LayerFile.read(this, add(pages), (long) pages.size() * PAGE_BYTES, below);
    }

    List<byte[]> pagesOf(ShardFile file) {
        return files.get(file.handle());
    }

    static void complete(Rewrite rewrite) {
        boolean unfinished = true;
        while (unfinished) {
            unfinished = rewrite.advance();
        }
    }
}
