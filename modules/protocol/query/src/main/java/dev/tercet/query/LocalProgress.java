package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Progress;
import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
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
    private final Signal idle;
    private Progress saved;
    private boolean loaded;
    private boolean busy;

    LocalProgress(Platform platform, ClusterState state) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.state = state;
        this.idle = new Signal(scheduler);
        this.saved = Progress.initial(state.record());
    }

    /** Waits up to the timeout for the epoch, and returns the progress whether or not it has got there. */
    Progress await(long epoch, long timeoutMillis) {
        update(() -> loaded, this::load);
        state.changed()
                .await(
                        () -> state.progress().watermark() >= epoch
                                || scheduler.caller().hasGone(),
                        timeoutMillis);
        long known = state.progress().watermark();
        update(() -> saved.watermark() >= known, this::save);
        return saved;
    }

    /** One query at a time does the disk work. The others wait, and usually find that it has been done for them. */
    private void update(BooleanSupplier isDone, Supplier<Progress> work) {
        idle.await(() -> !busy || isDone.getAsBoolean());
        if (!isDone.getAsBoolean()) {
            busy = true;
            try {
                saved = work.get();
                loaded = true;
            } finally {
                busy = false;
                idle.fire();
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
