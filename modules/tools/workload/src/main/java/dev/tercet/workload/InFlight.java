package dev.tercet.workload;

import java.util.concurrent.Semaphore;

/**
 * Bounds a site's batches in flight. The bound grows while the cluster refuses nothing, so that slow acknowledgements
 * cannot make the driver the limit. It shrinks on refusals, because more batches would then only be sent in vain.
 */
final class InFlight {
    private final int least;
    private final int most;
    private final Semaphore room;
    private int bound;

    InFlight(int least, int most) {
        this.least = least;
        this.most = most;
        bound = least;
        room = new Semaphore(least);
    }

    void begin() throws InterruptedException {
        room.acquire();
    }

    synchronized void end(boolean wasRefused) {
        int next = Math.clamp(bound + (wasRefused ? -1 : 1), least, most);
        room.release(1 + next - bound);
        bound = next;
    }

    int free() {
        return room.availablePermits();
    }
}
