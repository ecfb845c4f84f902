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
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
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
 * share  = varint: count | erasure* | varint: count | record*
 * erasure = varint: number | varint: steps
 * record = varint: change of the smaller number, zigzag | varint: larger number - smaller number
 * </pre>
 */
final class Dealer implements Share.Dealer {
    private record Key(FeedId lane, long epoch, long classes) {}

    /** @param shares by part; none if the duty has no records in the epoch */
    private record Deal(CompletableFuture<List<byte[]>> shares, long bytes) {}

    /** What the heap needs for an array, besides its content. */
    private static final int ARRAY_BYTES = 32;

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

    static Edges unpack(List<byte[]> shares) {
        Edges records = new Edges(shares.stream()
                .mapToInt(share -> (int) recordsOf(share).varint())
                .sum());
        for (byte[] share : shares) {
            PackedReader in = recordsOf(share);
            long smaller = 0;
            for (long left = in.varint(); left > 0; left--) {
                long zigzag = in.varint();
                smaller += zigzag >>> 1 ^ -(zigzag & 1);
                records.add(smaller, smaller + in.varint());
            }
        }
        return records;
    }

    static List<Erasure> erasures(List<byte[]> shares) {
        List<Erasure> erasures = new ArrayList<>();
        shares.forEach(share -> erasures.addAll(readErasures(new PackedReader(share))));
        return erasures;
    }

    private static PackedReader recordsOf(byte[] share) {
        PackedReader in = new PackedReader(share);
        readErasures(in);
        return in;
    }

    private static List<Erasure> readErasures(PackedReader in) {
        List<Erasure> erasures = new ArrayList<>();
        for (long left = in.varint(); left > 0; left--) {
            erasures.add(new Erasure(in.varint(), (int) in.varint()));
        }
        return erasures;
    }

    static byte[] pack(List<Erasure> erasures, Edges records) {
        PackedWriter out = new PackedWriter(16 + 8 * records.size()).varint(erasures.size());
        erasures.forEach(erasure -> out.varint(erasure.number()).varint(erasure.steps()));
        out.varint(records.size());
        long smaller = 0;
        for (int i = 0; i < records.size(); i++) {
            long change = records.first(i) - smaller;
            smaller = records.first(i);
            out.varint(change << 1 ^ change >> 63).varint(records.second(i) - smaller);
        }
        return out.toArray();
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
        Edges records = new Edges(0);
        EdgeCodec.decode(payload, classes, records);
        List<Erasure> erasures = Erasure.decode(payload);
        return records.size() == 0 && erasures.isEmpty()
                ? List.of()
                : grouping.deal(records).stream()
                        .map(share -> pack(erasures, share))
                        .toList();
    }
}
