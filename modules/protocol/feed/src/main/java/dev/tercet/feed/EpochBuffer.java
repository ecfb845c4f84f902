package dev.tercet.feed;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.FeedTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The epochs after {@link #start} and through {@link #through}, in memory. */
public final class EpochBuffer implements FeedSource {
    private final TreeMap<Long, byte[]> payloads = new TreeMap<>();
    private final Signal grown;
    private final FeedTuning tuning;
    private long start;
    private long through;
    private long bytes;

    public EpochBuffer(Platform platform, long start) {
        this.grown = new Signal(platform.scheduler());
        this.tuning = platform.tuning().feed();
        this.start = start;
        this.through = start;
    }

    public long start() {
        return start;
    }

    public long through() {
        return through;
    }

    public long bytes() {
        return bytes;
    }

    public long bytesAfter(long epoch) {
        long later = 0;
        for (byte[] payload : payloads.tailMap(epoch, false).values()) {
            later += payload.length;
        }
        return later;
    }

    public void append(Chunk chunk) {
        for (Chunk.Item item : chunk.items()) {
            if (item.epoch() <= through || item.epoch() > chunk.through()) {
                throw new IllegalStateException("epoch " + item.epoch() + " is out of order after " + through);
            }
            payloads.put(item.epoch(), item.payload());
            bytes += item.payload().length;
            through = item.epoch();
        }
        through = Math.max(through, chunk.through());
        grown.fire();
    }

    /** Forgets the epochs through the given one, which may lie beyond the end. */
    public void dropThrough(long epoch) {
        while (!payloads.isEmpty() && payloads.firstKey() <= epoch) {
            bytes -= payloads.pollFirstEntry().getValue().length;
        }
        start = Math.max(start, epoch);
        through = Math.max(through, epoch);
    }

    /** Forgets the oldest epochs, but none after {@code limit}, until at most so many bytes are left. */
    public void shrink(long maxBytes, long limit) {
        while (bytes > maxBytes && payloads.firstKey() <= limit) {
            dropThrough(payloads.firstKey());
        }
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        grown.await(() -> through > after, tuning.heartbeatMillis);
        if (after < start) {
            throw new TercetException(ErrorCode.TRIMMED, "epochs through " + start + " are gone");
        }
        List<Chunk.Item> items = new ArrayList<>();
        long size = 0;
        for (Map.Entry<Long, byte[]> entry : payloads.tailMap(after, false).entrySet()) {
            items.add(new Chunk.Item(entry.getKey(), entry.getValue()));
            size += entry.getValue().length;
            if (size >= tuning.chunkBytes) {
                return new Chunk(entry.getKey(), items).select(tags);
            }
        }
        return new Chunk(Math.max(after, through), items).select(tags);
    }

    /** The payload of one epoch, or null. */
    byte @Nullable [] payload(long epoch) {
        return payloads.get(epoch);
    }

    /** The first epoch that holds something, or {@link Long#MAX_VALUE}. */
    long firstEpoch() {
        return payloads.isEmpty() ? Long.MAX_VALUE : payloads.firstKey();
    }
}
