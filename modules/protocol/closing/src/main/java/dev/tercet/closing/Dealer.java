package dev.tercet.closing;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Share;
import dev.tercet.graph.Grouping;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.PackedReader;
import dev.tercet.model.PackedWriter;
import dev.tercet.model.SmallHeap;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Splits a lane's records among a duty's parts. It runs on the node through which the lane reaches this site, and
 * remembers its latest results, so a record is decoded once for each duty however many parts there are.
 *
 * <p>If an epoch has any erasure, or any record for the duty, every part gets a share, even an empty one. That is how all parts agree
 * on the epochs in which they exchange messages.
 *
 * <pre>
 * share  = varint: count | erasure* | varint: load | varint: count | record*
 * load   = records in the largest part's share; a fraction of that unless some node has a {@link SmallHeap}
 * erasure = varint: number | varint: steps | varint: 1 if it ends surges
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

    /** How many passes an epoch with these shares takes. All parts of the duty get the same number. */
    static int passes(List<byte[]> shares, Grouping grouping) {
        long most = shares.stream()
                .mapToLong(share -> afterErasures(share).varint())
                .sum();
        return (int) Math.max(1, Math.ceilDiv(most, grouping.passRecords()));
    }

    /** Those records of the shares that one of the passes takes. */
    static Edges unpack(List<byte[]> shares, int pass, int passes) {
        long all = shares.stream().mapToLong(share -> recordsOf(share).varint()).sum();
        long from = all * pass / passes;
        long to = all * (pass + 1) / passes;
        Edges records = new Edges((int) (to - from));
        for (byte[] share : shares) {
            PackedReader in = recordsOf(share);
            long count = in.varint();
            long smaller = 0;
            for (long i = 0, end = from < count ? Math.min(count, to) : 0; i < end; i++) {
                int lengths = (int) in.fixed(1);
                long zigzag = in.fixed(lengths & 7);
                smaller += zigzag >>> 1 ^ -(zigzag & 1);
                long larger = smaller + in.fixed(lengths >>> 4 & 7);
                if (i >= from) {
                    records.add(smaller, larger);
                }
            }
            from -= count;
            to -= count;
        }
        return records;
    }

    static List<Erasure> erasures(List<byte[]> shares) {
        List<Erasure> erasures = new ArrayList<>();
        shares.forEach(share -> erasures.addAll(readErasures(new PackedReader(share))));
        return erasures;
    }

    private static PackedReader recordsOf(byte[] share) {
        PackedReader in = afterErasures(share);
        in.varint();
        return in;
    }

    private static PackedReader afterErasures(byte[] share) {
        PackedReader in = new PackedReader(share);
        readErasures(in);
        return in;
    }

    private static List<Erasure> readErasures(PackedReader in) {
        List<Erasure> erasures = new ArrayList<>();
        for (long left = in.varint(); left > 0; left--) {
            erasures.add(new Erasure(in.varint(), (int) in.varint(), in.varint() == 1));
        }
        return erasures;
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
        Packer[] shares = new Packer[grouping.groups()];
        Arrays.setAll(shares, _ -> new Packer(count / shares.length));
        EdgeCodec.forEach(
                payload, classes, (smaller, larger) -> shares[grouping.groupOf(smaller)].add(smaller, larger));
        int largest = Arrays.stream(shares).mapToInt(share -> share.count).max().orElseThrow();
        int load = SmallHeap.isIn(payload) ? largest : Math.ceilDiv(largest, LARGE_PASS_FACTOR);
        return Arrays.stream(shares).map(share -> share.pack(erasures, load)).toList();
    }

    /** Writes one share. */
    private static final class Packer {
        private final PackedWriter records;
        private int count;
        private long previous;

        Packer(int expected) {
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

        byte[] pack(List<Erasure> erasures, int load) {
            PackedWriter out = new PackedWriter(32 + records.size()).varint(erasures.size());
            erasures.forEach(erasure ->
                    out.varint(erasure.number()).varint(erasure.steps()).varint(erasure.endsSurges() ? 1 : 0));
            return out.varint(load).varint(count).append(records).toArray();
        }
    }
}
