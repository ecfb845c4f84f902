package dev.tercet.graph;

import dev.tercet.model.Credits;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Workers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One replica of a site: all of its shards, a disk and a change log. Every message and change goes through bytes. */
final class Replica implements AutoCloseable {
    final MemoryDisk disk = new MemoryDisk();
    final List<Shard> shards = new ArrayList<>();
    /** The messages of the last half-epoch. */
    final List<byte[]> sent = new ArrayList<>();

    final List<byte[]> log = new ArrayList<>();
    /** How many the last half-epoch took. */
    int rounds;

    boolean hasFewRounds;

    /** The groups with a lower index have them. */
    int groupsWithLargeRounds;

    long bytesBetweenGroups;

    private final Duty duty;
    private final List<PageCache> caches;
    private final Workers workers;
    private final Set<Integer> frozen = new HashSet<>();

    Replica(Sharding sharding, Duty duty, long classes, long cacheBytes) {
        this(sharding, duty, classes, cacheBytes, Workers.ONE);
    }

    /** With several workers, each shard has a cache of its own. */
    Replica(Sharding sharding, Duty duty, long classes, long cacheBytes, Workers workers) {
        this.duty = duty;
        this.workers = workers;
        caches = Stream.generate(() -> new PageCache(disk, cacheBytes))
                .limit(workers.threads() == 1 ? 1 : sharding.shards())
                .toList();
        for (int shard = 0; shard < sharding.shards(); shard++) {
            shards.add(new Shard(disk.write(new FileIdentity(sharding, shard, classes, 0), Map.of()), cacheOf(shard)));
        }
    }

    ShardGroup group(Grouping grouping, int index) {
        int each = grouping.shardsPerGroup();
        return new ShardGroup(grouping, index, duty, shards.subList(index * each, (index + 1) * each), workers);
    }

    /** Returns each group's credits. */
    List<Credits> run(Grouping grouping, HalfEpoch half, Edges records) {
        return run(grouping, half, Valuation.NONE, records);
    }

    List<Credits> run(Grouping grouping, HalfEpoch half, Valuation valuation, Edges records) {
        sent.clear();
        bytesBetweenGroups = 0;
        Pass.Route route = !hasFewRounds
                ? Pass.Route.FORWARDED_FIRST
                : half.departures() ? Pass.Route.HELD : Pass.Route.FORWARDED_BESIDE;
        List<Edges> dealt = route == Pass.Route.HELD ? dealToHolders(grouping, records) : grouping.deal(records);
        List<Pass> passes = each(grouping, index -> group(grouping, index).begin(half, valuation));
        passes.stream().limit(groupsWithLargeRounds).forEach(Pass::allowLargeRounds);
        var outboxes = each(grouping, index -> passes.get(index).deduplicate(new Pass.Share(dealt.get(index), route)));
        for (rounds = 0; !outboxes.getFirst().isEmpty(); rounds++) {
            var last = outboxes;
            outboxes = each(grouping, index -> passes.get(index).exchange(deliver(last, index)));
        }
        var outcomes = each(grouping, index -> passes.get(index).finish());
        for (Pass.Outcome outcome : outcomes) {
            for (Changes changes : outcome.changes()) {
                shards.get(changes.shard()).apply(changes);
                log.add(changes.encode());
            }
        }
        return outcomes.stream().map(Pass.Outcome::credits).toList();
    }

    private List<Edges> dealToHolders(Grouping grouping, Edges records) {
        HubList hubs = new HubList(group(grouping, 0));
        List<Edges> dealt = each(grouping, _ -> new Edges(0));
        for (int i = 0; i < records.size(); i++) {
            dealt.get(hubs.holder(records.first(i), records.second(i))).add(records.first(i), records.second(i));
        }
        return dealt;
    }

    /** Between epochs, freezes, packs, rewrites or restarts some shards. */
    void disturb(Random random, long epoch) {
        for (int index = 0; index < shards.size(); index++) {
            Shard shard = shards.get(index);
            int dice = random.nextInt(10);
            // Any mix of reads may call for half pages, and any budget may allow them.
            shard.lookups += random.nextInt(3) == 0 ? 0 : 1_000_000;
            shard.resizeHalfPages(random.nextInt(5) * 12_000L);
            if (dice == 0) {
                restart(index, random.nextBoolean());
            } else if (dice < 4 && frozen.add(index)) {
                shard.freeze(epoch);
            } else if (dice < 6 && frozen.remove(index)) {
                shard.install(disk.rewrite(shard));
            } else if (dice >= 7) {
                if (!frozen.remove(index)) {
                    shard.freeze(epoch);
                }
                shard.install(shard.pack(random.nextInt(40_000_000)).get());
            }
        }
    }

    /** Undoes all later epochs, and returns the changes that it took from the log. */
    List<byte[]> rewind(long epoch) {
        List<byte[]> undone = new ArrayList<>();
        while (!log.isEmpty() && Changes.decode(log.getLast()).half().epoch() > epoch) {
            Changes changes = Changes.decode(log.getLast());
            shards.get(changes.shard()).undo(changes);
            undone.addFirst(log.removeLast());
        }
        return undone;
    }

    void rewriteAll(long epoch) {
        rewriteAll(epoch, Dates.UNFADED);
    }

    void rewriteAll(long epoch, Dates kept) {
        for (Shard shard : shards) {
            shard.freeze(epoch);
            shard.install(disk.rewrite(shard, kept));
        }
    }

    long[] hubs() {
        return shards.stream()
                .flatMapToLong(shard -> Arrays.stream(shard.neighbours(Hubs.LIST)))
                .distinct()
                .toArray();
    }

    /** From all shards, so that a stray or doubled entry shows. */
    long[] neighbours(long subscriber) {
        return shards.stream()
                .flatMapToLong(shard -> Arrays.stream(shard.neighbours(subscriber)))
                .sorted()
                .toArray();
    }

    List<Digest> digests() {
        return shards.stream().map(Shard::digest).toList();
    }

    @Override
    public void close() {
        shards.forEach(Shard::close);
        caches.forEach(PageCache::close);
    }

    private PageCache cacheOf(int shard) {
        return caches.get(shard % caches.size());
    }

    private void restart(int index, boolean keepsLayer) {
        ShardFile file = disk.open(
                shards.get(index).file().handle(),
                shards.get(index).file().identity().sharding(),
                index);
        Layer layer = keepsLayer
                ? disk.load(disk.save(shards.get(index).layer()), file).layer()
                : Layer.empty(file);
        shards.get(index).close();
        frozen.remove(index);
        Shard restarted = new Shard(file, layer, cacheOf(index));
        log.stream()
                .map(Changes::decode)
                .filter(changes -> changes.shard() == index && changes.half().epoch() > layer.span.epoch())
                .forEach(restarted::apply);
        shards.set(index, restarted);
    }

    private List<Message> deliver(List<List<Message>> outboxes, int receiver) {
        List<byte[]> encoded =
                outboxes.stream().map(outbox -> outbox.get(receiver).encode()).toList();
        sent.addAll(encoded);
        bytesBetweenGroups += encoded.stream().mapToInt(bytes -> bytes.length).sum() - encoded.get(receiver).length;
        return encoded.stream().map(Message::decode).toList();
    }

    private static <T> List<T> each(Grouping grouping, Function<Integer, T> step) {
        return IntStream.range(0, grouping.groups()).boxed().map(step).toList();
    }
}
