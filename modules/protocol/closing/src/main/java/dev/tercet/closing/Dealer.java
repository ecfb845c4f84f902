package dev.tercet.closing;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Share;
import dev.tercet.graph.Grouping;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Erasure;
import dev.tercet.model.PackedWriter;
import dev.tercet.model.SmallHeap;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Splits a lane's records among a duty's parts. It runs on the node through which the lane reaches this site, and
 * remembers its latest results, so a record is decoded once for each duty however many parts there are.
 *
 * <p>If an epoch has any erasure, or any record for the duty, every part gets a share, even an empty one. That is how all parts agree
 * on the epochs in which they exchange messages. {@link Shares} reads them.
 *
 * <pre>
 * share  = varint: count | erasure* | varint: load | run*
 * load   = records in the largest part's share; a fraction of that unless some node has a {@link SmallHeap}
 * erasure = varint: number | varint: steps | varint: 1 if it ends surges
 * run    = varint: date | varint: count | varint: bytes | record*     every part gets one for each date in the lane
 * record = their lengths (4 bits each) | change of the smaller number, zigzag | larger number - smaller number
 * </pre>
 */
final class Dealer implements Share.Dealer {
    private record Key(FeedId lane, long epoch, long classes) {}

    /** @param shares by part; none if the duty has no records in the epoch */
    private record Deal(CompletableFuture<List<byte[]>> shares, long bytes) {}

    /** What the heap needs for an array, besides its content. */
    private static final int ARRAY_BYTES = 32;

    /** Where the heaps allow it, passes are this many times as large, since that makes each record cheaper. */
    private static final int LARGE_PASS_FACTOR = 4;

    private final Platform platform;
    private final Scheduler scheduler;
    private final Grouping grouping;
    private final LinkedHashMap<Key, Deal> recent = new LinkedHashMap<>();
    private long recentBytes;

    Dealer(Platform platform, Grouping grouping) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.grouping = grouping;
    }

    @Override
    public Chunk deal(FeedId lane, Chunk chunk, Share share) {
        List<Chunk.Item> items = new ArrayList<>();
        for (Chunk.Item item : chunk.items()) {
            List<byte[]> shares = sharesOf(new Key(lane, item.epoch(), share.classes()), item.payload());
            if (!shares.isEmpty()) {
                items.add(new Chunk.Item(item.epoch(), shares.get(share.part())));
            }
        }
        return new Chunk(chunk.through(), items);
    }

    @Override
    public void forget() {
        recent.clear();
        recentBytes = 0;
    }

    /** The work belongs to the node and not to the first reader, since the others wait for it even if that one leaves. */
    private List<byte[]> sharesOf(Key key, byte[] payload) {
        Deal deal = recent.get(key);
        if (deal == null || deal.shares.isCompletedExceptionally()) {
            forget(key);
            deal = new Deal(
                    platform.scope().async(() -> scheduler.offload(() -> split(payload, key.classes))),
                    2L * payload.length + (long) ARRAY_BYTES * grouping.groups());
            recent.put(key, deal);
            recentBytes += deal.bytes;
            while (recentBytes > platform.tuning().closing().dealtBytes && recent.size() > 1) {
                forget(recent.firstEntry().getKey());
            }
        }
        return scheduler.await(deal.shares);
    }

    private void forget(Key key) {
        Deal gone = recent.remove(key);
        recentBytes -= gone == null ? 0 : gone.bytes;
    }

    private List<byte[]> split(byte[] payload, long classes) {
        int count = EdgeCodec.count(payload, classes);
        List<Erasure> erasures = Erasure.decode(payload);
        if (count == 0 && erasures.isEmpty()) {
            return List.of();
        }
        // Every lane's records may be dealt at the same time, so they are never unpacked.
        Map<Integer, Packer[]> runs = new TreeMap<>();
        EdgeCodec.forEachByDate(payload, classes, date -> {
            // Most epochs have only one date.
            int expected = runs.isEmpty() ? count / grouping.groups() : 0;
            Packer[] byPart = runs.computeIfAbsent(
                    date,
                    _ -> Stream.generate(() -> new Packer(date, expected))
                            .limit(grouping.groups())
                            .toArray(Packer[]::new));
            return (smallers, largers, size) -> {
                for (int i = 0; i < size; i++) {
                    byPart[grouping.groupOf(smallers[i])].add(smallers[i], largers[i]);
                }
            };
        });
        List<List<Packer>> shares = IntStream.range(0, grouping.groups())
                .mapToObj(part ->
                        runs.values().stream().map(byPart -> byPart[part]).toList())
                .toList();
        int largest = shares.stream()
                .mapToInt(share -> share.stream().mapToInt(run -> run.count).sum())
                .max()
                .orElseThrow();
        int load = SmallHeap.isIn(payload) ? largest : Math.ceilDiv(largest, LARGE_PASS_FACTOR);
        return shares.stream().map(share -> pack(erasures, load, share)).toList();
    }

    private static byte[] pack(List<Erasure> erasures, int load, List<Packer> runs) {
        PackedWriter head = new PackedWriter(16).varint(erasures.size());
        erasures.forEach(
                erasure -> head.varint(erasure.number()).varint(erasure.steps()).varint(erasure.endsSurges() ? 1 : 0));
        List<PackedWriter> pieces = new ArrayList<>(List.of(head.varint(load)));
        for (Packer run : runs) {
            pieces.add(new PackedWriter(16).varint(run.date).varint(run.count).varint(run.records.size()));
            pieces.add(run.records);
        }
        return PackedWriter.join(pieces);
    }

    /** Writes one run. */
    private static final class Packer {
        private final int date;
        private final PackedWriter records;
        private int count;
        private long previous;

        Packer(int date, int expected) {
            this.date = date;
            records = new PackedWriter(16 + 9 * expected);
        }

        void add(long smaller, long larger) {
            long change = smaller - previous;
            long zigzag = change << 1 ^ change >> 63;
            int first = PackedWriter.widthOf(zigzag);
            int second = PackedWriter.widthOf(larger - smaller);
            records.fixed(first | second << 4 | zigzag << 8, 1 + first).fixed(larger - smaller, second);
            previous = smaller;
            count++;
        }
    }
}
