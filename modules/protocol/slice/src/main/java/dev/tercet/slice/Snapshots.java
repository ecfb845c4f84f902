package dev.tercet.slice;

import dev.tercet.cluster.Membership;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.EpochLog;
import dev.tercet.kernel.SliceGraph;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.Wire;
import dev.tercet.platform.tuning.SliceTuning;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of a slice's graph on its own disk, so that a restart need load only the newest edges. They save time and
 * nothing else: without one, or with a damaged one, the graph is loaded from the first-seen logs.
 *
 * <p>A snapshot is written slowly while counting goes on. So it has every edge through the epoch at which it
 * <i>began</i>, and some of those through the one at which it <i>ended</i>. Those must never be counted again, nor be
 * missing from the log, so it is sealed only when the log and the tallies are on disk past its end. Loading an edge
 * that is already there does no harm.
 *
 * <p>Each is an {@link EpochLog} with pieces of the graph in place of epochs. Its folder gets a name that is
 * never used again, so that no restored backup can mix the pieces of two snapshots.
 */
final class Snapshots {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);

    /** Where the seal goes, after any number of pieces. */
    private static final long SEAL = 1L << 40;

    private static final int REST_FACTOR = 2;
    private static final double GROWTH = 1.125;

    private record Seal(int format, long began, long ended) {}

    private final Slice slice;
    private final Scheduler scheduler;
    private final Membership membership;
    private final SliceTuning tuning;
    private final Platform platform;
    private final Disk disk;
    private final String folder;
    private final long loggedBefore;
    private final Signal scrubEnded;
    private @Nullable String scrubbing;
    private boolean wasJustRestored = true;
    private @Nullable String sealed;
    private long restUntilMillis = Long.MIN_VALUE;
    private long savedBytes;
    private long ended;

    Snapshots(Slice slice, Platform platform, String folder) {
        this.slice = slice;
        this.scheduler = slice.scheduler();
        this.membership = slice.membership();
        this.tuning = slice.tuning();
        this.platform = platform;
        this.disk = platform.disk();
        this.scrubEnded = new Signal(scheduler);
        this.folder = folder;
        this.loggedBefore = slice.log().through();
    }

    /** No edge that {@link #restore} brought is newer than this epoch. */
    long ended() {
        return ended;
    }

    /** Fills the empty graph as far as it can, and returns the epoch through which it then has every edge. */
    long restore() {
        long began = 0;
        try {
            for (String name : scheduler.offload(() -> disk.list(folder))) {
                EpochLog pieces = new EpochLog(platform, folder + "/" + name, 0);
                if (pieces.durable() == SEAL) {
                    began = restore(pieces);
                    sealed = began == 0 ? null : name;
                    break;
                }
            }
        } catch (TercetException e) {
            LOG.warn("Loading all edges from the logs, since the snapshot in {} failed: {}", folder, e.getMessage());
        }
        slice.graph().change(SliceGraph::finishRestoring);
        savedBytes = began == 0 ? 0 : slice.graph().bytes();
        return began;
    }

    /** To be called once, after {@link #restore}. */
    void start(Scope scope) {
        membership.scrubber().register(scope, folder, this::scrub);
        scope.spawn("snapshots", this::keepTaking);
    }

    /** A damaged snapshot is given up, so that a new one is taken before a restart needs it. */
    private void scrub(LongConsumer throttle) {
        String name = sealed;
        if (wasJustRestored || name == null) {
            // Restoring has just checked every piece.
            wasJustRestored = false;
            return;
        }
        scrubbing = name;
        try {
            EpochLog pieces = new EpochLog(platform, folder + "/" + name, 0);
            pieces.verify(bytes -> {
                // The rest of a snapshot that is about to be deleted must not keep its room taken.
                if (name.equals(sealed)) {
                    throttle.accept(bytes);
                }
            });
            if (pieces.durable() != SEAL && name.equals(sealed)) {
                sealed = null;
                savedBytes = 0;
                LOG.warn("Giving up the damaged snapshot in {}/{}", folder, name);
                throw new TercetException(ErrorCode.CORRUPT, "it was damaged, and will be taken again");
            }
        } finally {
            scrubbing = null;
            scrubEnded.fire();
        }
    }

    private void keepTaking() {
        while (true) {
            scheduler.sleep(tuning.snapshotLookMillis);
            try {
                tend();
            } catch (TercetException e) {
                LOG.warn("Could not write a snapshot in {}: {}", folder, e.getMessage());
            }
        }
    }

    private long restore(EpochLog pieces) {
        Seal seal = Wire.decode(pieces.read(SEAL - 1, 1).items().getFirst().payload(), Seal.class);
        if (seal.format != SliceGraph.IMAGE_FORMAT || seal.ended > loggedBefore) {
            return 0;
        }
        ended = seal.ended;
        for (Chunk chunk = pieces.read(0, 1); chunk.through() != SEAL; chunk = pieces.read(chunk.through(), 1)) {
            membership.memory().awaitRoom(0);
            List<Chunk.Item> items = chunk.items();
            slice.graph().change(graph -> items.forEach(item -> graph.restore(item.payload())));
        }
        LOG.info("Restored {} MB of graph from {}", slice.graph().bytes() >> 20, folder);
        return seal.began;
    }

    private void tend() {
        if (spareDiskBytes() < 0) {
            sealed = null;
            savedBytes = 0;
        }
        deleteOthers();
        long graphBytes = slice.graph().bytes();
        if (graphBytes > GROWTH * savedBytes
                && graphBytes < spareDiskBytes()
                && scheduler.monotonicMillis() >= restUntilMillis
                && isAtEase()) {
            long start = scheduler.monotonicMillis();
            sealed = take();
            savedBytes = graphBytes;
            restUntilMillis = start + (1 + REST_FACTOR) * (scheduler.monotonicMillis() - start);
            deleteOthers();
        }
    }

    /** Returns the name of the new snapshot's folder. */
    private String take() {
        long began = slice.applied();
        String name = Long.toHexString(scheduler.random().nextLong());
        EpochLog pieces = new EpochLog(platform, folder + "/" + name, 0);
        for (OptionalLong next = OptionalLong.of(0); next.isPresent(); ) {
            pauseUntil(this::isAtEase);
            long from = next.getAsLong();
            SliceGraph.Piece piece = slice.graph().use(graph -> graph.save(from, tuning.snapshotPieceBytes));
            append(pieces, pieces.through() + 1, piece.bytes());
            next = piece.next();
        }
        long end = Math.max(slice.applied(), slice.taken());
        pauseUntil(() -> slice.log().durable() >= end && slice.closer().creditAfter() >= end);
        append(pieces, SEAL, Wire.encode(new Seal(SliceGraph.IMAGE_FORMAT, began, end)));
        return name;
    }

    private void pauseUntil(BooleanSupplier condition) {
        do {
            scheduler.sleep(tuning.snapshotPieceMillis);
            if (spareDiskBytes() < 0) {
                throw new TercetException(ErrorCode.DISK_FULL, "the disk is nearly full");
            }
        } while (!condition.getAsBoolean());
    }

    private static void append(EpochLog pieces, long number, byte[] bytes) {
        pieces.append(new Chunk(number, List.of(new Chunk.Item(number, bytes))));
        pieces.sync();
    }

    private boolean isAtEase() {
        long stamp = membership.state().record().settings().stampOf(slice.applied());
        return !slice.closer().isLoading() && membership.clock().nowMillis() - stamp < tuning.busyLagMillis;
    }

    private long spareDiskBytes() {
        return scheduler.offload(disk::freeBytes) - tuning.spareDiskBytes;
    }

    private void deleteOthers() {
        scrubEnded.await(() -> scrubbing == null || scrubbing.equals(sealed));
        String kept = sealed;
        scheduler.offload(() -> disk.list(folder).stream()
                .filter(name -> !name.equals(kept))
                .forEach(name -> disk.delete(folder + "/" + name)));
    }
}
