package dev.tercet.experiments.core;

import dev.tercet.graph.FileIdentity;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.PageCache;
import dev.tercet.graph.PageReader;
import dev.tercet.graph.Rewrite;
import dev.tercet.graph.Shard;
import dev.tercet.graph.ShardFile;
import dev.tercet.graph.ShardWriter;
import dev.tercet.model.Dates;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** Shard files that lie on the heap. */
final class HeapFiles implements PageReader {
    private final List<MemorySegment> files = new ArrayList<>();

    @Override
    public void read(List<Read> batch) {
        for (Read read : batch) {
            read.into().copyFrom(files.get(read.file()).asSlice((long) read.page() * PAGE_BYTES, PAGE_BYTES));
        }
    }

    List<Shard> emptyShards(Grouping grouping, int index, long cacheBytes) {
        List<Shard> shards = new ArrayList<>();
        PageCache cache = new PageCache(this, cacheBytes);
        for (int i = 0; i < grouping.shardsPerGroup(); i++) {
            FileIdentity identity = new FileIdentity(grouping.sharding(), index * grouping.shardsPerGroup() + i, 0, 0);
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            new ShardWriter(identity, out::writeBytes).finish();
            shards.add(new Shard(open(out, identity), cache));
        }
        return shards;
    }

    void rewrite(Shard frozen) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (Rewrite rewrite = frozen.rewrite(this, out::writeBytes, Dates.UNFADED); rewrite.advance(); ) {}
        frozen.install(open(out, frozen.file().identity()));
    }

    private ShardFile open(ByteArrayOutputStream written, FileIdentity identity) {
        files.add(MemorySegment.ofArray(written.toByteArray()));
        return ShardFile.open(this, files.size() - 1, written.size(), identity.sharding(), identity.shard());
    }
}
