package dev.tercet.feed;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads several feeds in step. An epoch is returned only when every feed has reached it, never because of a timeout. */
public final class Merge implements AutoCloseable {
    /** @param payloads one for each feed that has something in the epoch, in the order that the feeds were added */
    public record Epoch(long epoch, List<byte[]> payloads) {}

    /** The epochs through {@code through} that hold something. */
    public record Step(long through, List<Epoch> epochs) {}

    private final Feeds feeds;
    private final Platform platform;
    private final Scope scope;
    private final Signal moved;
    private final List<EpochBuffer> inputs = new ArrayList<>();
    private final StepSize stepSize;
    private final LongConsumer heap;
    private Consumer<Chunk> watcher = _ -> {};
    private long bufferedBytes;
    private long stepBytes;
    private long cursor;
    private boolean readsLanes;
    private @Nullable TercetException failure;

    Merge(Platform platform, Feeds feeds, Scope scope, long after) {
        this.feeds = feeds;
        this.platform = platform;
        this.stepSize = new StepSize(platform.tuning().feed());
        this.scope = scope;
        this.moved = new Signal(platform.scheduler());
        this.heap = platform.heap().gauge(scope);
        this.cursor = after;
    }

    /** Adds a feed, wherever it is served. */
    public Merge add(FeedId feed, long tags) {
        // Only a replica reads a change log, and it gains nothing from its own.
        return add(Want.toConsume(feed, tags, null, feed.kind() == FeedId.Kind.CHANGES));
    }

    /** Adds a feed that this node serves too, but is catching up on. */
    public Merge addFromOtherReplicas(FeedId feed, long tags) {
        return add(Want.toConsume(feed, tags, null, true));
    }

    /** Adds one part's share of a lane. The classes are those that cross the link, and must include the share's. */
    public Merge addShare(FeedId lane, long classes, Share share) {
        return add(Want.toConsume(lane, classes, share, false));
    }

    /** Adds one source on this node, for which no other replica may stand in. */
    public Merge add(FeedSource source, long tags) {
        EpochBuffer input = newInput();
        Consumer<Chunk> sink = sinkOf(input);
        scope.spawn("read own log", () -> {
            try {
                while (true) {
                    sink.accept(source.read(input.through(), tags, FeedSource.NO_SITE));
                }
            } catch (TercetException e) {
                fail(e);
            }
        });
        return this;
    }

    /** Shows it each feed's chunks as they arrive, which is before their epochs are complete. It must not wait. */
    public void watch(Consumer<Chunk> arrivals) {
        watcher = arrivals;
    }

    /**
     * The next epochs, ending with the one that takes them past {@code maxBytes}, or sooner for a slow reader. If the
     * time runs out, an empty step that has not moved.
     *
     * @throws TercetException TRIMMED if a feed no longer has them, or whatever a local source threw
     */
    public Step next(long maxBytes, long timeoutMillis) {
        return next(maxBytes, timeoutMillis, Long.MAX_VALUE);
    }

    /** The same, but no further than the given epoch. */
    public Step next(long maxBytes, long timeoutMillis, long lastEpoch) {
        long limitBytes =
                Math.min(maxBytes, stepSize.nextBytes(platform.scheduler().monotonicMillis()));
        moved.await(() -> complete() > cursor || failure != null, timeoutMillis);
        if (failure != null) {
            throw failure;
        }
        long complete = Math.min(complete(), lastEpoch);
        List<Epoch> epochs = new ArrayList<>();
        long bytes = 0;
        while (bytes < limitBytes && cursor < complete) {
            cursor = complete;
            for (EpochBuffer input : inputs) {
                cursor = Math.min(cursor, input.firstEpoch());
            }
            List<byte[]> payloads = new ArrayList<>();
            for (EpochBuffer input : inputs) {
                byte[] payload = input.payload(cursor);
                if (payload != null) {
                    payloads.add(payload);
                    bytes += payload.length;
                }
                input.dropThrough(cursor);
            }
            if (!payloads.isEmpty()) {
                epochs.add(new Epoch(cursor, payloads));
            }
        }
        // The reader holds this step until it asks for the next.
        heap.accept(bufferedBytes);
        bufferedBytes -= bytes;
        stepBytes = bytes;
        if (readsLanes) {
            feeds.noteMerged(cursor);
        }
        stepSize.began(platform.scheduler().monotonicMillis(), bytes);
        moved.fire();
        return new Step(cursor, epochs);
    }

    @Override
    public void close() {
        scope.close();
    }

    /** Drops what it has read ahead. Its reader has to begin again. */
    void abort() {
        fail(new TercetException(ErrorCode.TRIMMED, "a lane has lost records"));
        close();
    }

    private Merge add(Want want) {
        if (want.feed().kind() == FeedId.Kind.LANE && !readsLanes) {
            readsLanes = true;
            feeds.noteLaneMerge(this, scope);
        }
        Subscription subscription = feeds.subscribe(want, cursor, sinkOf(newInput()));
        scope.spawn("read " + want.feed(), () -> fail(subscription.run()));
        return this;
    }

    private long complete() {
        long complete = inputs.getFirst().through();
        for (EpochBuffer input : inputs) {
            complete = Math.min(complete, input.through());
        }
        return complete;
    }

    private EpochBuffer newInput() {
        inputs.add(new EpochBuffer(platform, cursor));
        return inputs.getLast();
    }

    private Consumer<Chunk> sinkOf(EpochBuffer input) {
        return chunk -> {
            input.append(chunk);
            watcher.accept(chunk);
            bufferedBytes += chunk.bytes();
            heap.accept(bufferedBytes + stepBytes);
            if (complete() > cursor) {
                moved.fire();
            }
            moved.await(() -> input.bytes() < platform.tuning().feed().readAheadBytes);
        };
    }

    private void fail(TercetException cause) {
        failure = cause;
        moved.fire();
    }
}
