package dev.tercet.experiments.neighbour;

import dev.tercet.model.Dates;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Duty;
import dev.tercet.graph.FileIdentity;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.HalfEpoch;
import dev.tercet.graph.Message;
import dev.tercet.graph.PageCache;
import dev.tercet.graph.PageReader;
import dev.tercet.graph.Pass;
import dev.tercet.graph.Rewrite;
import dev.tercet.graph.Shard;
import dev.tercet.graph.ShardFile;
import dev.tercet.graph.ShardGroup;
import dev.tercet.graph.ShardWriter;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.KeyOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A site on shard files, with all of its groups on one thread. Messages between different groups go through bytes. */
final class FileSite implements AutoCloseable {
    private static final int SHARDS_PER_GROUP = 16;

    final PageCache cache;
    long messageBytes;
    long changeBytes;

    final DirectFiles files = new DirectFiles();
    private final Grouping grouping;
    private final List<Shard> shards = new ArrayList<>();
    private final List<ShardGroup> groups;
    private long epoch;

    /**
     * Writes the history straight to files.
     *
     * @param history distinct edges
     * @param cacheShare the cache's size as a share of the files'
     */
    FileSite(Duty duty, long seed, int groupCount, Edges history, double cacheShare) throws IOException {
        Sharding sharding = new Sharding(seed, SHARDS_PER_GROUP * groupCount);
        List<Edges> entries =
                Stream.generate(() -> new Edges(0)).limit(sharding.shards()).toList();
        for (int i = 0; i < history.size(); i++) {
            addEntry(entries, sharding, history.first(i), history.second(i));
            addEntry(entries, sharding, history.second(i), history.first(i));
        }
        List<ShardFile> written = new ArrayList<>();
        for (Edges ofShard : entries) {
            FileIdentity identity = new FileIdentity(sharding, written.size(), 0, 0);
            written.add(files.write(identity, sink -> writeSorted(ofShard, new ShardWriter(identity, sink))));
        }
        long pages = written.stream().mapToLong(ShardFile::pages).sum();
        cache = new PageCache(files, (long) (cacheShare * pages + 4) * PageReader.PAGE_BYTES);
        written.forEach(file -> shards.add(new Shard(file, cache)));
        grouping = Grouping.ofParts(sharding, groupCount);
        groups = eachGroup(group -> new ShardGroup(
                grouping, group, duty, shards.subList(group * SHARDS_PER_GROUP, (group + 1) * SHARDS_PER_GROUP)));
    }

    List<Credits> apply(Edges records) {
        HalfEpoch half = HalfEpoch.arrivalsOf(++epoch);
        List<Edges> dealt = groups.size() == 1 ? List.of(records) : grouping.deal(records);
        List<Pass> passes = eachGroup(group -> groups.get(group).begin(half));
        var outboxes = eachGroup(group -> passes.get(group).deduplicate(dealt.get(group)));
        while (!outboxes.getFirst().isEmpty()) {
            var last = outboxes;
            outboxes = eachGroup(group -> passes.get(group).exchange(deliver(last, group)));
        }
        return eachGroup(group -> {
            Pass.Outcome outcome = passes.get(group).finish();
            for (Changes changes : outcome.changes()) {
                shards.get(changes.shard()).apply(changes);
                changeBytes += changes.encode().length;
            }
            return outcome.credits();
        });
    }

    void rewrite() throws IOException {
        for (Shard shard : shards) {
            shard.freeze(epoch);
            shard.install(files.write(shard.file().identity(), sink -> {
                Rewrite rewrite = shard.rewrite(files, sink, Dates.UNFADED);
                boolean unfinished = true;
                while (unfinished) {
                    unfinished = rewrite.advance();
                }
            }));
        }
    }

    long sum(ToLongFunction<Shard> figure) {
        return shards.stream().mapToLong(figure).sum();
    }

    @Override
    public void close() throws IOException {
        shards.forEach(Shard::close);
        cache.close();
        files.close();
    }

    private List<Message> deliver(List<List<Message>> outboxes, int receiver) {
        return eachGroup(sender -> {
            Message message = outboxes.get(sender).get(receiver);
            if (sender == receiver) {
                return message;
            }
            byte[] bytes = message.encode();
            messageBytes += bytes.length;
            return Message.decode(bytes);
        });
    }

    private <T> List<T> eachGroup(IntFunction<T> step) {
        return IntStream.range(0, grouping.groups()).mapToObj(step).toList();
    }

    private static void addEntry(List<Edges> byShard, Sharding sharding, long subscriber, long neighbour) {
        long key = sharding.key(subscriber);
        byShard.get(sharding.shardOfKey(key)).add(key, neighbour);
    }

    /** Two stable sorts: by neighbour, and then by key. */
    private static void writeSorted(Edges entries, ShardWriter writer) {
        long[] neighbours = new long[entries.size()];
        Arrays.setAll(neighbours, entries::second);
        int[] byNeighbour = KeyOrder.sort(neighbours, neighbours.length);
        long[] keys = new long[entries.size()];
        Arrays.setAll(keys, i -> entries.first(byNeighbour[i]));
        int[] byKey = KeyOrder.sort(keys, keys.length);
        for (int i = 0; i < keys.length; i++) {
            writer.add(keys[i], neighbours[byKey[i]]);
        }
        writer.finish();
    }
}
