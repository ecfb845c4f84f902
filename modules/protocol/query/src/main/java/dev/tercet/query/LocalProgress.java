package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Progress;
import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The progress that local answers use. It goes to disk before it is shown, so that a node that restarts while its site
 * is cut off does not go backward. Nothing is written while nobody asks.
 */
final class LocalProgress {
    private static final String PATH = "answers/progress";

    private final Scheduler scheduler;
    private final Disk disk;
    private final ClusterState state;
    private final Scope scope;
    private final long leastWaitMillis;
    private Progress saved;
    private boolean loaded;
    private CompletableFuture<?> diskWork = CompletableFuture.completedFuture(null);

    LocalProgress(Platform platform, ClusterState state) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.state = state;
        this.scope = platform.scope();
        this.leastWaitMillis = platform.tuning().query().localSaveMillis;
        this.saved = Progress.initial(state.record());
    }

    /**
     * Waits up to the timeout for the epoch, and returns the progress whether or not it has got there. Fails with NOT_READY
     * if the disk is too slow for the timeout.
     */
    Progress await(long epoch, long timeoutMillis) {
        long start = scheduler.monotonicMillis();
        LongSupplier left = () -> Math.max(0, timeoutMillis - (scheduler.monotonicMillis() - start));
        update(() -> loaded, this::load, timeoutMillis);
        state.changed()
                .await(
                        () -> state.progress().watermark() >= epoch
                                || scheduler.caller().hasGone(),
                        left.getAsLong());
        long known = state.progress().watermark();
        update(() -> saved.watermark() >= known, this::save, left.getAsLong());
        return saved;
    }

    /** One task at a time does the disk work for all queries, and goes on if they give up. */
    private void update(BooleanSupplier isDone, Supplier<Progress> work, long timeoutMillis) {
        long deadline = scheduler.monotonicMillis() + Math.max(timeoutMillis, leastWaitMillis);
        while (!isDone.getAsBoolean()) {
            if (diskWork.isDone()) {
                diskWork = scope.async(() -> {
                    saved = work.get();
                    loaded = true;
                    return saved;
                });
            }
            try {
                scheduler.await(diskWork, Math.max(1, deadline - scheduler.monotonicMillis()));
            } catch (TercetException e) {
                throw e.code() == ErrorCode.NO_REPLY
                        ? new TercetException(
                                ErrorCode.NOT_READY,
                                "this node's disk is too slow to save the watermark of a local answer in time; ask another node")
                        : e;
            }
        }
    }

    /** A lost or damaged file does no harm, because a node reads T through the quorum when it joins. */
    private Progress load() {
        Progress initial = Progress.initial(state.record());
        Progress found = scheduler.offload(() -> {
            try {
                return decode(disk.readAll(PATH));
            } catch (TercetException absentOrDamaged) {
                return initial;
            }
        });
        state.learn(found);
        return found;
    }

    private Progress save() {
        Progress progress = state.progress();
        byte[] bytes = encode(progress);
        try {
            scheduler.offload(() -> disk.replace(PATH, bytes));
        } catch (TercetException e) {
            throw new TercetException(ErrorCode.NOT_READY, "this node cannot save its watermark: " + e.getMessage());
        }
        return progress;
    }

    static byte[] encode(Progress progress) {
        byte[] body = Wire.encode(progress);
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(Crc.of(body))
                .put(body)
                .array();
    }

    private static Progress decode(byte[] bytes) {
        byte[] body = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
        if (body.length == 0 || ByteBuffer.wrap(bytes).getInt() != Crc.of(body)) {
            throw new TercetException(ErrorCode.CORRUPT, PATH + " fails its checksum");
        }
        return Wire.decode(body, Progress.class);
    }
}
