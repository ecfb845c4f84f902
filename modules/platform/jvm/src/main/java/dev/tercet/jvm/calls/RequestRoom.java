package dev.tercet.jvm.calls;

import dev.tercet.platform.HeapBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * The heap that a node gives to requests, from their first byte until their handlers end, and to their replies until
 * those are sent. No connection may hold more than is left free, so a greedy one leaves room for the others.
 * A peer's connections together may hold only as much as two could. Each peer has a little room that no other can take,
 * however many they are. Nobody waits for room. Thread-safe.
 */
final class RequestRoom {
    /** This share is given even when the rest is used up, in even parts to all peers. */
    private static final int ASSURED_DIVISOR = 16;

    private final long all;
    private final HeapBudget heap;
    private final IntSupplier peers;
    private final Map<String, Long> heldByPeer = new HashMap<>();
    private long free;

    RequestRoom(long bytes, HeapBudget heap, IntSupplier peers) {
        this.heap = heap;
        this.peers = peers;
        this.all = bytes;
        this.free = bytes;
    }

    /** A larger reply counts only for this much, so that a patch of a very large epoch can still be sent. */
    long mostForAReply() {
        return all / 4;
    }

    /** What one connection holds. */
    final class Share {
        private final String peer;
        private long held;

        Share(String peer) {
            this.peer = peer;
        }

        boolean tryTake(long bytes) {
            synchronized (RequestRoom.this) {
                long byPeer = heldByPeer.getOrDefault(peer, 0L) + bytes;
                if (byPeer <= all / ASSURED_DIVISOR / peers.getAsInt()) {
                    heap.take(HeapBudget.Use.CALLS, bytes);
                } else if (held + bytes > free - bytes
                        || byPeer > 3 * (free - bytes)
                        || !heap.tryTake(HeapBudget.Use.CALLS, bytes)) {
                    return false;
                }
                add(bytes);
                return true;
            }
        }

        void giveBack(long bytes) {
            synchronized (RequestRoom.this) {
                heap.take(HeapBudget.Use.CALLS, -bytes);
                add(-bytes);
            }
        }

        private void add(long bytes) {
            held += bytes;
            free -= bytes;
            heldByPeer.merge(peer, bytes, Long::sum);
        }
    }
}
