package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Refuses a batch that the link to its lane's partner cannot carry promptly. Once a batch is stamped, the lane can seal
 * nothing until it has crossed, and T waits at every site.
 *
 * <p>The link's speed is known from what the log has lately confirmed. If that is too little to go by, filler is sent
 * first. It grows only as the link proves to be fast, so it never builds a long queue.
 *
 * <p>A link can narrow at any moment after that. The log then withdraws the batch, and the link must be proven anew.
 */
final class Uplink {
    private static final Rpc<byte[], Boolean> FILLER = new Rpc<>("lane-filler", byte[].class, Boolean.class);

    /** One probe may be unlucky, and a connection takes a few round trips to reach its speed. */
    private static final int ATTEMPTS = 2;

    private static final double LEAST_GAIN = 1.25;

    private record Proof(long bytesPerS, long untilMillis) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final Network network;
    private final Supplier<String> partner;
    private CompletableFuture<?> probing = CompletableFuture.completedFuture(null);

    /** The first is in force. Each of the others shows less but lasts longer, so a busy link is never left unproven. */
    private final Deque<Proof> proofs = new ArrayDeque<>();

    private long narrowUntilMillis = Long.MIN_VALUE;

    Uplink(Platform platform, Network network, Supplier<String> partner) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.network = network;
        this.partner = partner;
    }

    static void serve(Network network) {
        network.serve(FILLER, _ -> true);
    }

    /** A short wait is mostly the round trip, and so can only show that the link is at least that fast. */
    void carried(long bytes, long waitedMillis) {
        long bytesPerS = 1_000 * bytes / Math.max(1, waitedMillis);
        if (2 * bytesPerS >= bytesPerS() || waitedMillis > tuning.carryMillis) {
            forget();
        }
        while (!proofs.isEmpty() && proofs.getLast().bytesPerS <= bytesPerS) {
            proofs.removeLast();
        }
        proofs.add(new Proof(bytesPerS, scheduler.monotonicMillis() + tuning.uplinkMemoryMillis));
    }

    /** Whether the batch is too large for a link of which nothing is known. */
    boolean isBulky(StoredBatch batch) {
        return neededBytesPerS(batch) > tuning.leastUplinkBytesPerS;
    }

    void forget() {
        proofs.clear();
    }

    void requireRoom(StoredBatch batch, Deadline deadline) {
        long neededBytesPerS = neededBytesPerS(batch);
        while (bytesPerS() < neededBytesPerS) {
            if (scheduler.monotonicMillis() < narrowUntilMillis) {
                throw new TercetException(
                        ErrorCode.BUFFERS_FULL,
                        "the link to " + partner.get() + " " + Ingest.TOO_NARROW + " just now; send at most "
                                + Math.max(1, batch.records() * bytesPerS() / neededBytesPerS / 2)
                                + " records in one");
            }
            if (probing.isDone()) {
                probing = platform.scope().async(() -> probe(neededBytesPerS));
            }
            try {
                scheduler.await(probing, deadline.remainingMillis());
            } catch (TercetException unknown) {
                throw new TercetException(
                        ErrorCode.NOT_READY,
                        "cannot tell yet whether the link to " + partner.get() + " is wide enough");
            }
        }
    }

    /** Each probe is a second's worth of what has been proven. */
    private boolean probe(long neededBytesPerS) {
        for (int failures = 0; bytesPerS() < neededBytesPerS; ) {
            long bytes = bytesPerS();
            long sentMillis = scheduler.monotonicMillis();
            scheduler.await(network.call(partner.get(), FILLER, new byte[(int) bytes], tuning.carryMillis));
            carried(bytes, scheduler.monotonicMillis() - sentMillis);
            failures = bytesPerS() < LEAST_GAIN * bytes ? failures + 1 : 0;
            if (failures == ATTEMPTS) {
                narrowUntilMillis = scheduler.monotonicMillis() + tuning.uplinkMemoryMillis;
                return false;
            }
        }
        return true;
    }

    private long neededBytesPerS(StoredBatch batch) {
        return 1_000L * batch.bytes().length / tuning.carryMillis;
    }

    private long bytesPerS() {
        while (!proofs.isEmpty() && proofs.getFirst().untilMillis <= scheduler.monotonicMillis()) {
            proofs.removeFirst();
        }
        return Math.max(tuning.leastUplinkBytesPerS, proofs.isEmpty() ? 0 : proofs.getFirst().bytesPerS);
    }
}
